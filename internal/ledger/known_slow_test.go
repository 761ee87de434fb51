//go:build known

package ledger_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

// Every message waits for a core, except now and then. The leader is judged by those moments, and its followers are not.
func TestKnownAPreferredReplicaDoesNotGetTheLeadOnStarvedCores(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		operator := cluster.NewClient(identity.Ledger)
		play := func(rounds int, lucky time.Duration) {
			for range rounds {
				for _, n := range cluster.Nodes {
					n.Delay(0)
				}
				time.Sleep(lucky)
				for _, n := range cluster.Nodes {
					n.Delay(45 * time.Millisecond)
				}
				time.Sleep(5 * time.Second)
			}
		}
		getsTheLead := func(lucky time.Duration) bool {
			play(5, lucky)
			chosen := cluster.Followers()[0]
			require.NoError(t, operator.Prefer(patient(t), chosen.Name))
			play(6, lucky)
			return cluster.Leader() == chosen
		}
		require.True(t, getsTheLead(0), "an even delay does no harm")
		got := getsTheLead(200 * time.Millisecond)
		knowntest.Fails(t, "placement-on-starved-cores", func(t require.TestingT) { require.True(t, got) })
	})
}

// The request for a hold or a revocation is answered once AwaitArchive returns.
func TestKnownALongListInASlowBucketKeepsChangesWaitingAfterARestart(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		waitAfterRestart := func() time.Duration {
			s.archive.Fault.Store(new(func(ctx context.Context) error { return sleep.For(ctx, 600*time.Millisecond) }))
			defer s.archive.Fault.Store(nil)
			s.restartWith(s.archive)
			c := s.NewClient(identity.Coordinator)
			remove(t, c, "ann")
			began := time.Now()
			for c.AwaitArchive(within(t, time.Second)) != nil {
				require.Less(t, time.Since(began), 5*time.Minute)
				time.Sleep(100 * time.Millisecond)
			}
			return time.Since(began)
		}
		short := waitAfterRestart()
		for i := range 900 {
			remove(t, s.Client(), fmt.Sprint("guest ", i))
			require.NoError(t, s.Client().AwaitArchive(patient(t)))
		}
		names, err := s.archive.List(t.Context(), "list-")
		require.NoError(t, err)
		require.Greater(t, len(names), 800)
		long := waitAfterRestart()
		knowntest.Fails(t, "slow-bucket-delays-holds", func(t require.TestingT) { require.Less(t, long, short+5*time.Second) })
	})
}
