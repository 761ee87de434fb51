package watch

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
)

func TestASlotHasOneChallengeAtAMomentThatNoAnswerForetells(t *testing.T) {
	for _, seconds := range []int{5, 60, 300, 3600} {
		s := &server{Stamp: "stamp", Server: api.Server{Placement: api.Placement{IntervalSeconds: seconds}}}
		times, moments := slotsOf(s), map[int64]bool{}
		for slot := int64(1e5); slot < 1e5+30; slot++ {
			dates := map[int64]bool{}
			for now := times.start(slot); now < times.start(slot+1); now += api.SlotPoll(s.Interval()).Milliseconds() {
				issuedMs, left, err := due(s, []byte("secret"), now, now)
				if problem, refused := errors.AsType[*api.Problem](err); refused {
					if len(dates) == 0 {
						require.Equal(t, api.SlotPoll(s.Interval()), problem.RetryAfter())
					}
					continue
				}
				dates[issuedMs], moments[issuedMs-times.start(slot)] = true, true
				assert.Equal(t, times.start(slot+1), now+left.Milliseconds())
				assert.Less(t, issuedMs, now, "it expires before any of its passes")
				assert.Greater(t, issuedMs+lifeMs, now+3000)

				other, _, _ := due(s, []byte("another secret"), now, now)
				assert.NotEqual(t, issuedMs, other)
				_, _, err = due(s, []byte("secret"), issuedMs, now)
				require.Error(t, err, "an ask from before the moment")
			}
			require.Len(t, dates, 1)
		}
		assert.Greater(t, len(moments), 25)
	}
}

func TestOnlyAServerWithDataWaitsForItsSlot(t *testing.T) {
	r := newRig(t)
	r.enrol("keyed", "db")
	r.setData("db", commitment(1).String())
	challenges := func(name string) int {
		s, _ := servers.Get(r.Catalog.Snapshot(), scoped(cobalt, name))
		r.nowMs.Store(slotsOf(s).start(slotsOf(s).at(r.NowMs()) + 1))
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
	for slot := times.at(r.NowMs()); times.at(r.NowMs()) == slot; r.fail(time.Second) {
		if date, err := r.askSlot(); err == nil {
			if dates[date] = true; stopAtFirst {
				break
			}
		}
		require.NoError(r.t, r.uptimeRecorder.tick(r.t.Context()))
	}
	return dates
}

func TestNoChangeOfTermsGivesASlotASecondChallenge(t *testing.T) {
	for name, change := range map[string]func(*rig){
		"epoch":  func(r *rig) { r.epoch++ },
		"border": func(r *rig) { r.draw(5) },
		"fresh_seconds": func(r *rig) {
			require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
				catalog.Tenants.Put(tx, cobalt, catalog.Tenant{FreshSeconds: 200})
				return nil
			}))
		},
	} {
		r := newRig(t)
		r.enrol("db")
		r.setData("db", commitment(1).String())
		r.untilSlotEnds(false)
		require.Len(t, r.untilSlotEnds(true), 1, name)
		r.fail(time.Millisecond)
		change(r)
		assert.Empty(t, r.untilSlotEnds(false), name)
		assert.Len(t, r.untilSlotEnds(false), 1, name)
		assert.Equal(t, name == "epoch", len(outagesOf(r.Catalog.Snapshot(), cobalt, r.NowMs()).in(denver.Region)) == 1, name)
	}
}

func TestABorderFromBeforeASlotsMomentCostsItNoChallenge(t *testing.T) {
	r := newRig(t)
	r.enrol("db")
	r.setData("db", commitment(1).String())
	r.untilSlotEnds(false)
	s, behind := serversOf(r.Catalog.Snapshot(), cobalt)["db"], r.coordinator()
	require.NoError(t, behind.Catalog.Load(t.Context()))
	times := slotsOf(s)
	slot := times.at(r.NowMs()) + 1
	secret, _ := r.secretOf(times.start(slot))
	r.nowMs.Store(times.moment(secret, s.Stamp, slot) - 2000)
	r.draw(5)
	require.NoError(t, r.uptimeRecorder.tick(t.Context()))
	r.fail(2 * time.Second)
	for _, c := range []*Service{r.Service, behind} {
		_, _, err := c.issue(t.Context(), s, &api.AgentAsk{Tenant: cobalt, NowMs: r.NowMs()})
		require.NoError(t, err)
		assert.Equal(t, settingsOf(r.Catalog.Snapshot(), cobalt, s.Region), settingsOf(c.Catalog.Snapshot(), cobalt, s.Region))
	}
}

func TestASlotKeepsItsMomentWhenTheSealingKeyIsReplaced(t *testing.T) {
	r := newRig(t)
	r.enrol("db")
	r.setData("db", commitment(1).String())
	r.untilSlotEnds(false)
	first := r.untilSlotEnds(true)
	old, _ := r.ring.Seal()
	staged, err := r.ringKeys.Stage(api.KeySealing)
	require.NoError(t, err)
	require.NoError(t, r.ringKeys.Activate(staged))
	require.NoError(t, r.ring.Set(r.ringKeys))
	now, _ := r.ring.Seal()
	require.NotEqual(t, old, now)
	assert.Equal(t, first, r.untilSlotEnds(false))
	assert.Len(t, r.untilSlotEnds(false), 1)
}

func TestAgentsAskNoMoreOftenWhenTheirSlotsSealingKeyIsGone(t *testing.T) {
	r := newRig(t)
	r.enrol("db")
	r.setData("db", commitment(1).String())
	r.untilSlotEnds(false)
	old := r.ringKeys.Active(api.KeySealing).ID
	staged, err := r.ringKeys.Stage(api.KeySealing)
	require.NoError(t, err)
	require.NoError(t, r.ringKeys.Activate(staged))
	require.NoError(t, r.ringKeys.Find(old).Revoke())
	require.NoError(t, r.ring.Set(r.ringKeys))
	require.NoError(t, r.uptimeRecorder.tick(t.Context()))
	_, err = r.askSlot()
	var problem *api.Problem
	require.ErrorAs(t, err, &problem)
	assert.Equal(t, api.SlotPoll(interval), problem.RetryAfter())
}

func TestAHostCannotExcuseASlotByOverloadingTheService(t *testing.T) {
	r := newRig(t)
	r.enrol("db")
	r.setData("db", commitment(1).String())
	slot := func(answered bool) {
		if r.untilSlotEnds(true); answered {
			r.check("db", r.slot(0))
		} else {
			r.given.Clear() // as at another coordinator
			r.refusal = api.RetryLater(api.CodeOverloaded, time.Second, "full")
			_, err := r.askSlot()
			require.ErrorContains(t, err, "full")
			r.refusal = nil
		}
		r.untilSlotEnds(false)
	}
	r.untilSlotEnds(false)
	for i := range 4*flagPoints + 1 {
		slot(i%4 != 3)
	}
	assert.Equal(t, "unconfirmed slow_answers", r.state("db"))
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
	assert.LessOrEqual(t, statement.Servers[0].Sampling.Missed, 2)
	assert.Empty(t, statement.Incidents)
}

func TestAHostThatKeepsItsTenantOverloadedHasItsSlotsScored(t *testing.T) {
	full := api.RetryLater(api.CodeOverloaded, time.Second, "full")
	for name, c := range map[string]struct {
		asker   string
		refusal error
		before  bool
	}{
		"another agent is refused": {"keyed", full, false},
		"it asks again":            {"db", full, false},
		"its regions are too many": {"db", catalog.ErrLargeRegions, true},
	} {
		r := newRig(t)
		fromMs := r.NowMs()
		r.enrol("db", "keyed")
		r.setData("db", commitment(1).String())
		r.untilSlotEnds(false)
		for range flagPoints/slowPoints + 1 {
			if r.untilSlotEnds(true); c.before {
				r.given.Clear()
			}
			r.check("db", r.slot(4))
			r.refusal = c.refusal
			_, _, err := r.issue(t.Context(), serversOf(r.Catalog.Snapshot(), cobalt)[c.asker], &api.AgentAsk{Tenant: cobalt, NowMs: r.NowMs()})
			require.ErrorIs(t, err, c.refusal, name)
			r.refusal = nil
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
		r.troubledSlot(true, uint8(max(0, 4-i)))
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
