// Package coverage works out where in a region an honest prover can be confirmed. It puts a prover
// in each cell of a grid, or where people are, and forecasts its check.
package coverage

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/coordinator/forecast"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/places"
	"regioncheck/internal/geo/region"
)

// Link is how a prover reaches verifiers.
type Link struct {
	// AccessMs is added to every round trip.
	AccessMs float64 `json:"access_ms"`
	// Stretch is a route's length over the great circle's.
	Stretch float64 `json:"stretch"`
}

// Fibre is straight fibre.
var Fibre = Link{AccessMs: 0.1, Stretch: 1.025}

// usualLinks are the middles of the lab's delay maps.
var usualLinks = []Usual{
	{Name: "straight fibre", Link: Fibre},
	{Name: "backbone", Link: Link{AccessMs: 0.3, Stretch: 1.4}},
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
	// People are those in the region. Without any, provers are spread evenly.
	People places.People
}

// Report answers a Question. Every share is from 0 to 1.
type Report struct {
	Region string     `json:"region"`
	Link   Link       `json:"link"`
	Policy api.Policy `json:"policy"`
	// Of says whether shares are of area or of people.
	Of string `json:"of"`
	// Verifiers is how many there are to pick from.
	Verifiers int `json:"verifiers"`
	// Cells is how many places were tried, and CellKm how far apart they are, if they are for area.
	Cells  int     `json:"cells"`
	CellKm float64 `json:"cell_km,omitzero"`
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
	base  []forecast.Result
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
	of, cellKm := api.OfArea, math.Round(s.grid.km*1000)/1000
	for _, c := range s.grid.cells {
		s.provers = append(s.provers, c.point)
	}
	if len(q.People) > 0 {
		of, cellKm, s.provers = api.OfPeople, 0, q.People.Draw(q.Region, wantedCells, rand.New(rand.NewPCG(1, 1)))
	}
	base := s.try(trial{verifiers: q.Verifiers, link: q.Link}, s.all())
	r := &Report{
		Region: q.Name, Link: q.Link, Policy: q.Policy, Verifiers: len(q.Verifiers), Cells: len(base), CellKm: cellKm, Of: of,
		Confirmed: s.share(forecast.Confirmed(base)), Reasons: map[api.Reason]float64{}, Usual: slices.Clone(usualLinks), study: s, base: base,
	}
	counts := map[api.Reason]int{}
	for _, cell := range base {
		if cell.Refusal != nil {
			r.Refusal = cell.Refusal.Error()
		}
		if !cell.Confirmed() {
			counts[cell.Reason]++
		}
	}
	for reason, n := range counts {
		r.Reasons[reason] = s.share(n)
	}
	parallel.Each(r.Usual, func(_ int, u *Usual) {
		u.Confirmed = s.share(forecast.Confirmed(s.try(trial{verifiers: q.Verifiers, link: u.Link}, s.all())))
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
