package plan_test

import (
	"context"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cli/plan"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/forecast"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/places"
	"regioncheck/lab/world"
)

// question is about Kentucky, where the first fleet confirms nobody.
func question(t *testing.T, verifiers ...string) *plan.Question {
	t.Helper()
	return questionAbout(t, "US-KY", verifiers...)
}

func questionAbout(t *testing.T, name string, verifiers ...string) *plan.Question {
	t.Helper()
	shape, err := world.Region(name)
	require.NoError(t, err)
	people, _, err := places.ReadPeople(world.File("places.csv"))
	require.NoError(t, err)
	sites, _, err := places.ReadSites(world.File("hosting.csv"))
	require.NoError(t, err)
	q := &plan.Question{
		Regions: []plan.Region{{Name: name, Shape: shape, People: people.In(name, shape), Weight: 1}},
		Sites:   slices.DeleteFunc(sites, func(s places.Site) bool { return geo.DistanceKm(s.Position, shape.Centre()) > 350 }),
		Metros:  plan.MaxVerifiers, ErrorKm: 0.1, Link: forecast.Fibre, Speed: judge.DefaultSpeed, LeastGain: 1e-4, Rounds: 1,
	}
	if len(verifiers) > 0 {
		q.Existing, err = world.MatchVerifiers(verifiers...)
		require.NoError(t, err)
	}
	return q
}

func made(t *testing.T, q *plan.Question) *plan.Plan {
	t.Helper()
	p, err := plan.Make(t.Context(), q, func(int) {})
	require.NoError(t, err)

	// The changes lead to the fleet, and a cluster would take each of them.
	fleet := slices.Clone(q.Existing)
	for _, c := range p.Changes {
		if c.From != nil {
			fleet = slices.DeleteFunc(fleet, func(v places.Verifier) bool { return v.ID == c.From.Name })
		}
		if to := c.To; to != nil {
			assert.False(t, slices.ContainsFunc(q.Existing, func(v places.Verifier) bool { return v.ID == to.Name }), "%s is taken", to.Name)
			assert.NoError(t, enrol.CheckSpec(api.NodeSpec{
				Name: to.Name, Role: "verifier", Address: "192.0.2.1:7402", Metro: to.Metro, Position: to.Position, ErrorKm: to.ErrorKm,
			}))
			fleet = append(fleet, places.Verifier{ID: to.Name, Metro: to.Metro, Position: geo.Point(to.Position), ErrorKm: to.ErrorKm})
		}
	}
	read, _, err := places.ReadVerifiers(places.WriteVerifiers(p.Fleet), 1)
	require.NoError(t, err)
	assert.ElementsMatch(t, fleet, read)

	assert.LessOrEqual(t, p.Verifiers, q.Budget)
	assert.LessOrEqual(t, p.Metros, q.Metros)
	assert.Subset(t, p.Fleet, q.Kept)
	for _, v := range p.Fleet {
		for _, w := range p.Fleet {
			km := geo.DistanceKm(v.Position, w.Position)
			assert.False(t, v.Metro == w.Metro && km > plan.MetroKm, "%s is too wide", v.Metro)
			assert.False(t, v != w && !slices.Contains(q.Existing, v) && km < plan.ApartKm, "%s is beside %s", v.ID, w.ID)
		}
	}
	return p
}

var around = []string{"cvg-?", "sdf-?", "bna-?", "tys-?"}

func TestWhichThreeNext(t *testing.T) {
	q := question(t, around...)
	q.Kept, q.Budget = q.Existing, len(q.Existing)+3
	p := made(t, q)
	assert.Len(t, p.Changes, 3)
	assert.Less(t, p.Expected.Before, 0.01)
	assert.Greater(t, p.Expected.After, 0.3)
	assert.Contains(t, string(p.Picture()), p.Changes[0].To.Name)
}

func TestMachinesThatLandAwayFromTheirSitesConfirmFewer(t *testing.T) {
	q := question(t, around...)
	q.Kept, q.Budget = q.Existing, len(q.Existing)+3
	exact := made(t, q)
	q.Sites = slices.DeleteFunc(q.Sites, func(s places.Site) bool {
		return !slices.ContainsFunc(exact.Fleet, func(v places.Verifier) bool { return v.Position == s.Position })
	})
	q.LandingKm = 5
	landed := made(t, q)
	require.ElementsMatch(t, exact.Fleet, landed.Fleet)
	assert.Less(t, landed.Expected.After, exact.Expected.After)
}

func TestAPriceOnTheWaitBuysANearerSurround(t *testing.T) {
	q := questionAbout(t, "US-MI")
	var err error
	q.Existing, _, err = places.ReadVerifiers(world.File("planned.csv"), 0.1)
	require.NoError(t, err)
	q.Existing = slices.DeleteFunc(q.Existing, func(v places.Verifier) bool { return geo.DistanceKm(v.Position, q.Regions[0].Shape.Centre()) > 1000 })
	q.Kept, q.Budget, q.LeastGain = q.Existing, len(q.Existing)+2, 0.02
	free := made(t, q).Regions[0]
	q.WaitCost = 0.02
	assert.Less(t, made(t, q).Regions[0].WaitAfterMs, free.WaitAfterMs-1)
}

func TestASmallerFleetIsPlannedAlikeOnAnyMachine(t *testing.T) {
	q := question(t, around...)
	q.Kept, q.Budget, q.Metros = q.Existing[:1], 9, 4
	p := made(t, q)
	assert.Greater(t, p.Expected.After, 0.3)

	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	assert.Equal(t, p.Fleet, made(t, q).Fleet)
}

func TestAFleetFromNothingHasNamesThatAClusterTakes(t *testing.T) {
	q := question(t)
	for _, s := range q.Sites { // Each has a neighbour that is too near.
		q.Sites = append(q.Sites, places.Site{Position: geo.Destination(s.Position, 0, 1)})
	}
	for i := range q.Sites {
		q.Sites[i].Name = "=東京\t" + string(slices.Repeat([]rune{'é'}, 40))
	}
	q.Budget = 16
	p := made(t, q)
	assert.Greater(t, p.Expected.After, 0.3)
	assert.GreaterOrEqual(t, p.Metros, 3)
	assert.NotContains(t, string(places.WriteVerifiers(p.Fleet)), "=")
}

func TestAClosedRegionGetsNoAnchor(t *testing.T) {
	q := question(t)
	q.Budget, q.Regions[0].Closed = 6, true
	assert.Contains(t, made(t, q).Regions[0].Refusal, "anchor")
}

func TestRefusals(t *testing.T) {
	for cause, spoil := range map[string]func(*plan.Question){
		"exceed the budget":  func(q *plan.Question) { q.Kept = q.Existing },
		"none of the people": func(q *plan.Question) { q.Regions[0].People = nil },
		"at least 3 metros":  func(q *plan.Question) { q.Metros = 2 },
		"from 4 to 2000":     func(q *plan.Question) { q.Budget = 2001 },
		"at most 30000":      func(q *plan.Question) { q.Sites = make([]places.Site, 30001) },
	} {
		q := question(t, around...)
		q.Budget = 5
		spoil(q)
		_, err := plan.Make(context.Background(), q, nil)
		assert.ErrorContains(t, err, cause)
	}
}

func TestSuburbsCountWithTheirCity(t *testing.T) {
	q := question(t)
	for i, name := range []string{"North", "East", "South", "West", "Middle"} {
		q.Existing = append(q.Existing, places.Verifier{ID: name, Metro: name, Position: geo.Destination(q.Regions[0].Shape.Centre(), 72*float64(i), 10), ErrorKm: 0.1})
	}
	q.Kept, q.Budget = q.Existing, len(q.Existing)
	p := made(t, q)
	assert.NotEmpty(t, p.Regions[0].Refusal, "a cluster would list them in one metro")
	assert.Zero(t, p.Expected.After)
}
