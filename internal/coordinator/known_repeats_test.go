//go:build known

package coordinator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/wire"
)

// timelyFinds is slowMarks with a Find that minds its context, as a real client's does.
type timelyFinds struct{ slowMarks }

func (l timelyFinds) Find(ctx context.Context, id wire.ChallengeID) (ledger.Saved, bool, error) {
	return l.FindOwed(ctx, id)
}

func TestKnownACoordinatorWithASlowDiskCannotRepeatAVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		submission := r.measure()
		for range 2 {
			_, err := r.Submit(t.Context(), submission)
			require.NoError(t, err)
			time.Sleep(time.Second)
		}
		r.Ledger = timelyFinds{slowMarks{r.ledger}}
		_, err := r.Submit(t.Context(), submission)
		knowntest.Fails(t, "slow-disks-starve-repeats", func(t require.TestingT) { require.NoError(t, err) })
	})
}
