package replica

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

func TestAReadDoesNotWaitForAPageForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lanes := new(sync.Map)
		for range maxPages {
			require.NoError(t, (&call{ctx: t.Context(), lanes: lanes}).holdPage(scanLane))
		}
		last := call{ctx: t.Context(), lanes: lanes}
		for range 2 {
			require.ErrorIs(t, last.holdPage(scanLane), errNoPage)
			last.dropPage()
		}
	})
}

func TestAShortenedPageGoesOnFromItsLastVerdict(t *testing.T) {
	c := call{page: entry.Page{Next: 1000}}
	for seq := range uint64(100) {
		c.page.Saved = append(c.page.Saved, entry.Saved{Tenant: "north", Seq: 2*seq + 1, Body: make([]byte, 1000)})
	}
	whole := rpc.EncodePage(c.page)
	require.Equal(t, whole, c.fit(whole, len(whole)))
	for room, verdicts := range map[int]int{len(whole)/10 + 1: 10, 1: 1} {
		page, err := rpc.DecodePage(c.fit(whole, room))
		require.NoError(t, err)
		require.Equal(t, entry.Page{Saved: c.page.Saved[:verdicts], Next: c.page.Saved[verdicts-1].Seq, More: true}, page)
	}
}
