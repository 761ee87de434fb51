//go:build known

package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/pki/identity"
)

func TestKnownWhatACloneThatTookTheArchivePurgedIsGone(t *testing.T) {
	// readAfterAClone has a clone take the archive and erase a subject. The real ledger then disowns it, and reads that subject's archived verdict.
	readAfterAClone := func(t *testing.T, putsPacksBack bool) (ledger.Page, error) {
		t.Helper()
		s := startShipping(t, 1)
		s.archiveAVerdict()
		packs := s.archivedVerdicts()
		startOriginal := copyMachines(s.Nodes...)
		s.restartWith(s.archive) // From here on it is the clone.
		s.takeWithoutRuling()
		remove(t, s.Client(), forgotten)
		awaitPurge(t, s.Cluster)
		s.Client().Close()
		s.Nodes[0].Kill()
		if putsPacksBack {
			for name, content := range packs {
				s.archive.Objects.Store(name, content)
			}
		}

		startOriginal()
		time.Sleep(mostLost)
		require.NoError(t, s.takeWith(backup.ListChoice{FromClone: true}))
		time.Sleep(mostLost)
		c := s.NewClient(identity.Coordinator)
		_, err := c.Head(patient(t), "north")
		require.NoError(t, err)
		return c.Read(within(t, 5*time.Second), ledger.Query{Tenant: "north", Subject: forgotten})
	}
	whole := func(t require.TestingT, page ledger.Page, err error) {
		require.NoError(t, err)
		require.Len(t, page.Saved, 1)
	}
	simtest.Run(t, "the purge is undone", func(t *testing.T) {
		page, err := readAfterAClone(t, true)
		whole(t, page, err)
	})
	simtest.Run(t, "it stands", func(t *testing.T) {
		page, err := readAfterAClone(t, false)
		knowntest.Fails(t, "clone-took-the-archive", func(t require.TestingT) { whole(t, page, err) })
	})
}
