package sleep_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/sleep"
)

func TestSleepEndsWithItsTimeOrItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()

		require.NoError(t, sleep.For(ctx, time.Second))
		require.Equal(t, time.Second, time.Since(began))

		require.ErrorIs(t, sleep.Until(ctx, began.Add(time.Hour)), context.DeadlineExceeded)
		require.Equal(t, time.Minute, time.Since(began))

		require.Error(t, sleep.For(ctx, 0), "a loop that never waits must still stop")
	})
}
