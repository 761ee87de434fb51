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
	Shape   *Shape
	Centre  Place
	Speed   float64 // km/ms
	Policy  api.Policy
	Expect  []netip.Prefix
	Reports []Report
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
	if !c.addressesMatch() {
		return api.Inconclusive
	}
	anchors, liar := c.protections()
	discs := c.discs()
	switch c.Shape.sideOf(newArea(discs...)) {
	case inside:
		if c.hasQuorum() && c.discsOn(inside) >= anchors && (!liar || c.survivesAnyLoss(discs, inside)) {
			return api.Confirmed
		}
	case outside:
		if c.discsOn(outside) >= max(anchors, 1) && c.survivesAnyLoss(discs, outside) {
			return api.Rejected
		}
	}
	return api.Inconclusive
}

func (c *Case) protections() (anchors int, liar bool) {
	if c.Policy.TwoAnchors {
		return 2, true
	}
	if !slices.Contains(c.Policy.Waive, "anchor") {
		anchors = 1
	}
	return anchors, !slices.Contains(c.Policy.Waive, "survive_liar")
}

// Anchored reports whether one disc lies wholly inside the region.
func (c *Case) Anchored() bool { return c.discsOn(inside) > 0 }

func (c *Case) discsOn(want side) (n int) {
	for _, d := range c.discs() {
		if c.Shape.sideOf(newArea(d)) == want {
			n++
		}
	}
	return n
}

// Landmarks returns some points at which a single holder of the key could be: the corners of the
// possible area and, if the policy allows for a liar, of the area with each report left out.
func (c *Case) Landmarks() []Place {
	discs := c.discs()
	places := slices.Collect(newArea(discs...).landmarks)
	if _, liar := c.protections(); liar {
		for i := range discs {
			places = slices.AppendSeq(places, newArea(slices.Concat(discs[:i], discs[i+1:])...).landmarks)
		}
	}
	return places
}

// HoldsForCopies reports whether a claim is true of some copy of the key, wherever in its disc each
// copy is, as far as the policy requires. It tries the centre and some points of the rim of each disc.
func (c *Case) HoldsForCopies(claim func(Place) bool) bool {
	missing, _ := c.protections()
	for i, d := range c.discs() {
		at := c.Reports[i].Position
		holds := missing > 0 && claim(at)
		for bearing := 0.0; holds && bearing < 360; bearing += 30 {
			holds = claim(at.Move(bearing, min(d.km, 180*degree*earthKm)))
		}
		if holds {
			missing--
		}
	}
	return missing == 0
}

func (c *Case) discs() []disc {
	discs := make([]disc, len(c.Reports))
	for i, r := range c.Reports {
		discs[i] = newDisc(r.Position, milliseconds(r.RTT)/2*c.Speed*1.006+r.ErrorKm)
	}
	return discs
}

func (c *Case) addressesMatch() bool {
	return !slices.ContainsFunc(c.Reports, func(r Report) bool {
		if c.Expect == nil {
			return r.Addr != c.Reports[0].Addr
		}
		return !slices.ContainsFunc(c.Expect, func(p netip.Prefix) bool { return p.Contains(r.Addr) })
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

// hasQuorum reports whether enough reports count, from enough metros, all around the centre.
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
