package stamp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/verifier/stamp"
)

func TestAClockWithCoarseStepsIsRefused(t *testing.T) {
	for tick, fine := range map[time.Duration]bool{1: true, 280: true, 30 * time.Microsecond: false, 4 * ms: false, time.Hour: false} {
		var now time.Duration
		read := func() time.Duration {
			now += 100
			return now.Truncate(tick)
		}
		err := stamp.CheckTick(func() stamp.Reading { return stamp.Reading{Before: read(), Wall: read(), After: read()} })
		assert.Equal(t, fine, err == nil, "steps of %v: %v", tick, err)
	}
}
