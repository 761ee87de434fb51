package ledger_test

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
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
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
)

// watchedArchive asks before one replica sends a pack.
type watchedArchive struct {
	*packtest.Archive
	before func() error
}

func (a watchedArchive) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	if strings.HasSuffix(name, ".pack") {
		if err := a.before(); err != nil {
			return err
		}
	}
	return a.Archive.Put(ctx, name, content, size)
}

func TestAFollowerSendsThePacks(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		archive, cluster, sent := new(packtest.Archive), ledgertest.New(t, 3), map[*ledgertest.Node]*atomic.Int64{}
		for _, n := range cluster.Nodes {
			sent[n] = new(atomic.Int64)
			n.Window, n.Archive = smallWindow, watchedArchive{archive, func() error { sent[n].Add(1); return nil }}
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

// The replica whose turn is first cannot reach the archive here, as if it had yet to make the packs.
// One play in four would pass even if the stand-in waited for each pack, so there are five.
func TestOneFollowerStandsInForAnotherThatSendsNoPacks(t *testing.T) {
	for _, play := range []string{"a", "b", "c", "d", "e"} {
		t.Run(play, testOneFollowerStandsIn)
	}
}

func testOneFollowerStandsIn(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		archive, cluster := new(packtest.Archive), ledgertest.New(t, 5)
		var mu sync.Mutex
		var absent *ledgertest.Node
		var senders []*ledgertest.Node
		var times []time.Time
		for _, n := range cluster.Nodes {
			n.Window, n.Archive = smallWindow, watchedArchive{archive, func() error {
				mu.Lock()
				defer mu.Unlock()
				if absent = cmp.Or(absent, n); n == absent {
					return errors.New("not yet")
				}
				senders, times = append(senders, n), append(times, time.Now())
				return nil
			}}
			n.Start()
		}
		cluster.AwaitReady()
		time.Sleep(time.Second)
		for range 3 {
			saveFillers(t, cluster)
		}
		awaitSnapshots(cluster, func(snap *store.Snapshot) bool { return snap.Archived >= 8 })
		mu.Lock()
		defer mu.Unlock()
		leader, _ := cluster.Roles()
		require.NotContains(t, senders, leader)
		require.Len(t, slices.Compact(senders[:8]), 1)
		require.Less(t, times[7].Sub(times[0]), 700*time.Millisecond, "it waited for its turn again")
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
