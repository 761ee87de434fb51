package coordinator

import (
	"math"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record/recordtest"
)

// Release 0.8.0 issues such a challenge.
func TestARecordThatCouldNotBeSignedIsNotSavedAndCostsItsBatchNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		unfit := r.measure()
		issued, err := challenge.Open(unfit.Token, r.Keys.SealKey)
		require.NoError(t, err)
		issued.Origin = &api.Origin{Device: &api.Circle{RadiusKm: math.Inf(1)}}
		issued = challenge.New(issued.Terms)
		unfit.Token = issued.Seal(r.Keys.Seal())
		for i := range unfit.Reports {
			unfit.Reports[i] = r.colorado.Sign(i, &issued, r.colorado.Report(i, recordtest.Denver))
		}

		answers := r.submitAll(t.Context(), bettor, []*api.Submission{unfit, r.measure()})
		assert.Equal(t, api.CodeBadToken, codeOf(answers[0].Err))
		require.NoError(t, answers[1].Err)
		assert.EqualValues(t, 1, r.ledger.proposals.Load())
	})
}
