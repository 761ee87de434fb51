package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/watch/state"
)

func slotsOf(s *server) state.Slots { return state.SlotsOf(s.Stamp, s.Interval()) }

func TestOnlyAServerWithDataWaitsForItsSlot(t *testing.T) {
	r := newRig(t)
	r.enrol("keyed", "db")
	r.setData("db", commitment(1).String())
	challenges := func(name string) int {
		s, _ := servers.Get(r.Catalog.Snapshot(), scoped(cobalt, name))
		r.nowMs.Store(slotsOf(s).Start(slotsOf(s).At(r.NowMs()) + 1))
		seen := map[time.Time]bool{}
		for range interval / time.Second {
			if issued, _, err := r.issue(t.Context(), s, &api.AgentAsk{Tenant: cobalt, NowMs: r.NowMs()}); err == nil && issued.ExpiresAt.IsZero() {
				seen[instant(r.NowMs())] = true
			} else if err == nil {
				seen[issued.ExpiresAt] = true
			}
			r.fail(time.Second)
		}
		return len(seen)
	}
	assert.Equal(t, 2, challenges("db"))
	assert.Equal(t, 60, challenges("keyed"))
}

// askSlot asks for the challenge of the server "db", and returns its date.
func (r *rig) askSlot() (time.Time, error) {
	issued, _, err := r.issue(r.t.Context(), serversOf(r.Catalog.Snapshot(), cobalt)["db"], &api.AgentAsk{Tenant: cobalt, NowMs: r.NowMs()})
	if err != nil {
		return time.Time{}, err
	}
	return issued.ExpiresAt, nil
}

// untilSlotEnds asks each second, and returns the dates that it got.
func (r *rig) untilSlotEnds(stopAtFirst bool) map[time.Time]bool {
	times, dates := slotsOf(serversOf(r.Catalog.Snapshot(), cobalt)["db"]), map[time.Time]bool{}
	for slot := times.At(r.NowMs()); times.At(r.NowMs()) == slot; r.fail(time.Second) {
		if date, err := r.askSlot(); err == nil {
			if dates[date] = true; stopAtFirst {
				break
			}
		}
		require.NoError(r.t, r.uptimeRecorder.tick(r.t.Context()))
	}
	return dates
}

// refusedElsewhere has another coordinator refuse a server's ask, and record that.
func (r *rig) refusedElsewhere(name string, refusal error) error {
	other := r.coordinator()
	require.NoError(r.t, other.Catalog.Load(r.t.Context()))
	r.refusal = refusal
	_, _, err := other.issue(r.t.Context(), serversOf(r.Catalog.Snapshot(), cobalt)[name], &api.AgentAsk{Tenant: cobalt, NowMs: r.NowMs()})
	r.refusal = nil
	require.NoError(r.t, other.serving.NewRecorder().Tick(r.t.Context()))
	require.NoError(r.t, r.Catalog.Load(r.t.Context()))
	return err
}

func TestAHostCannotExcuseASlotByOverloadingTheService(t *testing.T) {
	r := newRig(t)
	r.enrol("db")
	r.setData("db", commitment(1).String())
	slot := func(answered bool) {
		if r.untilSlotEnds(true); answered {
			r.check("db", r.slot(0))
		} else {
			require.ErrorContains(t, r.refusedElsewhere("db", api.RetryLater(api.CodeOverloaded, time.Second, "full")), "full")
		}
		r.untilSlotEnds(false)
	}
	r.untilSlotEnds(false)
	fromMs := r.NowMs() - r.NowMs()%(24*time.Hour).Milliseconds()
	for i := range 3*flagPoints + 1 {
		slot(i%3 != 2)
	}
	assert.EqualValues(t, flagPoints, r.stated("", fromMs).Servers[0].Sampling.Missed)
	slot(false)
	slot(true)
	assert.Equal(t, "unconfirmed slow_answers", r.state("db"))
}

// One slot in four is the most that the score lets any server miss.
func TestAHostThatWithholdsOneSlotInFourGainsNothingByARefusal(t *testing.T) {
	var scores [2][]int
	for refused := range scores {
		r := newRig(t)
		fromMs := r.NowMs()
		r.enrol("db")
		r.setData("db", commitment(1).String())
		r.untilSlotEnds(false)
		for i := range 4*flagPoints + 1 {
			r.untilSlotEnds(true)
			if i%4 != 3 {
				r.check("db", r.slot(0))
			} else if refused == 1 {
				require.ErrorContains(t, r.refusedElsewhere("db", api.RetryLater(api.CodeOverloaded, time.Second, "full")), "full")
			}
			r.untilSlotEnds(false)
			require.NoError(t, r.follow(t.Context(), cobalt, func(f *fold, _ ledger.Head) error {
				scores[refused] = append(scores[refused], f.peek(f.latest["db"]).Score.Points)
				return nil
			}))
		}
		assert.EqualValues(t, flagPoints, r.stated("", fromMs).Servers[0].Sampling.Missed)
	}
	assert.Equal(t, scores[0], scores[1])
}

func TestALongOverloadFlagsNoServerWithData(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("db")
	r.setData("db", commitment(1).String())
	r.check("db", r.slot(0))
	r.refusal = api.RetryLater(api.CodeOverloaded, time.Second, "full")
	for range 25 {
		r.untilSlotEnds(false)
	}
	r.check("db", r.slot(0))
	r.serve(5 * time.Second)
	statement := r.stated("", fromMs)
	assert.Zero(t, statement.Servers[0].Sampling.Missed)
	assert.Empty(t, statement.Incidents)
}

func TestAHostThatWithholdsSlotsWhileOthersAreRefusedIsFlagged(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("db")
	r.setData("db", commitment(1).String())
	r.check("db", r.slot(0))
	r.untilSlotEnds(false)
	for range flagPoints / slowPoints {
		r.refusal = api.RetryLater(api.CodeOverloaded, time.Second, "full")
		require.Empty(t, r.untilSlotEnds(false))
		r.refusal = nil
		require.Len(t, r.untilSlotEnds(false), 1)
	}
	r.check("db", r.slot(4))
	assert.Equal(t, "unconfirmed slow_answers", r.state("db"))
	r.serve(5 * time.Second)
	assert.EqualValues(t, flagPoints/slowPoints, r.stated("", fromMs).Servers[0].Sampling.Missed)
}

func TestAHostThatKeepsItsTenantOverloadedHasItsSlotsScored(t *testing.T) {
	full := api.RetryLater(api.CodeOverloaded, time.Second, "full")
	for name, c := range map[string]struct {
		asker     string
		refusal   error
		elsewhere bool
	}{
		"another agent is refused": {"keyed", full, false},
		"it asks again":            {"db", full, false},
		"it asks again elsewhere":  {"db", full, true},
		"its regions are too many": {"db", catalog.ErrLargeRegions, true},
	} {
		r := newRig(t)
		fromMs := r.NowMs()
		r.enrol("db", "keyed")
		r.setData("db", commitment(1).String())
		r.untilSlotEnds(false)
		for range flagPoints/slowPoints + 1 {
			r.untilSlotEnds(true)
			r.check("db", r.slot(4))
			if c.elsewhere {
				require.ErrorIs(t, r.refusedElsewhere(c.asker, c.refusal), c.refusal, name)
			} else {
				r.refusal = c.refusal
				_, _, err := r.issue(t.Context(), serversOf(r.Catalog.Snapshot(), cobalt)[c.asker], &api.AgentAsk{Tenant: cobalt, NowMs: r.NowMs()})
				require.ErrorIs(t, err, c.refusal, name)
				r.refusal = nil
			}
			r.untilSlotEnds(false)
		}
		assert.Equal(t, "unconfirmed slow_answers", r.state("db"), name)
		r.serve(5 * time.Second)
		assert.EqualValues(t, flagPoints/slowPoints+1, r.stated("", fromMs).Servers[0].Sampling.Slow, "%s: no slot is excused", name)
	}
}

// troubledSlot has the server "db" answer a slot that an overload or a fault excuses.
func (r *rig) troubledSlot(load bool, slow uint8) {
	if load {
		r.refusal = api.RetryLater(api.CodeOverloaded, time.Second, "full")
	}
	r.uncovered = !load
	r.untilSlotEnds(false)
	r.check("db", r.slot(slow))
}

func TestNoOutageLetsAServerWithSlowAnswersStayConfirmed(t *testing.T) {
	for _, load := range []bool{true, false} {
		r := newRig(t)
		r.enrol("db")
		r.setData("db", commitment(1).String())
		slots := func(count int, slow uint8) {
			for range count {
				r.troubledSlot(load, slow)
			}
		}
		for range 2 * flagPoints / slowPoints {
			slots(1, 4)
			slots(slowPoints, 0)
		}
		require.Equal(t, "confirmed", r.state("db"), "an honest server's bad luck does not add up")
		slots(flagPoints/slowPoints, 4)
		assert.Equal(t, "unconfirmed slow_answers", r.state("db"))
	}
}

func TestLuckySlotsInAnOutageClearNoFlagFromBeforeIt(t *testing.T) {
	r := newRig(t)
	r.enrol("db")
	r.setData("db", commitment(1).String())
	for range flagPoints/slowPoints + 1 {
		r.serve(interval / 2)
		r.check("db", r.slot(4))
	}
	for i := range 3 * flagPoints {
		r.troubledSlot(false, uint8(max(0, 4-i)))
	}
	assert.Equal(t, "unconfirmed slow_answers", r.state("db"))
}

// answerSlots plays an agent that answers each challenge of the server "db" once.
func (r *rig) answerSlots(d time.Duration) {
	const step = 500 * time.Millisecond
	for range d / step {
		if date, err := r.askSlot(); err == nil && !date.Equal(r.answered) {
			r.answered = date
			r.check("db", attempt{terms: r.asked("db")})
		}
		r.fail(step)
		require.NoError(r.t, r.uptimeRecorder.tick(r.t.Context()))
	}
}

func TestAChangeOfTermsFlagsNoServerAtTheShortestInterval(t *testing.T) {
	for name, change := range map[string]func(*rig, int){
		"border": func(r *rig, i int) { r.draw(1 + i%2) },
		"fresh_seconds": func(r *rig, i int) {
			require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
				catalog.Tenants.Put(tx, cobalt, catalog.Tenant{FreshSeconds: uint32(200 + i)})
				return nil
			}))
		},
	} {
		r := newRig(t)
		fromMs := r.NowMs()
		r.enrol("db")
		r.change("db", api.ServerChange{Data: commitment(1).String(), IntervalSeconds: 5})
		for i := range 10 {
			r.answerSlots(17 * time.Second)
			change(r, i)
		}
		r.answerSlots(17 * time.Second)
		statement := r.stated("", fromMs)
		assert.Empty(t, statement.Incidents, name)
		assert.Empty(t, statement.Outages, name)

		for i := range 60 {
			change(r, i)
			r.fail(time.Second)
			require.NoError(t, r.uptimeRecorder.tick(t.Context()))
		}
		assert.Equal(t, "silent stopped", r.state("db"), "changes in a row do not hide a stopped agent")
	}
}
