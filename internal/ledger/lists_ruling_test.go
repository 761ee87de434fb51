package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

// startListing returns a ledger with a verdict and an API key for restrict to end.
func startListing(t *testing.T) shipper {
	t.Helper()
	s := startShipping(t, 1)
	s.Nodes[0].OnlyRevokes = catalog.OnlyRevokes
	putKey(t, s.Client(), time.Time{})
	s.save(forgotten)
	time.Sleep(mostLost)
	return s
}

func (s shipper) restrict() {
	remove(s.t, s.Client(), forgotten)
	putKey(s.t, s.Client(), time.Now())
	require.NoError(s.t, s.Client().AwaitArchive(patient(s.t)))
	time.Sleep(mostLost)
	s.Client().Close()
}

func (s shipper) requireRestricted() {
	s.t.Helper()
	c := s.NewClient(identity.Coordinator)
	require.Zero(s.t, verdictsOfForgotten(s.t, c))
	requireKeyRevoked(s.t, c)
}

func (s shipper) asOperatorSees() ledger.Member {
	status, err := s.NewClient(identity.Ledger).Status(patient(s.t))
	require.NoError(s.t, err)
	return status.Members[0]
}

// takeWith does what the command take-archive does.
func (s shipper) takeWith(choice backup.ListChoice) error {
	choice.Operator = s.Authority.Issue(identity.Ledger, "operator")
	_, err := choice.Rule(patient(s.t), s.NewClient(identity.Ledger), s.asOperatorSees(), s.archive)
	if err == nil {
		s.takeWithoutRuling()
	}
	return err
}

func (s shipper) takeWithoutRuling() {
	require.NoError(s.t, backup.TakeArchive(patient(s.t), s.NewClient(identity.Ledger), s.asOperatorSees(), s.archive))
	time.Sleep(2 * mostLost)
}

func (s shipper) listNames() []string {
	names, err := s.archive.List(s.t.Context(), "list-")
	require.NoError(s.t, err)
	return names
}

func TestARolledBackLedgerThatTakesTheArchiveKeepsItsErasuresAndRevocations(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startListing(t)
		putBack := copyMachines(s.Nodes...)
		s.restrict()
		lost := s.listNames()
		putBack()
		time.Sleep(mostLost)
		require.NoError(t, s.takeWith(backup.ListChoice{FromRollback: true}))
		s.requireRestricted()
		require.Empty(t, s.asOperatorSees().ArchiveProblem)
		retired, _ := s.archive.List(t.Context(), "retired-")
		require.Len(t, retired, len(lost)-1, "all but the piece from before the copy")
	})
}

func TestTheListStopsARollbackThatTheBackupHasMissed(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startListing(t)
		putBack := copyMachines(s.Nodes...)
		before := maps.Collect(s.archive.Objects.Range)
		s.restrict()
		s.Nodes[0].Kill()
		for name := range s.archive.Objects.Range {
			if !strings.HasPrefix(name.(string), "list-") {
				s.archive.Objects.Delete(name)
			}
		}
		for name, content := range before {
			s.archive.Objects.Store(name, content)
		}
		listed := s.listNames()
		putBack()
		requireNoAnswer(t, s.NewClient(identity.Coordinator))
		time.Sleep(time.Minute)
		require.ElementsMatch(t, listed, s.listNames())
		require.ErrorIs(t, s.takeWith(backup.ListChoice{}), store.ErrUnsettled)
		require.NoError(t, s.takeWith(backup.ListChoice{FromRollback: true}))
		s.requireRestricted()
	})
}

func TestAClonesListErasesNothingOfTheLedgers(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startListing(t)
		startOriginal := copyMachines(s.Nodes...)
		s.restartWith(s.archive)
		time.Sleep(time.Minute)
		s.restrict()
		startOriginal()
		time.Sleep(mostLost)
		require.ErrorContains(t, s.takeWith(backup.ListChoice{}), "--from-clone")
		s.takeWithoutRuling()
		requireNoAnswer(t, s.NewClient(identity.Coordinator))
		require.ErrorContains(t, s.takeWith(backup.ListChoice{AcceptUnverified: true}), "--from-clone")

		require.NoError(t, s.takeWith(backup.ListChoice{FromClone: true}))
		require.Equal(t, 1, verdictsOfForgotten(t, s.NewClient(identity.Coordinator)))
		tape, _ := s.fetch()
		list, faults, err := backup.ArchivedList(t.Context(), tape, "/backup", s.archive, store.ListTrust{Signers: s.trust().Signers})
		require.NoError(t, err)
		require.Empty(t, faults)
		require.Empty(t, list.Removals, "a later restore would apply them")
	})
}

func TestACopyThatTookTheArchiveErasesNothingOfTheLedgersUnasked(t *testing.T) {
	for name, startCopy := range map[string]func(shipper){
		"a clone": func(s shipper) { s.restartWith(s.archive) },
		"a rehearsal": func(s shipper) {
			tape, _ := s.fetch()
			s.restoreFrom(tape)
		},
	} {
		simtest.Run(t, name, func(t *testing.T) {
			s := startListing(t)
			startOriginal := copyMachines(s.Nodes...)
			startCopy(s)
			s.takeWithoutRuling()
			s.restrict()
			startOriginal()
			time.Sleep(mostLost)
			require.ErrorContains(t, s.takeWith(backup.ListChoice{}), "--from-clone")

			require.NoError(t, s.takeWith(backup.ListChoice{FromClone: true}))
			require.Equal(t, 1, verdictsOfForgotten(t, s.NewClient(identity.Coordinator)))
			tape, _ := s.fetch()
			list, _, err := backup.ArchivedList(t.Context(), tape, "/backup", s.archive, store.ListTrust{Signers: s.trust().Signers})
			require.NoError(t, err)
			require.Empty(t, list.Removals, "a later restore would apply them")
		})
	}
}

// keepingLists refuses to delete objects of the list, or only says that it has.
type keepingLists struct {
	pack.Archive
	answer error
}

func (a keepingLists) Delete(ctx context.Context, name string) error {
	if strings.HasPrefix(name, "list-") {
		return a.answer
	}
	return a.Archive.Delete(ctx, name)
}

func TestOnceACloneIsDisownedNoForceAppliesItsErasures(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 3)
		s.save(forgotten)
		time.Sleep(mostLost)
		startOriginal := copyMachines(s.Nodes...)
		forceAfterAPowerCut := func() {
			ledgertest.PowerCut(100, s.Nodes...)
			s.Nodes[0].Start()
			s.Nodes[1].Start()
			operator := s.NewClient(identity.Ledger)
			awaitProblem(s.Cluster, s.Nodes[1], "waiting to hear")
			s.Await(func() error {
				return operator.ForceRecovery(patient(t), []string{s.Nodes[1].Name, s.Nodes[0].Name}, nil)
			})
		}
		ledgertest.PowerCut(100, s.Nodes...)
		force(t, s.Cluster, s.Nodes[0], s.Nodes[1]) // From here on it is the copy.
		s.takeArchive(awaitArchiveProblem(t, s.Cluster, "take-archive"))
		remove(t, s.Client(), forgotten)
		require.NoError(t, s.Client().AwaitArchive(patient(t)))
		s.Client().Close()

		for _, n := range s.Nodes {
			n.Archive = keepingLists{s.archive, errors.New("access denied")}
		}
		startOriginal()
		time.Sleep(mostLost)
		disown := backup.ListChoice{Operator: s.Authority.Issue(identity.Ledger, "operator"), FromClone: true}
		for _, answer := range []error{errors.New("access denied"), nil} {
			_, err := disown.Rule(patient(t), s.NewClient(identity.Ledger), s.asOperatorSees(), keepingLists{s.archive, answer})
			require.ErrorContains(t, err, "the clone's list is still in the archive")
		}
		require.NoError(t, s.takeWith(disown))
		forceAfterAPowerCut()
		time.Sleep(mostLost)
		require.Equal(t, 1, verdictsOfForgotten(t, s.NewClient(identity.Coordinator)))
	})
}

func TestARulingCountsOnlyFromAReplicaAndForTheObjectsThatItSaw(t *testing.T) {
	for name, c := range map[string]struct {
		signer identity.Role
		early  bool
	}{"a verifier signs it": {signer: identity.Verifier}, "it is from before the objects": {signer: identity.Ledger, early: true}} {
		simtest.Run(t, name, func(t *testing.T) {
			s := startListing(t)
			rule := func() {
				choice := backup.ListChoice{Operator: s.Authority.Issue(c.signer, "operator"), FromRollback: true}
				_, err := choice.Rule(patient(t), s.NewClient(identity.Ledger), s.asOperatorSees(), s.archive)
				require.NoError(t, err)
			}
			if c.early {
				rule()
			}
			putBack := copyMachines(s.Nodes...)
			s.restrict()
			putBack()
			time.Sleep(mostLost)
			if !c.early {
				rule()
			}
			s.takeWithoutRuling()
			requireNoAnswer(t, s.NewClient(identity.Coordinator))
			require.Contains(t, s.asOperatorSees().ArchiveProblem, "--from-rollback")
		})
	}
}

func TestAnAbandonedListUnderAnotherAuthorityStaysUntilTheOperatorRules(t *testing.T) {
	for _, vouches := range []bool{true, false} {
		simtest.Run(t, fmt.Sprint(vouches), func(t *testing.T) {
			s := startListing(t)
			putBack, own := copyMachines(s.Nodes...), strings.Join(s.listNames(), " ")
			tape, _ := s.fetch()
			s.takeArchive(s.restoreFrom(tape))
			s.restrict()
			s.Nodes[0].Kill()
			stranger, listed := identitytest.New(t).Issue(identity.Ledger, "ledger-1"), s.listNames()
			for _, name := range listed {
				if content, _ := s.archive.Objects.Load(name); !strings.Contains(own, name) {
					signed, err := stranger.Sign("archived list "+name, identity.Unverified(content.([]byte)))
					require.NoError(t, err)
					s.archive.Objects.Store(name, signed)
				}
			}
			unverifiable, _ := s.archive.List(t.Context(), "backup-")
			for _, name := range unverifiable {
				s.archive.Objects.Store(name, []byte("the stranger's"))
			}
			putBack()
			requireNoAnswer(t, s.NewClient(identity.Coordinator))
			require.ErrorContains(t, s.takeWith(backup.ListChoice{}), "unknown authority")
			s.takeWithoutRuling()
			requireNoAnswer(t, s.NewClient(identity.Coordinator))
			require.Contains(t, s.asOperatorSees().ArchiveProblem, "--accept-unverified")
			require.ElementsMatch(t, listed, s.listNames())

			if vouches {
				require.NoError(t, s.takeWith(backup.ListChoice{Authorities: stranger.Trusted(), FromRollback: true}))
				s.requireRestricted()
			} else {
				require.NoError(t, s.takeWith(backup.ListChoice{AcceptUnverified: true}))
				require.Equal(t, 1, verdictsOfForgotten(t, s.NewClient(identity.Coordinator)))
			}
			require.Empty(t, s.asOperatorSees().ArchiveProblem)
		})
	}
}

func TestARecoveredLedgerTakesTheListOfTheReplicasThatItSucceeds(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startListing(t)
		n, tape := s.Nodes[0], backUp(t, s.Cluster)
		s.restrict()
		n.Wipe()
		require.NoError(t, n.Credentials.RemoveAll("/"+store.NoteFile))
		old := n.Replace(s.Authority.Issue(identity.Ledger, n.Name))
		to := backup.Target{FS: n.Disk, Dir: ledgertest.Dir, Replica: entry.Replica{Name: n.Name, Addr: n.Addr}, Succeeds: []string{old}}
		_, err := backup.Restore(t.Context(), tape, "/backup", to, quietly)
		require.NoError(t, err)
		n.Start()
		s.requireRestricted()
	})
}

func TestABackupThatRecordsNoArchiveWaitsForTheListToo(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startListing(t)
		s.restartWith(nil)
		require.NoError(t, s.NewClient(identity.Ledger).DropArchive(patient(t))) // 0.6.0 keeps no such record.
		tape := backUp(t, s.Cluster)
		s.restartWith(s.archive)
		time.Sleep(time.Minute)
		s.restrict()
		s.Nodes[0].BackupKey = nil // Otherwise it would wait for the archive's backup.
		s.archive.Fault.Store(new(archiveIsDown))
		restoreWithoutLists(t, tape, s.Nodes[0])
		requireNoAnswer(t, s.NewClient(identity.Coordinator))
		s.archive.Fault.Store(nil)
		s.requireRestricted()
	})
}
