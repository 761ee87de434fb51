package decision

import (
	"math"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo"
)

const secondsPerHour = 3600

// OriginOf returns what a challenge that is issued at that time, in Unix seconds, keeps of the previous verdict. It is nil
// if no place is ruled out.
//
// A verdict that failed hands on its own origin, unless its place says more. Otherwise a cheater could clear the doubt by
// checking twice, or by a check in between with blocked probes and a vague device.
func OriginOf(previous *api.Claims, issuedAt int64) *api.Origin {
	from := api.Origin{Challenge: previous.Challenge, IssuedAt: previous.IssuedAt, Within: previous.Within}
	if !isStale(previous.Device) && previous.Doubt != api.DoubtDeviceContradicted {
		from.Device = circleOf(previous.Device)
	}
	if earlier := previous.Travel; earlier != nil && (earlier.Impossible || previous.Decision == api.DecisionNeither) {
		if !narrows(&from, &earlier.From) && !overrules(previous, &earlier.From) {
			from = earlier.From
		}
	}
	if from.Within == nil && from.Device == nil || reachKm(secondsBetween(&from, issuedAt)) >= geo.HalfTurnKm {
		return nil
	}
	return &from
}

// narrows reports whether the later origin rules out every place that the earlier one does, from then on. It allows no
// slack in the time, which a cheater could collect at each check.
func narrows(later, earlier *api.Origin) bool {
	grownKm := reachKm(later.IssuedAt - earlier.IssuedAt)
	holds := func(was, is *api.Circle) bool {
		return was == nil || is != nil && geo.DistanceKm(geo.Point(was.Centre), geo.Point(is.Centre))+is.RadiusKm <= was.RadiusKm+grownKm
	}
	implied := func(was *api.Circle) bool { return holds(was, later.Within) || holds(was, later.Device) }
	return implied(earlier.Within) && implied(earlier.Device)
}

// overrules reports whether a verdict is CONFIRMED, and so outranks an earlier device's word. Earlier timing must allow it.
func overrules(later *api.Claims, earlier *api.Origin) bool {
	timed := &api.Origin{IssuedAt: earlier.IssuedAt, Within: earlier.Within}
	return later.Outcome == api.Confirmed && !TravelOf(timed, &api.Finding{Within: later.Within}, later.IssuedAt).Impossible
}

// TravelOf compares each place that an origin has with each that a finding has. It returns nil if there is no origin.
func TravelOf(from *api.Origin, to *api.Finding, issuedAt int64) *api.Travel {
	if from == nil {
		return nil
	}
	travel := &api.Travel{From: *from, Seconds: secondsBetween(from, issuedAt)}
	for _, was := range [...]*api.Circle{from.Within, from.Device} {
		for _, is := range [...]*api.Circle{to.Within, circleOf(to.Device)} {
			if was != nil && is != nil {
				gap := geo.DistanceKm(geo.Point(was.Centre), geo.Point(is.Centre)) - was.RadiusKm - is.RadiusKm
				travel.Km = max(travel.Km, math.Floor(gap))
			}
		}
	}
	travel.Impossible = travel.Km > reachKm(travel.Seconds)
	return travel
}

// secondsBetween allows for the later of two checks being measured at the very end of its challenge's life.
func secondsBetween(from *api.Origin, issuedAt int64) int64 {
	return max(issuedAt-from.IssuedAt, from.IssuedAt-issuedAt) + 1 + int64(api.ChallengeLife/time.Second)
}

func reachKm(seconds int64) float64 { return float64(seconds*api.TravelKmh) / secondsPerHour }

func circleOf(d *api.StatedDevice) *api.Circle {
	if d == nil {
		return nil
	}
	return &api.Circle{Centre: d.Position, RadiusKm: d.AccuracyKm}
}
