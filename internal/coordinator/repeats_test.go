package coordinator

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/challenge"
)

func TestARepeatJoinsTheSaveThatOutlivedItsFirstCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.ledger.delay = 2 * time.Second
		submission := r.measure()
		_, err := r.Submit(t.Context(), submission)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		joined := r.submit(&api.Submission{Token: submission.Token})
		require.Equal(t, api.Confirmed, joined.Outcome)
		require.Equal(t, joined.Token, r.submit(submission).Token)
		require.EqualValues(t, 1, r.ledger.proposals.Load())
	})
}

// wait lets time pass with a catalog that stays fresh.
func (r *rig) wait(d time.Duration) {
	time.Sleep(d)
	_, err := r.Catalog.Sync(r.t.Context())
	require.NoError(r.t, err)
}

func TestAnExpiredSubmissionIsJudgedOnlyIfTheLedgerMayStillSaveIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		submission := r.measure()
		r.wait(api.ChallengeLife + 100*time.Millisecond)
		_, err := r.Submit(t.Context(), submission)
		require.Equal(t, api.CodeExpired, codeOf(err))
		require.Zero(t, r.ledger.proposals.Load())

		r.ledger.lagMs = 500
		require.Equal(t, api.Confirmed, r.submit(submission).Outcome)
	})
}

func TestAChallengeWhoseVerdictWasSetAsideIsNotToldThatItHasNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		submission, other := r.measure(), r.measure()
		terms, err := challenge.Open(submission.Token, r.Keys.SealKey)
		require.NoError(t, err)
		aside, err := entry.SetAsideOf(&ledger.Proposal{ID: terms.ID, Tenant: terms.Tenant, Subject: terms.Subject}, 0)
		require.NoError(t, err)
		_, err = r.store.Txn(t.Context(), ledger.Txn{Put: []ledger.KV{aside}})
		require.NoError(t, err)
		r.ledger.epoch, r.ledger.packed = 2, true

		_, err = r.Submit(t.Context(), submission)
		require.Equal(t, api.CodeSetAside, codeOf(err))
		_, err = r.Submit(t.Context(), other)
		require.Equal(t, api.CodeExpired, codeOf(err))
	})
}

func TestExpiredSubmissionsCostOneReadEachAndOneForTheirRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		decided, undecided := r.measure(), r.measure()
		r.submit(decided)
		r.wait(api.ChallengeLife + 100*time.Millisecond)
		answers := r.submitAll(t.Context(), bettor, []*api.Submission{undecided, decided, undecided})
		require.Equal(t, api.CodeExpired, codeOf(answers[0].Err))
		require.NoError(t, answers[1].Err)
		require.EqualValues(t, 1, r.ledger.heads.Load())
		require.EqualValues(t, 3, r.ledger.finds.Load())
	})
}

func TestRepeatsAreChargedToTheirAddressAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		old := r.measure()
		r.submit(old)
		bad := slices.Repeat([]*api.Submission{{Token: "bad"}}, repeatRate())
		answers := r.submitAll(t.Context(), bettor, append(bad, old, r.measure()))
		require.Equal(t, api.CodeSubjectLimit, codeOf(answers[len(bad)].Err))
		require.NoError(t, answers[len(bad)+1].Err, "a first submission is its tenant's")
		require.NoError(t, r.submitAll(t.Context(), "192.0.2.8", []*api.Submission{old})[0].Err)

		began := time.Now()
		r.submitAll(t.Context(), bettor, bad)
		require.GreaterOrEqual(t, time.Since(began), repeatPause)
	})
}

func TestFewRepeatsStandAtTheLedgerAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		old := r.measure()
		r.submit(old)
		r.ledger.findDelay = 100 * time.Millisecond
		answers := make(chan []answer)
		go func() {
			answers <- r.submitAll(t.Context(), bettor, slices.Repeat([]*api.Submission{old}, 3*maxLookups))
		}()
		synctest.Wait()
		require.EqualValues(t, maxLookups, r.ledger.finds.Load())
		for _, a := range <-answers {
			require.NoError(t, a.Err)
		}
	})
}

func TestAVerdictThatCameTooLateForItsCallerDoesNotWaitWithTheReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.ledger.delay = 2 * time.Second
		submission := r.measure()
		_, err := r.Submit(t.Context(), submission)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		r.wait(time.Second)
		late := r.submit(&api.Submission{Token: submission.Token})
		require.Equal(t, api.Confirmed, late.Outcome)
		require.Zero(t, r.ledger.finds.Load())

		require.Equal(t, late.Token, r.submit(submission).Token)
		require.EqualValues(t, 1, r.ledger.finds.Load(), "once it is delivered, a repeat is a read like any other")
		require.EqualValues(t, 1, r.ledger.proposals.Load())
	})
}

func TestHangingUpBuysNoWayPastTheReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.ledger.delay = 2 * time.Second
		submission := r.measure()
		caller, hangUp := context.WithCancel(t.Context())
		time.AfterFunc(time.Millisecond, hangUp)
		_, err := r.Submit(caller, submission)
		require.ErrorIs(t, err, context.Canceled)
		r.wait(2 * time.Second)
		r.submit(submission)
		require.EqualValues(t, 1, r.ledger.finds.Load())
	})
}

func TestMalformedSubmissionsAreChargedToTheirAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		bodies := slices.Repeat([][]byte{[]byte("x")}, repeatRate()+1)
		answers, err := web.Service{Take: into(r.submissions)}.Await(web.Caller{Context: t.Context(), Address: bettor}, bodies)
		require.NoError(t, err)
		require.Equal(t, api.CodeBadRequest, codeOf(answers[0].Err))
		require.Equal(t, api.CodeSubjectLimit, codeOf(answers[repeatRate()].Err))
	})
}

func TestRepeatsHideNoChallengeThatIsStillOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		submission := r.measure()
		r.measure()
		for range 3 {
			r.submit(submission)
			clear(r.submitted.answered[:]) // as at another coordinator
		}
		require.EqualValues(t, 3, r.ledger.proposals.Load())
		r.wait(100 * time.Millisecond)
		r.measure()
		require.EqualValues(t, 1, r.ledger.claim.Load().Out)
	})
}
