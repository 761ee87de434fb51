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

func TestKnownABalancerThatFailsIsNoOutageWhileSomeAgentsComeByAnother(t *testing.T) {
	r := newRig(t, 5)
	r.enterAndShut("balancer", true)
	for range 20 {
		r.one.Entered(cobalt, "another")
		r.pass(time.Second)
	}
	knowntest.Fails(t, "dead-balancer-blames-servers", func(t require.TestingT) { require.True(t, covers(r.all(), r.nowMs())) })
}

func TestKnownABalancerThatFailsUnderANameThatNobodyGaveIsNoOutage(t *testing.T) {
	r := newRig(t, 5)
	r.enterAndShut("unlisted", true)
	r.pass(time.Minute)
	knowntest.Fails(t, "dead-balancer-blames-servers", func(t require.TestingT) { require.True(t, covers(r.all(), r.nowMs())) })
}
