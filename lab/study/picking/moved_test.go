package picking

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/followup"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/places"
	"regioncheck/lab/world"
)

// moves counts the servers that were checked from where they were moved to.
type moves struct {
	servers int
	// provable are REJECTED by the reports of the whole fleet, atOnce by the ordinary check, and named by it or a follow-up.
	provable, atOnce, named int
	followUps               int
	// liar has the first verifier of the ordinary check say that every server is beside it.
	liar bool
}

// move checks a server that is stated to be at a site from each of some places, as an agent would.
func (m *moves) move(tb testing.TB, s *Study, site world.Site, from []geo.Point, rng *rand.Rand) {
	tb.Helper()
	r, err := world.Region(site.Promised)
	require.NoError(tb, err)
	var fleet []followup.Verifier
	for _, v := range s.Fleet {
		fleet = append(fleet, followup.Verifier{Metro: v.Metro, Position: v.Position})
	}
	follower := followup.New(r, fleet)
	first, err := pick.New(r, world.Listed(s.Fleet), judge.DefaultSpeed).Seed(1).Pick(&site.Position, api.Policy{}, func(int) (float64, bool) { return 0, true })
	if err != nil {
		return
	}
	rejects := func(reports []judge.Measurement) bool {
		return judge.Judge(judge.Input{Region: r, Speed: judge.DefaultSpeed, Valid: reports}).Outcome == api.Rejected
	}
	for _, at := range from {
		reports := s.reports(at, rng)
		set := first
		if m.servers++; rejects(reports) {
			m.provable++
		}
		if m.liar {
			reports[first[0]].RTT = 0
		}
		if s.confirms(r, choose(reports, set)) {
			continue
		}
		var discs []followup.Disc
		for looks := 0; len(set) > 0 && looks <= api.MaxFollowUps; looks++ {
			m.followUps += min(looks, 1)
			if rejects(choose(reports, set)) {
				m.named, m.atOnce = m.named+1, m.atOnce+1-min(looks, 1)
				break
			}
			for _, i := range set {
				discs = append(discs, followup.Disc{Verifier: fleet[i], RadiusKm: judge.RadiusKm(reports[i].RTT, judge.DefaultSpeed, reports[i].ErrorKm)})
			}
			set = follower.Pick(geo.Circle{Centre: site.Position, RadiusKm: api.SiteErrorKm}, discs, func(int) bool { return true })
		}
	}
}

func studyOn(tb testing.TB, fleet, delays string) *Study {
	tb.Helper()
	verifiers, err := world.Fleet(fleet)
	require.NoError(tb, err)
	links, err := world.MapNamed(delays)
	require.NoError(tb, err)
	return &Study{Fleet: verifiers, Map: links, Noise: 50_000}
}

// hostingTowns draws from the world's towns with data centres, half of them within 1,000 km of a place.
func hostingTowns(tb testing.TB, near geo.Point, count int, rng *rand.Rand) (towns []geo.Point) {
	tb.Helper()
	all, _, err := places.ReadSites(world.File("hosting.csv"))
	require.NoError(tb, err)
	for len(towns) < count {
		if at := all[rng.IntN(len(all))].Position; len(towns)%2 == 0 || geo.DistanceKm(at, near) < 1000 {
			towns = append(towns, at)
		}
	}
	return towns
}

func siteNamed(name string) (site world.Site) {
	for _, site = range world.Sites() {
		if site.Name == name {
			break
		}
	}
	return site
}

func TestAServerMovedFromFrankfurtIsNamedWhereverTheFleetCanProveIt(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, delays := range []string{"fibre", "internet"} {
		m := moves{liar: delays == "fibre"}
		for _, to := range []string{"Amsterdam", "Strasbourg", "Ashburn", "Lyon", "Saitama"} {
			m.move(t, studyOn(t, "first", delays), siteNamed("Frankfurt am Main"), slices.Repeat([]geo.Point{siteNamed(to).Position}, 4), rng)
		}
		assert.Equal(t, m.provable, m.named, delays)
		assert.Less(t, m.atOnce, m.named, delays)
	}
}

// BenchmarkMoved prints how many moved servers are named, and what follow-ups cost honest ones.
func BenchmarkMoved(b *testing.B) {
	for _, fleet := range []string{"first", "planned"} {
		for _, delays := range []string{"fibre", "backbone", "internet"} {
			s, rng := studyOn(b, fleet, delays), rand.New(rand.NewPCG(1, 2))
			show := func(what string, m moves) {
				fmt.Printf("%-8s %-9s %-24s %5d servers, %5d provably outside, %5d named at once, %5d named, %.2f follow-ups each\n",
					fleet, delays, what, m.servers, m.provable, m.atOnce, m.named, float64(m.followUps)/float64(m.servers))
			}
			for _, to := range []string{"Amsterdam", "Strasbourg", "Ashburn"} {
				var m moves
				m.move(b, s, siteNamed("Frankfurt am Main"), slices.Repeat([]geo.Point{siteNamed(to).Position}, 200), rng)
				show("Frankfurt to "+to, m)
			}
			var anywhere, honest moves
			lied := moves{liar: true}
			for _, site := range world.Sites() {
				if r, err := world.Region(site.Promised); err == nil && r.Contains(site.Position) {
					anywhere.move(b, s, site, hostingTowns(b, site.Position, 100, rng), rng)
					lied.move(b, s, site, hostingTowns(b, site.Position, 30, rng), rng)
					honest.move(b, s, site, slices.Repeat([]geo.Point{site.Position}, site.Servers/10), rng)
				}
			}
			show("any site to any town", anywhere)
			show("the same, with a liar", lied)
			show("not moved", honest)
		}
	}
}
