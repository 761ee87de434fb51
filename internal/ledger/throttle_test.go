package ledger_test

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

type reading func(context.Context, *ledger.Client, ledger.Saved) (verdicts int)

func readAPage(ctx context.Context, c *ledger.Client, old ledger.Saved) int {
	page, _ := c.Read(ctx, ledger.Query{Tenant: old.Tenant})
	return len(page.Saved)
}

func lookUpAVerdict(ctx context.Context, c *ledger.Client, old ledger.Saved) int {
	if _, found, _ := c.Find(ctx, old.ID); found {
		return 1
	}
	return 0
}

func TestReadsLeaveAFullLinkToSaves(t *testing.T) {
	t.Parallel()
	for name, read := range map[string]reading{"pages": readAPage, "lookups": lookUpAVerdict} {
		simtest.Run(t, name, func(t *testing.T) {
			t.Helper()
			requireASmallShare(t, read, 0)
		})
		t.Run(name+" on real sockets", func(t *testing.T) {
			t.Parallel()
			requireASmallShare(t, read, 4) // A stall of the machine can bring an election.
		})
	}
}

func requireASmallShare(t *testing.T, read reading, elections int) {
	t.Helper()
	verdictsRead := crowdALink(t, ledgertest.Start(t, 3), read).countUnderOneLeader(elections)
	t.Log(verdictsRead)
	require.Less(t, verdictsRead, int64(2*crowdingBatch), "more was read than saved")
	require.Positive(t, verdictsRead, "reads have a share")
}

// A new leader makes its first pages for a free link, since it has seen no queue yet.
func TestPagesThatWereMadeForAFreeLinkDoNotHoldUpAFullOne(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		leader := cluster.Leader()
		link := crowdALink(t, cluster, readAPage)
		leader.Freeze()
		time.AfterFunc(time.Second, leader.Thaw)
		assert.LessOrEqual(t, link.outlastLargePages(), 10)
	})
}

const crowdingBatch = 500

// A crowdedLink is a cluster with narrow links, and readers who never pause.
type crowdedLink struct {
	t                      *testing.T
	cluster                *ledgertest.Cluster
	old                    ledger.Saved
	verdictsRead, lastRead atomic.Int64
}

func crowdALink(t *testing.T, cluster *ledgertest.Cluster, read reading) *crowdedLink {
	t.Helper()
	l := &crowdedLink{t: t, cluster: cluster}
	l.old = l.saveBatch()
	for _, n := range cluster.Nodes {
		n.Narrow(2e6)
	}
	var readers sync.WaitGroup
	for range 4 {
		c := cluster.NewClient(identity.Coordinator)
		for range 64 {
			readers.Go(func() {
				for t.Context().Err() == nil {
					count := int64(read(t.Context(), c, l.old))
					l.verdictsRead.Add(count)
					l.lastRead.Store(count)
				}
			})
		}
	}
	t.Cleanup(readers.Wait)
	return l
}

func (l *crowdedLink) saveBatch() ledger.Saved {
	proposals := make([]ledger.Proposal, crowdingBatch)
	for i := range proposals {
		proposals[i] = proposal(l.cluster.Client(), "north", "ann")
		proposals[i].Body = make([]byte, 2000)
		rand.Read(proposals[i].Body)
	}
	results := l.cluster.Client().SaveAll(patient(l.t), proposals)
	for _, result := range results {
		require.NoError(l.t, result.Err)
	}
	return results[0].Saved
}

// countUnderOneLeader returns how many verdicts are read while two batches are saved. Saves pause for an election and
// begin again slowly. The link is not full then, and reads may have all of it, so an election spoils a count.
// Only so many may be spoilt.
func (l *crowdedLink) countUnderOneLeader(elections int) int64 {
	for spoilt := 0; ; spoilt++ {
		require.LessOrEqual(l.t, spoilt, elections, "the lead keeps moving")
		leaders := leadersSoFar(l.cluster)
		l.outlastLargePages()
		l.verdictsRead.Store(0)
		var owed sync.WaitGroup
		owed.Go(func() { findOwed(l.t, l.cluster.Client(), l.old) })
		l.saveBatch()
		l.saveBatch()
		owed.Wait()
		if leadersSoFar(l.cluster) == leaders {
			return l.verdictsRead.Load()
		}
	}
}

// outlastLargePages keeps the link full until small pages are crossing it. The first were sized before it was full, and
// one that is on its way needs seconds of the reads' share.
func (l *crowdedLink) outlastLargePages() (batches int) {
	const smallPage = 20 // verdicts
	for ; batches < 3 || batches < 15 && (l.lastRead.Load() == 0 || l.lastRead.Load() > smallPage); batches++ {
		l.lastRead.Store(0)
		l.saveBatch()
	}
	return batches
}

// findOwed makes so many look-ups that, if they waited behind the others, more would be read meanwhile than is allowed.
func findOwed(t *testing.T, c *ledger.Client, old ledger.Saved) {
	t.Helper()
	for range 6 {
		_, found, err := c.FindOwed(patient(t), old.ID)
		assert.True(t, found, err)
	}
}
