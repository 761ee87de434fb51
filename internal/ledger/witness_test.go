package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/pki/identity"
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

func TestAnArchiveThatFailsHoldsNoStartUpAndStopsNoLedgerThatHasServed(t *testing.T) {
	for name, fault := range map[string]func(context.Context) error{"down": archiveIsDown, "hanging": archiveHangs} {
		simtest.Run(t, name, func(t *testing.T) {
			s := startShipping(t, 3)
			s.rollBackEveryNode(&fault)
			_, err := s.NewClient(identity.Coordinator).Head(within(t, 6*time.Second), "north")
			require.NoError(t, err)
			s.archive.Fault.Store(nil)
			time.Sleep(30 * time.Second)
			c := s.NewClient(identity.Coordinator)
			save(t, c, proposal(c, "north", "cy"))
			status, err := c.Status(patient(t))
			require.NoError(t, err)
			require.Contains(t, fmt.Sprint(status), "older disks")
		})
	}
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
