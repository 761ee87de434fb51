package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
)

// carried returns one of a challenge's passes, and a submission from Denver in which every report has them.
func (r *rig) carried(context string, relayed bool) (wire.Pass, *api.Submission) {
	r.t.Helper()
	holder := recordtest.NewHolder(r.t, false)
	r.wait(time.Second)
	issued, err := r.Issue(r.t.Context(), northline, &api.Ask{
		Region: "US-CO", Subject: "ann", SubjectKey: holder.Key.String(), Hint: (*api.Point)(&recordtest.Denver), Context: context,
	})
	require.NoError(r.t, err)
	terms, err := challenge.Open(issued.Token, r.Keys.SealKey)
	require.NoError(r.t, err)
	pass, ok := wire.NewPassIssuer(wire.PassKey{}).Open(&wire.Packet{Challenge: terms.ID, SubjectKey: terms.SubjectKey, Pass: issued.Verifiers[0].Pass}, 1)
	require.True(r.t, ok)
	if relayed {
		holder = recordtest.NewHolder(r.t, false)
	}
	submission := &api.Submission{Token: issued.Token, WithEvidence: true}
	for i := range r.colorado.Verifiers {
		submission.Reports = append(submission.Reports, r.colorado.Sign(i, &terms, holder.Carrying(terms.ID, r.colorado.Report(i, recordtest.Denver))))
	}
	return pass, submission
}

func TestCarryingBeginsWithClusterVersion4(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := catalogtest.NewAt(version.V3)
		r := newRigOn(t, store)
		pass, early := r.carried("", false)
		assert.False(t, pass.Carry)
		forged := r.submit(early) // Retry-later would have the tenant's client give up on every coordinator in turn.
		assert.Equal(t, []any{api.Inconclusive, api.CurrentRule}, []any{forged.Outcome, forged.Rule})
		assert.Equal(t, api.DiscardBadSignature, forged.Evidence.Measurements[0].Reason)

		_, elsewhere := r.carried("", false)
		store.Finish()
		require.Equal(t, version.V3, r.Catalog.Snapshot().Version())
		assert.Equal(t, api.Confirmed, r.submit(elsewhere).Outcome, "another coordinator may have heard of the version first")
		pass, honest := r.carried("", false)
		assert.True(t, pass.Carry)
		verdict := r.submit(honest)
		assert.Equal(t, []any{api.Confirmed, api.CarriedRule}, []any{verdict.Outcome, verdict.Rule})
		assert.Equal(t, api.CurrentRule, r.submit(r.measure()).Rule)
	})
}

func TestARelayGetsNothingFromCarriedAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		_, relayed := r.carried("", true)
		verdict := r.submit(relayed)
		assert.Equal(t, []any{api.Inconclusive, api.DiscardBadAnswers}, []any{verdict.Outcome, verdict.Evidence.Measurements[0].Reason})
		assert.Nil(t, verdict.Within)
	})
}

// Any other label would pass for a fault of the verifier, and excuse the server.
func TestAWatchedServersCarriedReportHasABadSignature(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		pass, submission := r.carried(api.ServerContext+"db-1", true)
		assert.False(t, pass.Carry)
		assert.Equal(t, api.DiscardBadSignature, r.submit(submission).Evidence.Measurements[0].Reason)
	})
}

func TestAShortageOutlastsTheLimitThatItMayHaveLifted(t *testing.T) {
	var s shortage
	now := time.Now()
	after := func(span time.Duration, limited bool) bool {
		now = now.Add(span)
		return s.lasts(now, func() bool { return limited })
	}
	assert.False(t, after(time.Second, false))
	assert.True(t, after(shortageStep, true))
	assert.True(t, after(shortageHold/2, false))
	assert.False(t, after(shortageHold/2, false))
}

func TestPassesAskForSparingOnlyDuringAShortage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.shortage.until = time.Now().Add(shortageHold)
		during, _ := r.carried("", false)
		assert.True(t, during.Carry && during.Sparingly)
		r.wait(shortageHold)
		after, _ := r.carried("", false)
		assert.True(t, after.Carry && !after.Sparingly)
	})
}
