package coverage

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/coordinator/forecast"
	"regioncheck/internal/draw"
	"regioncheck/internal/draw/atlas"
	"regioncheck/internal/geo"
)

const (
	// The search tries about so many sites in the region and as many around it, each on a sample of the cells.
	wantedSites = 70
	sampleCells = 350
	// The best few, well apart, are then moved about in smaller steps.
	shownSites = 3
	// siteErrorKm is the position error of a new verifier.
	siteErrorKm = 1
)

// Site is a place for one more verifier.
type Site struct {
	Position api.Point `json:"position"`
	// Confirmed is the share with a verifier there.
	Confirmed float64 `json:"confirmed"`
	// Surrounds says that challenges would be issued, where now none is.
	Surrounds bool `json:"surrounds,omitzero"`
	// Relieves names the single points of failure without which challenges would then still be issued.
	Relieves []string `json:"relieves,omitzero"`

	results []forecast.Result
}

// candidate is a site with a quick estimate of its worth.
type candidate struct {
	cell
	// gained counts cells of the sample, and fixes is 1 for Surrounds and for each of Relieves.
	gained, fixes int
}

// search looks for sites. It may miss the very best, but what it reports is worked out in full.
type search struct {
	*study
	sample []int // of the cells that are not confirmed
	// stops are the failures that stop all challenges, and stopped says that none is needed.
	stops   []Loss
	stopped bool
}

func (s *study) sites(base []forecast.Result, losses []Loss) []Site {
	h := search{study: s, stopped: base[0].Refusal != nil}
	h.sample = slices.DeleteFunc(s.all(), func(i int) bool { return base[i].Confirmed() })
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(h.sample), func(i, j int) { h.sample[i], h.sample[j] = h.sample[j], h.sample[i] })
	h.sample = h.sample[:min(len(h.sample), sampleCells)]
	h.stops = slices.DeleteFunc(slices.Clone(losses), func(l Loss) bool { return !l.Stops })

	insideKm := s.grid.km * math.Sqrt(float64(len(s.grid.cells))/wantedSites)
	around := s.grid.box.Grown(max(s.grid.box.W, s.grid.box.H) / 4)
	aroundKm := math.Sqrt(around.W * around.H / wantedSites)
	candidates := h.rate(slices.Concat(
		s.grid.lay(s.grid.box, insideKm, s.Region.Contains),
		s.grid.lay(around, aroundKm, func(p geo.Point) bool { return !s.Region.Contains(p) }),
	))
	chosen := h.choose(candidates, aroundKm*1.5)
	for _, stepKm := range []float64{insideKm / 2, insideKm / 4} {
		for i := range chosen {
			chosen[i] = h.improve(chosen[i], stepKm)
		}
	}
	sites := make([]Site, len(chosen))
	for i, c := range chosen {
		sites[i].Position = api.Point{Lat: math.Round(c.point.Lat*1e3) / 1e3, Lon: math.Round(c.point.Lon*1e3) / 1e3}
	}
	parallel.Each(sites, func(_ int, site *Site) {
		t := h.with(geo.Point(site.Position))
		site.results = s.try(t, s.all())
		site.Confirmed = s.share(forecast.Confirmed(site.results))
		site.Surrounds, site.Relieves = h.fixed(t)
	})
	before := s.share(forecast.Confirmed(base))
	sites = slices.DeleteFunc(sites, func(site Site) bool {
		return !site.Surrounds && len(site.Relieves) == 0 && site.Confirmed-before < leastChange/10
	})
	slices.SortStableFunc(sites, func(a, b Site) int { return cmp.Compare(b.Confirmed, a.Confirmed) })
	return sites
}

// with returns the trial that has one more verifier, in a metro of its own.
func (h *search) with(at geo.Point) trial {
	added := api.Listing{Metro: "\x00new", Position: api.Point(at), ErrorKm: siteErrorKm}
	return trial{verifiers: append(slices.Clip(h.Verifiers), added), link: h.Link}
}

func (h *search) fixed(t trial) (surrounds bool, relieves []string) {
	for _, loss := range h.stops {
		if h.issues(trial{t.verifiers, t.link, loss.takes}) {
			relieves = append(relieves, loss.String())
		}
	}
	return h.stopped && h.issues(t), relieves
}

// rate returns the places that are on land, those that gain most first.
func (h *search) rate(places []cell) (candidates []candidate) {
	// The atlas lacks small islands, so a region whose own centre seems to be at sea is taken as land.
	offAtlas := !atlas.OnLand(h.Region.Centre())
	for _, place := range places {
		if atlas.OnLand(place.point) || offAtlas && h.Region.Contains(place.point) {
			candidates = append(candidates, candidate{cell: place})
		}
	}
	parallel.Each(candidates, func(_ int, c *candidate) {
		t := h.with(c.point)
		surrounds, relieves := h.fixed(t)
		if c.gained, c.fixes = forecast.Confirmed(h.try(t, h.sample)), len(relieves); surrounds {
			c.fixes++
		}
	})
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Or(b.gained-a.gained, b.fixes-a.fixes) })
	return candidates
}

// choose returns the best candidates that are well apart, and always the best of those that fix most.
func (h *search) choose(candidates []candidate, apartKm float64) (chosen []candidate) {
	if len(candidates) == 0 {
		return nil
	}
	chosen = append(chosen, candidates[0])
	if fixer := slices.MaxFunc(candidates, func(a, b candidate) int { return a.fixes - b.fixes }); fixer.fixes > candidates[0].fixes {
		chosen = append(chosen, fixer)
	}
	for _, c := range candidates {
		if len(chosen) < shownSites && c.gained > 0 && !slices.ContainsFunc(chosen, func(o candidate) bool { return o.Gap(c.XY) < apartKm }) {
			chosen = append(chosen, c)
		}
	}
	return chosen
}

// improve returns the best of a candidate and its neighbours that fixes no less.
func (h *search) improve(c candidate, stepKm float64) candidate {
	var neighbours []cell
	for _, step := range []draw.XY{{X: 1}, {X: -1}, {Y: 1}, {Y: -1}} {
		at := c.Plus(step.X*stepKm, step.Y*stepKm)
		if point, ok := h.grid.plane.Point(at); ok {
			neighbours = append(neighbours, cell{at, point})
		}
	}
	for _, other := range h.rate(neighbours) {
		if other.gained > c.gained && other.fixes >= c.fixes {
			return other
		}
	}
	return c
}
