//go:build known

package serving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

func TestKnownABalancerThatFailsOnlyForAgentsIsNoOutage(t *testing.T) {
	r := newRig(t, 5)
	r.doors["balancer"] = true
	r.one.Entered(cobalt, "balancer")
	r.pass(time.Minute) // No agent gets through, but the coordinators do.
	knowntest.Fails(t, "dead-balancer-blames-servers", func(t require.TestingT) { require.True(t, covers(r.all(), r.nowMs())) })
}
