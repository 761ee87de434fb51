package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/ledger/entry"
)

// requireAside has the coordinator refuse everything for that reason, and propose nothing.
func (r *rig) requireAside(reason string, submission *api.Submission) {
	r.t.Helper()
	proposed := r.ledger.proposals.Load()
	require.ErrorContains(r.t, r.Ready(), reason)
	_, err := r.ask()
	require.Equal(r.t, api.CodeUnavailable, codeOf(err))
	r.requireUnavailable(submission)
	require.Equal(r.t, proposed, r.ledger.proposals.Load())
}

func TestACoordinatorThatCannotKeepMarksStepsAside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		submission := r.measure()
		r.ledger.diskErr = entry.ErrMarkNotKept
		r.requireAside("cannot save the ledger's marks", submission)
		r.ledger.diskErr = nil
		require.NoError(t, r.Ready())
		r.submit(submission)
	})
}

func TestASlowDiskStepsAsideOnlyForACoordinatorThatCanDoBetter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		submission, well := r.measure(), r.Sight(true)
		r.ledger.slowDisk = true
		own, blind, unready := r.Sight(true), well, well
		blind.Usable, unready.Ready = well.Usable[:1], false

		r.Reach.NoteSight("c2", well, own, time.Now())
		r.requireAside("that of c2 is not", submission)
		r.Reach.NoteSight("c2", own, own, time.Now())
		require.NoError(t, r.Ready(), "the other is slow too")
		r.Reach.NoteSight("c2", blind, own, time.Now())
		require.NoError(t, r.Ready(), "the other lacks most verifiers")
		r.Reach.NoteSight("c2", unready, own, time.Now())
		require.NoError(t, r.Ready(), "the other is not ready")
		r.Reach.NoteSight("c2", well, own, time.Now())
		time.Sleep(3 * time.Second)
		require.NoError(t, r.Reach.Outpaced(), "the other has fallen silent")
	})
}

func TestNoCheckIsJudgedOnClocksInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		before := r.measure()
		r.roster.doubtEnds = time.Now().Add(time.Second)
		r.requireAside("clocks run slow", before)
		time.Sleep(time.Second + time.Millisecond)
		require.NoError(t, r.Ready())
		r.requireUnavailable(before)
		r.submit(r.measure())
	})
}
