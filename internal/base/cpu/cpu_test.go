package cpu

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestTheGaugeFollowsLoadButNotABurst(t *testing.T) {
	const cores = 4
	for _, every := range []time.Duration{time.Millisecond, 50 * time.Millisecond} {
		var g Gauge
		now, used := time.Now(), time.Hour
		run := func(span time.Duration, share float64) (read float64) {
			for range span / every {
				now, used = now.Add(every), used+time.Duration(share*cores*float64(every))
				read = g.note(now, used, cores)
			}
			return read
		}
		assert.Zero(t, g.note(now, used, cores))
		assert.InDelta(t, 0.2, run(3*time.Second, 0.2), 0.011)
		assert.Less(t, run(50*time.Millisecond, 1), 0.3)
		assert.InDelta(t, 0.8, run(time.Second, 0.8), 0.05)
		assert.InDelta(t, 1, run(3*time.Second, 1.5), 0)
	}
}
