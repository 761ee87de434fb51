package coordinator

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
)

func TestAChallengeSaysIfItsVerdictsLifeWasCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		for asked, told := range map[int]int{60: 0, 300: 0, 1200: 300} {
			issued, err := r.Issue(t.Context(), northline, &api.Ask{Region: "US-CO", Subject: "ann", SubjectKey: r.colorado.Verifiers[0].Key, FreshSeconds: &asked})
			require.NoError(t, err)
			terms, err := challenge.Open(issued.Token, r.Keys.SealKey)
			require.NoError(t, err)
			assert.EqualValues(t, min(asked, 300), terms.FreshSeconds)
			assert.Equal(t, told, issued.FreshSeconds)
		}
	})
}
