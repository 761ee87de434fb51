package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record/recordtest"
)

// reportsFor returns an honest Denver prover's reports from the verifiers that are not spares.
func (r *rig) reportsFor(issued *api.Challenge) (reports [][]byte) {
	terms, err := challenge.Open(issued.Token, r.Keys.SealKey)
	require.NoError(r.t, err)
	for _, target := range issued.Verifiers {
		for i, v := range r.colorado.Verifiers {
			if v.Verifier == target.ID && !target.Spare {
				reports = append(reports, r.colorado.Sign(i, &terms, r.colorado.Report(i, recordtest.Denver)))
			}
		}
	}
	return reports
}

func TestASpareThatWasNotCalledIsNeitherHealthyNorMissing(t *testing.T) {
	r := newRig(t)
	issued, err := r.ask()
	require.NoError(t, err)
	last := len(issued.Verifiers) - 1
	require.True(t, issued.Verifiers[last].Spare)
	r.roster.verifiers[issued.Verifiers[last].ID].health = api.DiscardDown
	r.roster.unready.Store(true) // so that a verdict would wait for any verifier that mattered and had not been heard

	verdict, err := r.Submit(t.Context(), &api.Submission{Token: issued.Token, Reports: r.reportsFor(issued), WithEvidence: true})
	require.NoError(t, err)
	assert.Equal(t, api.Confirmed, verdict.Outcome)
	assert.Equal(t, api.DiscardNotCalled, verdict.Evidence.Measurements[last].Reason)
}

func TestASpareThatReportsIsHeldToItsHealth(t *testing.T) {
	r := newRig(t)
	submission := r.measure()
	for _, v := range r.roster.verifiers {
		v.health = api.DiscardPaused
	}
	verdict, err := r.Submit(t.Context(), submission)
	require.NoError(t, err)
	for _, m := range verdict.Evidence.Measurements {
		assert.Equal(t, api.DiscardPaused, m.Reason, m.Verifier)
	}
}

func TestASpareThatReportsIsHeldToItsListing(t *testing.T) {
	r := newRig(t)
	submission := r.measure()
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		for _, v := range r.colorado.Verifiers {
			catalog.Listings.Put(tx, challenge.ListingIDOf(v.Listing).String(), catalog.Listing{Listing: v.Listing, Revoked: time.Now()})
		}
		return nil
	}))
	r.Keys.CatalogRev.Store(r.Catalog.Snapshot().Revision())
	verdict, err := r.Submit(t.Context(), submission)
	require.NoError(t, err)
	for _, m := range verdict.Evidence.Measurements {
		assert.Equal(t, api.DiscardRevoked, m.Reason, m.Verifier)
	}
}

func TestAServersCheckHasNoSpares(t *testing.T) {
	r := newRig(t)
	issued, err := r.Issue(t.Context(), northline, &api.Ask{
		Region: "US-CO", Subject: "s", SubjectKey: r.colorado.Verifiers[0].Key, Hint: (*api.Point)(&recordtest.Denver), Context: api.ServerContext + "1",
	})
	require.NoError(t, err)
	for _, target := range issued.Verifiers {
		assert.Equal(t, api.Target{}, api.Target{Spare: target.Spare, Probes: target.Probes, NeededMicros: target.NeededMicros})
	}
}

func TestASecondLookNeedsTheSameChecksTokenAndAReasonToHope(t *testing.T) {
	r := newRig(t)
	ask := api.Ask{Region: "US-CO", Subject: "alice", SubjectKey: r.colorado.Verifiers[0].Key}
	first, err := r.Issue(t.Context(), northline, &ask)
	require.NoError(t, err)
	hinted, err := r.ask()
	require.NoError(t, err)
	reports := r.reportsFor(first)
	for name, c := range map[string]struct {
		edit func(*api.Ask)
		want api.Code
	}{
		"it lacked a report": {func(a *api.Ask) { a.After.Reports = reports[:3] }, ""},
		"it is confirmed":    {func(*api.Ask) {}, api.CodeNoSecondLook},
		"no reports":         {func(a *api.Ask) { a.After.Reports = nil }, api.CodeNoSecondLook},
		"it had a hint":      {func(a *api.Ask) { a.After = &api.FirstLook{Token: hinted.Token, Reports: reports[:3]} }, api.CodeNoSecondLook},
		"a forged token":     {func(a *api.Ask) { a.After.Token += "A" }, api.CodeBadToken},
		"another key":        {func(a *api.Ask) { a.SubjectKey = r.colorado.Verifiers[1].Key }, api.CodeBadToken},
		"a broken report":    {func(a *api.Ask) { a.After.Reports = [][]byte{{1}} }, api.CodeBadReport},
		"a hint as well":     {func(a *api.Ask) { a.Hint = (*api.Point)(&recordtest.Denver) }, api.CodeBadRequest},
	} {
		again := ask
		again.After = &api.FirstLook{Token: first.Token, Reports: reports}
		c.edit(&again)
		_, err := r.Issue(t.Context(), northline, &again)
		assert.Equal(t, c.want, codeOf(err), name)
	}
}

func TestAVerdictWithTooFewReportsForFiguresStillSaysWhereToLookAgain(t *testing.T) {
	r := newRig(t)
	for _, policy := range []api.Policy{{}, {MinVerifiers: 4}} {
		first, err := r.Issue(t.Context(), northline, &api.Ask{Region: "US-CO", Subject: "alice", SubjectKey: r.colorado.Verifiers[0].Key, Policy: policy})
		require.NoError(t, err)
		verdict, err := r.Submit(t.Context(), &api.Submission{Token: first.Token, Reports: r.reportsFor(first)[:3]})
		require.NoError(t, err)
		assert.Equal(t, policy.MinVerifiers == 0, verdict.Within != nil)
		assert.NotNil(t, verdict.RetryHint, "with %+v", policy)
	}
}
