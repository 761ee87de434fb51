package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyAQueueThatDropsMuchOverflows(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		queue, grace      time.Duration
		delivered, resent uint64 // between two looks
		overflows         bool
	}{
		"a capacity that has fallen": {250 * ms, time.Second, 7000, 3000, true},
		"a longer route":             {120 * ms, 480 * ms, 7000, 0, false},
		"a long and lossy one":       {120 * ms, 480 * ms, 300_000, 15_000, false},
		"a probe of an idle one":     {120 * ms, 480 * ms, 200, 200, false},
		"loss alone":                 {ms, 0, 7000, 3000, false},
		"delayed acknowledgements":   {40 * ms, 0, 7000, 0, false},
	} {
		var seen congestion
		var p path
		now := time.Now()
		for range 20 {
			now, p.delivered, p.resent = now.Add(watchEvery), p.delivered+c.delivered, p.resent+c.resent
			seen.follow(now, p, c.queue)
		}
		assert.Equal(t, c.overflows, !seen.overflowedAt.IsZero(), name)
		seen.follow(now.Add(graceLife), p, 0)
		assert.Equal(t, c.grace, seen.grace, name)
		seen.follow(now.Add(graceLife+ms), p, 0)
		assert.Zero(t, seen.grace, name)
	}
}
