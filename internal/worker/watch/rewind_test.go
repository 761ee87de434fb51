package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

func (r *rig) setClocksBeforeVersion2(by time.Duration) {
	r.fail(by)
	r.epoch++
	r.serve(10 * time.Second)
}

func TestClocksThatLeaptBeforeTheUpgradeBlindNoFleet(t *testing.T) {
	for _, ahead := range []time.Duration{3 * time.Hour, 72 * time.Hour} {
		r := newRigOn(t, catalogtest.NewAt(version.V1))
		fromMs := r.NowMs()
		all, running := map[string]attempt{"a": honest, "stops": honest, "moves": honest}, map[string]attempt{"a": honest}
		r.enrol("a", "stops", "moves")
		for _, step := range []time.Duration{ahead, -ahead} {
			r.rounds(1, all, 0)
			require.Equal(t, "confirmed", r.state("a"))
			if step < 0 {
				r.storeAsLegacy()
			}
			r.setClocksBeforeVersion2(step)
		}
		r.change("a", api.ServerChange{Labels: []string{"acme"}})
		r.check("moves", casper)

		r.store.Finish()
		require.Equal(t, "unprovable service_outage", r.state("stops"))
		r.rounds(2, running, 0)
		r.change("a", api.ServerChange{Labels: []string{"acme", "more"}})
		r.rounds(2, running, 0)
		require.Equal(t, []string{"confirmed", "silent stopped", "outside"}, []string{r.state("a"), r.state("stops"), r.state("moves")})

		statement := r.stated("", fromMs)
		var totalMs int64
		for _, ms := range statement.StateMs {
			totalMs += ms
		}
		require.Equal(t, 3*(r.NowMs()-fromMs), totalMs)
		require.Empty(t, statement.Gaps)
		require.Equal(t, api.StateOutside, statement.Incidents[0].State)
		require.Empty(t, r.stated("acme", fromMs).Incidents)

		r.skip(25 * time.Hour)
		past, err := r.statement(t.Context(), cobalt, "acme", fromMs, fromMs+dayMs)
		require.NoError(t, err)
		require.GreaterOrEqual(t, past.StateMs[api.StateConfirmed], 3*interval.Milliseconds())
	}
}

func TestTimeThatWasServedUnderWrongDatesIsNotCountedAgain(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V1))
	fromMs, running := r.NowMs(), map[string]attempt{"a": honest}
	r.enrol("a", "stops")
	r.rounds(30, map[string]attempt{"a": honest, "stops": honest}, 0)
	signed := r.stated("", fromMs)
	r.setClocksBeforeVersion2(-20 * time.Minute)
	r.store.Finish()
	r.state("a")
	r.change("a", api.ServerChange{Labels: []string{"acme"}})
	r.rounds(4, running, 0)
	require.Equal(t, []string{"confirmed", "silent stopped"}, []string{r.state("a"), r.state("stops")})

	r.rounds(20, running, 0)
	later := r.stated("", fromMs)
	sinceMs := later.To.Sub(signed.To).Milliseconds()
	require.Equal(t, signed.StateMs[api.StateConfirmed]+sinceMs, later.StateMs[api.StateConfirmed])
	require.Equal(t, signed.StateMs[api.StateSilent]+sinceMs, later.StateMs[api.StateSilent])
	require.Empty(t, later.Gaps)
}

func TestAnIntervalThatWasShortenedUnderWrongClocksHoldsAfterTheUpgrade(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V1))
	r.enrol("a")
	r.change("a", api.ServerChange{IntervalSeconds: 3600})
	r.setClocksBeforeVersion2(72 * time.Hour)
	r.change("a", api.ServerChange{IntervalSeconds: 60})
	r.setClocksBeforeVersion2(-72 * time.Hour)
	r.store.Finish()
	r.state("a")
	r.rounds(3, map[string]attempt{"a": honest}, 0)
	r.serve(3 * interval)
	require.Equal(t, "silent stopped", r.state("a"))
}

// dayAcrossALeap returns the statements of one day from while clocks were ahead, and from after the upgrade.
func dayAcrossALeap(t *testing.T, whileAhead func(*rig)) (signed, later *api.Statement) {
	t.Helper()
	r := newRigOn(t, catalogtest.NewAt(version.V1))
	fromMs, running := r.NowMs(), map[string]attempt{"a": honest}
	r.enrol("a")
	r.rounds(1, running, 0)
	r.setClocksBeforeVersion2(30 * time.Hour)
	signed = facts(t, r.Service, "", fromMs, fromMs+dayMs)
	whileAhead(r)
	r.setClocksBeforeVersion2(-30 * time.Hour)
	r.store.Finish()
	r.state("a")
	r.rounds(5, running, 0)
	require.Equal(t, "confirmed", r.state("a"))
	r.skip(25 * time.Hour)
	return signed, facts(t, r.Service, "", fromMs, fromMs+dayMs)
}

func TestADayThatWasSignedWhileClocksWereAheadStaysThroughTheUpgrade(t *testing.T) {
	signed, later := dayAcrossALeap(t, func(*rig) {})
	require.Equal(t, signed, later)
}

func TestATenantIsAheadFromALeapUntilItIsRewound(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V1))
	r.enrol("a")
	ahead := func() int { return TenantsAhead(r.Catalog.Snapshot(), r.Catalog.SteadyMs()) }
	r.setClocksBeforeVersion2(72 * time.Hour)
	r.state("a")
	require.Zero(t, ahead())
	r.setClocksBeforeVersion2(-72 * time.Hour)
	require.Equal(t, 1, ahead())
	r.state("a")
	require.Zero(t, ahead())
}

func TestAServerThatStopsAfterALeapBeforeTheUpgradeIsFlagged(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V1))
	r.enrol("a")
	r.rounds(1, map[string]attempt{"a": honest}, 0)
	r.setClocksBeforeVersion2(10 * time.Hour)
	r.check("a", honest)
	r.setClocksBeforeVersion2(-10 * time.Hour)
	r.state("a")
	r.serve(5 * interval)
	require.Equal(t, "silent stopped", r.state("a"))
}
