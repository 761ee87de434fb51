package console

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
)

func TestTheLatestVerdictsReachBackAcrossRestores(t *testing.T) {
	cluster, colorado := ledgertest.Start(t, 1), recordtest.NewColorado(t)
	c, n := cluster.Client(), cluster.Nodes[0]
	restore := func() {
		tape, quietly := vfs.NewMem(), func(uint64, uint64) {}
		_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", quietly)
		require.NoError(t, err)
		n.Wipe()
		to := backup.Target{FS: n.Disk, Dir: ledgertest.Dir, Seat: entry.Seat{Name: n.Name, Addr: n.Addr}}
		_, err = backup.Restore(t.Context(), tape, "/backup", to, quietly)
		require.NoError(t, err)
		n.Start()
		cluster.AwaitReady()
	}
	var saved int
	for _, count := range []int{70, 40, 3} {
		restore()
		for range count {
			saved++
			check := colorado.Check(recordtest.Denver, func(terms *challenge.Terms) { terms.Subject = strconv.Itoa(saved) })
			record.Decide(check)
			terms := check.Record.Challenge
			_, err := c.Save(t.Context(), ledger.Proposal{
				ID: terms.ID, Tenant: terms.Tenant, Epoch: ledgertest.Now(c).Epoch, ExpiresMs: terms.ExpiresMs(), Body: check.Record.Encode(),
			})
			require.NoError(t, err)
		}
		s := service{Config: Config{Ledger: c}}
		answer, err := s.latest(&web.Request{Request: httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), Tenant: "northline"})
		require.NoError(t, err)
		require.Equal(t, min(saved, latestCount), len(answer.([]listed)))
		for i, v := range answer.([]listed) {
			require.Equal(t, strconv.Itoa(saved-i), v.Subject)
		}
	}
}
