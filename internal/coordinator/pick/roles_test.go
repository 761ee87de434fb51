package pick_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/lab/world"
)

func TestAChoiceSaysHowWideItsDiscMayBe(t *testing.T) {
	centre := geo.Point{Lat: 40, Lon: -100}
	r := box(t, centre, 2)
	fleet := append(ring(centre, 0, 90, 200, 270), pick.Verifier{Metro: "middle", Position: centre, ErrorKm: 1})
	const middle = 4
	_, depthKm := r.NearestBorder(centre)
	north := geo.Point{Lat: 42, Lon: -100}
	for name, c := range map[string]struct {
		hint   *geo.Point
		policy api.Policy
		wantKm float64 // with its position error
	}{
		"the anchor":               {hint: &centre, wantKm: depthKm},
		"the anchor, with no hint": {wantKm: depthKm},
		"against one border":       {hint: new(geo.Destination(north, 180, 30)), policy: waived, wantKm: geo.DistanceKm(centre, north)},
	} {
		for _, speed := range []float64{judge.DefaultSpeed, judge.DefaultSpeed / 10} {
			choices, err := pick.New(r, fleet, speed).Choose(c.hint, c.policy, func(int) (float64, bool) { return 0, true })
			require.NoError(t, err)
			needed := choices[slices.IndexFunc(choices, func(c pick.Choice) bool { return c.Index == middle })].Needed
			assert.InDelta(t, c.wantKm, judge.RadiusKm(needed, speed, 1), 1, name)
		}
	}
}

func TestThoseWhoAreNotSparesCanConfirmByThemselves(t *testing.T) {
	fleet, err := world.Fleet("planned")
	require.NoError(t, err)
	ohio, err := world.Region("US-OH")
	require.NoError(t, err)
	towns, err := world.TownsOf("US-OH")
	require.NoError(t, err)
	picker, rng := pick.New(ohio, world.Listed(fleet), judge.DefaultSpeed).Seed(1), rand.New(rand.NewPCG(1, 1))
	roles := map[pick.Role]int{}
	for range 300 {
		policy := api.Policy{MinVerifiers: api.MinVerifiers + rng.IntN(2)}
		choices, err := picker.Choose(new(towns.Draw(rng)), policy, func(int) (float64, bool) { return 0, true })
		require.NoError(t, err)
		var positions []geo.Point
		metros := map[string]bool{}
		for i, c := range choices {
			if roles[c.Role]++; c.Role != pick.Spare {
				require.Len(t, positions, i, "spares come last")
				positions, metros[fleet[c.Index].Metro] = append(positions, fleet[c.Index].Position), true
			}
			assert.Equal(t, c.Role == pick.Deciding, picker.Safe(c) > 0)
		}
		assert.GreaterOrEqual(t, len(positions), policy.MinVerifiers)
		assert.GreaterOrEqual(t, len(metros), judge.MinMetros)
		assert.True(t, judge.Surrounds(ohio.Centre(), positions))
	}
	assert.ElementsMatch(t, []pick.Role{pick.Deciding, pick.Counting, pick.Hopeless, pick.Spare}, slices.Collect(maps.Keys(roles)))
}

// Under load each search draws its own luck, so that two for one hint seldom agree.
func TestAnAskPrefersTheVerifiersThatWerePrepared(t *testing.T) {
	fleet, err := world.Fleet("planned")
	require.NoError(t, err)
	ohio, err := world.Region("US-OH")
	require.NoError(t, err)
	towns, err := world.TownsOf("US-OH")
	require.NoError(t, err)
	picker, memory, rng := pick.New(ohio, world.Listed(fleet), judge.DefaultSpeed).Seed(1), pick.NewMemory(), rand.New(rand.NewPCG(1, 1))
	called := func(hint geo.Point, down int, prepared ...int) []int {
		choices, err := memory.Choose(picker, &hint, api.Policy{}, func(i int) (float64, bool) { return 0.5, i != down }, prepared...)
		require.NoError(t, err)
		return pick.Indexes(slices.DeleteFunc(choices, func(c pick.Choice) bool { return c.Role == pick.Spare }))
	}
	const checks = 1000
	other := pick.NewMemory() // of the coordinator that prepares
	var byChance, preferred int
	for range checks {
		hint := towns.Draw(rng)
		memory, other = other, memory
		prepared := called(hint, -1)
		memory, other = other, memory
		unprepared := func(i int) bool { return !slices.Contains(prepared, i) }
		if !slices.ContainsFunc(called(hint, -1), unprepared) {
			byChance++
		}
		if !slices.ContainsFunc(called(hint, -1, prepared...), unprepared) {
			preferred++
		}
		assert.NotContains(t, called(hint, prepared[0], prepared...), prepared[0], "it is down")
	}
	t.Logf("of %d asks, %d needed no new connection, and %d would have by chance", checks, preferred, byChance)
	assert.Greater(t, preferred, checks*86/100)
	assert.Less(t, byChance, checks/2)
}

// A page may learn the device's position only after it has prepared.
func TestAPreparationWithNoHintLeavesRoomForAHintsProof(t *testing.T) {
	fleet, err := world.Fleet("planned")
	require.NoError(t, err)
	ohio, err := world.Region("US-OH")
	require.NoError(t, err)
	towns, err := world.TownsOf("US-OH")
	require.NoError(t, err)
	picker, memory, rng := pick.New(ohio, world.Listed(fleet), judge.DefaultSpeed).Seed(1), pick.NewMemory(), rand.New(rand.NewPCG(1, 1))
	called := func(hint *geo.Point, prepared ...int) []int {
		choices, err := memory.Choose(picker, hint, api.Policy{}, func(int) (float64, bool) { return 0, true }, prepared...)
		require.NoError(t, err)
		return pick.Indexes(slices.DeleteFunc(choices, func(c pick.Choice) bool { return c.Role == pick.Spare }))
	}
	confirms := func(at geo.Point, set []int) bool {
		in := judge.Input{Region: ohio, Speed: judge.DefaultSpeed}
		for _, i := range set {
			v := fleet[i]
			rtt := 250*time.Microsecond + time.Duration(geo.DistanceKm(at, v.Position)*10.25)*time.Microsecond // a browser on fibre
			in.Valid = append(in.Valid, judge.Measurement{Metro: v.Metro, Position: v.Position, ErrorKm: v.ErrorKm, RTT: rtt})
		}
		return judge.Confirms(in)
	}
	var unprepared, prepared int
	for range 400 {
		if at := towns.Draw(rng); confirms(at, called(&at)) {
			if unprepared++; confirms(at, called(&at, called(nil)...)) {
				prepared++
			}
		}
	}
	t.Logf("%d of the %d that are confirmed unprepared", prepared, unprepared)
	require.Greater(t, unprepared, 100)
	assert.Greater(t, prepared, unprepared*95/100)
}

// The prover writes the list, so it may name any verifiers at all.
func TestNoPreparedListWeakensASet(t *testing.T) {
	fleet, err := world.Fleet("planned")
	require.NoError(t, err)
	ohio, err := world.Region("US-OH")
	require.NoError(t, err)
	towns, err := world.TownsOf("US-OH")
	require.NoError(t, err)
	picker, memory, rng := pick.New(ohio, world.Listed(fleet), judge.DefaultSpeed).Seed(1), pick.NewMemory(), rand.New(rand.NewPCG(1, 1))
	for range 600 {
		var prepared []int
		for at := rng.IntN(len(fleet)); len(prepared) < api.MaxVerifiers; at = (at + rng.IntN(1+rng.IntN(2)*rng.IntN(99)) + rng.IntN(2)) % len(fleet) {
			prepared = append(prepared, at) // often several of one metro, and some twice
		}
		hint := new(towns.Draw(rng))
		if rng.IntN(4) == 0 {
			hint = nil
		}
		choices, err := memory.Choose(picker, hint, api.Policy{}, func(int) (float64, bool) { return 0, true }, prepared...)
		require.NoError(t, err, prepared)
		var positions []geo.Point
		metros, members := map[string]bool{}, map[int]bool{}
		for _, c := range choices {
			if members[c.Index] = true; c.Role != pick.Spare {
				positions, metros[fleet[c.Index].Metro] = append(positions, fleet[c.Index].Position), true
			}
		}
		require.Len(t, members, len(choices), prepared)
		require.GreaterOrEqual(t, len(positions), api.MinVerifiers, prepared)
		require.GreaterOrEqual(t, len(metros), judge.MinMetros, prepared)
		require.True(t, judge.Surrounds(ohio.Centre(), positions), prepared)
	}
}
