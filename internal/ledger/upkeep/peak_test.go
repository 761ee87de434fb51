package upkeep

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPeakLastsAWhileLongerThanItsRate(t *testing.T) {
	var p peak
	now, verdicts := time.Now(), uint64(1e9)
	after := func(seconds int, rate uint64) (during bool) {
		for range seconds {
			now, verdicts = now.Add(time.Second), verdicts+rate
			during = p.during(now, verdicts)
		}
		return during
	}
	require.False(t, after(2, 400))
	require.True(t, after(1, 18_000))
	require.True(t, after(5, 400))
	require.False(t, after(6, 400))
}
