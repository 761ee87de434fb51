// Package judge decides from round trips whether a key is inside a region.
//
// Each round trip gives a disc, and the key is in the possible area, where the
// discs overlap. That area is convex, so it lies wholly on one side of the border
// if the border does not enter it, and any one of its points tells which side.
// Every approximation makes the area larger, except in finding that one point.
// docs/judge.md has the rules.
//
// The result is the same bit for bit on every processor: see geo's trig.go.
package judge

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

// MinMetros is how many metros the api.MinVerifiers reports that count must come from.
const MinMetros = 3

// usual is how many measurements fit in lists that need no allocation.
const usual = 8

// Measurement is a valid report, with what is listed about its verifier.
type Measurement struct {
	Metro    string
	Position geo.Point
	ErrorKm  float64
	RTT      time.Duration
	// Addr is where the verifier saw the answers come from.
	Addr netip.Addr
}

// Input is all that a judgement depends on.
type Input struct {
	Region *region.Region
	// Speed is the signal speed in km per ms.
	Speed  float64
	Policy api.Policy
	// ExpectAddr, if set, is the address that every verifier must have seen.
	ExpectAddr netip.Addr
	Valid      []Measurement
}

// Result is a judgement.
type Result struct {
	Outcome api.Outcome
	// Reason is empty for Confirmed.
	Reason api.Reason
	// Counted says for each measurement whether it is within the physical bound.
	Counted []bool
	// Within holds the possible area, and is nil if that is empty or nothing was measured.
	Within *geo.Circle
	// MaxKmOutside bounds how far the area reaches beyond the border. It comes with Within.
	MaxKmOutside float64
	// Anchored says that one disc lies wholly inside the region.
	Anchored bool
}

// side is where the possible area lies.
type side int

const (
	nowhere side = iota // it is empty, or too thin to be sure of a point in it
	across
	inside
	outside
)

// Judge decides a case. It is a pure function, and safe for concurrent use.
func Judge(in Input) Result {
	result := Result{Outcome: api.Inconclusive, Counted: make([]bool, len(in.Valid))}
	if len(in.Valid) == 0 {
		result.Reason = api.ReasonTooFewVerifiers
		return result
	}
	a := newArea()
	defer a.release()
	for i := range in.Valid {
		if m := &in.Valid[i]; m.possible(in.Speed) {
			result.Counted[i] = withinBound(in.Region, m, in.Speed)
			a.add(geo.Circle{Centre: m.Position, RadiusKm: RadiusKm(m.RTT, in.Speed, m.ErrorKm)})
		}
	}
	a.enclose(judgeExcess)
	where := a.side(in.Region)
	switch {
	case len(a.discs) == 0:
		result.Within, result.MaxKmOutside = &geo.Circle{Centre: in.Region.Centre(), RadiusKm: geo.HalfTurnKm}, geo.HalfTurnKm
	case len(a.outline) > 0:
		result.Within = new(a.within())
		if where != inside {
			result.MaxKmOutside = a.maxKmOutside(in.Region)
		}
	}
	// A disc holds the area, so it is not inside if the area reaches outside.
	result.Anchored = (where == inside || where == nowhere) && a.anchored(in.Region)

	switch result.Reason = in.reason(a, where, &result); result.Reason {
	case "":
		result.Outcome = api.Confirmed
	case api.ReasonOutside:
		result.Outcome = api.Rejected
	default:
	}
	return result
}

// possible is false for numbers that no verifier measures. They prove nothing.
func (m *Measurement) possible(speed float64) bool {
	return m.Position.Valid() && m.RTT >= 0 && m.ErrorKm >= 0 && speed > 0 && !math.IsInf(speed, 1)
}

// reason returns the first thing that stands in the way of Confirmed, if any does.
func (in *Input) reason(a *area, where side, result *Result) api.Reason {
	restsOnOne := func() bool { return in.Region.Border().MeetsAllButOne(a.grown) }
	switch {
	case !in.oneAddress():
		return api.ReasonAddressMismatch
	case where == nowhere:
		return api.ReasonDiscsDisagree
	case where == outside && !restsOnOne():
		return api.ReasonOutside
	}
	if in.quorum(result.Counted) != "" {
		if reason := in.quorum(nil); reason != "" {
			return reason
		}
		return api.ReasonTooSlow
	}
	switch {
	case where == across && result.Within.RadiusKm > in.Region.ReachKm():
		return api.ReasonTooSlow // moving away from the border would not help
	case where == across:
		return api.ReasonNearBorder
	case where == outside, in.Policy.SurviveLiar && restsOnOne():
		return api.ReasonRestsOnOneVerifier
	case in.Policy.Anchor && !result.Anchored:
		return api.ReasonNoAnchor
	}
	return ""
}

func (in *Input) oneAddress() bool {
	want := in.ExpectAddr
	if !want.IsValid() {
		want = in.Valid[0].Addr
	}
	return !slices.ContainsFunc(in.Valid, func(m Measurement) bool { return m.Addr.Unmap() != want.Unmap() })
}

// quorum says what the counted measurements lack in number or in position.
// With nil it asks that of all measurements.
func (in *Input) quorum(counted []bool) api.Reason {
	positions, metros := make([]geo.Point, 0, usual), make([]string, 0, MinMetros)
	for i := range in.Valid {
		if m := &in.Valid[i]; counted == nil || counted[i] {
			positions = append(positions, m.Position)
			if len(metros) < MinMetros && !slices.Contains(metros, m.Metro) {
				metros = append(metros, m.Metro)
			}
		}
	}
	switch {
	case len(positions) < max(api.MinVerifiers, in.Policy.MinVerifiers) || len(metros) < MinMetros:
		return api.ReasonTooFewVerifiers
	case !Surrounds(in.Region.Centre(), positions):
		return api.ReasonNotSurrounded
	}
	return ""
}

func (a *area) side(r *region.Region) side {
	switch {
	case len(a.discs) == 0:
		return across
	case !a.witnessed:
		return nowhere
	case r.Border().MeetsAll(a.grown):
		return across
	case r.Contains(a.witness.Point()):
		return inside
	}
	return outside
}

func (a *area) anchored(r *region.Region) bool {
	for i, d := range a.discs {
		if !r.Border().MeetsAll(a.grown[i:i+1]) && r.Contains(d.Centre) {
			return true
		}
	}
	return false
}
