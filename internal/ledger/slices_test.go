package ledger_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/protocol/redaction"
)

func TestReplicasThatUploadAndPurgeTheSameSlicesLoseOnlyWhatIsErased(t *testing.T) {
	simtest.Test(t, testReplicasThatUploadAndPurgeTheSameSlicesLoseOnlyWhatIsErased)
}

// Every subject is in every block, so each erasure changes the slices on which the other replicas are at work.
func testReplicasThatUploadAndPurgeTheSameSlicesLoseOnlyWhatIsErased(t *testing.T) {
	const subjects, erased, savesPerRound = 20, 3, 4000
	name := func(i int) string { return fmt.Sprintf("subject <%d>", i%subjects) }
	archive := &packtest.Archive{Versioned: true}
	cluster := ledgertest.New(t, 3)
	for _, n := range cluster.Nodes {
		n.Window, n.Archive = 1<<20, archive
		n.Start()
	}
	cluster.AwaitReady()

	c, bodies := cluster.Client(), map[uint64][]byte{}
	for range 120 { // enough packs for a search index
		p := proposal(c, "south", "filler")
		p.Body = make([]byte, 32<<10)
		save(t, c, p)
	}
	require.Eventually(t, func() bool {
		names, _ := archive.List(t.Context(), "")
		return strings.Contains(strings.Join(names, " "), pack.ShardSuffix)
	}, ledgertest.Patience, 100*time.Millisecond)

	archive.Fault.Store(new(func(context.Context) error {
		time.Sleep(rand.N(4 * time.Millisecond))
		if rand.N(300) == 0 {
			return errorfs.ErrInjected
		}
		return nil
	}))
	for round := range erased {
		var proposals []ledger.Proposal
		for i := range savesPerRound {
			if i%subjects >= round {
				proposals = append(proposals, proposal(c, "north", name(i)))
			}
		}
		for _, result := range c.SaveAll(patient(t), proposals) {
			require.NoError(t, result.Err)
			bodies[result.Saved.Seq] = result.Saved.Body
		}
		time.Sleep(rand.N(time.Second))
		remove(t, c, name(round))
		time.Sleep(rand.N(3 * time.Second))
		crashed := cluster.Nodes[round%3]
		ledgertest.PowerCut(50, crashed)
		crashed.Start()
		cluster.AwaitReady()
	}
	archive.Fault.Store(nil)
	awaitPurge(t, cluster)

	stored := storedIn(t, cluster, archive)
	for i := range erased {
		require.Empty(t, stored.Holding([]byte(name(i))))
	}
	require.Contains(t, strings.Join(stored.Holding([]byte(name(erased))), " "), pack.SliceSuffix)
	all, whole := audit(t, c), 0
	require.Len(t, all, len(bodies))
	for _, saved := range all {
		if !redaction.Is(saved.Body) {
			require.Equal(t, bodies[saved.Seq], saved.Body)
			whole++
		}
	}
	const each = erased * savesPerRound / subjects
	require.Equal(t, (subjects-erased)*each, whole)
	require.Len(t, readAll(t, c, ledger.Query{Tenant: "north", Subject: name(erased)}), each)
}
