//go:build known

package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/ledgertest"
)

// The leader is well, but waits for a core for longer than a full link excuses.
func TestKnownAStarvedLeaderBehindAFullLinkLosesTheLead(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		leader := congest(cluster)
		leaders := leadersSoFar(cluster)
		leader.Freeze()
		time.Sleep(1500 * time.Millisecond)
		leader.Thaw()
		time.Sleep(2 * time.Second)
		knowntest.Fails(t, "full-link-on-starved-cores", func(t require.TestingT) { require.Equal(t, leaders, leadersSoFar(cluster)) })
	})
}
