package ledger_test

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func TestReadsLeaveAFullLinkToSaves(t *testing.T) {
	t.Parallel()
	const batch = 500
	for name, read := range map[string]func(context.Context, *ledger.Client, ledger.Saved) int{
		"pages": func(ctx context.Context, c *ledger.Client, old ledger.Saved) int {
			page, _ := c.Read(ctx, ledger.Query{Tenant: old.Tenant})
			return len(page.Saved)
		},
		"lookups": func(ctx context.Context, c *ledger.Client, old ledger.Saved) int {
			if _, found, _ := c.Find(ctx, old.ID); found {
				return 1
			}
			return 0
		},
	} {
		test := func(t *testing.T) {
			cluster := ledgertest.Start(t, 3)
			saveBatch := func() ledger.Saved {
				proposals := make([]ledger.Proposal, batch)
				for i := range proposals {
					proposals[i] = proposal(cluster.Client(), "north", "ann")
					proposals[i].Body = make([]byte, 2000)
					rand.Read(proposals[i].Body)
				}
				results := cluster.Client().SaveAll(patient(t), proposals)
				for _, result := range results {
					require.NoError(t, result.Err)
				}
				return results[0].Saved
			}
			old := saveBatch()
			for _, n := range cluster.Nodes {
				n.Narrow(2e6)
			}
			var readers sync.WaitGroup
			defer readers.Wait()
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			var verdictsRead, lastRead atomic.Int64
			for range 4 {
				c := cluster.NewClient(identity.Coordinator)
				for range 64 {
					readers.Go(func() {
						for ctx.Err() == nil {
							count := int64(read(ctx, c, old))
							verdictsRead.Add(count)
							lastRead.Store(count)
						}
					})
				}
			}
			outlastLargePages(saveBatch, &lastRead)
			verdictsRead.Store(0)
			var owed sync.WaitGroup
			owed.Go(func() { findOwed(t, cluster.Client(), old) })
			saveBatch()
			saveBatch()
			owed.Wait()
			t.Log(verdictsRead.Load())
			assert.Less(t, verdictsRead.Load(), int64(2*batch), "more was read than saved")
			assert.Positive(t, verdictsRead.Load(), "reads have a share")
		}
		simtest.Run(t, name, test)
		t.Run(name+" on real sockets", func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

// outlastLargePages keeps the link full until small pages are crossing it. The first were sized before it was full, and
// each needs seconds of the reads' share.
func outlastLargePages(saveBatch func() ledger.Saved, lastRead *atomic.Int64) {
	const smallPage = 20 // verdicts
	for i := 0; i < 3 || i < 15 && (lastRead.Load() == 0 || lastRead.Load() > smallPage); i++ {
		lastRead.Store(0)
		saveBatch()
	}
}

// findOwed makes so many look-ups that, if they waited behind the others, more would be read meanwhile than is allowed.
func findOwed(t *testing.T, c *ledger.Client, old ledger.Saved) {
	t.Helper()
	for range 6 {
		_, found, err := c.FindOwed(patient(t), old.ID)
		assert.True(t, found, err)
	}
}
