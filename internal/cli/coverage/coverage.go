// Package coverage works out where in a region an honest prover can be confirmed. It puts a prover
// in each cell of a grid, and runs the service's own picker and judge on the round trips of a model link.
package coverage

import (
	"cmp"
	"math"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
)

// fibreSpeed is the model's signal speed, in km per ms.
const fibreSpeed = 200

// Link is how a prover reaches verifiers.
type Link struct {
	// AccessMs is added to every round trip.
	AccessMs float64 `json:"access_ms"`
	// Stretch is a route's length over the great circle's.
	Stretch float64 `json:"stretch"`
}

// roundTrip is the time to a verifier so many km away, for a cluster with that signal speed.
func (l Link) roundTrip(km, speed float64) time.Duration {
	return time.Duration((2*km*l.Stretch/fibreSpeed + l.AccessMs) * judge.Slowdown(speed) * float64(time.Millisecond))
}

// Backbone is the best long-haul routes between data centres.
var Backbone = Link{AccessMs: 0.3, Stretch: 1.4}

// usualLinks are the middles of the lab's delay maps.
var usualLinks = []Usual{
	{Name: "straight fibre", Link: Link{AccessMs: 0.1, Stretch: 1.025}},
	{Name: "backbone", Link: Backbone},
	{Name: "public internet", Link: Link{AccessMs: 1.7, Stretch: 2.1}},
	{Name: "home broadband", Link: Link{AccessMs: 11.5, Stretch: 2.1}},
}

// Question is what to work out.
type Question struct {
	Name   string
	Region *region.Region
	api.InService
	Link   Link
	Policy api.Policy
}

// Report answers a Question. Every share is of the region's area, from 0 to 1.
type Report struct {
	Region string     `json:"region"`
	Link   Link       `json:"link"`
	Policy api.Policy `json:"policy"`
	// Verifiers is how many there are to pick from.
	Verifiers int `json:"verifiers"`
	// Cells is how many places were tried, and CellKm how far apart they are.
	Cells  int     `json:"cells"`
	CellKm float64 `json:"cell_km"`
	// Confirmed is the share in which a prover is confirmed, and Reasons divide up the rest.
	Confirmed float64                `json:"confirmed"`
	Reasons   map[api.Reason]float64 `json:"reasons"`
	// Refusal says why no challenge would be issued at all.
	Refusal string  `json:"refusal,omitzero"`
	Usual   []Usual `json:"usual_links"`
	// Losses are the failures that matter, worst first.
	Losses []Loss `json:"losses"`
	// Sites are where one more verifier would help, best first.
	Sites []Site `json:"sites"`

	study *study
	base  []result
}

// Usual is the share confirmed on a common kind of link.
type Usual struct {
	Name string `json:"name"`
	Link
	Confirmed float64 `json:"confirmed"`
}

// Study answers the question, on every core. The same question always gets the same report.
func Study(q Question) *Report {
	s := &study{Question: q, grid: newGrid(q.Region)}
	base := s.try(trial{verifiers: q.Verifiers, link: q.Link}, s.grid.all())
	r := &Report{
		Region: q.Name, Link: q.Link, Policy: q.Policy, Verifiers: len(q.Verifiers), Cells: len(base), CellKm: math.Round(s.grid.km*1000) / 1000,
		Confirmed: s.share(confirmed(base)), Reasons: map[api.Reason]float64{}, Usual: slices.Clone(usualLinks), study: s, base: base,
	}
	counts := map[api.Reason]int{}
	for _, cell := range base {
		if cell.refusal != nil {
			r.Refusal = cell.refusal.Error()
		}
		if !cell.confirmed() {
			counts[cell.reason]++
		}
	}
	for reason, n := range counts {
		r.Reasons[reason] = s.share(n)
	}
	parallel.Each(r.Usual, func(_ int, u *Usual) {
		u.Confirmed = s.share(confirmed(s.try(trial{verifiers: q.Verifiers, link: u.Link}, s.grid.all())))
	})
	r.Losses = s.losses(base)
	r.Sites = s.sites(base, r.Losses)
	return r
}

// ByShare returns the reasons, the commonest first.
func (r *Report) ByShare() (reasons []api.Reason) {
	for reason := range r.Reasons {
		reasons = append(reasons, reason)
	}
	slices.SortFunc(reasons, func(a, b api.Reason) int { return cmp.Or(cmp.Compare(r.Reasons[b], r.Reasons[a]), cmp.Compare(a, b)) })
	return reasons
}

func position(v api.Listing) geo.Point { return geo.Point(v.Position) }
