package survey

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
)

var cities = map[string]geo.Point{
	"Bucharest": {Lat: 44.43, Lon: 26.10}, "Sofia": {Lat: 42.70, Lon: 23.32}, "Vienna": {Lat: 48.21, Lon: 16.37},
	"Pretoria": {Lat: -25.75, Lon: 28.19}, "Cape Town": {Lat: -33.92, Lon: 18.42}, "Durban": {Lat: -29.86, Lon: 31.02},
	"Auckland": {Lat: -36.85, Lon: 174.76}, "Wellington": {Lat: -41.29, Lon: 174.78},
}

// A site is a host with the position that it really has.
type site struct {
	Host
	truth geo.Point
}

func listedIn(city, name string, standing catalog.Standing) site {
	l := api.Listing{Verifier: name, Metro: city, Position: api.Point(cities[city]), ErrorKm: 1}
	return site{Host{Listing: l, Standing: standing}, cities[city]}
}

func (s site) reallyIn(city string) site {
	s.truth = cities[city]
	return s
}

func honest(standing catalog.Standing, names ...string) (sites []site) {
	for _, city := range names {
		sites = append(sites, listedIn(city, city, standing))
	}
	return sites
}

// fibre is the round trip between two true positions, over a route that much longer than straight.
func fibre(a, b geo.Point, stretch float64) time.Duration {
	return time.Duration(2 * geo.DistanceKm(a, b) * stretch / 200 * float64(time.Millisecond))
}

func allTrips(sites []site, stretch float64) (trips []Trip) {
	for _, a := range sites {
		for _, b := range sites {
			if a.Verifier != b.Verifier {
				trips = append(trips, Trip{a.Verifier, b.Verifier, fibre(a.truth, b.truth, stretch)})
			}
		}
	}
	return trips
}

func decide(sites []site, trips []Trip) map[string]Finding {
	var hosts []Host
	for _, s := range sites {
		hosts = append(hosts, s.Host)
	}
	return Decide(hosts, trips, judge.DefaultSpeed)
}

func having(findings map[string]Finding, standing catalog.Standing) (names []string) {
	for name, f := range findings {
		if f.Standing == standing {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func TestPretoriaInBucharestIsSetAsideAndItsPeersAreNot(t *testing.T) {
	for _, standing := range []catalog.Standing{catalog.Probation, catalog.Active} {
		sites := append(honest(standing, "Bucharest", "Sofia", "Vienna", "Cape Town", "Durban"),
			listedIn("Pretoria", "pry-1", standing).reallyIn("Bucharest"))
		findings := decide(sites, allTrips(sites, 1.5))
		require.Equal(t, Finding{
			catalog.SetAside, "not where it is listed: 0.00 ms from Bucharest, listed 7807 km away, and too near 2 more",
		}, findings["pry-1"])
		for _, s := range sites[:5] {
			require.Equal(t, Finding{Standing: catalog.Active}, findings[s.Verifier])
		}
	}
}

func TestOneConflictBlamesNobodyAndActivatesNobody(t *testing.T) {
	sites := append(honest(catalog.Active, "Auckland", "Vienna", "Durban"),
		listedIn("Wellington", "wlg-1", catalog.Probation).reallyIn("Auckland"))
	findings := decide(sites, allTrips(sites, 2))
	require.Equal(t, Finding{catalog.Probation, "in dispute: 0.00 ms from Auckland, listed 494 km away"}, findings["wlg-1"])
	require.Equal(t, Finding{catalog.Active, "in dispute: 0.00 ms from wlg-1, listed 494 km away"}, findings["Auckland"])
}

func TestAMisplacedSiteDoesNotOutvoteItsOneNeighbour(t *testing.T) {
	sites := honest(catalog.Active, "Auckland", "Vienna", "Durban")
	for i := range 6 {
		sites = append(sites, listedIn("Wellington", fmt.Sprint("wlg-", i), catalog.Probation).reallyIn("Auckland"))
	}
	findings := decide(sites, allTrips(sites, 2))
	require.Equal(t, []string{"Auckland", "Durban", "Vienna"}, having(findings, catalog.Active))
	require.Len(t, having(findings, catalog.Probation), 6)
}

func TestOneEstablishedMetroIsAccuserEnough(t *testing.T) {
	sites := append(honest(catalog.Active, "Auckland", "Vienna"), listedIn("Auckland", "akl-2", catalog.Active),
		listedIn("Wellington", "wlg-1", catalog.Active).reallyIn("Auckland"))
	require.Equal(t, []string{"wlg-1"}, having(decide(sites, allTrips(sites, 2)), catalog.SetAside))
}

func TestProbationLastsUntilMostMetrosHaveTimedIt(t *testing.T) {
	sites := append(honest(catalog.Active, "Sofia", "Vienna", "Durban", "Auckland"),
		listedIn("Bucharest", "new", catalog.Probation), listedIn("Bucharest", "next door", catalog.Active),
		listedIn("Pretoria", "gone", catalog.SetAside))
	trips := []Trip{{"new", "Durban", time.Second}, {"gone", "new", 0}, {"stranger", "new", 0}}
	for _, timer := range []string{"next door", "Sofia", "Sofia", "Vienna", "Durban"} {
		require.Equal(t, Finding{catalog.Probation, noteTooFewMetros}, decide(sites, trips)["new"])
		trips = append(trips, Trip{timer, "new", time.Second})
	}
	findings := decide(sites, trips)
	require.Equal(t, Finding{Standing: catalog.Active}, findings["new"])
	require.Equal(t, catalog.SetAside, findings["gone"].Standing)
}

// randomFleet has up to three verifiers in each metro, each up to its stated error off.
func randomFleet(rng *rand.Rand, metros int, reachKm float64) (sites []site) {
	origin := geo.Point{Lat: rng.Float64()*180 - 90, Lon: rng.Float64()*360 - 180}
	near := func(p geo.Point, km float64) geo.Point {
		return geo.Destination(p, 360*rng.Float64(), km*rng.Float64())
	}
	for m := range metros {
		centre := near(origin, reachKm)
		for v := range 1 + rng.IntN(3) {
			listed := near(centre, 40)
			l := api.Listing{Verifier: fmt.Sprint(m, "-", v), Metro: fmt.Sprint(m), Position: api.Point(listed), ErrorKm: 5}
			standing := [...]catalog.Standing{catalog.Probation, catalog.Active}[rng.IntN(2)]
			sites = append(sites, site{Host{Listing: l, Standing: standing}, near(listed, l.ErrorKm)})
		}
	}
	return sites
}

func TestALiarCannotGetAnHonestVerifierSetAside(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		sites := randomFleet(rng, 2+rng.IntN(8), 3000)
		liar, trips, share := sites[rng.IntN(len(sites))].Verifier, allTrips(sites, 1), rng.Float64()
		for i, trip := range trips { // it signs what it likes, and may have its key next to anyone
			if (trip.Timer == liar || trip.Prover == liar) && rng.Float64() < share*share {
				trips[i].RTT = 0
			}
		}
		findings := decide(sites, trips)
		require.Subset(t, []string{liar}, having(findings, catalog.SetAside))
		for _, s := range sites {
			if s.Verifier != liar && s.Standing == catalog.Active {
				require.Equal(t, catalog.Active, findings[s.Verifier].Standing)
			}
		}

		rng.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
		rng.Shuffle(len(trips), func(i, j int) { trips[i], trips[j] = trips[j], trips[i] })
		require.Equal(t, findings, decide(sites, trips), "order does not matter")
	}
}

func TestSeveralMisplacedVerifiersDragNobodyWithThem(t *testing.T) {
	rng, found := rand.New(rand.NewPCG(2, 2)), 0
	for range 100 {
		sites := randomFleet(rng, 30, 3000)
		var misplaced []string
		for _, i := range rng.Perm(len(sites))[:4] {
			sites[i].Position = api.Point(geo.Destination(sites[i].truth, 360*rng.Float64(), 1000+5000*rng.Float64()))
			misplaced = append(misplaced, sites[i].Verifier)
		}
		findings := decide(sites, allTrips(sites, 1.05))
		require.Subset(t, misplaced, having(findings, catalog.SetAside))
		for _, name := range misplaced {
			if findings[name].Standing == catalog.SetAside {
				found++
			}
		}
	}
	require.GreaterOrEqual(t, found, 390, "of 400: one at the fleet's edge can have a single accuser, or none")
}
