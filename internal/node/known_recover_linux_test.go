//go:build known

package node_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
)

// denies reports whether the cluster says for good that it has no such verdict.
func (c *cluster) denies(verdict *api.Verdict) bool {
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	_, err := c.client(c.tenantKey).Verdict(ctx, verdict.Challenge)
	require.Error(c.t, err)
	problem, answered := errors.AsType[*api.Problem](err)
	return answered && !problem.Temporary()
}

func TestKnownARollbackToJustAfterARecoveryTakesOneVerifier(t *testing.T) {
	deniesAfterRollback := func(t *testing.T, answered bool) bool {
		t.Helper()
		c := start(t, 1, 1, 5)
		c.must("backup", c.tape(), "--credentials", c.Credentials("l1"))
		c.stopAll()
		require.NoError(t, os.RemoveAll(c.data("l1")))
		made := filepath.Join(t.TempDir(), "new")
		c.must("recover", c.tape(), made, "--data", c.data("l1"), "--credentials", c.Credentials("c1"), "--accept-loss", "--keep-authority")
		c.takeCredentials(made)
		zone := []string{"l1", "c1", "v1"}
		serve := func() *api.Verdict {
			for _, name := range append(zone, "v2", "v3", "v4", "v5") {
				c.run(name)
			}
			c.awaitHealth()
			_, verdict := c.confirm()
			time.Sleep(2 * time.Second)
			c.stopAll()
			return verdict
		}
		if answered {
			serve()
		}
		var putBacks []func()
		for _, name := range zone {
			putBacks = append(putBacks, c.copyMachine(name))
		}
		verdict := serve()
		for i, name := range zone {
			putBacks[i]()
			c.run(name)
		}
		time.Sleep(20 * time.Second)
		return c.denies(verdict)
	}
	simtest.Run(t, "disks from after the first answer", func(t *testing.T) {
		require.False(t, deniesAfterRollback(t, true))
	})
	simtest.Run(t, "disks from before it", func(t *testing.T) {
		denied := deniesAfterRollback(t, false)
		knowntest.Fails(t, "one-zone-from-the-restore", func(t require.TestingT) { require.False(t, denied) })
	})
}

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
	simtest.Run(t, "one verifier", func(t *testing.T) {
		require.False(t, deniesWith(t, "v1"))
	})
	simtest.Run(t, "most verifiers", func(t *testing.T) {
		denied := deniesWith(t, "v1", "v2", "v3")
		knowntest.Fails(t, "k10-removed-replicas-old-disks", func(t require.TestingT) { require.False(t, denied) })
	})
}
