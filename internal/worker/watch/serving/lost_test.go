package serving

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/watch/excuse"
)

func TestAFailureThatIsSavedLateExcusesOnlyItsOwnTime(t *testing.T) {
	for _, v := range []version.Cluster{version.V2, version.Newest} {
		r := newRigAt(t, v, 5)
		refusedMs := r.nowMs()
		r.one.refusal = context.DeadlineExceeded
		_, err := r.one.ask(r.web)
		require.Error(t, err)
		r.one.refusal, r.one.unready = nil, errUnforeseen
		r.pass(30 * time.Second)
		_, err = r.two.ask(r.web)
		require.NoError(t, err)
		servedMs := r.nowMs()
		r.pass(30 * time.Second)
		require.False(t, covers(r.all(), servedMs))
		r.one.unready = nil
		r.pass(5 * time.Second)
		assert.True(t, covers(r.all(), refusedMs))
		assert.False(t, covers(r.all(), servedMs))
	}
}

// cuttable is a ledger whose reads hang once it is cut.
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

func TestRefusalsOfOneServerNeverComeToExcuseTheOthers(t *testing.T) {
	r := newRig(t, 5)
	r.one.refusal = errFull
	for range keptRows + 10 {
		_, err := r.one.ask(r.web)
		require.Error(t, err)
		for range 4 { // one slot
			r.dateMs += 1000
			r.pass(TickEvery)
		}
	}
	assert.Len(t, r.excuses(excuse.Refusing, r.web.Stamp), keptRows+10)
	assert.Len(t, r.all(), keptRows+10)
	assert.Len(t, Excuses(r.one.Catalog.Snapshot(), cobalt, r.nowMs()-5000).Open, 1, "they are listed as one outage")
}

func TestAVerifiersLossOfUDPIsOneExcuseThatEnds(t *testing.T) {
	r := newRig(t, 5)
	fromMs := r.nowMs()
	r.one.noUDP = map[string]time.Duration{"v1": 2 * time.Second}
	r.two.noUDP = r.one.noUDP
	r.pass(time.Minute)
	toMs := r.nowMs()
	r.one.noUDP, r.two.noUDP = nil, nil
	r.pass(time.Minute)
	require.Len(t, r.all(), 1)
	cut := r.all()[0]
	assert.Equal(t, "v1", cut.Verifier)
	assert.False(t, cut.Listed())
	assert.InDelta(t, fromMs-1500, cut.FromMs, 500)
	assert.InDelta(t, toMs+2000, cut.ToMs, 1000)
}
