package removal

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A search of alice's past takes so long that another erasure is always made meanwhile.
func TestOtherErasuresDoNotStarveOneWhoseCountIsSlow(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.save(t, "alice", "bob", "alice")
	var searches atomic.Int64
	r.searching.Store(new(func(subject string) {
		if subject != "alice" || searches.Add(1) > 5 {
			return
		}
		if searches.Load() == 1 {
			r.save(t, "alice", "carol")
		}
		_, err := r.eraser.Erase(t.Context(), "bob")
		assert.NoError(t, err)
	}))
	erasure, err := r.eraser.Erase(t.Context(), "alice")
	require.NoError(t, err)
	require.EqualValues(t, 1, searches.Load())
	require.Equal(t, []any{uint64(3), false}, []any{erasure.Verdicts, erasure.AtLeast})
	require.Zero(t, r.whole(t, "alice"))
}

func TestTwoErasuresOfASubjectAtOnceCountNoVerdictTwice(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.save(t, "alice", "alice")
	r.searching.Store(new(func(string) {
		r.searching.Store(nil)
		first, err := r.eraser.Erase(t.Context(), "alice")
		assert.NoError(t, err)
		assert.EqualValues(t, 2, first.Verdicts)
	}))
	second, err := r.eraser.Erase(t.Context(), "alice")
	require.NoError(t, err)
	require.Zero(t, second.Verdicts)
}
