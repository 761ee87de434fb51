//go:build known

package survey

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/verifier/stamp/stamptest"
)

func TestKnownTheOldMachinePassesForANewAddressOnceItHasRestarted(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		stamptest.FollowFakeTime()
		w := newWorld(t, false, honest("", five...)...)
		w.await(catalog.Active, five...)
		w.update(func(tx *catalog.Tx) {
			v, _ := catalog.Verifiers.Read(tx, "Sofia")
			v.SetStanding(tx, catalog.Probation)
			v.UDP, v.PeerUDP = "127.0.0.2:1", trueAddress
			catalog.Verifiers.Put(tx, "Sofia", v)
		})
		time.Sleep(longestProbationRetry + claimLife)
		require.Equal(t, catalog.Probation, w.entry("Sofia").Standing)
		w.edit("Sofia", func(n *node) { n.run++ })
		time.Sleep(longestProbationRetry + claimLife)
		standing := w.entry("Sofia").Standing
		knowntest.Fails(t, "moved-verifier-passed-by-old-machine", func(t require.TestingT) { require.Equal(t, catalog.Probation, standing) })
	})
}
