package ledger_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/pki/identity"
)

func TestAskingForALostPackStopsNoPacking(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := startPacking(t, 3, nil)
		peer, asked := cluster.NewClient(identity.Ledger), cluster.Followers()[0]
		ask := func() { _, _ = peer.Chunk(t.Context(), asked.Name, "lost.pack", 0) }
		ask()
		go func() {
			for sleep.For(t.Context(), time.Second) == nil {
				ask()
			}
		}()
		outgrow(t, cluster)
	})
}

func TestADamagedFileGivesWayToTheArchivesCopy(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		archive := new(packtest.Archive)
		archive.Fault.Store(new(func(context.Context) error { return errors.New("the archive is down") }))
		cluster := startPacking(t, 3, archive)
		c, victim := cluster.Client(), cluster.Followers()[0]
		save(t, c, proposal(c, "north", forgotten))
		outgrow(t, cluster)
		victim.Stop()
		require.Positive(t, damage(t, victim.Disk, packsDir, []byte("north")))
		archive.Fault.Store(nil)
		awaitSnapshots(cluster, allArchived)
		remove(t, c, forgotten)
		time.Sleep(10 * time.Second)
		victim.Start()
		awaitPurge(t, cluster)
		require.Empty(t, storedIn(t, cluster, archive).Holding([]byte(forgotten)))
	})
}

func TestEachPageFromASlowArchiveEndsInTime(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		archive := new(packtest.Archive)
		cluster := startPacking(t, 1, archive)
		c := cluster.Client()
		var seqs []uint64
		for range 12 {
			seqs = append(seqs, save(t, c, proposal(c, "north", "ann")).Seq)
			outgrow(t, cluster)
		}
		awaitSnapshots(cluster, allArchived)
		archive.Fault.Store(new(func(ctx context.Context) error { return sleep.For(ctx, 300*time.Millisecond) }))
		const patience = 10 * time.Second

		var found int
		for page := (ledger.Page{More: true}); page.More; found += len(page.Saved) {
			var err error
			page, err = c.Read(within(t, patience), ledger.Query{Tenant: "north", Subject: "ann", After: page.Next})
			require.NoError(t, err)
		}
		require.Equal(t, len(seqs), found)
		for rest := seqs; len(rest) > 0; {
			proofs, err := c.Prove(within(t, patience), ledger.ProofQuery{Tenant: "north", Size: uint64(len(seqs)), Seqs: rest})
			require.NoError(t, err)
			require.NotEmpty(t, proofs.Inclusions)
			rest = rest[len(proofs.Inclusions):]
		}
	})
}
