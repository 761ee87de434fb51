package coordinator

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/redaction"
	"regioncheck/internal/protocol/wire"
)

// lateReplies saves at once, erases the verdict, and replies a second later.
type lateReplies struct{ *fakeLedger }

func (l lateReplies) Submit(proposals []ledger.Proposal, done func([]ledger.Result)) {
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

func (l backlogged) Submit(proposals []ledger.Proposal, done func([]ledger.Result)) {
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

func (l slowMarks) Submit(proposals []ledger.Proposal, done func([]ledger.Result)) {
	l.fakeLedger.Submit(proposals, func(results []ledger.Result) { time.AfterFunc(2*time.Second, func() { done(results) }) })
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
