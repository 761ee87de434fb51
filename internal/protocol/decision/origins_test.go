package decision_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/decision"
)

const doubted = api.DoubtImpossibleTravel

func byRule7(steps ...step) []api.Doubt {
	for i := range steps {
		steps[i].Rule = api.ItemisedRule
	}
	return doubtsOf(steps...)
}

// toward returns the point that is so far from p, on a bearing in radians.
func toward(p api.Point, bearing, km float64) api.Point {
	const degrees = 180 / math.Pi
	lat, arc := p.Lat/degrees, km/geo.EarthRadiusKm
	sinLat := math.Sin(lat)*math.Cos(arc) + math.Cos(lat)*math.Sin(arc)*math.Cos(bearing)
	east := math.Atan2(math.Sin(bearing)*math.Sin(arc)*math.Cos(lat), math.Cos(arc)-math.Sin(lat)*sinLat)
	return api.Point{Lat: math.Asin(sinLat) * degrees, Lon: math.Remainder(p.Lon+east*degrees, 360)}
}

func anywhere(random *rand.Rand) api.Point {
	return toward(api.Point{}, 2*math.Pi*random.Float64(), 15_000*random.Float64())
}

// anyCheck draws a check of any kind. Its timed circle holds one point, and its device's circle another.
func anyCheck(random *rand.Rand, at int64, key, device api.Point, ageSeconds int64) step {
	around := func(p api.Point, radii ...float64) api.Circle {
		km := radii[random.IntN(len(radii))]
		return api.Circle{Centre: toward(p, 2*math.Pi*random.Float64(), 0.999*km*math.Sqrt(random.Float64())), RadiusKm: km}
	}
	stated := around(device, 0.01, 0.01, 3, 60, 300)
	s := says(at, stated.Centre, 500)
	s.Rule, s.Within = api.ItemisedRule, new(around(key, 30, 400, 1500))
	s.Device.AccuracyKm, s.Device.AgeSeconds = stated.RadiusKm, ageSeconds
	switch random.IntN(8) {
	case 0:
		s.Outcome, s.Device = api.Confirmed, nil
	case 1, 2, 3:
		s.Outcome = api.Confirmed
	case 4:
		s.Within, s.MaxKmOutside = nil, nil
	}
	return s
}

// excessKm is by how much the journey between two verdicts is too long, if only a share of its length counts.
func excessKm(from, to *api.Claims, share float64) float64 {
	places := func(v *api.Claims) []api.Circle {
		if v.Device == nil {
			return []api.Circle{*v.Within}
		}
		return []api.Circle{*v.Within, {Centre: v.Device.Position, RadiusKm: v.Device.AccuracyKm}}
	}
	// Its challenge may be measured until its last second, and a position may be older than it.
	seconds := to.IssuedAt - from.IssuedAt + 31
	if from.Device != nil {
		seconds += max(from.Device.AgeSeconds, 0)
	}
	excess := math.Inf(-1)
	for _, a := range places(from) {
		for _, b := range places(to) {
			excess = max(excess, share*geo.DistanceKm(geo.Point(a.Centre), geo.Point(b.Centre))-a.RadiusKm-b.RadiusKm)
		}
	}
	return excess - float64(seconds)*api.TravelKmh/3600
}

// The cheater tries checks of every kind around its last pass, and some far off. Every verdict is the next ask's previous.
func TestNoChainOfChecksPassesASubjectFasterThanTheLimit(t *testing.T) {
	const roundingKm = 1
	var refusals int
	passes := map[float64]int{} // by share
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 9))
		var previous *api.Claims
		var passed []*api.Claims
		last, heading, share, at := anywhere(random), 2*math.Pi*random.Float64(), 1.0, int64(0)
		for range 150 {
			at += []int64{0, 0, 1, 5, 20}[random.IntN(5)]
			claimed := toward(last, heading+random.NormFloat64(), []float64{0, 4, 9, 9, 50, 300}[random.IntN(6)])
			age := []int64{0, 0, 0, 110, -110, 180}[random.IntN(6)]
			v := anyCheck(random, at, last, claimed, age).after(previous)
			if previous = v; v.Travel != nil && len(v.Travel.Origins()) == api.MaxOrigins {
				share = 0.85 // One may have been left out.
			}
			if v.Decision == api.DecisionNeither {
				refusals++
				continue
			}
			for _, earlier := range passed {
				require.LessOrEqual(t, excessKm(earlier, v, share), float64(roundingKm), "seed %d, from %d s to %d", seed, earlier.IssuedAt, at)
			}
			passes[share]++
			if passed = append(passed, v); v.Device != nil {
				last = claimed
			}
		}
	}
	assert.Greater(t, min(passes[1], passes[0.85], refusals), 2000)
}

func TestASubjectWhoKeepsToTheLimitIsNeverDoubted(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 10))
		start, heading, kmh := anywhere(random), 2*math.Pi*random.Float64(), []float64{0, 100, 1199}[seed%3]
		truth := func(at float64) api.Point { return toward(start, heading, at*kmh/3600) }
		var previous *api.Claims
		for at := int64(0); at < 1800; at += random.Int64N(20) {
			measured := float64(at) + 30*random.Float64()
			previous = anyCheck(random, at, truth(measured), truth(measured), 0).after(previous)
			require.NotEqual(t, doubted, previous.Doubt, "seed %d, at %d s", seed, at)
		}
	}
}

func TestAFakedDeviceCannotAverageMoreThanTheLimit(t *testing.T) {
	for _, times := range []float64{1.02, 1.9} {
		for bearing := 0.0; bearing < 2*math.Pi; bearing += 0.2 {
			var steps []step
			for at := int64(0); at <= 3600; at += 20 {
				s := says(at, toward(denver, bearing, times*api.TravelKmh*float64(at)/3600), 500)
				s.Within.RadiusKm = 9000
				steps = append(steps, s)
			}
			require.Contains(t, byRule7(steps...), doubted, "%v times the limit, on the bearing %v", times, bearing)
		}
	}
}

// Half an hour from its first place, the subject walks round it just out of reach, where no place implies another.
func TestACrowdOfOriginsLetsNoSubjectWalkAway(t *testing.T) {
	const edgeKm = 605
	var steps []step
	for i := range 20 {
		steps = append(steps, says(0, toward(denver, float64(i), 0.5), 500))
	}
	for km := 0.0; km < 45; km += 9 {
		steps = append(steps, says(1800, toward(denver, km/edgeKm, edgeKm), 500))
	}
	doubts := byRule7(steps...)
	assert.Equal(t, []api.Doubt{"", "", doubted, doubted, doubted}, doubts[20:])
}

func TestNoConfirmedCheckClearsTravel(t *testing.T) {
	confirmed := func(at int64, km, accuracyKm float64, ageSeconds int64) step {
		s := north(at, km, accuracyKm)
		s.Outcome, s.Within, s.Device.AgeSeconds = api.Confirmed, &api.Circle{Centre: denver, RadiusKm: 400}, ageSeconds
		return s
	}
	var walk []step
	for km := 0.0; km < 300; km += 9 {
		walk = append(walk, confirmed(1, km, 0.01, 0))
	}
	for name, between := range map[string][]step{
		"a walk": walk, "stale": {confirmed(1, 300, 0.01, 180)}, "vague": {confirmed(1, 300, 300, 0)}, "no device": {confirmed(1, 0, 1, 0).withoutDevice()},
	} {
		steps := append([]step{confirmed(0, 0, 0.01, 0), confirmed(0, 300, 0.01, 0)}, between...)
		doubts := byRule7(append(steps, confirmed(2, 300, 0.01, 0), confirmed(900, 300, 0.01, 0))...)
		assert.Equal(t, []api.Doubt{doubted, ""}, doubts[len(steps):], name)
	}
}

func TestAWildFixIsForgottenAndAProofIsNot(t *testing.T) {
	assert.Equal(t, []api.Doubt{"", doubted, ""}, byRule7(says(0, newark, 5), says(1, denver, 5), says(2, newark, 5)))
	assert.Equal(t, []api.Doubt{"", doubted, doubted, ""}, byRule7(proves(0, newark), proves(1, denver), proves(2, newark), proves(flight, newark)))
}

func TestTravelClearsOnceEveryOriginAllowsIt(t *testing.T) {
	// The nearer origin takes the greater speed, and the farther one the longer wait.
	origins := []api.Origin{
		{Challenge: "far", Device: &api.Circle{Centre: toward(denver, 0, 1500)}},
		{Challenge: "near", IssuedAt: 3600, Device: &api.Circle{Centre: toward(denver, 0, 50)}},
	}
	here := says(3600, denver, 5)
	here.Rule = api.ItemisedRule
	travel := decision.TravelFromEach(origins, &here.Finding, 3600)
	assert.Equal(t, []api.Origin{origins[1], origins[0]}, travel.Origins())
	assert.True(t, decision.TravelFromEach(origins, &here.Finding, travel.ClearsAt-1).Impossible)
	assert.False(t, decision.TravelFromEach(origins, &here.Finding, travel.ClearsAt).Impossible)
}

func TestASubjectAtHomeHasOneOrigin(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 11))
	var previous *api.Claims
	for at := int64(0); at < 3600; at += 10 {
		s := says(at, toward(denver, 2*math.Pi*random.Float64(), 0.02), 500)
		s.Rule, s.Within = api.ItemisedRule, &api.Circle{Centre: toward(denver, 2*math.Pi*random.Float64(), 300), RadiusKm: 1000 + 1000*random.Float64()}
		if previous = s.after(previous); at > 0 {
			require.Empty(t, previous.Travel.Others)
		}
	}
}
