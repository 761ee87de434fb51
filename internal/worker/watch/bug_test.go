package watch

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger"
)

func TestABugInOneTenantsFoldEndsNoProcessAndLeavesNoHalfOfItsWork(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	r.check("a", attempt{})
	before := r.state("a")

	require.Error(t, r.follow(t.Context(), cobalt, func(folded *fold, _ ledger.Head) error {
		folded.Memories = memories{}.Empty()
		parallel.Each([]int{1}, func(int, *int) { panic("a bug") })
		return errors.New("not reached")
	}))
	require.Equal(t, before, r.state("a"))
}
