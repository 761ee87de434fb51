package decision

import (
	"cmp"
	"math"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo"
)

const secondsPerHour = 3600

// OriginOf is OriginsOf for a cluster below version 5, whose challenges have room for only one. It is nil if no place is ruled out.
//
// A verdict hands on its own origin, unless its place says as much. Otherwise a cheater could clear the doubt by checking
// twice, or collect at each check the slack that TravelOf allows for time and for a poor accuracy.
func OriginOf(previous *api.Claims, issuedAt int64) *api.Origin {
	from := ownOrigin(previous)
	if earlier := previous.Travel; earlier != nil {
		scale := scaleAfterPass
		if earlier.Impossible || previous.Decision == api.DecisionNeither {
			scale = 1
		}
		switch {
		case overrules(previous, from.Device != nil, &earlier.From):
			// Since DiscsRule it is refused for that travel, and so must a second try be.
			if earlier.Impossible && previous.Rule >= api.DiscsRule {
				keepEarlierDevice(&from, withoutFalseDevice(earlier.From))
			}
		case narrows(&from, &earlier.From, scale):
			keepTighterTiming(&from, &earlier.From)
		default:
			from = withoutFalseDevice(earlier.From)
		}
	}
	if rulesNothingOut(from, issuedAt) {
		return nil
	}
	return new(withinEarth(from))
}

// ownOrigin returns where a verdict itself put its subject.
func ownOrigin(v *api.Claims) api.Origin {
	from := api.Origin{Challenge: v.Challenge, IssuedAt: v.IssuedAt, Within: v.Within}
	// This goes by the facts, since a verdict names only the first of its doubts.
	if d := v.Device; d != nil && !isStale(d) && !isContradicted(&v.Finding, d) {
		from.Device = circleOf(d)
		from.DeviceAgeSeconds = d.AgeSeconds
	}
	return from
}

// rulesNothingOut reports whether a subject could be anywhere in a check that is issued at that time.
func rulesNothingOut(from api.Origin, issuedAt int64) bool {
	return from.Within == nil && from.Device == nil || reachKm(secondsBetween(place{issuedAt: from.IssuedAt}, place{issuedAt: issuedAt})) >= geo.HalfTurnKm
}

// withinEarth gives a device that could be anywhere the radius of api.MaxAccuracyKm, which says the same. Release 0.8.0 took
// and signed any accuracy.
func withinEarth(from api.Origin) api.Origin {
	if from.Device != nil && from.Device.RadiusKm > api.MaxAccuracyKm {
		from.Device = &api.Circle{Centre: from.Device.Centre, RadiusKm: api.MaxAccuracyKm}
	}
	return from
}

// keepTighterTiming gives the later origin the earlier one's timed circle, as it has grown since, if that is the smaller.
// A device can be faked, so it alone must not stand for what timing has ruled out.
func keepTighterTiming(later, earlier *api.Origin) {
	if earlier.Within == nil {
		return
	}
	grown := grownBetween(earlier.Within, earlier.IssuedAt, later.IssuedAt)
	if later.Within == nil || grown.RadiusKm < later.Within.RadiusKm {
		later.Within = grown
		later.TimedIn = cmp.Or(earlier.TimedIn, earlier.Challenge)
	}
}

// keepEarlierDevice gives the later origin the earlier one's device, as its circle has grown since. Its own timed circle stays.
func keepEarlierDevice(later *api.Origin, earlier api.Origin) {
	if earlier.Device == nil {
		return
	}
	later.Device = grownBetween(earlier.Device, earlier.IssuedAt, later.IssuedAt)
	later.DeviceAgeSeconds = earlier.DeviceAgeSeconds
	later.TimedIn = later.Challenge
	later.Challenge = earlier.Challenge
}

// grownBetween returns where a subject that was in the circle at one of the times can be at the other.
func grownBetween(c *api.Circle, a, b int64) *api.Circle {
	const metresPerKm = 1000
	return &api.Circle{Centre: c.Centre, RadiusKm: math.Ceil(metresPerKm*(c.RadiusKm+reachKm(max(a-b, b-a)))) / metresPerKm}
}

// withoutFalseDevice drops a device that its own check's timing does not bear out, which release 0.6.0 may have kept.
func withoutFalseDevice(from api.Origin) api.Origin {
	if from.Device != nil && from.TimedIn == "" && !bearsOut(from.Within, from.Device) {
		return api.Origin{Challenge: from.Challenge, IssuedAt: from.IssuedAt, Within: from.Within}
	}
	return from
}

// A place is where timing or a device put the subject, in the check that was issued at that time. Its circle may be nil.
type place struct {
	*api.Circle
	issuedAt int64
	// ageSeconds is a dated device's. Its clock may be wrong, so it may have been there at any time from its date to the issue.
	ageSeconds int64
}

func (p place) earliest() int64 { return p.issuedAt - max(p.ageSeconds, 0) }

func placesOf(o *api.Origin) [2]place {
	return [2]place{{o.Within, o.IssuedAt, 0}, {o.Device, o.IssuedAt, o.DeviceAgeSeconds}}
}

// scaleAfterPass lets a place that passed become the origin sooner, since an old origin hides it. However often a device
// is checked, its origin moves at no more than this many times api.TravelKmh. An origin that stays has grown to
// less than three times the newer place's radius, plus the slack in time, which is about 10 km.
const scaleAfterPass = 2.0

// narrows reports whether the later origin rules out every place that the earlier one does, from then on, if radii and the
// speed are scaled up. It allows no slack in the time, so it is transitive: many steps lead no further than one.
func narrows(later, earlier *api.Origin, scale float64) bool {
	holds := func(was, is place) bool {
		grownKm := reachKm(is.earliest() - was.earliest())
		return is.Circle != nil && kmApart(was.Circle, is.Circle) <= scale*(was.RadiusKm+grownKm-is.RadiusKm)
	}
	now := placesOf(later)
	for _, was := range placesOf(earlier) {
		if was.Circle != nil && !holds(was, now[0]) && !holds(was, now[1]) {
			return false
		}
	}
	return true
}

// overrules reports whether a verdict is CONFIRMED, and earlier timing allows it, so that only a device's word can be against it.
// Since DiscsRule that timing must also allow a device that the verdict bears out, or a second try would clear that travel.
func overrules(later *api.Claims, deviceBorneOut bool, earlier *api.Origin) bool {
	timed := &api.Origin{IssuedAt: earlier.IssuedAt, Within: earlier.Within}
	found := &api.Finding{Within: later.Within}
	if deviceBorneOut && later.Rule >= api.DiscsRule {
		found.Device = later.Device
	}
	return later.Outcome == api.Confirmed && !TravelOf(timed, found, later.IssuedAt).Impossible
}

// TravelOf compares each place that an origin has with each that a finding has, and gives the pair that takes the greatest
// speed. It returns nil if there is no origin.
func TravelOf(from *api.Origin, to *api.Finding, issuedAt int64) *api.Travel {
	if from == nil {
		return nil
	}
	// Release 0.8.0 saved such origins, and JSON cannot hold them. It signed every finite one, so those must stay as they are.
	if from.Device != nil && math.IsInf(from.Device.RadiusKm, 1) {
		from = new(withinEarth(*from))
	}
	before, now := placesOf(from), [2]place{{to.Within, issuedAt, 0}, devicePlace(to, issuedAt)}
	travel := &api.Travel{From: *from, Seconds: secondsBetween(before[0], now[0])}
	var waitSeconds int64
	for _, was := range before {
		for _, is := range now {
			if was.Circle == nil || is.Circle == nil {
				continue
			}
			km, seconds := math.Floor(kmApart(was.Circle, is.Circle)-was.RadiusKm-is.RadiusKm), secondsBetween(was, is)
			waitSeconds = max(waitSeconds, int64(math.Ceil(km*secondsPerHour/api.TravelKmh))-seconds)
			if km*float64(travel.Seconds) > travel.Km*float64(seconds) {
				travel.Km, travel.Seconds = km, seconds
			}
		}
	}
	travel.Impossible = travel.Km > reachKm(travel.Seconds)
	if travel.Impossible && to.Rule >= api.DiscsRule {
		travel.ClearsAt = issuedAt + waitSeconds
	}
	return travel
}

// devicePlace gives the later device no time for its date, or a refused position could pass with another.
func devicePlace(f *api.Finding, issuedAt int64) place {
	if f.Rule >= api.DatedRule && f.Device != nil && isStale(f.Device) {
		return place{}
	}
	return place{circleOf(f.Device), issuedAt, 0}
}

// secondsBetween allows for the later of two checks being measured at the very end of its challenge's life.
func secondsBetween(a, b place) int64 {
	return max(b.issuedAt-a.earliest(), a.issuedAt-b.earliest()) + 1 + int64(api.ChallengeLife/time.Second)
}

func kmApart(a, b *api.Circle) float64 {
	return geo.DistanceKm(geo.Point(a.Centre), geo.Point(b.Centre))
}

func reachKm(seconds int64) float64 { return float64(seconds*api.TravelKmh) / secondsPerHour }

func circleOf(d *api.StatedDevice) *api.Circle {
	if d == nil {
		return nil
	}
	return &api.Circle{Centre: d.Position, RadiusKm: d.AccuracyKm}
}
