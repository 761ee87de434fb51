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
// A verdict that failed hands on its own origin. Otherwise a cheater could clear the doubt by checking twice, or by a
// check in between with blocked probes and a vague device.
func OriginOf(previous *api.Claims, issuedAt int64) *api.Origin {
	from := api.Origin{Challenge: previous.Challenge, IssuedAt: previous.IssuedAt, Within: previous.Within}
	if previous.Doubt != api.DoubtDeviceStale && previous.Doubt != api.DoubtDeviceContradicted {
		from.Device = circleOf(previous.Device)
	}
	if earlier := previous.Travel; earlier != nil && (earlier.Impossible || previous.Decision == api.DecisionNeither) {
		from = earlier.From
	}
	if from.Within == nil && from.Device == nil || reachKm(secondsBetween(&from, issuedAt)) >= geo.HalfTurnKm {
		return nil
	}
	return &from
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
