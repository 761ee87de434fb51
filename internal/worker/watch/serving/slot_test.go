package serving

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/steady"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/worker/watch/state"
)

func TestASlotHasOneChallengeAtAMomentThatNoAnswerForetells(t *testing.T) {
	for _, seconds := range []int{5, 60, 300, 3600} {
		r, moments := newRig(t, seconds), map[int64]bool{}
		poll := api.SlotPoll(r.db.Interval())
		for range 30 {
			slot, dates := r.db.slotAt(r.dateMs), map[int64]bool{}
			for ; r.dateMs < slot.endMs; r.dateMs += poll.Milliseconds() {
				_, left, err := r.one.Issue(t.Context(), r.db, r.dateMs)
				if problem, refused := errors.AsType[*api.Problem](err); refused {
					if len(dates) == 0 {
						require.Equal(t, poll, problem.RetryAfter())
					}
					continue
				}
				issuedMs := r.one.last.Slot.IssuedMs
				dates[issuedMs], moments[issuedMs-slot.StartMs] = true, true
				assert.Equal(t, slot.endMs, r.dateMs+left.Milliseconds())
				assert.Less(t, issuedMs, r.dateMs, "it expires before any of its passes")
				assert.Greater(t, issuedMs+lifeMs, r.dateMs+3000)
				_, _, err = r.one.Issue(t.Context(), r.db, issuedMs)
				if issuedMs >= slot.StartMs {
					require.Error(t, err, "an ask from before the moment")
				} else if err == nil {
					require.Less(t, r.one.last.Slot.IssuedMs, issuedMs, "an ask from the slot before gets only that one's challenge")
				}
			}
			require.Len(t, dates, 1)
			assert.NotEqual(t, slot.moment([]byte("a secret")), slot.moment([]byte("another")))
		}
		assert.Greater(t, len(moments), 25)
	}
}

// changes alter what a slot's id depends on.
var changes = map[string]func(r *rig, i int){
	"border": func(r *rig, i int) { r.draw(cobalt, 1+i) },
	"fresh_seconds": func(r *rig, i int) {
		r.update(func(tx *catalog.Tx) { catalog.Tenants.Put(tx, cobalt, catalog.Tenant{FreshSeconds: uint32(200 + i)}) })
	},
}

func TestNoChangeOfTermsCostsASlotItsChallengeOrGivesItASecond(t *testing.T) {
	for name, change := range changes {
		for _, seconds := range []int{5, 120} {
			r, count := newRig(t, seconds), 0
			for range 3 {
				ids := map[string]bool{}
				r.poll(func() bool {
					for _, n := range []*node{r.one, r.two} {
						count++
						change(r, count)
						if id, err := n.ask(r.db); err == nil {
							ids[id] = true
						}
					}
					return true
				})
				require.Len(t, ids, 1, name)
			}
			assert.Empty(t, r.all(), name)
			assert.LessOrEqual(t, len(notedArea(r.one.Catalog.Snapshot(), cobalt, region).Earlier), int(lifeMs/noteStepMs)+3)
		}
	}
}

func TestASlotIsServedUnderANewBorderFromBeforeItsMoment(t *testing.T) {
	r := newRig(t, 60)
	r.draw(cobalt, 1)
	r.pass(2 * time.Second)
	r.endSlot()
	require.Len(t, r.ids(), 1)
	assert.Equal(t, "border 1", r.two.last.Slot.Border)
}

func TestNoSlotIsServedUnderABorderThatARecoveryHasPutBack(t *testing.T) {
	r := newRig(t, 60)
	colorado := recordtest.NewColorado(t).Region
	correct := func() {
		r.update(func(tx *catalog.Tx) {
			require.NoError(t, catalog.PutRegion(tx, catalog.RegionID(cobalt, region), colorado, time.Time{}))
		})
	}
	r.store.Lose(t, correct)()
	r.store.Recover()
	r.untilMoment()
	_, err := r.one.ask(r.db)
	require.ErrorIs(t, err, catalog.ErrLost)

	require.NoError(t, r.one.Catalog.RedoBorders(t.Context()))
	assert.Empty(t, r.ids(), "the slot's moment was under the border that came back")
	require.Len(t, r.ids(), 1)
	assert.Equal(t, catalog.ShapeID(colorado.Hash()), r.two.last.Slot.Border)
}

func TestANewEpochGivesASlotNoSecondChallenge(t *testing.T) {
	for _, leap := range []time.Duration{0, 24 * time.Hour, -24 * time.Hour} {
		r := newRig(t, 60)
		r.untilMoment()
		_, err := r.one.ask(r.db)
		require.NoError(t, err)
		r.dateMs++
		r.epoch++
		r.store.RecordStep(t, steady.Between(r.epoch, r.dateMs, true, r.dateMs+leap.Milliseconds()))
		r.dateMs += leap.Milliseconds()
		r.pass(TickEvery)
		assert.Empty(t, r.ids())

		r.untilMoment()
		_, err = r.two.ask(r.db)
		require.NoError(t, err)
		assert.InDelta(t, r.dateMs-state.LeadMs, r.two.last.Slot.IssuedMs, float64(TickEvery.Milliseconds()), "it has the new date")
		down := r.all()
		require.Len(t, down, 1)
		assert.LessOrEqual(t, down[0].ToMs-down[0].FromMs, (slowestBeat + time.Second).Milliseconds(), "a step of the date is no outage")
	}
}

func TestASlotKeepsItsMomentWhenTheSealingKeyIsReplaced(t *testing.T) {
	r := newRig(t, 60)
	r.untilMoment()
	first, err := r.one.ask(r.db)
	require.NoError(t, err)
	r.rotate()
	assert.Equal(t, []string{first}, r.ids())
	assert.Len(t, r.ids(), 1)
	assert.Empty(t, r.all())
}

func TestASlotWhoseSealingKeyIsGoneHasNoChallenge(t *testing.T) {
	for name, then := range map[string]func(*rig, string){
		"revoked": func(r *rig, old string) {
			require.NoError(t, r.keys.Find(old).Revoke())
			require.NoError(t, r.ring.Set(r.keys))
		},
		"rotated twice": func(r *rig, _ string) { r.rotate() },
	} {
		r := newRig(t, 60)
		old := r.rotate()
		r.pass(TickEvery)
		then(r, old)
		r.pass(TickEvery)
		_, err := r.one.ask(r.db)
		var problem *api.Problem
		require.ErrorAs(t, err, &problem)
		assert.Equal(t, api.SlotPoll(r.db.Interval()), problem.RetryAfter(), "agents ask no more often")
		assert.Empty(t, r.ids(), name)
		assert.Len(t, r.ids(), 1, name)
	}
}

func TestOnlyTheFirstChallengeOfASlotDrawsOnItsShare(t *testing.T) {
	r := newRig(t, 60)
	var owed []bool
	ask := func(refusal error) {
		r.one.refusal = refusal
		_, err := r.one.ask(r.web)
		require.Equal(t, refusal, err)
		owed = append(owed, r.one.last.Owed)
	}
	ask(errUnforeseen)
	ask(nil)
	ask(nil)
	r.pass(30 * time.Second)
	ask(nil)
	assert.Equal(t, []bool{true, true, false, true}, owed)
}

func TestAnAskThatWasHeldUpElsewhereGetsTheChallengeOfItsSlot(t *testing.T) {
	r := newRig(t, 5)
	r.untilMoment()
	askedMs := r.dateMs
	want, err := r.one.ask(r.db)
	require.NoError(t, err)
	r.endSlot()
	got, left, err := r.two.Issue(t.Context(), r.db, askedMs)
	require.NoError(t, err)
	assert.Equal(t, want, got.ID)
	assert.Equal(t, time.Millisecond, left, "the next slot has begun")

	r.pass(openMs * time.Millisecond)
	_, _, err = r.two.Issue(t.Context(), r.db, askedMs)
	assert.Error(t, err)
}

func TestNoSubjectLimitKeepsAnAgentFromItsNextSlot(t *testing.T) {
	r := newRig(t, 10)
	r.one.refusal = api.RetryLater(api.CodeSubjectLimit, time.Hour, "slow down")
	_, err := r.one.ask(r.web)
	var problem *api.Problem
	require.ErrorAs(t, err, &problem)
	assert.Equal(t, r.web.slotAt(r.nowMs()).endMs-r.nowMs(), problem.RetryAfterMs)
}

type cuttable struct {
	*catalogtest.Store
	cut bool
}

func (c *cuttable) Changes(ctx context.Context, after uint64, wait time.Duration, skip ...string) (ledger.Changes, error) {
	if c.cut {
		<-ctx.Done()
		return ledger.Changes{}, ctx.Err()
	}
	return c.Store.Changes(ctx, after, wait, skip...)
}

func TestACoordinatorThatCannotReadTheLedgerLeavesTimeForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 5)
		store := &cuttable{Store: r.store}
		r.one.Catalog = catalog.New(store)
		r.pass(TickEvery)
		r.untilMoment()
		store.cut = true
		began := time.Now()
		_, err := r.one.ask(r.db)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		assert.Equal(t, time.Second, time.Since(began))
	})
}
