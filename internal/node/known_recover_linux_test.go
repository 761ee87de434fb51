//go:build known

package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
)

func TestKnownTheOldDiskOfARemovedReplicaServesIfMostVerifiersKnowNoBetter(t *testing.T) {
	// deniesWith starts the removed replica with a coordinator and those verifiers, all as they were before its removal.
	deniesWith := func(t *testing.T, unaware ...string) bool {
		t.Helper()
		c := start(t, 1, 1, 5)
		c.confirm()
		time.Sleep(2 * time.Second)
		old := slices.Concat(unaware, []string{"c1", "l1"}) // The replica is copied last, so that no copy has a later mark.
		var putBacks []func()
		for _, name := range old {
			c.stop(name)
			putBacks = append(putBacks, c.copyMachine(name))
			c.run(name)
		}
		c.awaitHealth()
		c.join("l2", c.must("replica", "add", "l2", "--address", c.host()+":17400"))
		time.Sleep(10 * time.Second)
		c.awaitHealth()
		c.await("replica", "remove", "l1", "--force")
		c.ousted = "l1"
		c.stop("l1")
		_, verdict := c.confirm()
		c.stopAll()
		for i, name := range old {
			putBacks[i]()
			c.run(name)
		}
		time.Sleep(10 * time.Second)
		return c.denies(verdict)
	}
	simtest.Run(t, "too few verifiers", func(t *testing.T) {
		require.False(t, deniesWith(t, "v1", "v2", "v3"))
	})
	simtest.Run(t, "most verifiers", func(t *testing.T) {
		denied := deniesWith(t, "v1", "v2", "v3", "v4")
		knowntest.Fails(t, "k10-removed-replicas-old-disks", func(t require.TestingT) { require.False(t, denied) })
	})
}
