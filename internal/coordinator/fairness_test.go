package coordinator

import (
	"context"
	"crypto/rand"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/meter"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/admit"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/protocol/record/recordtest"
)

// combFile is a shape in Wyoming, of which Denver's meridian crosses so many edges.
func combFile(edges int) []byte {
	west := recordtest.Denver.Lon - 0.001
	file := []byte(`{"type":"Feature","properties":{"name":"comb"},"geometry":{"type":"Polygon","coordinates":[[`)
	for i := range edges {
		file = fmt.Appendf(file, "[%f,%f],", west+0.002*float64(i%2), 42+2*float64(i)/float64(edges))
	}
	return fmt.Appendf(file, "[%[1]f,44.1],[-106,44.1],[-106,42],[%[1]f,42]]]}}", west)
}

func (r *rig) putComb(name string, edges int) {
	r.t.Helper()
	comb, err := region.Parse(combFile(edges), region.Options{})
	require.NoError(r.t, err)
	r.change(func(tx *catalog.Tx) {
		require.NoError(r.t, catalog.PutRegion(tx, catalog.RegionID(northline, name), comb, time.Now()))
	})
}

func (r *rig) putIntricateZones() {
	r.t.Helper()
	zones, err := region.ParseZones(combFile(2*intricatePoints), region.Options{NameBy: "name"})
	require.NoError(r.t, err)
	r.change(func(tx *catalog.Tx) {
		_, _, err := catalog.PutZones(tx, catalog.RegionID(northline, "US-CO"), zones.Encode(), zones.Len())
		require.NoError(r.t, err)
	})
}

// send makes one call of a tenant's, and returns its error.
func (r *rig) send(ctx context.Context, take func([]web.Call) error, tenant string, request any) error {
	body, err := json.Marshal(request)
	require.NoError(r.t, err)
	answers, err := web.Service{Take: take}.Await(web.Caller{Context: ctx, Tenant: tenant}, [][]byte{body})
	if err != nil {
		return err
	}
	return answers[0].Err
}

func (r *rig) askAmong(device geo.Point, regions ...string) *api.Ask {
	ask := r.askFrom(device)
	ask.Subject, ask.Region, ask.Regions = rand.Text(), "", regions
	return ask
}

func TestACostlyListOfRegionsIsTestedInItsTenantsTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.putComb("large", 2*intricatePoints)
		r.putComb("small", intricatePoints/4)
		codeAmong := func(device geo.Point, regions ...string) api.Code {
			return codeOf(r.send(t.Context(), r.takeAsks, northline, r.askAmong(device, regions...)))
		}
		manySmall := slices.Repeat([]string{"small"}, api.MaxRegions)
		require.Equal(t, api.CodeOutsideRegions, codeAmong(recordtest.Denver, manySmall...))
		require.NoError(t, r.send(t.Context(), r.takeAsks, northline, r.askAmong(recordtest.Denver, "large", "US-CO")))

		r.turns.Charge(northline, time.Hour)
		require.Equal(t, api.CodeOverloaded, codeAmong(recordtest.Denver, "large"))
		require.Equal(t, api.CodeOverloaded, codeAmong(recordtest.Denver, manySmall...))
		require.Equal(t, api.CodeOutsideRegions, codeAmong(recordtest.Denver, "small"))
		require.Equal(t, api.CodeOutsideRegions, codeAmong(durango, "large"), "its meridian misses the border")
	})
}

func TestPlansAreMadeInTheirTenantsTurns(t *testing.T) {
	for name, send := range map[string]func(*rig, string, api.Policy) error{
		"an ask": func(r *rig, region string, policy api.Policy) error {
			ask := r.askFrom(durango)
			ask.Subject, ask.Region, ask.Policy = rand.Text(), region, policy
			return r.send(r.t.Context(), r.takeAsks, northline, ask)
		},
		"a preparation": func(r *rig, region string, policy api.Policy) error {
			return r.send(r.t.Context(), into(r.preparations), northline, api.PreparationRequest{Region: region, Policy: policy})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t)
				r.putComb("small", 100)
				r.turns.Charge(northline, 100*time.Hour) // Plans do not take the turns of intricate checks.
				require.NoError(t, send(r, "US-CO", api.Policy{}))

				r.planning.Charge(northline, 100*time.Hour)
				require.NoError(t, send(r, "US-CO", api.Policy{}), "its plan is made")
				require.Equal(t, api.CodeOverloaded, codeOf(send(r, "US-CO", api.Policy{TwoAnchors: true})))
				_, err := r.Catalog.Sync(t.Context()) // It has gone stale during that wait.
				require.NoError(t, err)
				require.Equal(t, api.CodeOverloaded, codeOf(send(r, "small", api.Policy{})))
			})
		})
	}
}

func TestAnAskWhoseCallerHasLeftIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		ctx, leave := context.WithCancel(t.Context())
		require.NoError(t, r.send(ctx, r.takeAsks, northline, r.askFrom(durango)))
		leave()
		require.ErrorIs(t, r.send(ctx, r.takeAsks, northline, r.askFrom(durango)), context.Canceled)
	})
}

func TestCallsThatFailAreChargedToTheirTenant(t *testing.T) {
	for name, send := range map[string]func(r *rig) error{
		"outside its regions": func(r *rig) error {
			return r.send(r.t.Context(), r.takeAsks, "flood", r.askAmong(geo.Point{Lat: 10, Lon: 10}, "US-CO"))
		},
		"an unknown region": func(r *rig) error { return r.send(r.t.Context(), r.takeAsks, "flood", r.askAmong(durango, "none")) },
		"malformed":         func(r *rig) error { return r.send(r.t.Context(), r.takeAsks, "flood", "no ask") },
		"one subject":       func(r *rig) error { return r.send(r.t.Context(), r.takeAsks, "flood", r.askFrom(durango)) },
		"a preparation": func(r *rig) error {
			return r.send(r.t.Context(), into(r.preparations), "flood", api.PreparationRequest{Region: "none"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, began := newRig(t), time.Now()
				r.change(func(tx *catalog.Tx) {
					catalog.Tenants.Put(tx, "flood", catalog.Tenant{FreshSeconds: 300, SubjectRate: 1})
				})
				r.admission = admit.New(admit.Config{
					Now: func() time.Duration { return time.Since(began) }, Ledger: r.ledger.Load,
					Cores: func() meter.Reading {
						return meter.Reading{Span: 25 * time.Millisecond, Arrived: 100, Served: 1, Wait: 2 * time.Second, Backlog: 2 * time.Second}
					},
				})
				overloaded := 0
				for i := range 2000 {
					time.Sleep(time.Millisecond / 2)
					if codeOf(send(r)) == api.CodeOverloaded {
						overloaded++
					}
					if i%200 == 0 {
						_, err := r.ask()
						require.NoError(t, err, "a modest tenant")
					}
				}
				require.Greater(t, overloaded, 500)
			})
		})
	}
}

func TestAsksAreRefusedWhileIntricateZonesCannotBeJudged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.putIntricateZones()
		require.NoError(t, r.send(t.Context(), r.takeAsks, northline, r.askFrom(durango)))
		r.turns.Charge(northline, time.Hour)
		require.Equal(t, api.CodeOverloaded, codeOf(r.send(t.Context(), r.takeAsks, northline, r.askFrom(durango))))
	})
}

func TestABurstGetsOnlyTheChallengesThatCanBeJudgedInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.putIntricateZones()
		r.submit(r.measure())
		found, err := r.shapesOf(t.Context(), northline, r.askFrom(durango))
		require.NoError(t, err)
		if runtime.GOOS == "linux" { // Elsewhere CPU time is read from the clock, which stands still here.
			require.Positive(t, found.zones.JudgeTime.Load())
		}

		const perSecond = 10
		limits := intricateLimits()
		found.zones.JudgeTime.Store(int64(min(limits.Cores, float64(limits.Each)) * float64(time.Second) / perSecond))
		burst := func() (issued int) {
			for range 200 {
				if _, err := r.ask(); err == nil {
					issued++
				} else {
					require.Equal(t, api.CodeOverloaded, codeOf(err))
				}
			}
			return issued
		}
		require.InDelta(t, perSecond*longTurnWait.Seconds(), burst(), 1)
		r.wait(time.Second)
		require.InDelta(t, perSecond, burst(), 1)
	})
}
