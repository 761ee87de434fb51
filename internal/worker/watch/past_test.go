package watch

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/worker/watch/state"
	"regioncheck/internal/worker/watch/wording"
)

func (r *rig) change(name string, to api.ServerChange) {
	_, err := r.tenant.ChangeServer(r.t.Context(), name, to)
	require.NoError(r.t, err)
}

func (r *rig) remove(name string) {
	_, err := r.tenant.RemoveServers(r.t.Context(), []string{name})
	require.NoError(r.t, err)
}

// stir does one thing at random to three servers: a check, an edit, some hours or an outage.
func (r *rig) stir(rng *rand.Rand) {
	name := fmt.Sprint("s", rng.IntN(3))
	s := serversOf(r.Catalog.Snapshot(), cobalt)[name]
	switch n := rng.IntN(20); {
	case s == nil:
		r.enrol(name)
	case n < 7 && s.Data != "":
		r.check(name, ofData(1, n > 1))
	case n < 7:
		r.check(name, []attempt{honest, honest, internet, distant, casper}[rng.IntN(5)])
	case n < 12:
		r.change(name, []api.ServerChange{
			{IntervalSeconds: 86400}, {IntervalSeconds: 60}, {Labels: []string{"acme"}}, {Labels: []string{"acme"}}, {Labels: []string{}},
			{Site: fmt.Sprint("Hall ", n)}, {Region: "twin"}, {Data: commitment(byte(n)).String()}, {Data: api.NoData},
		}[rng.IntN(9)])
	case n == 12:
		r.remove(name)
	case n == 13:
		r.fail(5 * time.Minute)
		require.NoError(r.t, r.uptimeRecorder.tick(r.t.Context()))
	case n == 14:
		r.skip(time.Duration(rng.IntN(20)) * time.Hour)
	default:
		r.serve(time.Duration(rng.IntN(20)) * 10 * time.Second)
	}
}

// facts returns a statement without what depends on when it is signed, or nil if it would have no servers.
func facts(t *testing.T, s *Service, label string, fromMs, toMs int64) *api.Statement {
	t.Helper()
	statement, err := s.statement(t.Context(), cobalt, label, fromMs, toMs)
	if err != nil {
		require.ErrorContains(t, err, "no account")
		return nil
	}
	requireAddsUp(t, statement)
	statement.SignedAt, statement.Checkpoint = time.Time{}, api.Checkpoint{}
	return statement
}

// requireContinues fails unless a later statement says all that an earlier one did, and adds only what came after it.
func requireContinues(t *testing.T, earlier, later *api.Statement) {
	t.Helper()
	require.NotNil(t, later)
	require.False(t, later.To.Before(earlier.To))
	rows := slices.DeleteFunc(slices.Clone(later.Servers), func(r api.ServerStatement) bool { return r.From.After(earlier.To) })
	for _, was := range earlier.Servers {
		i := slices.IndexFunc(rows, func(r api.ServerStatement) bool {
			return r.Enrolment == was.Enrolment && r.From.Equal(was.From) && r.Name == was.Name && r.Site == was.Site && r.IntervalSeconds == was.IntervalSeconds
		})
		require.NotEqual(t, -1, i, "%+v is gone", was)
		is, addedMs := rows[i], int64(0)
		for _, state := range api.ServerStates {
			require.GreaterOrEqual(t, is.StateMs[state], was.StateMs[state])
			addedMs += is.StateMs[state] - was.StateMs[state]
		}
		require.Equal(t, is.To.Sub(was.To).Milliseconds(), addedMs)
		require.True(t, addedMs == 0 || was.To.Equal(earlier.To))
		require.GreaterOrEqual(t, is.Checks, was.Checks)
		rows = slices.Delete(rows, i, i+1)
	}
	for _, added := range rows {
		require.Equal(t, earlier.To, added.From, "%+v is new", added)
	}
	for _, was := range earlier.Incidents {
		require.True(t, slices.ContainsFunc(later.Incidents, func(is api.Incident) bool {
			return is.Enrolment == was.Enrolment && is.State == was.State && is.Cause == was.Cause && is.From.Equal(was.From) && is.LastedMs >= was.LastedMs
		}), "%+v is gone", was)
	}
	outages := slices.DeleteFunc(slices.Clone(later.Outages), func(o api.Outage) bool { return !o.From.Before(earlier.To) })
	require.Len(t, outages, len(earlier.Outages))
}

// Clocks are set here with no step on record, as before version 2. Version 3 then rewinds the progress.
func TestNothingThatIsSignedChanges(t *testing.T) {
	for _, active := range []version.Cluster{version.V2, version.Newest} {
		nothingSignedChanges(t, active, []time.Duration{-30 * time.Hour, -5 * time.Minute, 5 * time.Minute, 30 * time.Hour})
	}
}

func nothingSignedChanges(t *testing.T, active version.Cluster, wrongBys []time.Duration) {
	t.Helper()
	type query struct {
		label        string
		fromMs, toMs int64
	}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, rng := newRigOn(t, catalogtest.NewAt(active)), rand.New(rand.NewPCG(seed, 1))
			fromMs, wrongBy := r.NowMs(), time.Duration(0)
			r.fail(time.Hour)
			coordinators := []*Service{r.Service, r.coordinator(), r.coordinator()}
			past, latest := map[query]*api.Statement{}, map[string]*api.Statement{}
			for range 200 {
				r.stir(rng)
				which, label := rng.IntN(len(coordinators)), []string{"", "acme"}[rng.IntN(2)]
				switch n := rng.IntN(24); {
				case n < 3:
					coordinators[which] = r.coordinator()
				case n == 3 && wrongBy == 0:
					wrongBy = wrongBys[rng.IntN(len(wrongBys))]
					r.fail(wrongBy)
				case n < 7:
					r.fail(-wrongBy)
					wrongBy = 0
				case n < 12:
					r.fail(time.Duration(rng.IntN(15_000)) * time.Millisecond) // in which an outage may turn out to have begun
					now := facts(t, coordinators[which], label, fromMs, max(r.NowMs(), fromMs)|1)
					if latest[label] != nil {
						requireContinues(t, latest[label], now)
					}
					latest[label] = now
				case n < 16 && r.NowMs() >= fromMs+dayMs:
					days := 1 + rng.Int64N((r.NowMs()-fromMs)/dayMs)
					q := query{label, fromMs + dayMs*rng.Int64N(days), fromMs + dayMs*days}
					got := facts(t, coordinators[which], label, q.fromMs, q.toMs)
					if got != nil {
						require.NotContains(t, wording.Text(got), api.ErasedServer)
					}
					if was, asked := past[q]; asked {
						require.Equal(t, was, got)
					}
					past[q] = got
				}
			}
			require.NotEmpty(t, past)
			require.NotNil(t, latest[""])
			r.skip(72 * time.Hour)
			for q, was := range past {
				require.Equal(t, was, facts(t, r.coordinator(), q.label, q.fromMs, q.toMs))
			}
		})
	}
}

// The first coordinator to look does so only after all the edits. Its account must be that of one which looked before each.
func TestAStatementDoesNotDependOnWhenItIsFirstAskedFor(t *testing.T) {
	for seed := range uint64(4) {
		var told [2][]string
		for watched := range told {
			r, rng := newRig(t), rand.New(rand.NewPCG(seed, 2))
			fromMs := r.NowMs()
			for range 100 {
				if r.stir(rng); watched == 1 {
					require.NoError(t, r.storeNow(t.Context(), cobalt))
				}
			}
			r.skip(24 * time.Hour)
			for _, label := range []string{"", "acme"} {
				for _, s := range cmp.Or(facts(t, r.coordinator(), label, fromMs, midnightBefore(r.NowMs())), &api.Statement{}).Servers {
					told[watched] = append(told[watched], fmt.Sprint(s.Name, s.Site, s.From, s.To, s.IntervalSeconds, s.Times, s.Checks, s.Commitments))
				}
			}
		}
		require.NotEmpty(t, told[0])
		assert.ElementsMatch(t, told[1], told[0], "seed %d", seed)
	}
}

func TestAnEditDoesNotReachBackWhenClocksDo(t *testing.T) {
	for measured, check := range map[api.ServerState]attempt{api.StateConfirmed: honest, api.StateUnprovable: internet} {
		r := newRig(t)
		fromMs := r.NowMs()
		r.enrol("a")
		r.check("a", check)
		r.serve(5 * interval)
		r.fail(-4 * interval)
		r.change("a", api.ServerChange{IntervalSeconds: 86400})
		r.fail(4 * interval)
		r.serve(interval)
		assert.Equal(t, map[api.ServerState]int64{measured: 120_000, api.StateSilent: 240_000}, r.stated("", fromMs).StateMs)
	}
}

func TestALongerIntervalProlongsNoConfirmationAndEndsNoSilence(t *testing.T) {
	r := newRig(t)
	r.enrol("stopped", "running")
	r.check("stopped", honest)
	r.serve(3 * interval)
	r.check("running", honest)
	for _, name := range []string{"stopped", "running"} {
		r.change(name, api.ServerChange{IntervalSeconds: 86400})
	}
	r.serve(3 * interval)
	assert.Equal(t, "silent stopped", r.state("stopped"))
	assert.Equal(t, "unprovable fits_site", r.state("running"))
}

func TestStatementsThatComeTooOftenStoreNothing(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.follower(cobalt).statements = rate.NewLimiter(0, 0)
	r.enrol("a")
	r.serve(interval)
	first := facts(t, r.Service, "", fromMs, r.NowMs())
	r.serve(interval)
	saved := len(r.store.Saved)
	assert.Equal(t, first, facts(t, r.Service, "", fromMs, r.NowMs()))
	assert.Len(t, r.store.Saved, saved)
}

func TestAStatementNamesGapsAndCommitments(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("db", "web")
	r.check("web", honest)
	r.serve(5 * time.Second)
	r.setData("db", commitment(1).String())
	r.check("db", ofData(1, true))
	r.serve(5 * time.Second)
	r.remove("web")
	r.serve(35 * time.Second)
	r.enrol("web")
	r.check("web", honest)
	r.serve(5 * time.Second)

	statement := r.stated("", fromMs)
	for _, want := range []string{
		`Checked for their data and their key +1\n +of which.* 0\n +of which.* 0\nChecked for their key only +1\n`, `Never confirmed +0`,
		`confirmed +92.30% +1m `, `gap +- +35s`, `which is 65.00% of their time`, `web +not enrolled +2027-01-01 00:00:10 +2027-01-01 00:00:45 +35s`,
		`0 +0 +[12] +up to 50%`, `db +US-CO +Denver +2027-01-01 00:00:05 +2027-01-01 00:00:50 +1m +data`, `256000 bytes +45s or more +` + commitment(1).String(),
	} {
		assert.Regexp(t, want, wording.Text(statement))
	}

	r.remove("web")
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error { return r.Forget(t.Context(), tx, cobalt, "web") }))
	erased := r.stated("", fromMs)
	assert.NotContains(t, wording.Text(erased), "web")
	assert.Equal(t, []any{statement.Times, statement.GapMs, statement.Borders}, []any{erased.Times, erased.GapMs, erased.Borders})
}

func TestWhatTheSecondReleaseStoredIsCarriedOn(t *testing.T) {
	const hourMs = 3600_000
	r := newRig(t)
	fromMs, today := r.NowMs(), r.NowMs()+dayMs
	silence := func(ms int64) *account {
		return &account{Spells: []spell{{Standing: state.Standing{State: api.StateSilent, Cause: api.CauseNew}, Ms: ms}}}
	}
	yesterday := day{FromMs: fromMs, Accounts: tableOf(map[string]*account{"A": silence(dayMs), "B": silence(hourMs)})}
	kept, err := pack(&legacyProgress{
		SettledMs: today + hourMs, Memories: map[string]*legacyMemory{"A": {SettledMs: today + hourMs}, "B": {SettledMs: today + hourMs}},
		Today: day{FromMs: today, Accounts: tableOf(map[string]*account{"A": silence(hourMs), "B": silence(hourMs)})},
	})
	require.NoError(t, err)
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		servers.Put(tx, scoped(cobalt, "a"), server{Server: api.Server{Name: "a", Placement: denver}, Stamp: "A", SinceMs: fromMs})
		formerServers.Put(tx, formerID(cobalt, today+2*hourMs, "B"), server{
			Server: api.Server{Name: "b", Placement: denver}, Stamp: "B", SinceMs: today - hourMs, UntilMs: today + 2*hourMs,
		})
		storedProgress.Put(tx, cobalt, stored{Legacy: kept})
		return yesterday.put(tx, page{dayMs: fromMs}.id(cobalt))
	}))
	r.fail(27 * time.Hour)
	r.change("a", api.ServerChange{Site: "Hall 2"})
	r.fail(time.Hour)
	var rows []string
	for _, s := range r.stated("", fromMs).Servers {
		rows = append(rows, fmt.Sprintf("%s %s every %d, hours %d to %d, silent %d", s.Name, s.Site, s.IntervalSeconds,
			(s.From.UnixMilli()-fromMs)/hourMs, (s.To.UnixMilli()-fromMs)/hourMs, s.StateMs[api.StateSilent]/hourMs))
	}
	assert.Equal(t, []string{
		"a Denver every 0, hours 0 to 27, silent 27", "a Hall 2 every 60, hours 27 to 28, silent 1", "b Denver every 0, hours 23 to 26, silent 3",
	}, rows)
}

func TestAStatementSaysWhatShareOfTheDataCouldHaveMoved(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("db")
	r.setData("db", commitment(1).String())
	slots := func(count int, slow uint8) *api.Statement {
		for range count {
			r.answerSlot(r.slot(slow))
		}
		return r.stated("", fromMs)
	}
	assert.Equal(t, &api.Sampling{Slots: 24, Clean: 23, Slow: 1, UnnoticedPercent: 2, UnnoticedPerMille: 11}, slots(24, 0).Servers[0].Sampling)
	slots(18, 4)
	assert.Equal(t, "unconfirmed slow_answers", r.state("db"))
	assert.Regexp(t, `db .* 43 +23 +20 +0 +up to 2.2% +1, the longest 9m`, wording.Text(slots(1, 4)))
}

func TestACommitmentOfTheSecondReleaseGetsNoCreditUntilItIsRenewed(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		enrolled := api.Server{Name: "db", Placement: denver, Key: r.key("db").Public().String(), Data: commitment(1).String()}
		servers.Put(tx, scoped(cobalt, "db"), server{Server: enrolled, Stamp: "A", SinceMs: fromMs})
		return nil
	}))
	require.Equal(t, api.Confirmed, r.check("db", ofData(1, true)))
	r.serve(interval)
	r.setData("db", commitment(2).String())
	r.skip(24 * time.Hour)
	r.check("db", ofData(2, true))
	r.serve(interval)
	unnoticed := func() []int {
		return []int{r.stated("", fromMs).Servers[0].Sampling.UnnoticedPercent, r.stated("", fromMs+dayMs).Servers[0].Sampling.UnnoticedPercent}
	}
	assert.Equal(t, []int{100, 50}, unnoticed())
	r.remove("db")
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error { return r.Forget(t.Context(), tx, cobalt, "db") }))
	assert.Equal(t, []int{100, 50}, unnoticed(), "an erasure changes no figure")
}

func TestAServerKeepsItsNameInADayThatWrongClocksGaveIt(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.fail(30 * time.Hour)
	r.check("a", honest)
	r.fail(-30 * time.Hour)
	r.change("a", api.ServerChange{Site: "Hall 2"})
	r.skip(50 * time.Hour)
	first := facts(t, r.Service, "", fromMs+dayMs, fromMs+2*dayMs).Servers[0]
	assert.Equal(t, []string{"a", "Denver"}, []string{first.Name, first.Site})
}
