package coordinator

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/redaction"
	"regioncheck/internal/protocol/wire"
)

// lateReplies saves at once, erases the verdict, and replies a second later.
type lateReplies struct{ *fakeLedger }

func (l lateReplies) SubmitAwaited(proposals []ledger.Proposal, _ func(int) time.Time, ended func([]int, []ledger.Result)) {
	done := together(ended)
	go func() {
		results := l.save(proposals)
		erased := results[0].Saved
		erased.Body = redaction.Redaction{AtMs: erased.TimeMs, By: "key"}.Encode()
		l.saved.Store(erased.ID, erased)
		time.Sleep(time.Second)
		done(results)
	}()
}

func TestARepeatThatJoinsASaveSeesAnErasureThatCameFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		submission := r.measure()
		r.Ledger = lateReplies{r.ledger}
		var first sync.WaitGroup
		defer first.Wait()
		first.Go(func() { _, _ = r.Submit(t.Context(), submission) }) // Only the repeat is looked at.
		time.Sleep(time.Second / 2)
		again, err := r.Submit(t.Context(), submission)
		require.NoError(t, err)
		require.NotNil(t, again.Redacted)
	})
}

// backlogged sends each save a second late, and has no time for look-ups.
type backlogged struct{ *fakeLedger }

func (l backlogged) SubmitAwaited(proposals []ledger.Proposal, _ func(int) time.Time, ended func([]int, []ledger.Result)) {
	done := together(ended)
	time.AfterFunc(time.Second, func() {
		results := l.save(proposals)
		results[0].Sent = time.Now()
		done(results)
	})
}

func (backlogged) FindOwed(context.Context, wire.ChallengeID) (ledger.Saved, bool, error) {
	return ledger.Saved{}, false, context.DeadlineExceeded
}

func TestARepeatThatJoinsASaveBeforeItIsSentNeedsNoLookUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		submission := r.measure()
		r.Ledger = backlogged{r.ledger}
		var first sync.WaitGroup
		defer first.Wait()
		first.Go(func() { _, _ = r.Submit(t.Context(), submission) }) // Only the repeat is looked at.
		time.Sleep(time.Second / 2)
		_, err := r.Submit(t.Context(), submission)
		require.NoError(t, err)
	})
}

// slowMarks is a client whose disk takes longer to keep a mark than a caller waits.
type slowMarks struct{ *fakeLedger }

func (l slowMarks) SubmitAwaited(proposals []ledger.Proposal, _ func(int) time.Time, ended func([]int, []ledger.Result)) {
	l.fakeLedger.SubmitAwaited(proposals, nil, func(indexes []int, results []ledger.Result) {
		time.AfterFunc(2*time.Second, func() { ended(indexes, results) })
	})
}

func (slowMarks) Head(ctx context.Context, _ string) (ledger.Head, error) {
	<-ctx.Done()
	return ledger.Head{}, ctx.Err()
}

func (l slowMarks) FindOwed(ctx context.Context, id wire.ChallengeID) (ledger.Saved, bool, error) {
	time.Sleep(time.Millisecond)
	if err := ctx.Err(); err != nil {
		return ledger.Saved{}, false, err
	}
	return l.fakeLedger.FindOwed(ctx, id)
}

func TestAVerdictThatASlowDiskMadeLateDoesNotWaitForItAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		submission := r.measure()
		r.Ledger = slowMarks{r.ledger}
		_, err := r.Submit(t.Context(), submission)
		require.Error(t, err)
		time.Sleep(time.Second)
		require.NoError(t, r.Catalog.Load(t.Context()))
		_, err = r.Submit(t.Context(), submission)
		require.NoError(t, err)
	})
}

func TestALateVerdictDoesNotWaitForOthersLookUps(t *testing.T) {
	for _, comesBack := range []time.Duration{0, time.Second} { // while its save lasts, and after it
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			submission := r.measure()
			r.Ledger = slowMarks{r.ledger}
			require.True(t, r.lookups.TryAcquire(maxLookups))
			_, err := r.Submit(t.Context(), submission)
			require.Error(t, err)
			time.Sleep(comesBack)
			require.NoError(t, r.Catalog.Load(t.Context()))
			_, err = r.Submit(t.Context(), submission)
			require.NoError(t, err)
		})
	}
}

// givingUp sends nothing, and ends each save after two seconds. It says until when the save was awaited by then.
type givingUp struct {
	*fakeLedger
	awaitedUntil chan time.Time
}

func (l givingUp) SubmitAwaited(_ []ledger.Proposal, awaited func(int) time.Time, ended func([]int, []ledger.Result)) {
	done := together(ended)
	time.AfterFunc(2*time.Second, func() {
		l.awaitedUntil <- awaited(0)
		done([]ledger.Result{{Err: context.DeadlineExceeded}})
	})
}

func TestTheLedgerIsToldOfACallerThatReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		submission, l := r.measure(), givingUp{r.ledger, make(chan time.Time, 1)}
		r.Ledger = l
		_, err := r.Submit(t.Context(), submission)
		require.Error(t, err)
		returned := time.Now()
		_, err = r.Submit(t.Context(), submission)
		require.Error(t, err)
		require.WithinDuration(t, returned.Add(ledgerWait), <-l.awaitedUntil, time.Millisecond)
	})
}

func TestASaveThatWasGivenUpLeavesItsChallengeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		submission := r.measure()
		r.Ledger = holdingBack{r.ledger, 0}
		_, err := r.Submit(t.Context(), submission)
		require.Error(t, err)
		r.wait(100 * time.Millisecond)
		r.measure()
		require.EqualValues(t, 1, r.ledger.claim.Load().Out)
	})
}

// holdingBack saves all of a batch but the first, which it gives up after a time.
type holdingBack struct {
	*fakeLedger
	held time.Duration
}

func (l holdingBack) SubmitAwaited(proposals []ledger.Proposal, _ func(int) time.Time, ended func([]int, []ledger.Result)) {
	go func() {
		results := append([]ledger.Result{{Err: context.DeadlineExceeded}}, l.save(proposals[1:])...)
		for i := 1; i < len(results); i++ {
			ended([]int{i}, results)
		}
		time.Sleep(l.held)
		ended([]int{0}, results)
	}()
}

func TestAVerdictDoesNotWaitForOneOfItsBatchThatIsHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		submissions := []*api.Submission{r.measure(), r.measure(), r.measure()}
		r.Ledger = holdingBack{r.ledger, 2 * time.Second}
		var answers []answer
		var submitting sync.WaitGroup
		registry := prometheus.NewRegistry()
		r.metrics = newMetrics(registry, r.admission)
		submitting.Go(func() { answers = r.submitAll(t.Context(), bettor, submissions) })
		time.Sleep(time.Second)
		require.Equal(t, map[string]float64{"ok": 2}, counts(t, registry, "regioncheck_submissions_total"))
		time.Sleep(2 * time.Second)
		submitting.Wait()
		require.Error(t, answers[0].Err)
		require.Equal(t, map[string]float64{"ok": 2, "unavailable": 1}, counts(t, registry, "regioncheck_submissions_total"))
	})
}
