package verifier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAVerifierTakesAllItsCoresOnlyWhileItHasWorkForMany(t *testing.T) {
	var threads int
	c := cores{most: 16, set: func(n int) int { threads = n; return 0 }}
	for _, step := range []struct {
		at     time.Duration
		demand float64
		want   int
	}{{0, 0, 1}, {ms, 1, fewCores}, {2 * ms, 3, 16}, {keepCores, 1, 16}, {2 * keepCores, 1, fewCores}, {3 * keepCores, 0, 1}} {
		c.adjust(step.at, step.demand)
		assert.Equal(t, step.want, threads, "%+v", step)
	}
}
