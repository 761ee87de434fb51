//go:build known

package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
)

func TestKnownALossOfEveryReplicaLosesNoReturnedVerdict(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		time.Sleep(mostLost)
		last := s.save("ann")
		s.Nodes[0].Wipe()
		backedUp := s.backedUp()
		knowntest.Fails(t, "last-seconds-of-backup", func(t require.TestingT) { require.Equal(t, last.Seq, backedUp) })
	})
}

func TestKnownARestoredLedgerIsBackedUpBeforeItTakesTheArchive(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		time.Sleep(mostLost)
		tape, _ := s.fetch()
		s.restoreFrom(tape)
		last := s.save("ann")
		time.Sleep(mostLost)
		backedUp := s.backedUp()
		knowntest.Fails(t, "last-seconds-of-backup", func(t require.TestingT) { require.Equal(t, last.Seq, backedUp) })
	})
}

func TestKnownACloneOfAStoppedLedgerDoesNotReplaceItsBackup(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		last := s.save("ann")
		time.Sleep(mostLost)
		startOriginal := copyMachines(s.Nodes...)
		s.restartWith(s.archive)
		s.save("in the clone")
		time.Sleep(mostLost)
		s.Client().Close()
		startOriginal()
		time.Sleep(mostLost)
		backedUp := s.backedUp()
		knowntest.Fails(t, "clone-of-stopped-ledger", func(t require.TestingT) { require.Equal(t, last.Seq, backedUp) })
	})
}
