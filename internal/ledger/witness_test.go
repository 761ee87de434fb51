package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

func archiveIsDown(context.Context) error { return errors.New("the archive is down") }

func archiveHangs(ctx context.Context) error {
	select {
	case <-ctx.Done():
	case <-time.After(20 * time.Second):
	}
	return archiveIsDown(ctx)
}

// rollBackEveryNode returns a verdict that only the archive has afterwards.
func (s shipper) rollBackEveryNode(fault *func(context.Context) error) ledger.Saved {
	s.save("ann")
	time.Sleep(mostLost)
	putBack := copyMachines(s.Nodes...)
	lost := s.save("bob")
	time.Sleep(mostLost)
	s.Client().Close()
	s.archive.Fault.Store(fault)
	putBack()
	return lost
}

func (s shipper) requireRefusal(of ledger.Saved) {
	s.t.Helper()
	_, _, err := s.NewClient(identity.Coordinator).Find(within(s.t, 10*time.Second), of.ID)
	require.ErrorIs(s.t, err, rpc.ErrRolledBack)
}

func TestTheBackupStopsALedgerWhoseEveryNodeIsRolledBack(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 3)
		lost := s.rollBackEveryNode(nil)
		s.requireRefusal(lost)

		s.archive.Fault.Store(new(archiveIsDown))
		ledgertest.PowerCut(100, s.Nodes...)
		for _, n := range s.Nodes {
			n.Start()
		}
		s.requireRefusal(lost)
		s.archive.Fault.Store(nil)
		require.Equal(t, lost.Seq, s.backedUp())

		status, err := s.NewClient(identity.Ledger).Status(patient(t))
		require.NoError(t, err)
		require.Contains(t, status.Members[0].Problem, "take-archive --accept-loss")
		s.takeArchive(status.Members[0])
		c := s.NewClient(identity.Coordinator)
		require.Greater(t, save(t, c, proposal(c, "north", "cy")).Seq, lost.Seq)
	})
}

func TestALedgerThatMayBeBehindItsArchiveConfirmsNoBackup(t *testing.T) {
	for name, fault := range map[string]*func(context.Context) error{"the archive shows it": nil, "the archive is down": new(archiveIsDown)} {
		simtest.Run(t, name, func(t *testing.T) {
			s := startShipping(t, 1)
			s.rollBackEveryNode(fault)
			taken, err := backup.Take(t.Context(), s.NewClient(identity.Ledger), vfs.NewMem(), "/backup", s.archive, quietly)
			require.NoError(t, err)
			require.False(t, taken.Complete)
		})
	}
}

func TestARollbackIsNotServedWhileTheArchiveFails(t *testing.T) {
	for name, fault := range map[string]func(context.Context) error{"down": archiveIsDown, "hanging": archiveHangs} {
		simtest.Run(t, name, func(t *testing.T) {
			s := startShipping(t, 3)
			lost := s.rollBackEveryNode(&fault)
			_, err := s.NewClient(identity.Coordinator).Head(within(t, 15*time.Second), "north")
			require.Error(t, err)
			status, err := s.NewClient(identity.Ledger).Status(patient(t))
			require.NoError(t, err)
			require.Contains(t, fmt.Sprint(status), "not rolled back")
			s.archive.Fault.Store(nil)
			time.Sleep(30 * time.Second)
			s.requireRefusal(lost)
		})
	}
}

func TestALeaderThatAloneLacksTheArchiveYieldsInANewEpoch(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 3)
		s.save("ann")
		time.Sleep(mostLost)
		refusing := &packtest.Archive{}
		refusing.Fault.Store(new(archiveIsDown))
		for _, refused := range s.Nodes {
			ledgertest.PowerCut(100, s.Nodes...)
			for _, n := range s.Nodes {
				if n.Archive = s.archive; n == refused {
					n.Archive = refusing
				}
				n.Start()
			}
			_, err := s.NewClient(identity.Coordinator).Head(within(t, time.Minute), "north")
			require.NoError(t, err, refused.Name)
		}
	})
}

func TestTheBackupStopsALedgerThatHasLostOnlyARecordedChange(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 3)
		kept := s.save("ann")
		time.Sleep(mostLost)
		putBack := copyMachines(s.Nodes...)
		_, err := s.Client().Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: "change/north/1", Value: []byte("{}")}}})
		require.NoError(t, err)
		time.Sleep(mostLost)
		s.Client().Close()
		putBack()
		s.requireRefusal(kept)
	})
}

func TestALedgerThatWaitsForItsArchiveServesOnceThatAnswersOrIsLeftOut(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.save("ann")
		time.Sleep(mostLost)
		s.archive.Fault.Store(new(archiveIsDown))
		s.Nodes[0].Stop()
		s.Nodes[0].Start()
		time.Sleep(mostLost)
		s.archive.Fault.Store(nil)
		s.AwaitReady()
		s.save("bob")
		s.restartWith(nil)
		s.save("cy")
	})
}

func TestTheBackupIsAWitnessAgainstDisksThatRecordNoComparison(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		n := s.Nodes[0]
		s.save("ann")
		time.Sleep(mostLost)
		key := n.BackupKey
		n.BackupKey = nil // It now compares nothing, like 0.6.0.
		s.restartWith(s.archive)
		_, err := s.Client().Txn(patient(t), ledger.Txn{Delete: []string{"ledger/archive"}})
		require.NoError(t, err)
		putBack := copyMachines(n)
		n.BackupKey = key
		s.restartWith(s.archive)
		lost := s.save("bob")
		time.Sleep(mostLost)
		s.Client().Close()
		putBack()
		s.requireRefusal(lost)
	})
}

func TestAnIdleCloneThatCanWriteDoesNotStopTheLedger(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		time.Sleep(mostLost)
		kept := s.save("ann") // It is left to the clone to ship.
		startOriginal := copyMachines(s.Nodes...)
		s.restartWith(s.archive)
		time.Sleep(3 * time.Minute) // It merges its pieces.
		s.Client().Close()
		startOriginal()
		_, found, err := s.NewClient(identity.Coordinator).Find(within(t, 10*time.Second), kept.ID)
		require.NoError(t, err)
		require.True(t, found)
	})
}

func TestARollbackThatLosesOnlyIdleTimeIsServed(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 3)
		kept := s.save("ann")
		time.Sleep(mostLost)
		putBack := copyMachines(s.Nodes...)
		time.Sleep(time.Minute)
		s.Client().Close()
		putBack()
		_, found, err := s.NewClient(identity.Coordinator).Find(patient(t), kept.ID)
		require.NoError(t, err)
		require.True(t, found)
	})
}

func TestAForceIsToldWhatTheBackupHas(t *testing.T) {
	for name, survivorHasIt := range map[string]bool{"the backup confirms the tail": true, "the backup has more": false} {
		simtest.Run(t, name, func(t *testing.T) {
			s := startShipping(t, 3)
			s.save("ann")
			time.Sleep(mostLost)
			leader, followers := s.Roles()
			followers[1].Kill()
			time.Sleep(mostLost) // Its suspension would be one more entry that only the backup has.
			putBack := copyMachines(followers[0])
			last := s.save("bob")
			if survivorHasIt { // It has yet to write that the verdict is committed.
				putBack = copyMachines(followers[0])
			}
			time.Sleep(mostLost)
			s.Client().Close()
			leader.Kill()
			putBack()
			followers[1].Start()
			time.Sleep(3 * time.Second)

			operator := s.NewClient(identity.Ledger)
			backup, err := operator.HearBackup(patient(t))
			require.NoError(t, err)
			require.Equal(t, !survivorHasIt, backup.HasMore(), "%+v", backup)
			require.NoError(t, operator.ForceRecovery(patient(t), []string{followers[0].Name}, nil))
			_, found, err := s.NewClient(identity.Coordinator).Find(patient(t), last.ID)
			require.NoError(t, err)
			require.Equal(t, survivorHasIt, found)
		})
	}
}

func TestAClonesErasuresLeaveTheListWhenItIsDisowned(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		saved := s.save(forgotten)
		time.Sleep(mostLost / 2)
		tape, startOriginal := backUp(t, s.Cluster), copyMachines(s.Nodes...)
		s.restartWith(s.archive)
		remove(t, s.Client(), forgotten)
		time.Sleep(mostLost / 2)
		s.Client().Close()
		startOriginal()
		s.requireRefusal(saved)
		listed := func() int {
			list, _, err := backup.ArchivedList(t.Context(), tape, "/backup", s.archive, store.ListTrust{Signers: s.trust().Signers})
			require.NoError(t, err)
			return len(list.Removals)
		}
		require.Equal(t, 1, listed())
		operator := s.NewClient(identity.Ledger)
		status, err := operator.Status(patient(t))
		require.NoError(t, err)
		disown := backup.ListChoice{Operator: s.Authority.Issue(identity.Ledger, "operator"), FromClone: true}
		_, err = disown.Rule(patient(t), operator, status.Members[0], s.archive)
		require.NoError(t, err)
		s.takeArchive(status.Members[0])
		time.Sleep(mostLost / 2)
		require.Zero(t, listed())
		require.Equal(t, 1, verdictsOfForgotten(t, s.NewClient(identity.Coordinator)))
	})
}

func TestTheBackupIsAWitnessUnderAnAuthorityThatTheDisksDoNotKnow(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		lost := s.rollBackEveryNode(new(archiveIsDown))
		s.signUnderAnotherAuthority()
		s.archive.Fault.Store(nil)
		time.Sleep(30 * time.Second)
		s.requireRefusal(lost)
	})
}

// signUnderAnotherAuthority leaves the backup as a rotation would have.
func (s shipper) signUnderAnotherAuthority() {
	s.t.Helper()
	rotated := identitytest.New(s.t).Issue(identity.Ledger, s.Nodes[0].Name)
	var replaced int
	for key, stored := range s.archive.Objects.Range {
		if name := key.(string); strings.Contains(name, "backup-") {
			signed, err := rotated.Sign("regioncheck "+name, identity.Unverified(stored.([]byte)))
			require.NoError(s.t, err)
			s.archive.Objects.Store(name, signed)
			replaced++
		}
	}
	require.Positive(s.t, replaced)
}

func TestTheBackupIsAWitnessAgainstARollbackPastARotationAndARestore(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.save("ann")
		time.Sleep(mostLost)
		putBack := copyMachines(s.Nodes...)
		tape, _ := s.fetch()
		s.restoreFrom(tape)
		s.takeArchive(s.member())
		lost := s.save("bob")
		time.Sleep(mostLost)
		require.Equal(t, lost.Seq, s.backedUp())
		s.Client().Close()
		s.Nodes[0].Stop()
		s.signUnderAnotherAuthority()
		putBack()
		s.requireRefusal(lost)
	})
}

func TestAnotherClustersBackupIsNoWitness(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		other := startShipping(t, 1)
		time.Sleep(mostLost)
		tape, _ := other.fetch()
		other.restoreFrom(tape)
		other.takeArchive(other.member())
		other.save("bob")
		time.Sleep(mostLost)
		other.Client().Close()
		other.Nodes[0].Stop()

		s := startShipping(t, 1)
		kept := s.save("ann")
		time.Sleep(mostLost)
		s.restartWith(other.archive)
		_, found, err := s.Client().Find(patient(t), kept.ID)
		require.NoError(t, err)
		require.True(t, found)
	})
}
