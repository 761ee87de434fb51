package load

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
	"regioncheck/lab/check/history"
	"regioncheck/lab/link"
	"regioncheck/lab/load/cheat"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// siteRadiusKm is how far a server may be from its site's stated position.
const siteRadiusKm = 0.05

// crowd is everyone who checks in one stream. It is safe for concurrent use.
type crowd struct {
	stream scenario.Stream
	seed   uint64
	name   string // begins every subject's name
	homes  []home
	weight world.Weights              // of homes
	rankAt func(quantile float64) int // of a subject
}

// home is a region and those who claim it.
type home struct {
	id      string
	region  *region.Region
	border  *cheat.Border
	towns   *world.Towns
	servers []server
}

type server struct {
	number int
	site   *world.Site
}

// Regions returns the ids of the regions that a scenario's streams ask for, or says what is wrong with a stream.
func Regions(s *scenario.Scenario) ([]string, error) {
	crowds, err := newCrowds(s)
	var ids []string
	for _, c := range crowds {
		for _, h := range c.homes {
			ids = append(ids, h.id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), err
}

func newCrowds(s *scenario.Scenario) ([]*crowd, error) {
	var crowds []*crowd
	for i, stream := range s.Load {
		c := &crowd{stream: stream, seed: link.Mix(s.Seed, uint64(i)), name: fmt.Sprintf("s%d-", i+1)}
		c.rankAt = zipf(stream.Subjects, stream.Zipf)
		weights := stream.Regions
		if len(weights) == 0 {
			weights = naturalWeights(stream.From)
		}
		for _, id := range slices.Sorted(maps.Keys(weights)) {
			h, err := newHome(id, stream.From)
			if err != nil {
				return nil, fmt.Errorf("stream %d: %w", i+1, err)
			}
			c.homes = append(c.homes, h)
			c.weight.Add(weights[id])
		}
		crowds = append(crowds, c)
	}
	return crowds, nil
}

// naturalWeights weighs regions by their people or their servers.
func naturalWeights(from string) map[string]float64 {
	weights := map[string]float64{}
	if from == scenario.FromSites {
		for _, site := range world.Sites() {
			weights[site.Promised] += float64(site.Servers)
		}
		return weights
	}
	for _, place := range world.Places() {
		weights[place.Region] += float64(place.Population)
	}
	return weights
}

func newHome(id, from string) (home, error) {
	r, err := world.Region(id)
	if err != nil {
		return home{}, err
	}
	h := home{id: id, region: r, border: cheat.NewBorder(r)}
	if from == scenario.FromPlaces {
		h.towns, err = world.TownsOf(id)
		return h, err
	}
	number, sites := 0, world.Sites()
	for i := range sites {
		for range sites[i].Servers {
			if number++; sites[i].Promised == id {
				h.servers = append(h.servers, server{number, &sites[i]})
			}
		}
	}
	if len(h.servers) == 0 {
		return home{}, fmt.Errorf("region %q has no servers", id)
	}
	return h, nil
}

// member names one prover of a crowd. It is cheap to draw, so that a share can draw all and keep its own.
type member struct {
	kind   string // history.Honest, even for a misplaced server, or a kind of cheater
	number int
}

func (c *crowd) draw(rng *rand.Rand) member {
	m := member{kind: history.Honest}
	share := rng.Float64()
	for _, kind := range scenario.CheaterKinds {
		if share -= c.stream.Cheaters[kind]; share < 0 {
			// Cheaters take a new name each time, so that no limit on a subject thins their attacks.
			return member{kind: kind, number: rng.IntN(math.MaxInt32)}
		}
	}
	if c.stream.From == scenario.FromPlaces {
		m.number = c.rankAt(rng.Float64())
	} else {
		at := c.weight.Draw(rng)
		m.number = rng.IntN(len(c.homes[at].servers))*len(c.homes) + at
	}
	return m
}

// place spreads members evenly from 0 to under 1. Both tenants and load hosts get a stretch of that, so a small tenant
// is played by one host. If every host played every tenant, their connections would outweigh their checks.
func (c *crowd) place(m member) float64 {
	return float64(link.Mix(c.seed, uint64(m.number))>>32) / (1 << 32)
}

// prover returns the same subject, region and position whenever it gets the same member.
func (c *crowd) prover(m member) Prover {
	kind := slices.Index(scenario.CheaterKinds, m.kind)
	rng := rand.New(rand.NewPCG(link.Mix(c.seed, uint64(kind)), link.Mix(c.seed, uint64(m.number))))
	p := Prover{Tenant: c.stream.Tenant, Kind: m.kind, Policy: c.stream.Policy, Data: c.stream.Data, ReadUs: c.stream.ReadUs}
	h := &c.homes[c.weight.Draw(rng)]
	switch {
	case cheat.IsTunnel(m.kind):
		p.Subject, p.Position = c.name+m.kind+"-"+strconv.Itoa(m.number), h.border.DrawTunnel(rng)
	case m.kind != history.Honest:
		p.Subject, p.Position = c.name+m.kind+"-"+strconv.Itoa(m.number), h.border.Draw(rng)
		if m.kind == cheat.MovedData {
			p.Site = h.trueSite(rng)
		}
	case c.stream.From == scenario.FromPlaces:
		p.Subject, p.Position = c.name+"bettor-"+strconv.Itoa(m.number), h.towns.Draw(rng)
	default:
		h = &c.homes[m.number%len(c.homes)]
		s := h.servers[m.number/len(c.homes)]
		p.Subject, p.Position = c.name+"server-"+strconv.Itoa(s.number), near(s.site.Position, siteRadiusKm, rng)
		if !h.region.Contains(p.Position) {
			p.Kind = history.Misplaced
		}
	}
	p.Region = h.id
	p.P256 = rng.Float64() < c.stream.P256
	if c.stream.Tenants > 0 {
		p.Tenant = c.stream.TenantName(ZipfAt(c.place(m), c.stream.Tenants, 1))
	}
	return p
}

// trueSite draws the site of one of the servers that are in the region.
func (h *home) trueSite(rng *rand.Rand) geo.Point {
	for {
		if site := h.servers[rng.IntN(len(h.servers))].site.Position; h.region.Contains(site) {
			return site
		}
	}
}

// zipf returns the rank, from 1 to n, at each quantile u. Its chances are in proportion to the area under x^-skew from
// rank-½ to rank+½. The standard library's needs a skew above 1.
func zipf(n int, skew float64) func(u float64) int {
	low, high, e := 0.5, float64(n)+0.5, 1-skew
	rank := func(x float64) int { return min(max(int(math.Round(x)), 1), n) }
	if math.Abs(e) <= 1e-9 {
		return func(u float64) int { return rank(low * math.Pow(high/low, u)) }
	}
	from, to := math.Pow(low, e), math.Pow(high, e)
	return func(u float64) int { return rank(math.Pow((1-u)*from+u*to, 1/e)) }
}

// ZipfAt returns the rank, from 1 to n, at the quantile u of a Zipf distribution.
func ZipfAt(u float64, n int, skew float64) int { return zipf(n, skew)(u) }

// near draws a point evenly from a disc.
func near(centre geo.Point, km float64, rng *rand.Rand) geo.Point {
	return geo.Destination(centre, rng.Float64()*360, km*math.Sqrt(rng.Float64()))
}
