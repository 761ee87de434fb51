// Package oracle is a second, slow judge for tests to compare the real one with.
//
// It was written from the rules, without reading the judge or the region package, and shares no
// code with them or with S2. It works in longitude and latitude as GeoJSON does, and walks the
// border where the judge searches an index. It leaves no safety margins.
package oracle

import (
	"net/netip"
	"slices"
	"time"

	"regioncheck/api"
)

// Case is everything that an outcome depends on.
type Case struct {
	Shape      *Shape
	Centre     Place
	Speed      float64 // km/ms
	Policy     api.Policy
	ExpectAddr netip.Addr
	Reports    []Report
}

// Report is one verifier's valid report.
type Report struct {
	Metro    string
	Position Place
	ErrorKm  float64
	RTT      time.Duration
	Addr     netip.Addr
}

// Outcome applies the rules.
func (c *Case) Outcome() api.Outcome {
	if !c.oneAddress() {
		return api.Inconclusive
	}
	discs := c.discs()
	switch c.Shape.sideOf(newArea(discs...)) {
	case inside:
		if c.hasQuorum() && (!c.Policy.Anchor || c.Anchored()) && (!c.Policy.SurviveLiar || c.survivesAnyLoss(discs, inside)) {
			return api.Confirmed
		}
	case outside:
		if c.survivesAnyLoss(discs, outside) {
			return api.Rejected
		}
	}
	return api.Inconclusive
}

// Anchored reports whether one disc lies wholly inside the region.
func (c *Case) Anchored() bool {
	return slices.ContainsFunc(c.discs(), func(d disc) bool { return c.Shape.sideOf(newArea(d)) == inside })
}

// Landmarks returns some points of the possible area, all its corners among them.
func (c *Case) Landmarks() []Place { return slices.Collect(newArea(c.discs()...).landmarks) }

func (c *Case) discs() []disc {
	discs := make([]disc, len(c.Reports))
	for i, r := range c.Reports {
		discs[i] = newDisc(r.Position, milliseconds(r.RTT)/2*c.Speed*1.006+r.ErrorKm)
	}
	return discs
}

func (c *Case) oneAddress() bool {
	return !slices.ContainsFunc(c.Reports, func(r Report) bool {
		return r.Addr != c.Reports[0].Addr || c.ExpectAddr.IsValid() && r.Addr != c.ExpectAddr
	})
}

func (c *Case) survivesAnyLoss(discs []disc, want side) bool {
	for i := range discs {
		if c.Shape.sideOf(newArea(slices.Concat(discs[:i], discs[i+1:])...)) != want {
			return false
		}
	}
	return true
}

// hasQuorum reports whether enough reports count, from enough metros, all round the centre.
func (c *Case) hasQuorum() bool {
	var counted int
	var bearings []float64
	metros := map[string]bool{}
	for _, r := range c.Reports {
		if c.counts(r) {
			counted++
			metros[r.Metro] = true
			if r.Position != c.Centre {
				bearings = append(bearings, c.Centre.Bearing(r.Position))
			}
		}
	}
	if counted < max(4, c.Policy.MinVerifiers) || len(metros) < 3 || len(bearings) == 0 {
		return false
	}
	slices.Sort(bearings)
	last := bearings[len(bearings)-1] - 360
	for _, bearing := range bearings {
		if bearing-last >= 180 {
			return false
		}
		last = bearing
	}
	return true
}

// counts reports whether r took at most twice the fibre round trip to the region's farthest point,
// plus 10 ms. A slowed map stretches both terms alike.
func (c *Case) counts(r Report) bool {
	const fibreSpeed = 205
	slowdown := max(1, fibreSpeed/c.Speed)
	return c.Shape.reaches(r.Position, (milliseconds(r.RTT)/slowdown-10)/4*fibreSpeed)
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
