package coordinator

import (
	runtimemetrics "runtime/metrics"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAQueueIsFullThoughMostWaitsSkipIt(t *testing.T) {
	load := func(instant, long uint64, seconds float64) float64 {
		p := coreWaits{last: make([]uint64, 2)}
		return p.advanceTo(&runtimemetrics.Float64Histogram{Counts: []uint64{instant, long}, Buckets: []float64{0, seconds, 2 * seconds}})
	}
	assert.Greater(t, load(90, 10, 0.2), 1.0, "a queue of 200 ms")
	assert.Less(t, load(98, 2, 5), 0.5, "a stall that caught a few")
}
