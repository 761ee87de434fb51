package ledger_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
)

// startWithAnArchivedVerdict returns a ledger whose archive has the only copy of a verdict of the subject forgotten.
func startWithAnArchivedVerdict(t *testing.T) shipper {
	t.Helper()
	s := startShipping(t, 1)
	s.save(forgotten)
	remove(t, s.Client(), "nobody") // It makes the replica pack its log.
	awaitPurge(t, s.Cluster)
	time.Sleep(time.Minute)
	return s
}

// requireNoPurge erases the subject forgotten, and checks that the archive keeps it for the given cause.
func (s shipper) requireNoPurge(cause error) {
	s.t.Helper()
	before := s.archivedVerdicts()
	require.NotEmpty(s.t, before)
	remove(s.t, s.NewClient(identity.Coordinator), forgotten)
	time.Sleep(2 * time.Minute)
	require.Equal(s.t, before, s.archivedVerdicts())
	refused := func() bool { return strings.Contains(s.asOperatorSees().ArchiveProblem, cause.Error()) }
	require.Eventually(s.t, refused, ledgertest.Patience, 10*time.Millisecond)
}

func TestACloneThatLooksFirstDoesNotGetTheTurnThatTheRealLedgerTook(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startWithAnArchivedVerdict(t)
		startClone := copyMachines(s.Nodes...)
		s.restartWith(s.archive)
		s.takeArchive(s.asOperatorSees())
		s.Client().Close() // Its mark would stop the clone.
		startClone()
		s.requireNoPurge(store.ErrParted)
	})
}

func TestACloneFromJustAfterATakeOverIsTreatedAsARestart(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startWithAnArchivedVerdict(t)
		s.takeArchive(s.asOperatorSees())
		ledgertest.PowerCut(100, s.Nodes...)
		s.Nodes[0].Start()
		s.requireNoPurge(store.ErrRestarted)
		s.takeArchive(s.asOperatorSees())
		awaitPurge(t, s.Cluster)
	})
}

func TestATakerThatMadeNoClaimKeepsNobodyOut(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startWithAnArchivedVerdict(t)
		require.NoError(t, pack.Taker{Turn: 2, Epoch: 1}.Put(t.Context(), s.archive))
		s.takeArchive(s.asOperatorSees())
		remove(t, s.Client(), forgotten)
		awaitPurge(t, s.Cluster)
	})
}

func TestNoStrayIsDeletedThatARolledBackLedgerMayMakeAgain(t *testing.T) {
	for name, named := range map[string]bool{"with a taker": true, "as 0.8.0 takes it": false} {
		simtest.Run(t, name, func(t *testing.T) {
			s := startShipping(t, 1)
			outgrow(t, s.Cluster)
			time.Sleep(time.Minute)
			putBack := copyMachines(s.Nodes...)
			outgrow(t, s.Cluster)
			time.Sleep(time.Minute)
			s.Client().Close()
			putBack()
			time.Sleep(mostLost)
			leader, operator := s.asOperatorSees(), s.NewClient(identity.Ledger)
			if taking := leader; named {
				s.takeArchive(taking)
			} else {
				taking.Epoch = 0
				s.takeArchive(taking)
			}
			time.Sleep(time.Minute)
			strays, err := backup.Strays(t.Context(), operator, s.archive)
			require.NoError(t, err)
			_, err = backup.DeleteStrays(t.Context(), operator, s.archive, leader)
			require.ErrorIs(t, err, backup.ErrNotYetPacked)

			c := s.NewClient(identity.Coordinator)
			remove(t, c, "nobody")
			awaitPurge(t, s.Cluster)
			deleted, err := backup.DeleteStrays(t.Context(), operator, s.archive, leader)
			require.NoError(t, err)
			require.NotEmpty(t, deleted)
			require.Less(t, len(deleted), len(strays), "the ledger has made some of them again")
			require.Len(t, readAll(t, c, ledger.Query{Tenant: "south"}), 30)
		})
	}
}

func TestTheHeadOfARolledBackLedgerIsAboveWhatWasLost(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		lost := s.rollBackEveryNode(nil)
		s.requireRefusal(lost)
		s.takeArchive(s.asOperatorSees())
		c := s.NewClient(identity.Coordinator)
		beforeJump, err := c.Head(patient(t), "north")
		require.NoError(t, err)
		save(t, c, proposal(c, "south", "cy"))
		afterJump, err := c.Head(patient(t), "north")
		require.NoError(t, err)
		next := save(t, c, proposal(c, "north", "cy"))
		for _, head := range []ledger.Head{beforeJump, afterJump} {
			require.IsIncreasing(t, []uint64{head.Seq, lost.Seq, head.Lost(), next.Seq})
		}
	})
}
