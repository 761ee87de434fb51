package coordinator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestNoLookUpBeginsForACallerThatIsAboutToGiveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for free, want := range map[time.Duration]error{ledgerWait / 10: nil, ledgerWait * 9 / 10: context.DeadlineExceeded} {
			lookups := semaphore.NewWeighted(1)
			require.True(t, lookups.TryAcquire(1))
			time.AfterFunc(free, func() { lookups.Release(1) })
			ctx, cancel := context.WithTimeout(t.Context(), ledgerWait)
			require.ErrorIs(t, takeTurn(ctx, lookups), want)
			cancel()
		}
	})
}
