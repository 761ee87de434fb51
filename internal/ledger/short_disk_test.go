package ledger_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/store"
)

// startAPeak leaves a replica with about two windows of log, and packing waiting for the peak to pass.
func startAPeak(t *testing.T) (n *ledgertest.Node, packed func() bool) {
	t.Helper()
	cluster := ledgertest.New(t, 1)
	n = cluster.Nodes[0]
	n.Window = 2 << 20
	n.Start()
	cluster.AwaitReady()
	time.Sleep(2 * time.Second)
	c := cluster.Client()
	saveMany := func(count, size int) {
		proposals := make([]ledger.Proposal, count)
		for i := range proposals {
			proposals[i] = proposal(c, "north", "ann")
			proposals[i].Body = make([]byte, size)
		}
		for _, result := range c.SaveAll(patient(t), proposals) {
			require.NoError(t, result.Err)
		}
		time.Sleep(1500 * time.Millisecond)
	}
	saveMany(7000, 1)
	saveMany(1000, 4<<10)
	packed = func() bool {
		snap, err := store.ReadSnapshot(n.Disk, ledgertest.Dir)
		require.NoError(t, err)
		return snap.Index > 0
	}
	require.False(t, packed())
	return n, packed
}

func TestPackingStopsWaitingForAPeakOnceTheDiskIsShort(t *testing.T) {
	t.Parallel()
	for name, free := range map[string]uint64{"nearly full": 257 << 20, "full": 200 << 20} {
		simtest.Run(t, name, func(t *testing.T) {
			n, packed := startAPeak(t)
			setFree(free, n)
			time.Sleep(3 * time.Second)
			require.True(t, packed())
		})
	}
}

func TestPackingLeavesTheLastOfADisk(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		n, packed := startAPeak(t)
		setFree(32<<20+100, n)
		time.Sleep(20 * time.Second)
		require.False(t, packed())
		require.Contains(t, n.Log(), "no room for the pack")
	})
}

func TestPackingStopsWaitingForTheBackupOnceTheDiskIsShort(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		n := s.Nodes[0]
		time.Sleep(mostLost)
		s.archive.Fault.Store(new(func(context.Context) error { return errors.New("the bucket is down") }))
		for range 3 * smallWindow / (1 << 10) {
			large := proposal(s.Client(), "north", "ann")
			large.Body = make([]byte, 1<<10)
			save(t, s.Client(), large)
		}
		time.Sleep(3 * time.Second)
		require.Zero(t, s.member().Packed)
		setFree(200<<20, n)
		time.Sleep(3 * time.Second)
		require.NotZero(t, s.member().Packed)
	})
}
