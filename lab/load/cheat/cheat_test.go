package cheat_test

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/check/history"
	"regioncheck/lab/link"
	"regioncheck/lab/link/linktest"
	"regioncheck/lab/load/cheat"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

var cheyenne = geo.Point{Lat: 41.14, Lon: -104.82}

// The access delay of a cheater that uses a tunnel, and the same as the link injects it.
const lineMs, lineUs = 0.5, 500 * linktest.Slow

// outcome is one attack, and what it came to.
type outcome struct {
	cheat.Attempt
	hint    geo.Point
	check   history.Check
	verdict *api.Verdict // of the first submission; nil if its token was bad
}

func attack(t *testing.T, cluster *linktest.Cluster, network *link.Network, kind string, seed uint64) outcome {
	t.Helper()
	key := sig.NewSigner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	ask := api.Ask{SubjectKey: key.Public().String()}
	colorado, err := world.Region(linktest.Region)
	require.NoError(t, err)
	cheater, err := cheat.New(kind, linktest.Region, cheyenne, cluster.Fleet, linktest.Slow)
	require.NoError(t, err)
	cheater.Own.Map = world.BestMap()
	cheater.Own.Map.AccessMs = [2]float64{lineMs, lineMs}
	o := outcome{hint: cheater.Disguise}
	require.True(t, colorado.Contains(o.hint))
	cluster.Undisturbed(func() {
		if kind == cheat.Replay {
			cheater.Stolen, _, err = network.Measure(t.Context(), link.Path{Map: world.BestMap(), Position: o.hint}, cluster.Challenge(ask), key)
			require.NoError(t, err)
		}
		o.Attempt, err = cheater.Attack(t.Context(), network, cluster.Challenge(ask), key, rand.New(rand.NewPCG(seed, 0)))
		require.NoError(t, err)
		o.check = history.Check{}
		o.Call.Record(&o.check, 0)
		for _, submission := range o.Submissions {
			verdict := cluster.Judge(submission)
			if verdict == nil {
				continue
			}
			assert.NotEqual(t, api.Confirmed, verdict.Outcome)
			for _, m := range verdict.Evidence.Measurements {
				assert.GreaterOrEqual(t, float64(m.RTTMicros), o.check.Link(m.Verifier).InjectedUs)
			}
		}
	})
	require.NotEmpty(t, o.check.Links)
	o.verdict = cluster.Judge(o.Submissions[0])
	return o
}

// fibreUs is the round trip along straight fibre through the points.
func fibreUs(points ...geo.Point) float64 {
	km := 0.0
	for i := 1; i < len(points); i++ {
		km += geo.DistanceKm(points[i-1], points[i])
	}
	return 2 * km / world.FibreKmPerMs * 1000 * linktest.Slow
}

func TestEachKindMakesItsAttackAndNoneIsConfirmed(t *testing.T) {
	cluster := linktest.Start(t)
	network, err := link.NewNetwork(cluster.Fleet)
	require.NoError(t, err)
	t.Cleanup(network.Close)

	injects := func(want func(o outcome, verifier geo.Point) float64) func(*testing.T, outcome) {
		return func(t *testing.T, o outcome) {
			t.Helper()
			for _, l := range o.check.Links {
				assert.InDelta(t, want(o, cluster.Fleet.Find(l.Verifier).Position), l.InjectedUs, 1)
			}
		}
	}
	direct := injects(func(_ outcome, v geo.Point) float64 { return fibreUs(v, cheyenne) })
	marks := map[string]func(*testing.T, outcome){
		"outside":     direct,
		"guess":       direct,
		"vpn":         injects(func(o outcome, v geo.Point) float64 { return fibreUs(v, o.hint, cheyenne) + lineUs }),
		"residential": injects(func(o outcome, v geo.Point) float64 { return fibreUs(v, o.hint, cheyenne) + 3*lineUs }),
		"delay":       injects(func(o outcome, v geo.Point) float64 { return max(fibreUs(v, cheyenne), fibreUs(v, o.hint)) }),
		"relay": func(t *testing.T, o outcome) {
			t.Helper()
			assert.Equal(t, cluster.Fleet.Find("den-1").Position, o.hint)
			injects(func(o outcome, v geo.Point) float64 { return fibreUs(v, o.hint, cheyenne) })(t, o)
		},
		"copies": func(t *testing.T, o outcome) {
			t.Helper()
			colorado, _ := world.Region(linktest.Region)
			_, km := colorado.NearestBorder(cheyenne)
			_, nearest := colorado.NearestBorder(o.Copies[0])
			assert.InDelta(t, km, nearest, 0.01)
			assert.Contains(t, o.Copies, cluster.Fleet.Find("slc-1").Position)
			assert.False(t, slices.ContainsFunc(o.Copies, colorado.Contains))
			assert.InDelta(t, fibreUs(cluster.Fleet.Find("ict-1").Position, o.hint), o.check.Link("ict-1").InjectedUs, 1)
		},
		"withhold": func(t *testing.T, o outcome) {
			t.Helper()
			assert.Nil(t, o.check.Link("cpr-1"), "Casper is the verifier that gives Cheyenne away")
		},
		"replay": func(t *testing.T, o outcome) {
			t.Helper()
			assert.Len(t, o.Submissions[0].Reports, cluster.Fleet.Len())
			assert.Empty(t, o.verdict.Evidence.Measurements)
		},
		"forge": func(t *testing.T, o outcome) {
			t.Helper()
			assert.NotEqual(t, o.Submissions[1], o.Submissions[0])
			for _, report := range o.Submissions[0].Reports {
				_, err := wire.ParseReport(report)
				assert.NoError(t, err, "a forgery must get past the parser")
			}
		},
	}
	for _, kind := range scenario.CheaterKinds {
		if kind == cheat.MovedData {
			continue // It passes for its key. TestAProofOfDataOnARunningCluster plays it.
		}
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(8) {
				marks[kind](t, attack(t, cluster, network, kind, seed))
			}
		})
	}
	_, err = cheat.New("bribe", linktest.Region, cheyenne, nil, 1)
	assert.ErrorContains(t, err, "bribe")
}

func TestCheatersAreOutsideAndHalfAreNear(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, id := range world.RegionIDs() {
		r, err := world.Region(id)
		require.NoError(t, err)
		border := cheat.NewBorder(r)
		const draws = 1000
		var within1, within50 float64
		for range draws {
			p := border.Draw(rng)
			_, km := r.NearestBorder(p)
			require.False(t, r.Contains(p))
			require.True(t, km >= 0.01 && km <= 5001, "%s: %v is %g km away", id, p, km)
			require.True(t, r.Contains(cheat.Disguise(r, p)))
			if km <= 50 {
				within50++
			}
			if km <= 1 {
				within1++
			}
		}
		assert.InDelta(t, 0.5, within50/draws, 0.07, id)
		assert.InDelta(t, 0.27, within1/draws, 0.06, id) // half of log(100) / log(5000)
	}
}
