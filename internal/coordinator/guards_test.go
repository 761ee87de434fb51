package coordinator

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
)

func (r *rig) submit(submission *api.Submission) *api.Verdict {
	r.t.Helper()
	verdict, err := r.Submit(r.t.Context(), submission)
	require.NoError(r.t, err)
	return verdict
}

func (r *rig) requireUnavailable(submission *api.Submission) {
	r.t.Helper()
	_, err := r.Submit(r.t.Context(), submission)
	require.Equal(r.t, api.CodeUnavailable, codeOf(err))
}

func TestAReportCountsOnlyFromAVerifierThatStayedWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		require.Equal(t, api.Confirmed, r.submit(r.measure()).Outcome)
		for _, want := range []api.Discard{api.DiscardClockJumped, api.DiscardPaused, api.DiscardRestarted, api.DiscardDown} {
			r.roster.verifiers["den-1"].health = want
			verdict := r.submit(r.measure())
			assert.Equal(t, api.Inconclusive, verdict.Outcome)
			reasons := map[string]api.Discard{}
			for _, m := range verdict.Evidence.Measurements {
				reasons[m.Verifier] = m.Reason
			}
			assert.Equal(t, want, reasons["den-1"])
		}
	})
}

func TestAsksAreRefusedWhileAVerifierIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		require.Empty(t, r.refusedIn(300*time.Millisecond))
		r.roster.verifiers["den-1"].busy = 1
		r.refusedIn(time.Second)
		require.Empty(t, r.refusedIn(time.Second), "refusing makes it no less busy, and it serves everyone")
		r.roster.verifiers["den-1"].refusing = true
		require.Positive(t, r.refusedIn(time.Second)[api.CodeOverloaded])
	})
}

func TestAFullVerifierGivesWayToItsNeighbour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			twin := r.colorado.Verifiers[0].Listing
			for _, twin.Verifier = range []string{"den-2", "den-3", "den-4", "den-5"} {
				listing := catalog.PutListing(tx, twin, time.Now())
				catalog.Verifiers.Put(tx, twin.Verifier, catalog.Verifier{Listing: listing, UDP: "192.0.2.1:1", Standing: catalog.Active})
				r.roster.verifiers[twin.Verifier] = &fakeVerifier{}
			}
			return nil
		}))
		require.Empty(t, r.refusedIn(300*time.Millisecond))
		r.roster.verifiers["den-1"].refusing = true
		require.Empty(t, r.refusedIn(time.Second))
	})
}

func TestACheckIsStillMeasuredWhileTheOnlyAnchorIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.roster.verifiers["den-1"].down = true
		submission := r.measure()
		submission.Reports = submission.Reports[1:]
		verdict, err := r.Submit(t.Context(), submission)
		require.NoError(t, err)
		assert.Equal(t, api.Inconclusive, verdict.Outcome)
		assert.Equal(t, api.ReasonVerifiersDown, verdict.Reason)
		assert.NotNil(t, verdict.Within)
		assert.False(t, r.Covers(t.Context(), northline, "US-CO", api.Point(recordtest.Denver)))
		assert.True(t, r.Coverable(t.Context(), northline, "US-CO", api.Point(recordtest.Denver)))
		require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			catalog.Verifiers.Delete(tx, "den-1")
			return nil
		}))
		assert.False(t, r.Coverable(t.Context(), northline, "US-CO", api.Point(recordtest.Denver)))
	})
}

func TestOnlyALongWaitForTheLedgerRefusesAsks(t *testing.T) {
	for pause, sheds := range map[time.Duration]bool{700 * time.Millisecond: false, 1400 * time.Millisecond: true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			r.ledger.delay = pause
			var submitting sync.WaitGroup
			defer submitting.Wait()
			submission := r.measure()
			submitting.Go(func() {
				_, err := r.Submit(t.Context(), submission)
				assert.NoError(t, err)
			})
			require.Equal(t, sheds, r.refusedIn(pause + 200*time.Millisecond)[api.CodeOverloaded] > 0)
		})
	}
}

func TestAsksAreRefusedWhileTheCoresDoNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		go r.queue.Do(func() { time.Sleep(time.Second) })
		time.Sleep(800 * time.Millisecond)
		assert.Equal(t, api.CodeOverloaded, codeOf(r.refuseUnread(northline, 1)))
		_, err := r.ask()
		assert.Equal(t, api.CodeOverloaded, codeOf(err))
		time.Sleep(300 * time.Millisecond)
		require.Empty(t, r.refusedIn(100*time.Millisecond))
	})
}

func TestNobodyIsPickedOrBlamedUntilTheVerifiersHaveBeenHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		heard, unheard := r.measure(), r.measure()
		r.roster.unready.Store(true)
		require.Error(t, r.Ready())
		_, err := r.ask()
		require.Equal(t, api.CodeUnavailable, codeOf(err))
		saved := r.submit(heard)

		r.roster.verifiers["den-1"].health = api.DiscardDown
		r.requireUnavailable(unheard)
		require.Equal(t, saved.Token, r.submit(heard).Token)
	})
}

func TestNothingIsServedFromAStaleCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		submission := r.measure()
		time.Sleep(6 * time.Second)
		require.Error(t, r.Ready())
		_, err := r.ask()
		require.Equal(t, api.CodeUnavailable, codeOf(err))
		r.requireUnavailable(submission)
	})
}

func TestNothingIsDatedWhileTheLedgersTimeIsInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		submission := r.measure()
		r.ledger.epoch = 0
		_, err := r.ask()
		require.Equal(t, api.CodeUnavailable, codeOf(err))

		r.ledger.epoch, r.roster.dateErr = 1, errors.New("a day ahead")
		require.ErrorContains(t, r.Ready(), "a day ahead")
		_, err = r.ask()
		require.Equal(t, api.CodeUnavailable, codeOf(err))
		r.requireUnavailable(submission)
	})
}

func TestWaitingSubmissionsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.ledger.delay = time.Second
		last, over := r.measure(), r.measure()
		for i := range maxWaiting - 1 {
			r.submitted.waiting[wire.ChallengeID{byte(i), byte(i >> 8)}] = new(pending)
		}
		go func() {
			_, err := r.Submit(t.Context(), last)
			assert.NoError(t, err)
		}()
		synctest.Wait()
		r.requireUnavailable(over)
		time.Sleep(2 * time.Second)
		r.submit(over)
	})
}
