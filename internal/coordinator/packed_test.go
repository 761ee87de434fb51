package coordinator

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestAResubmissionGetsItsVerdictOnceThatIsPacked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		t.Helper()
		early, late := r.measure(), r.measure()
		first, err := r.Submit(t.Context(), early)
		require.NoError(t, err)
		r.ledger.packed = true
		clear(r.submitted.answered[:]) // as at another coordinator
		again, err := r.Submit(t.Context(), early)
		require.NoError(t, err)
		require.Equal(t, first.Token, again.Token)
		_, err = r.Submit(t.Context(), late)
		require.ErrorContains(t, err, "the log has no verdict of the challenge")
	})
}
