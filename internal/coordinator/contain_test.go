package coordinator

import (
	"testing"
	"testing/synctest"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/record/recordtest"
)

func (r *rig) candidates() []candidate {
	f, err := r.currentFleet()
	require.NoError(r.t, err)
	return f.candidates
}

// A buggy verifier panics the next time that it is looked at.
type buggy struct {
	roster.Verifier
	armed bool
}

func (b *buggy) Load(key sig.PublicKey) (float64, bool) {
	if b.armed {
		b.armed = false
		panic("a bug")
	}
	return b.Verifier.Load(key)
}

func TestAPanicFailsOnlyTheAskThatMetIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		bug := &buggy{Verifier: r.candidates()[0].member, armed: true}
		r.candidates()[0].member = bug
		_, err := r.ask()
		require.Equal(t, api.CodeUnavailable, codeOf(err))

		hint := (*api.Point)(&recordtest.Denver)
		ask, _ := json.Marshal(api.Ask{Region: "US-CO", Subject: "ann", SubjectKey: r.colorado.Verifiers[0].Key, Hint: hint})
		preparation, _ := json.Marshal(api.PreparationRequest{Region: "US-CO", Hint: hint})
		for body, take := range map[string]func([]web.Call) error{string(ask): into(r.asks), string(preparation): into(r.preparations)} {
			bug.armed = true
			caller := web.Caller{Context: t.Context(), Tenant: northline}
			answers, err := web.Service{Take: take}.Await(caller, [][]byte{[]byte(body), []byte(body)})
			require.NoError(t, err)
			assert.Equal(t, api.CodeUnavailable, codeOf(answers[0].Err))
			assert.NoError(t, answers[1].Err)
		}
	})
}

func TestAPanicInTheJudgeFailsOnlyTheSubmissionThatMetIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		batch := []*api.Submission{r.measure(), r.measure(), r.measure()}
		batch[0].Reports, batch[2].Reports = batch[0].Reports[1:], batch[2].Reports[1:]
		for _, v := range r.candidates() {
			if v.Listing.Verifier == r.colorado.Verifiers[0].Verifier {
				v.Checker = nil // Only the second submission has a report to check with it.
			}
		}
		answers := r.submitAll(t.Context(), bettor, batch)
		assert.NoError(t, answers[0].Err)
		assert.Equal(t, api.CodeUnavailable, codeOf(answers[1].Err))
		assert.NoError(t, answers[2].Err)
		assert.EqualValues(t, 2, r.ledger.proposals.Load())
	})
}

func TestAPanicInReadingASubmissionIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		submission := r.measure()
		r.candidates()[0].member = nil
		_, err := r.Submit(t.Context(), submission)
		assert.Equal(t, api.CodeUnavailable, codeOf(err))
	})
}
