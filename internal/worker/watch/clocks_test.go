package watch

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/ledger/steady"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/worker/watch/wording"
)

// step sets the ledger's time, which begins an epoch.
func (r *rig) step(by time.Duration) {
	r.fail(by)
	r.epoch++
	step := steady.Between(r.Now().Epoch, r.NowMs()-by.Milliseconds(), true, r.NowMs())
	step.Heads = map[string]uint64{cobalt: uint64(len(r.saved))}
	r.store.RecordStep(r.t, step)
	require.NoError(r.t, r.Catalog.Load(r.t.Context()))
	require.NoError(r.t, r.uptimeRecorder.tick(r.t.Context()))
}

// leap has the clocks ahead for 10 s, in which some servers are checked.
func (r *rig) leap(by time.Duration, checked ...string) {
	r.step(by)
	r.serve(5 * time.Second)
	for _, name := range checked {
		r.check(name, honest)
	}
	r.serve(5 * time.Second)
	r.step(-by)
}

func TestAServerThatStopsAfterClocksWereAheadIsFlagged(t *testing.T) {
	for _, by := range []time.Duration{time.Hour, 24 * time.Hour} {
		for _, checked := range [][]string{nil, {"running"}, {"running", "stops", "stops-at-once"}} {
			t.Run(fmt.Sprint(by, checked), func(t *testing.T) {
				r := newRig(t)
				fromMs, running := r.NowMs(), map[string]attempt{"running": honest}
				r.enrol("running", "stops", "stops-at-once")
				r.rounds(2, map[string]attempt{"running": honest, "stops": honest, "stops-at-once": honest}, 0)
				r.leap(by, checked...)
				r.check("stops", honest)
				r.rounds(1, running, 0)
				assert.Empty(t, r.flags())
				r.rounds(2, running, 0)
				assert.Equal(t, "silent stopped", r.state("stops"))
				assert.Equal(t, "silent stopped", r.state("stops-at-once"))

				r.fail(5 * interval)
				r.serve(interval / 2)
				assert.Equal(t, "unprovable service_outage", r.state("running"), "outages are recorded again")
				for r.NowMs() < fromMs+(time.Hour+10*interval).Milliseconds() {
					r.rounds(1, running, 0)
					require.Equal(t, "silent stopped", r.state("stops"))
				}
				unheard := r.unheard(fromMs)
				assert.LessOrEqual(t, unheard["running"], 6*interval, "only the outage, and the time before its first check")
				if by == time.Hour {
					assert.Greater(t, unheard["stops"], time.Hour)
				}
			})
		}
	}
}

func TestAServerThatWasEnrolledWhileClocksWereAheadIsFlagged(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	r.step(time.Hour)
	r.enrol("b")
	r.step(-time.Hour)
	r.serve(interval)
	assert.Equal(t, "silent new", r.state("b"))
	r.serve(2 * interval)
	assert.Equal(t, "silent never_checked", r.state("b"))
}

// slots has the server "db" answer so many in a row.
func (r *rig) slots(count int, slow uint8) {
	for range count {
		r.serve(interval / 2)
		a := r.slot(slow)
		terms := a.terms
		a.terms = func(t *challenge.Terms) { terms(t); t.Epoch = r.Now().Epoch }
		r.check("db", a)
	}
}

func TestSlotsAreScoredAfterClocksWereAhead(t *testing.T) {
	for name, misdeed := range map[string]func(*rig){
		"missed": func(r *rig) { r.serve(10 * interval); r.slots(1, 0) },
		"slow after an edit": func(r *rig) {
			r.change("db", api.ServerChange{IntervalSeconds: 62})
			r.change("db", api.ServerChange{IntervalSeconds: 60})
			r.slots(flagPoints/slowPoints+1, 4)
		},
	} {
		r := newRig(t)
		r.enrol("db")
		r.setData("db", commitment(1).String())
		r.slots(4, 0)
		r.step(time.Hour)
		r.slots(2, 0)
		r.step(-time.Hour)
		r.slots(4, 0)
		require.Equal(t, "confirmed", r.state("db"), name)
		misdeed(r)
		assert.Equal(t, "unconfirmed slow_answers", r.state("db"), name)
	}
}

func TestClocksThatWereBehindFlagNoHonestServerAndExcuseNoOther(t *testing.T) {
	r := newRig(t)
	fromMs, running := r.NowMs(), map[string]attempt{"running": honest}
	r.enrol("running", "stopped")
	r.check("stopped", honest)
	r.rounds(20, running, 0)
	r.fail(10 * time.Minute) // The clocks go back into this outage.
	r.rounds(30, running, 0)
	r.step(-35 * time.Minute)
	r.rounds(3, running, 0)
	assert.Equal(t, []string{"stopped"}, r.flags())
	r.step(35 * time.Minute)
	r.serve(interval / 2)
	assert.Equal(t, "confirmed", r.state("running"), "a leap takes no time")
	r.rounds(1, running, 0)
	assert.Equal(t, map[string]time.Duration{"running": 10 * time.Minute, "stopped": 62*time.Minute + 30*time.Second}, r.unheard(fromMs))
	r.serve(3 * interval)
	assert.Equal(t, "silent stopped", r.state("running"))
}

func TestAProofFromWhileClocksWereBehindIsAnIncident(t *testing.T) {
	for want, a := range map[string]attempt{"outside": casper, "unconfirmed not_at_site": cheyenne} {
		r := newRig(t)
		fromMs := r.NowMs()
		r.enrol("home", "away")
		r.rounds(1, map[string]attempt{"home": internet, "away": internet}, 0)
		r.step(-time.Hour)
		r.rounds(1, map[string]attempt{"home": a, "away": a}, 0)
		r.check("home", honest)
		r.step(time.Hour)
		r.check("away", internet)
		assert.Equal(t, want, r.state("away"), "the proof has not lapsed")
		var states []string
		for _, i := range r.stated("", fromMs).Incidents {
			if i.Server == "home" {
				states = append(states, fmt.Sprint(i.State, " ", i.Cause))
			}
		}
		require.NotEmpty(t, states)
		assert.Contains(t, states[0], want)
	}
}

func TestClocksThatGoBackBringBackNoProof(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	r.check("a", casper)
	r.rounds(proofLasts+2, map[string]attempt{"a": honest}, 0)
	r.step(-time.Hour)
	assert.Empty(t, r.flags())
	r.check("a", honest)
	assert.Equal(t, "confirmed", r.state("a"))
}

func TestARejectionInAStatementsLastMillisecondIsAnIncident(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.serve(interval)
	r.check("a", casper)
	statement := r.stated("", fromMs)
	require.Len(t, statement.Incidents, 1)
	assert.NotEmpty(t, statement.Incidents[0].Challenge)
	assert.Regexp(t, `Proven outside at some time +1\nWith an incident of any kind +1\n`, wording.Text(statement))
	r.serve(interval)
	later := r.stated("", fromMs).Incidents
	require.Len(t, later, 1)
	assert.Equal(t, 1, later[0].Stretches)
}

func TestClocksThatLeapTwiceToTheSameDateBlameNoHonestServer(t *testing.T) {
	r := newRig(t)
	fromMs, running := r.NowMs(), map[string]attempt{"running": honest}
	r.enrol("running")
	r.rounds(2, running, 0)
	r.leap(time.Hour, "running")
	r.rounds(20, running, 0)
	r.leap(40*time.Minute, "running")
	r.rounds(50, running, 0)
	assert.Empty(t, r.stated("", fromMs).Incidents)
}

func TestClocksThatArePutRightInTwoStepsExcuseNoServer(t *testing.T) {
	r := newRig(t)
	fromMs, running := r.NowMs(), map[string]attempt{"running": honest}
	r.enrol("running", "stops")
	r.rounds(2, map[string]attempt{"running": honest, "stops": honest}, 0)
	r.step(time.Hour)
	r.check("running", honest)
	for range 2 {
		r.step(-30 * time.Minute)
		r.serve(5 * time.Second)
		r.check("running", honest)
	}
	r.check("stops", honest)
	r.rounds(3, running, 0)
	assert.Equal(t, []string{"stops"}, r.flags())
	r.rounds(70, running, 0)
	assert.Equal(t, map[string]time.Duration{"running": interval, "stops": 72 * interval}, r.unheard(fromMs))
}

func TestClocksThatLeapTwiceInARowBlameNoHonestServer(t *testing.T) {
	r := newRig(t)
	fromMs, running := r.NowMs(), map[string]attempt{"running": honest}
	r.enrol("running")
	r.rounds(2, running, 0)
	for range 2 {
		r.step(10 * time.Minute)
		r.check("running", honest)
	}
	r.step(-20 * time.Minute)
	r.rounds(25, running, 0)
	assert.Empty(t, r.stated("", fromMs).Incidents)
}

func TestAStoppedServerStaysFlaggedWhileTheTimeComesToWhereItHadBeen(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	r.rounds(20, map[string]attempt{"a": honest}, 0)
	r.enrol("late")
	r.step(-10 * time.Minute)
	r.check("a", honest)
	r.check("late", honest)
	r.serve(2 * interval)
	for range 12 {
		r.serve(interval)
		require.Equal(t, []string{"a", "late"}, r.flags())
	}
}

func TestAShorterIntervalAfterClocksWereAheadPutsOffNoSilence(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	r.rounds(2, map[string]attempt{"a": honest}, 0)
	r.leap(time.Hour, "a")
	r.check("a", honest)
	r.change("a", api.ServerChange{IntervalSeconds: 30})
	r.serve(interval)
	assert.Empty(t, r.flags())
	r.serve(9 * interval)
	assert.Equal(t, "silent stopped", r.state("a"))
}

// editAfterALeap has "db" miss some slots after clocks were ahead, and then changes its slots. It returns its state.
func (r *rig) editAfterALeap(missed int, whileAhead func()) string {
	r.enrol("db")
	r.setData("db", commitment(1).String())
	r.slots(4, 0)
	r.step(time.Hour)
	r.slots(2, 0)
	whileAhead()
	r.step(-time.Hour)
	r.slots(4, 0)
	r.serve(time.Duration(missed) * interval / 2)
	r.change("db", api.ServerChange{IntervalSeconds: 62})
	r.change("db", api.ServerChange{IntervalSeconds: 60})
	r.slots(1, 0)
	return r.state("db")
}

func TestAnEditAfterClocksWereAheadForgivesNoSlot(t *testing.T) {
	assert.Equal(t, "unconfirmed slow_answers", newRig(t).editAfterALeap(20, func() {}))
	r := newRig(t)
	assert.Equal(t, "unconfirmed slow_answers", r.editAfterALeap(20, func() { r.enrol("other") }))
	assert.Equal(t, "confirmed", newRig(t).editAfterALeap(0, func() {}))
}

func (r *rig) states() (all string) {
	status, err := r.status(r.t.Context(), cobalt)
	require.NoError(r.t, err)
	for _, s := range status.Servers {
		all += fmt.Sprintf("%s %s %s; ", s.Name, s.State, s.Cause)
	}
	return all
}

func TestSettingTheClocksTakesNothingFromWhatWasSigned(t *testing.T) {
	for seed := range uint64(8) {
		r, rng := newRig(t), rand.New(rand.NewPCG(seed, 9))
		fromMs, wrongBy := r.NowMs(), time.Duration(0)
		r.enrol("s0")
		r.skip(31 * time.Hour)
		first, latest := facts(t, r.Service, "", fromMs, fromMs+dayMs), &api.Statement{}
		stated := func(fromMs, toMs int64) *api.Statement {
			statement, err := r.coordinator().statement(t.Context(), cobalt, "", fromMs, toMs)
			require.NoError(t, err)
			statement.SignedAt, statement.Checkpoint = time.Time{}, api.Checkpoint{}
			return statement
		}
		for range 150 {
			r.stir(rng)
			switch n := rng.IntN(10); {
			case n == 0:
				next := []time.Duration{0, 0, -30 * time.Hour, -5 * time.Minute, 5 * time.Minute, 30 * time.Hour}[rng.IntN(6)]
				r.step(next - wrongBy)
				wrongBy = next
			case n < 3:
				now := stated(fromMs, r.NowMs()|1)
				for _, in := range api.ServerStates {
					require.GreaterOrEqual(t, now.StateMs[in], latest.StateMs[in], seed)
				}
				require.GreaterOrEqual(t, now.GapMs, latest.GapMs)
				require.Empty(t, now.Unrecorded)
				latest = now
			case n == 3 && r.NowMs() > fromMs+dayMs:
				require.Equal(t, first, stated(fromMs, fromMs+dayMs))
			}
		}
	}
}

// Two rigs live through the same events, and only one's clocks are set.
func TestSettingTheClocksChangesNoStateAndNoLength(t *testing.T) {
	for seed := range uint64(10) {
		var told [2][]string
		for set := range told {
			r, rng, clocks := newRig(t), rand.New(rand.NewPCG(seed, 7)), rand.New(rand.NewPCG(seed, 8))
			fromMs, wrongBy := r.NowMs(), time.Duration(0)
			step := func(to time.Duration) {
				if set == 1 {
					r.step(to - wrongBy)
				} else {
					r.step(0)
				}
				wrongBy = to
			}
			for range 120 {
				if r.stir(rng); clocks.IntN(6) == 0 {
					step([]time.Duration{0, -30 * time.Hour, -70 * time.Second, 70 * time.Second, 140 * time.Second, 30 * time.Hour}[clocks.IntN(6)])
				}
				told[set] = append(told[set], r.states())
			}
			step(0)
			r.skip(72 * time.Hour)
			statement := r.stated("", fromMs)
			told[set] = append(told[set], fmt.Sprint(statement.Times, statement.GapMs))
		}
		require.Equal(t, told[0], told[1], "seed %d", seed)
	}
}

func TestTheTrueTimeIsCountedAsSoonAsClocksArePutRight(t *testing.T) {
	for _, by := range []time.Duration{10 * time.Minute, 400 * 24 * time.Hour} {
		r := newRig(t)
		fromMs := r.NowMs()
		r.enrol("a")
		r.check("a", honest)
		r.serve(interval)
		r.leap(by, "a")
		r.serve(5 * interval)
		statement := r.stated("", fromMs)
		assert.Empty(t, statement.Outages)
		assert.Empty(t, statement.Gaps)
		assert.Equal(t, []api.ClockStep{
			{From: instant(fromMs + 60_000), To: instant(fromMs + 60_000).Add(by)}, {From: instant(fromMs + 70_000).Add(by), To: instant(fromMs + 70_000)},
		}, statement.ClockSteps)
		assert.EqualValues(t, 185_000, statement.StateMs[api.StateSilent])
		assert.Equal(t, r.saved[0].ID.String(), statement.Servers[0].Challenge, "the later confirmation is dated after the period")
	}
}

func TestABorderThatIsDrawnWhileClocksAreWrongHoldsFromThen(t *testing.T) {
	for _, by := range []time.Duration{-time.Hour, 50 * time.Second} {
		r := newRig(t)
		fromMs := r.NowMs()
		r.enrol("a")
		r.step(by)
		r.check("a", honest)
		r.serve(10 * time.Second)
		r.draw(5)
		r.step(-by)
		r.serve(interval)
		assert.EqualValues(t, 10_000, r.stated("", fromMs).StateMs[api.StateConfirmed], by)
	}
}

func TestADayThatWasStatedWhileClocksWereAheadDoesNotChange(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.rounds(2, map[string]attempt{"a": honest}, 0)
	r.step(48 * time.Hour)
	stated := func() *api.Statement {
		statement, err := r.coordinator().statement(t.Context(), cobalt, "", fromMs, fromMs+dayMs)
		require.NoError(t, err)
		statement.SignedAt, statement.Checkpoint = time.Time{}, api.Checkpoint{}
		return statement
	}
	first, saved := stated(), len(r.store.Saved)
	require.Equal(t, first, stated())
	require.Len(t, r.store.Saved, saved)

	r.step(-48 * time.Hour)
	r.check("a", casper)
	r.serve(interval)
	assert.Len(t, r.stated("", fromMs).Incidents, 1)
	r.skip(49 * time.Hour)
	assert.Equal(t, first, stated())
	next, err := r.statement(t.Context(), cobalt, "", fromMs+dayMs, fromMs+2*dayMs)
	require.NoError(t, err)
	assert.Equal(t, instant(fromMs+120_000), next.Incidents[0].From, "the true time is in the next day")
}

func TestANewEpochForgivesNoMissedSlot(t *testing.T) {
	r := newRig(t)
	r.enrol("db")
	r.setData("db", commitment(1).String())
	r.slots(4, 0)
	r.serve(20 * interval / 2)
	r.step(0)
	r.slots(1, 0)
	assert.Equal(t, "unconfirmed slow_answers", r.state("db"))
}
