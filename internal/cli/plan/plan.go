// Package plan works out where verifiers should be, and what to add, move and retire to get there.
package plan

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/cli/plan/search"
	"regioncheck/internal/coordinator/forecast"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/metro"
	"regioncheck/internal/geo/places"
	"regioncheck/internal/geo/region"
)

// The limits of a question, which keep a plan to minutes.
const (
	MaxRegions   = 100
	MaxSites     = 30_000
	MaxVerifiers = 2_000
)

const (
	// MetroKm is how wide a metro may be.
	MetroKm = metro.WidthKm
	// ApartKm is how near a new verifier may be to another.
	ApartKm = 3

	// allProvers are shared among the regions for the search, within the next two limits for each.
	allProvers                = 60_000
	leastProvers, mostProvers = 1000, 2000
	// scoredProvers are drawn afresh in each region for the expected share, which is then good to a point.
	scoredProvers = 4000
	// landings is how many ways of the new machines' landing those provers are shared among.
	landings = 8
	// landingMargin is the part of the landing distance that the search keeps in hand in each new verifier's disc.
	landingMargin = 0.5
)

// Region is a region to serve.
type Region struct {
	Name   string
	Shape  *region.Region
	People places.People
	// Weight is what its share is worth, beside the other regions'.
	Weight float64
	// Closed says that no new verifier may be put inside.
	Closed bool
}

// Question is what to plan.
type Question struct {
	Regions  []Region
	Sites    []places.Site
	Existing []places.Verifier
	// Kept are those of Existing that must stay.
	Kept []places.Verifier
	// Budget and Metros are the most verifiers and metros that the fleet may have.
	Budget, Metros int
	// ErrorKm is a new verifier's position error.
	ErrorKm float64
	// LandingKm is how far from its site a new verifier's machine may turn out to be. It is enrolled where it is.
	LandingKm float64
	Link      forecast.Link
	Speed     float64
	// Floor is the share under which a region's provers count for more.
	Floor float64
	// LeastGain is what adding or retiring a verifier must add to the share.
	LeastGain float64
	// WaitCost is the share of a region that a millisecond less of its farthest round trip is worth.
	WaitCost float64
	Rounds   int
	Seed     uint64
}

// Plan answers a Question. Shares are of provers, from 0 to 1.
type Plan struct {
	Link      forecast.Link `json:"link"`
	Verifiers int           `json:"verifiers"`
	Metros    int           `json:"metros"`
	// Expected is over all regions, by their weights.
	Expected Share    `json:"expected"`
	Regions  []Share  `json:"regions"`
	Changes  []Change `json:"changes"`
	// Fleet is every verifier once the changes are made.
	Fleet []places.Verifier `json:"-"`

	question *Question
}

// Share is how many honest provers with a hint are confirmed under the default rule.
type Share struct {
	Region string  `json:"region,omitzero"`
	Before float64 `json:"before"`
	After  float64 `json:"after"`
	// WaitBeforeMs and WaitAfterMs are the 99th percentile of the round trip to a check's farthest verifier.
	WaitBeforeMs float64 `json:"wait_before_ms,omitzero"`
	WaitAfterMs  float64 `json:"wait_after_ms,omitzero"`
	// Refusal says why no challenge would be issued, even after the changes.
	Refusal string `json:"refusal,omitzero"`
}

// Make plans a fleet, and calls progress after each round. The same question always gets the same plan.
func Make(ctx context.Context, q *Question, progress func(round int)) (*Plan, error) {
	if err := q.check(); err != nil {
		return nil, err
	}
	problem, towns := q.problem()
	chosen, err := search.Solve(ctx, problem, progress)
	if err != nil {
		return nil, err
	}
	p := &Plan{Link: q.Link, Regions: make([]Share, len(q.Regions)), question: q}
	p.Fleet, p.Changes = q.describe(chosen, towns)
	p.Verifiers, p.Metros = len(p.Fleet), countMetros(p.Fleet)
	parallel.Each(p.Regions, func(i int, share *Share) { *share = q.score(i, p.Fleet) })
	for i, share := range p.Regions {
		p.Expected.Before += problem.Regions[i].Weight * share.Before
		p.Expected.After += problem.Regions[i].Weight * share.After
	}
	p.Expected.Before, p.Expected.After = rounded(p.Expected.Before), rounded(p.Expected.After)
	return p, nil
}

func (q *Question) check() error {
	switch {
	case len(q.Regions) > MaxRegions:
		return fmt.Errorf("a plan serves at most %d regions, not %d", MaxRegions, len(q.Regions))
	case len(q.Sites) > MaxSites:
		return fmt.Errorf("a plan chooses among at most %d hosting sites, not %d", MaxSites, len(q.Sites))
	case q.Budget < api.MinVerifiers || max(q.Budget, len(q.Existing)) > MaxVerifiers:
		return fmt.Errorf("a fleet has from %d to %d verifiers", api.MinVerifiers, MaxVerifiers)
	case q.Metros < judge.MinMetros:
		return fmt.Errorf("a fleet needs at least %d metros", judge.MinMetros)
	case len(q.Kept) > q.Budget || countMetros(q.Kept) > q.Metros:
		return fmt.Errorf("the %d verifiers in %d metros that are kept exceed the budget", len(q.Kept), countMetros(q.Kept))
	}
	for _, r := range q.Regions {
		if len(r.People) == 0 {
			return fmt.Errorf("none of the people or servers are in %s", r.Name)
		}
	}
	return nil
}

// problem lists the existing verifiers' sites first, and then the towns that it returns.
func (q *Question) problem() (p *search.Problem, towns []places.Site) {
	radius := func(routeKm, accessMs float64) float64 {
		return judge.RadiusKm(forecast.RoundTrip(routeKm, accessMs, q.Speed), q.Speed, 0)
	}
	p = &search.Problem{
		Verifiers: q.Budget, Metros: min(q.Metros, q.Budget), MetroKm: MetroKm, ApartKm: ApartKm,
		Floor: q.Floor, ChangeCost: q.LeastGain, WaitCost: q.WaitCost, Rounds: q.Rounds, Seed: q.Seed,
	}
	for i := range 2 {
		p.Reach[i], p.DelayKm[i] = radius(1000*q.Link.Stretch[i], 0)/1000, radius(0, q.Link.AccessMs[i])
	}
	var total float64
	for _, r := range q.Regions {
		total += r.Weight
	}
	for i, r := range q.Regions {
		provers := r.People.Draw(r.Shape, min(max(allProvers/len(q.Regions), leastProvers), mostProvers), rand.New(rand.NewPCG(q.Seed, uint64(i))))
		p.Regions = append(p.Regions, search.Region{Shape: r.Shape, Provers: provers, Weight: r.Weight / total})
	}
	for _, v := range q.Existing {
		p.Sites = append(p.Sites, search.Site{Position: v.Position, ErrorKm: v.ErrorKm, Metro: v.Metro, Kept: slices.Contains(q.Kept, v)})
	}
	for _, town := range q.Sites {
		if !slices.ContainsFunc(q.Regions, func(r Region) bool { return r.Closed && r.Shape.Contains(town.Position) }) {
			towns, p.Sites = append(towns, town), append(p.Sites, search.Site{Position: town.Position, ErrorKm: q.ErrorKm + landingMargin*q.LandingKm})
		}
	}
	return p, towns
}

func countMetros(fleet []places.Verifier) int {
	metros := map[string]bool{}
	for _, v := range fleet {
		metros[v.Metro] = true
	}
	return len(metros)
}
