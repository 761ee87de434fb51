//go:build known

package ledger_test

import (
	"crypto/rand"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
)

// bulky returns a proposal of 1,400 bytes that do not compress.
func bulky(c *ledger.Client) ledger.Proposal {
	p := proposal(c, "north", "ann")
	p.Body = make([]byte, 1400)
	_, _ = rand.Read(p.Body) // never fails
	return p
}

// savedUnderABacklog returns the saves a second of a ledger that has many callers.
func savedUnderABacklog(t *testing.T, c *ledger.Client) float64 {
	t.Helper()
	var saved atomic.Int64
	var done atomic.Bool
	var callers sync.WaitGroup
	for range 150 {
		callers.Go(func() {
			for !done.Load() {
				if _, err := c.Save(patient(t), bulky(c)); !assert.NoError(t, err) {
					return
				}
				saved.Add(1)
			}
		})
	}
	time.Sleep(2 * time.Second)
	before := saved.Load()
	time.Sleep(3 * time.Second)
	rate := float64(saved.Load()-before) / 3
	done.Store(true)
	callers.Wait()
	return rate
}

// Real saves make the leader turn to a chain, in which it sends one copy. The dummies of a rehearsal leave it sending two.
func TestKnownARehearsalFindsTooLowACapacityOnThinLinks(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		shareGranted := func(replicas int) float64 {
			cluster := ledgertest.Start(t, replicas)
			c := cluster.Client()
			save(t, c, bulky(c)) // Dummies are as large as the client's saves.
			for _, n := range cluster.Nodes {
				n.Narrow(1_000_000)
			}
			rush(c, 3*time.Second)
			grant, fresh := c.Grant()
			require.True(t, fresh)
			require.Positive(t, grant.Budget)
			fits := savedUnderABacklog(t, c)
			t.Logf("%d replicas grant %.0f a second, and save %.0f", replicas, grant.Budget, fits)
			return grant.Budget / fits
		}
		require.Greater(t, shareGranted(2), 0.8, "one follower takes one copy either way")
		share := shareGranted(3)
		knowntest.Fails(t, "slow-rush", func(t require.TestingT) { require.Greater(t, share, 0.8) })
	})
}
