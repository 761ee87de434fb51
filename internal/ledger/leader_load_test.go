package ledger_test

import (
	"context"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/pki/identity"
)

// countingArchive counts the packs that one replica sends.
type countingArchive struct {
	*packtest.Archive
	packs *atomic.Int64
}

func (a countingArchive) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	if strings.HasSuffix(name, ".pack") {
		a.packs.Add(1)
	}
	return a.Archive.Put(ctx, name, content, size)
}

func TestAFollowerSendsThePacks(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		archive, cluster, sent := new(packtest.Archive), ledgertest.New(t, 3), map[*ledgertest.Node]*atomic.Int64{}
		for _, n := range cluster.Nodes {
			sent[n] = new(atomic.Int64)
			n.Window, n.Archive = smallWindow, countingArchive{archive, sent[n]}
			n.Start()
		}
		cluster.AwaitReady()
		time.Sleep(time.Second)
		outgrow(t, cluster)
		awaitSnapshots(cluster, allArchived)
		leader, followers := cluster.Roles()
		require.Zero(t, sent[leader].Load())
		require.Positive(t, sent[followers[0]].Load()+sent[followers[1]].Load())
	})
}

func TestSavesShareEntriesOnlyUnderLoad(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		c, replica := cluster.Client(), cluster.NewClient(identity.Ledger)
		play := func(every time.Duration) (entries uint64, mean time.Duration) {
			const count = 400
			before, err := replica.Applied(patient(t))
			require.NoError(t, err)
			var saves sync.WaitGroup
			var waited atomic.Int64
			for range count {
				saves.Go(func() {
					began := time.Now()
					_, err := c.Save(patient(t), proposal(c, "north", "ann"))
					assert.NoError(t, err)
					waited.Add(int64(time.Since(began)))
				})
				time.Sleep(every)
			}
			saves.Wait()
			after, err := replica.Applied(patient(t))
			require.NoError(t, err)
			return after - before, time.Duration(waited.Load() / count)
		}
		entries, alone := play(1200 * time.Microsecond)
		assert.GreaterOrEqual(t, entries, uint64(400))
		entries, shared := play(250 * time.Microsecond)
		assert.Less(t, entries, uint64(50))
		assert.Less(t, shared, alone+2500*time.Microsecond)
	})
}
