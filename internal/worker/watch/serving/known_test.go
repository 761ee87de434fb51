//go:build known

package serving

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/worker/watch/excuse"
)

func TestKnownABalancerThatFailsOnlyForAgentsIsNoOutage(t *testing.T) {
	r := newRig(t, 5)
	r.doors["balancer"] = true
	r.one.Entered(cobalt, "balancer")
	r.pass(time.Minute) // No agent gets through, but the coordinators do.
	knowntest.Fails(t, "dead-balancer-blames-servers", func(t require.TestingT) { require.True(t, covers(r.all(), r.nowMs())) })
}

func TestKnownAFloodOfRefusalsExcusesEveryServer(t *testing.T) {
	r := newRig(t, 5)
	r.one.refusal = errFull
	for i := range rowsAtOnce*slotsPerRow + 1 {
		_, err := r.one.ask(&Server{r.web.Server, cobalt, fmt.Sprint(i), 0})
		require.Error(t, err)
	}
	r.pass(2 * time.Second)
	knowntest.Fails(t, "refusals-excuse-stopped-servers", func(t require.TestingT) { require.Empty(t, r.excuses(excuse.Refusing, "")) })
}
