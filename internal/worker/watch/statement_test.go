package watch

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/apitest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/redaction"
	"regioncheck/internal/worker/watch/state"
	"regioncheck/internal/worker/watch/wording"
)

// skip lets a long time pass with the coordinator up.
func (r *rig) skip(d time.Duration) {
	r.fail(d)
	entry := fmt.Appendf([]byte{1}, `{"at_ms":%d,"due_ms":%d}`, r.Catalog.SteadyMs(), r.Catalog.SteadyMs()+20_000)
	_, err := r.store.Txn(r.t.Context(), ledger.Txn{Put: []ledger.KV{{Key: "fleetpulse/pulse", Value: entry}}})
	require.NoError(r.t, err)
	require.NoError(r.t, r.Catalog.Load(r.t.Context()))
}

// stated returns a statement up to now, after making sure that a new coordinator gives the same.
func (r *rig) stated(label string, fromMs int64) *api.Statement {
	r.t.Helper()
	statement, err := r.statement(r.t.Context(), cobalt, label, fromMs, r.NowMs())
	require.NoError(r.t, err)
	again, err := r.coordinator().statement(r.t.Context(), cobalt, label, fromMs, r.NowMs())
	require.NoError(r.t, err)
	require.Equal(r.t, statement, again)
	return statement
}

func TestAVerdictFromJustBeforeClocksWentBackIsCounted(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.serve(time.Minute)
	r.check("a", honest)
	r.fail(-24 * time.Hour)
	require.NoError(t, r.followAll(t.Context()))
	r.fail(24 * time.Hour)
	r.serve(time.Minute)
	assert.EqualValues(t, 1, r.stated("", fromMs).Servers[0].Checks)
}

func TestNoStatementEndsInTheFuture(t *testing.T) {
	for _, ahead := range []time.Duration{time.Minute, 30 * time.Hour} {
		r := newRig(t)
		fromMs := r.NowMs()
		r.enrol("a")
		r.skip(25 * time.Hour)
		r.fail(ahead)
		r.check("a", honest)
		r.fail(-ahead)
		sign := func(to time.Time) error {
			_, err := r.tenant.FleetStatement(t.Context(), api.StatementQuery{From: instant(fromMs), To: to})
			return err
		}
		require.ErrorContains(t, sign(time.Time{}), "in the future")
		require.NoError(t, sign(instant(fromMs+dayMs)))
		r.skip(ahead)
		require.NoError(t, sign(time.Time{}))
	}
}

func TestAStatementHasTheTimesThatFollowFromTheLog(t *testing.T) {
	const step = 10 * time.Second
	r, rng, names := newRig(t), rand.New(rand.NewPCG(1, 1)), []string{"a", "b", "c"}
	fromMs := r.NowMs()
	r.fail(23*time.Hour + 20*time.Minute)
	r.enrol(names...)
	for i := range 500 {
		down := i%100 > 70
		for n, name := range names {
			if !down && rng.IntN(3+6*n) == 0 {
				r.check(name, []attempt{honest, honest, internet, internet, distant, casper}[rng.IntN(4+n)])
			}
		}
		if i%50 == 0 {
			require.NoError(t, r.followAll(t.Context()))
		}
		if r.fail(step); (i+1)%100 <= 70 {
			require.NoError(t, r.uptimeRecorder.tick(t.Context()))
			r.skip(0)
		}
	}
	statement := r.stated("", fromMs)
	require.Len(t, statement.Servers, len(names))
	for _, s := range statement.Servers {
		assert.Equal(t, r.timesByTheLog(s.Name, s.From.UnixMilli(), s.To.UnixMilli()), s.StateMs, s.Name)
		assert.Equal(t, 500*step, s.To.Sub(s.From))
	}
	assert.Len(t, statement.StateMs, 4)
	assert.Len(t, statement.Outages, 5)
}

// timesByTheLog works a row out from the verdicts alone, second by second. The server has a key only, and has never been edited.
func (r *rig) timesByTheLog(name string, fromMs, toMs int64) map[api.ServerState]int64 {
	times, lastMs, next := map[api.ServerState]int64{}, map[api.Outcome]int64{}, 0
	for ms := fromMs + 1; ms <= toMs; ms += 1000 {
		for ; next < len(r.saved) && r.saved[next].TimeMs < ms; next++ {
			rec, err := record.Decode(r.saved[next].Body)
			require.NoError(r.t, err)
			if rec.Challenge.Subject == name {
				lastMs[rec.Judgement.Outcome] = r.saved[next].TimeMs
			}
		}
		recent := func(outcome api.Outcome) bool { return ms-lastMs[outcome] <= 2*interval.Milliseconds() }
		switch {
		case recent(api.Rejected) && lastMs[api.Rejected] > lastMs[api.Confirmed]:
			times[api.StateOutside] += 1000
		case recent(api.Confirmed):
			times[api.StateConfirmed] += 1000
		case recent(api.Inconclusive):
			times[api.StateUnprovable] += 1000
		default:
			times[api.StateSilent] += 1000
		}
	}
	return times
}

func TestAStatementCountsAConfirmationForTwoIntervals(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.serve(interval)
	r.check("a", honest)
	r.serve(3 * interval)
	assert.Equal(t, 2*interval.Milliseconds(), r.stated("", fromMs).Servers[0].StateMs[api.StateConfirmed])

	// This time a check that proves nothing keeps the server from falling silent as the confirmation lapses.
	r.check("a", honest)
	r.serve(interval)
	r.check("a", internet)
	r.serve(3 * interval)
	assert.Equal(t, 4*interval.Milliseconds(), r.stated("", fromMs).Servers[0].StateMs[api.StateConfirmed])
}

func TestAStatementOfSeveralDays(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.fail(12 * time.Hour)
	r.enrol("honest", "moved", "slow", "removed", "another")
	for name, label := range map[string]string{"honest": "acme", "moved": "acme", "slow": "acme", "removed": "acme", "another": "zenith"} {
		_, err := r.tenant.ChangeServer(t.Context(), name, api.ServerChange{Labels: []string{label}, IntervalSeconds: 3600})
		require.NoError(t, err)
	}
	_, err := r.tenant.ChangeServer(t.Context(), "slow", api.ServerChange{Position: &api.Point{Lat: 39.7, Lon: -105}}) // with no faster peers
	require.NoError(t, err)
	hours := func(count int, checks map[string]attempt) {
		for range count {
			for name, a := range checks {
				r.check(name, a)
			}
			r.skip(time.Hour)
		}
		require.NoError(t, r.followAll(t.Context()))
	}
	hours(6, map[string]attempt{"honest": honest, "moved": honest, "slow": internet, "removed": honest, "another": casper})
	_, err = r.tenant.RemoveServers(t.Context(), []string{"removed"})
	require.NoError(t, err)
	hours(5, map[string]attempt{"honest": honest, "moved": casper, "slow": internet})
	r.fail(3 * time.Hour) // over midnight
	require.NoError(t, r.uptimeRecorder.tick(t.Context()))
	hours(10, map[string]attempt{"honest": honest, "moved": casper, "slow": internet})
	_, err = r.tenant.ChangeServer(t.Context(), "moved", api.ServerChange{Labels: []string{}})
	require.NoError(t, err)
	hours(36, map[string]attempt{"honest": honest, "moved": casper, "slow": internet})

	r.reads = 0
	statement := r.stated("acme", fromMs)
	assert.Less(t, r.reads, 10)
	var lines []string
	for _, s := range statement.Servers {
		words := []string{fmt.Sprintf("%s %d/%d", s.Name, s.Confirmed, s.Checks)}
		for _, state := range api.ServerStates {
			if d := (time.Duration(s.StateMs[state]) * time.Millisecond).Round(time.Second); d > 0 {
				words = append(words, fmt.Sprintf("%s %vh", state, d.Hours()))
			}
		}
		lines = append(lines, strings.Join(words, " "))
	}
	assert.Equal(t, []string{
		"honest 57/57 confirmed 58h silent 2h",
		"moved 6/21 confirmed 6h outside 16h silent 2h", // until it lost the label
		"removed 6/6 confirmed 6h",
		"slow 0/57 unprovable 58h silent 2h",
	}, lines)
	at := func(hours int64) time.Time { return instant(fromMs + hours*3600_000) }
	require.Len(t, statement.Incidents, 1)
	rejection := statement.Incidents[0].Challenge
	assert.NotEmpty(t, rejection)
	assert.Equal(t, api.Incident{
		Server: "moved", Enrolment: statement.Servers[1].Enrolment, State: api.StateOutside,
		From: at(18), To: at(36), LastedMs: 16 * 3600_000, Stretches: 2, Challenge: rejection,
	}, statement.Incidents[0])
	assert.Equal(t, []api.Gap{
		{Server: "moved", Number: 2, From: at(36), To: at(72), LastedMs: 36 * 3600_000}, {Server: "removed", Number: 3, From: at(18), To: at(72), LastedMs: 54 * 3600_000},
	}, statement.Gaps)
	assert.Equal(t, []api.Outage{{From: at(23), To: at(26)}}, statement.Outages)
	assert.Equal(t, []api.Outage{{From: at(0), To: at(12)}}, statement.Unrecorded)
	assert.Equal(t, []api.BorderUse{{
		Region: "US-CO", Hash: catalog.ShapeID(r.colorado.Region.Hash()), From: at(12), To: at(71), Owner: api.SharedBorder, Within: statement.Borders[0].Within,
	}}, statement.Borders)
	assert.Regexp(t, `moved +proven outside its region +2027-01-01 18:00:00 +2027-01-02 12:00:00 +16h +2 +`+rejection, wording.Text(statement))

	r.expired = uint64(len(r.saved))
	late := r.stated("acme", fromMs)
	assert.Equal(t, statement.Times, late.Times, "it outlasts the verdicts")
	assert.Empty(t, late.Incidents[0].Challenge+late.Servers[0].Challenge)

	for want, query := range map[string]api.StatementQuery{
		"midnights":       {From: at(1)},
		"must be in the":  {From: at(96)},
		"at most 366":     {From: at(-24 * 400)},
		"labelled nobody": {From: at(0), Label: "nobody"},
		"any server in":   {From: at(-48), To: at(0)},
		"the label":       {From: at(0), Label: "a b"},
	} {
		_, err := r.tenant.FleetStatement(t.Context(), query)
		assert.ErrorContains(t, err, want)
	}
	r.serverDays = 12
	_, err = r.tenant.FleetStatement(t.Context(), api.StatementQuery{From: at(0)})
	apitest.RequireProblem(t, err, api.CodeTooLarge, "at most 2 days")
	_, err = r.other.FleetStatement(t.Context(), api.StatementQuery{From: at(0)})
	apitest.RequireProblem(t, err, api.CodeNotFound, "no account")
}

func TestTheProgressOfTheFirstReleaseIsCarriedOn(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.check("a", honest)
	a, _ := servers.Get(r.Catalog.Snapshot(), scoped(cobalt, "a"))
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		firstProgress.Put(tx, cobalt, legacyProgress{Seq: 1, Memories: map[string]*legacyMemory{a.Stamp: {CheckedMs: fromMs, OutsideMs: fromMs}}})
		return nil
	}))
	r.serve(interval)
	require.NoError(t, r.followAll(t.Context()))
	r.serve(interval / 2)
	assert.Equal(t, "outside", r.state("a"))
	statement := r.stated("", fromMs)
	assert.Equal(t, map[api.ServerState]int64{api.StateSilent: 30_000}, statement.StateMs, "that release kept no border with a REJECTED")
	assert.Equal(t, []api.Outage{{From: instant(fromMs), To: instant(fromMs + 60_000)}}, statement.Unrecorded)
}

func TestErasingAServerTakesItsNameFromStatementsAndNotItsIncidents(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("moved")
	r.check("moved", casper)
	r.save(ledger.Saved{Body: redaction.Of(r.saved[0].Body).Encode()})
	r.serve(interval)
	_, err := r.tenant.RemoveServers(t.Context(), []string{"moved"})
	require.NoError(t, err)
	r.skip(24 * time.Hour)
	require.NoError(t, r.followAll(t.Context()))
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error { return r.Forget(t.Context(), tx, cobalt, "moved") }))

	statement := r.stated("", fromMs)
	assert.NotRegexp(t, `(?m)^moved`, wording.Text(statement))
	assert.Equal(t, 1, statement.Erased)
	assert.Equal(t, map[api.ServerState]int64{api.StateOutside: interval.Milliseconds()}, statement.StateMs)
	assert.Equal(t, []string{api.ErasedServer, ""}, []string{statement.Incidents[0].Server, statement.Incidents[0].Challenge})

	for _, m := range r.storedMemories() {
		assert.Equal(t, state.Site{Refuted: true}, m.Site, "nothing says where it was")
	}
	_, followed := watchers.Get(r.Catalog.Snapshot(), cobalt)
	assert.False(t, followed)
}

func TestAnIncidentCitesOnlyAVerdictOfThePeriod(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.skip(24*time.Hour - interval)
	r.check("a", casper)
	r.skip(time.Hour)
	cited := func(fromMs int64) string { return r.stated("", fromMs).Incidents[0].Challenge }
	assert.Empty(t, cited(fromMs+dayMs))
	r.check("a", casper)
	assert.Equal(t, []string{r.saved[0].ID.String(), r.saved[1].ID.String()}, []string{cited(fromMs), cited(fromMs + dayMs)})

	r.skip(24 * time.Hour)
	r.step(time.Hour)
	r.check("a", casper)
	r.step(-time.Hour)
	assert.Empty(t, cited(fromMs+2*dayMs), "wrong clocks dated it after the period")
}
