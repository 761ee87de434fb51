package decision_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
	"regioncheck/internal/protocol/decision"
)

var newark, denver = api.Point{Lat: 40.73, Lon: -74.17}, api.Point{Lat: 39.74, Lon: -104.99}

// A step is one check of a subject, at a time in seconds.
type step struct {
	at int64
	api.Finding
}

// says is a check whose timing proves little. The device is kmInside the region that was asked for.
func says(at int64, p api.Point, kmInside float64) step {
	return step{at, api.Finding{
		Rule: 3, Outcome: api.Inconclusive, MaxKmOutside: new(4000.0), Within: &api.Circle{Centre: newark, RadiusKm: 4000},
		Device: &api.StatedDevice{DevicePosition: api.DevicePosition{Position: p, AccuracyKm: 0.02}, KmInside: kmInside},
	}}
}

func proves(at int64, p api.Point) step {
	s := says(at, p, 50)
	s.Outcome, s.Within = api.Confirmed, &api.Circle{Centre: p, RadiusKm: 30}
	return s
}

func doubtsOf(steps ...step) (doubts []api.Doubt) {
	var previous *api.Claims
	for _, s := range steps {
		previous = s.after(previous)
		doubts = append(doubts, previous.Doubt)
	}
	return doubts
}

// after returns the step's verdict by its own rule. The previous one may be nil.
func (s step) after(previous *api.Claims) *api.Claims {
	if previous != nil && s.Rule >= api.ItemisedRule {
		s.Travel = decision.TravelFromEach(decision.OriginsOf(previous, s.at), &s.Finding, s.at)
	} else if previous != nil {
		s.Travel = decision.TravelOf(decision.OriginOf(previous, s.at), &s.Finding, s.at)
	}
	s.Decision, s.Doubt = decision.Of(&s.Finding, decision.Limits{NearKm: 5000}, s.Device)
	s.Challenge = "a check"
	return &api.Claims{Finding: s.Finding, IssuedAt: s.at}
}

const flight = 5 * 3600

func TestARefusalDoesNotHideWhereTheDeviceThenWas(t *testing.T) {
	assert.Equal(t, []api.Doubt{"", api.DoubtDeviceOutside, api.DoubtImpossibleTravel, api.DoubtImpossibleTravel},
		doubtsOf(says(0, newark, 5), says(flight, denver, -2500), says(flight+5, newark, 5), says(flight+10, newark, 5)))
}

func TestAStalePositionIsNoOriginWhateverItsVerdictsDoubt(t *testing.T) {
	cached := says(flight, denver, -2500)
	cached.Device.AgeSeconds, cached.MaxKmOutside = 86_400, new(6000.0)
	assert.Equal(t, []api.Doubt{api.DoubtTooFar, ""}, doubtsOf(cached, says(flight+5, newark, 5)))
}

func TestAProofOutranksADevicesEarlierWordButNotAnotherProof(t *testing.T) {
	doubted := []api.Doubt{"", api.DoubtImpossibleTravel, api.DoubtImpossibleTravel}
	assert.Equal(t, doubted, doubtsOf(says(0, newark, 5), proves(1, denver), says(2, newark, 5)))
	assert.Equal(t, doubted, doubtsOf(proves(0, newark), proves(1, denver), proves(2, denver)))
}

func TestASecondConfirmedClearsNoTravelSinceTheFifthRule(t *testing.T) {
	const doubted = api.DoubtImpossibleTravel
	byRule5 := func(steps ...step) []api.Doubt {
		for i := range steps {
			steps[i].Rule = api.DiscsRule
		}
		return doubtsOf(steps...)
	}
	assert.Equal(t, []api.Doubt{"", doubted, doubted, doubted, ""},
		byRule5(says(0, newark, 5), proves(1, denver), proves(2, denver), proves(7700, denver), proves(7800, denver)))
	assert.Equal(t, []api.Doubt{"", doubted, doubted, doubted},
		byRule5(says(0, newark, 5), proves(7000, denver), says(7001, newark, 5), says(7002, newark, 5)), "the proof still rules out the earlier place")
	assert.Equal(t, []api.Doubt{"", doubted, doubted}, byRule5(proves(0, newark), proves(1, denver), proves(2, denver)))

	// Here earlier timing allows the wide circle, and rules out only the device in it.
	noDevice := proves(0, denver)
	noDevice.Device = nil
	wide := func(at int64, kmNorth float64) step {
		s := north(at, kmNorth, 0.02)
		s.Outcome, s.Within = api.Confirmed, &api.Circle{Centre: denver, RadiusKm: 200}
		return s
	}
	assert.Equal(t, []api.Doubt{doubted, doubted, ""}, byRule5(noDevice, wide(1, 150), wide(2, 150), wide(400, 150))[1:], "against earlier timing")
	assert.Equal(t, []api.Doubt{doubted, ""}, byRule5(noDevice, wide(1, 150), wide(2, 0))[1:], "the refused position is no origin")
	abroad := proves(1, denver)
	abroad.Device.Position = api.Point{Lat: 48.86, Lon: 2.35}
	assert.Equal(t, []api.Doubt{"", doubted, doubted}, byRule5(says(0, newark, 5), abroad, says(2, newark, 5)), "a false device hides no proof")

	wrongFix := proves(1, denver)
	wrongFix.Device.Position, wrongFix.Device.KmInside = newark, -2500
	assert.Equal(t, []api.Doubt{"", doubted, ""}, byRule5(says(0, denver, 5), wrongFix, proves(2, denver)), "a position that timing contradicts")
	assert.Equal(t, []api.Doubt{"", doubted, ""}, doubtsOf(says(0, newark, 5), proves(1, denver), proves(2, denver)), "an earlier rule")
}

func TestAFakedDeviceDoesNotStandInForEarlierTiming(t *testing.T) {
	assert.Equal(t, []api.Doubt{"", "", "", api.DoubtImpossibleTravel, api.DoubtImpossibleTravel, ""},
		doubtsOf(proves(0, newark), says(1, newark, 5), says(2, newark, 5), proves(3, denver), proves(4, denver), proves(flight, denver)))
	assert.Equal(t, []api.Doubt{"", "", api.DoubtImpossibleTravel},
		doubtsOf(proves(0, denver), north(3600, 0, 0.02), north(3601, 100, 0.02)), "the earlier timing hides no jump of the device")
}

func TestRefusedChecksCannotWalkTheOriginAway(t *testing.T) {
	steps, p := []step{says(0, denver, 100)}, denver
	for range 20 {
		p.Lat += 0.05
		steps = append(steps, says(1, p, -1))
	}
	doubts := doubtsOf(append(steps, says(1, p, 5))...)
	assert.Equal(t, api.DoubtImpossibleTravel, doubts[len(doubts)-1])
}

// north is a check that passes, of a device that says it is km north of Denver.
func north(at int64, km, accuracyKm float64) step {
	s := says(at, api.Point{Lat: denver.Lat + km/111, Lon: denver.Lon}, 500)
	s.Device.AccuracyKm = accuracyKm
	return s
}

func TestChecksThatPassCannotWalkTheOriginAway(t *testing.T) {
	for name, steps := range map[string][]step{
		"by small steps":     {north(0, 0, 0.02), north(1, 9, 0.02), north(2, 18, 0.02)},
		"by a poor accuracy": {north(0, 0, 0.02), north(1, 100, 100), north(2, 200, 0.02)},
		"across a vague one": {north(0, 0, 100), north(1, 105, 0.02), north(2, -105, 0.02)},
		"after a flight":     {north(0, 0, 0.02), north(1800, 605, 0.02), north(1805, 0, 0.02)},
	} {
		assert.Equal(t, []api.Doubt{"", "", api.DoubtImpossibleTravel}, doubtsOf(steps...), name)
	}
}

func TestAFakedDeviceGainsNothingByCheckingOften(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		steps, km := []step{north(0, 0, 0)}, 0.0
		for at := int64(0); at < 120; at += random.Int64N(4) {
			further, accuracyKm := km+30*random.Float64(), float64(random.IntN(2))*30*random.Float64()
			tried := append(steps, north(at, further, accuracyKm)) //nolint:gocritic // A step that is refused is dropped.
			if doubtsOf(tried...)[len(steps)] == "" {
				steps, km = tried, further
				assert.LessOrEqual(t, km-accuracyKm, float64(2*at*api.TravelKmh)/3600+12)
			}
		}
	}
}

func TestAnHonestTravellerIsNeverDoubted(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var steps []step
	for at := int64(0); at < 3600; at += random.Int64N(20) {
		accuracyKm := 20 * random.Float64() * float64(random.IntN(2))
		measuredAt := float64(at) + 30*random.Float64()
		steps = append(steps, north(at, measuredAt*1150/3600+accuracyKm*(1.98*random.Float64()-0.99), accuracyKm))
	}
	assert.NotContains(t, doubtsOf(steps...), api.DoubtImpossibleTravel)
}

func TestAPositionThatTimingDoesNotBearOutIsNoOrigin(t *testing.T) {
	nowhere := api.Point{}
	confirmed, unmeasured := proves(0, newark), says(0, nowhere, -8000)
	confirmed.Device, unmeasured.Within = unmeasured.Device, nil
	for name, wrong := range map[string]step{"outside": says(0, nowhere, -8000), "confirmed": confirmed, "unmeasured": unmeasured} {
		assert.Empty(t, doubtsOf(wrong, says(5, newark, 5))[1], name)
	}

	lockedOut := says(5, newark, 5)
	lockedOut.Travel = &api.Travel{From: api.Origin{Within: lockedOut.Within, Device: &api.Circle{Centre: nowhere}}, Impossible: true}
	assert.Equal(t, []api.Doubt{api.DoubtImpossibleTravel, ""}, doubtsOf(lockedOut, says(10, newark, 5)), "an earlier release kept it")
}

// dated is north, of a device whose position has that age.
func dated(at int64, km float64, ageSeconds int64) step {
	s := north(at, km, 0.02)
	s.Rule, s.Device.AgeSeconds = api.DatedRule, ageSeconds
	return s
}

func TestFalseDatesGiveTheirSlackOnlyOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 20 {
		steps, km := []step{dated(0, 0, api.MaxDeviceAgeSeconds)}, 0.0
		for at := range int64(100) {
			further := km + 60*random.Float64()
			tried := append(steps, dated(at, further, api.MaxDeviceAgeSeconds*(random.Int64N(3)-1))) //nolint:gocritic // A step that is refused is dropped.
			if doubtsOf(tried...)[len(steps)] == "" {
				steps, km = tried, further
				assert.LessOrEqual(t, km, float64((2*at+4*api.MaxDeviceAgeSeconds)*api.TravelKmh)/3600+12)
			}
		}
	}
}

func TestANewDateClearsNoDoubt(t *testing.T) {
	for _, ageSeconds := range []int64{-110, 110} {
		assert.Equal(t, []api.Doubt{"", api.DoubtImpossibleTravel, api.DoubtImpossibleTravel},
			doubtsOf(dated(0, 0, 0), dated(0, 20, 0), dated(1, 20, ageSeconds)), ageSeconds)
	}
	assert.Equal(t, []api.Doubt{"", ""}, doubtsOf(dated(0, 0, 110), dated(1, 20, 0)), "an origin that was cached allows more time")
}

func TestASecondTryClearsNoDoubtBesideEarlierTiming(t *testing.T) {
	assert.Equal(t, []api.Doubt{api.DoubtNoDevice, "", api.DoubtImpossibleTravel, api.DoubtImpossibleTravel},
		doubtsOf(proves(0, denver).withoutDevice(), north(1, 34, 0.02), north(2, -20, 0.02), north(3, -20, 0.02)))
}

func (s step) withoutDevice() step {
	s.Device = nil
	return s
}

func TestTravelSaysWhenItClears(t *testing.T) {
	later := func(at int64) step {
		s := says(at, denver, 50)
		s.Rule = api.DiscsRule
		return s
	}
	first, second := says(0, newark, 5), later(60)
	travel := decision.TravelOf(decision.OriginOf(&api.Claims{Finding: first.Finding}, 60), &second.Finding, 60)
	assert.InDelta(t, 7800, travel.ClearsAt, 100)
	assert.Equal(t, []api.Doubt{"", api.DoubtImpossibleTravel, api.DoubtImpossibleTravel}, doubtsOf(first, second, later(travel.ClearsAt-1)))
	assert.Equal(t, []api.Doubt{"", api.DoubtImpossibleTravel, ""}, doubtsOf(first, second, later(travel.ClearsAt)))

	second.Rule = api.DatedRule
	assert.Zero(t, decision.TravelOf(&travel.From, &second.Finding, 60).ClearsAt, "an earlier rule's token stays as it was")
}

func TestAnAccuracyThatRelease080SignedIsHandedOnWithinTheEarth(t *testing.T) {
	vague, far := says(0, newark, 5), proves(1, denver)
	vague.Device.AccuracyKm = math.MaxFloat64
	from := decision.OriginOf(&api.Claims{Finding: vague.Finding}, 1)
	assert.EqualValues(t, api.MaxAccuracyKm, from.Device.RadiusKm)

	from.Device.RadiusKm = math.MaxFloat64
	far.Rule, far.Travel = api.DiscsRule, &api.Travel{From: *from, Impossible: true}
	assert.EqualValues(t, api.MaxAccuracyKm, decision.OriginOf(&api.Claims{Finding: far.Finding, IssuedAt: 1}, 2).Device.RadiusKm)
}
