package ledger_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/pki/identity"
)

type addressed struct {
	*packtest.Archive
	address string
}

func (a addressed) String() string { return a.address }

func (s shipper) restartWith(archive pack.Archive) {
	s.Nodes[0].Stop()
	s.Nodes[0].Archive = archive
	s.Nodes[0].Start()
	s.AwaitReady()
	time.Sleep(mostLost)
}

// backupAge returns what the alert looks at.
func (s shipper) backupAge() time.Duration {
	s.t.Helper()
	return time.Duration(gauge(s.t, s.Leader(), "regioncheck_ledger_backup_age_seconds")) * time.Second
}

func gauge(t *testing.T, n *ledgertest.Node, name string) int {
	t.Helper()
	families, err := n.Metrics.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			return int(family.GetMetric()[0].GetGauge().GetValue())
		}
	}
	require.FailNow(t, "no such metric", name)
	return 0
}

func (s shipper) restartLeader() {
	leader := s.Leader()
	leader.Stop()
	leader.Start()
	s.AwaitReady()
}

func TestALeaderThatLacksTheLedgersArchiveDoesNotAnswerForIt(t *testing.T) {
	for name, wrong := range map[string]pack.Archive{"none": nil, "mistyped": addressed{new(packtest.Archive), "mistyped"}} {
		t.Run(name, func(t *testing.T) {
			simtest.Test(t, func(t *testing.T) {
				s := startShipping(t, 1)
				s.save(forgotten)
				time.Sleep(mostLost)
				s.restartWith(wrong)
				remove(t, s.Client(), forgotten)
				require.ErrorIs(t, s.Client().AwaitArchive(patient(t)), entry.ErrArchive)
				time.Sleep(time.Minute)
				require.Positive(t, awaitArchiveProblem(t, s.Cluster, "the ledger's archive is").Purging)
				require.Greater(t, s.backupAge(), time.Minute)

				s.restartWith(s.archive)
				require.NoError(t, s.Client().AwaitArchive(patient(t)))
				if wrong != nil { // With no archive it has purged already.
					s.confirmRestart()
				}
				awaitPurge(t, s.Cluster)
			})
		})
	}
}

func TestAnArchiveCanBeMovedReplacedAndDropped(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		time.Sleep(mostLost)
		problem := func() string { return s.member().ArchiveProblem }
		s.restartWith(addressed{s.archive, "another name"})
		require.Empty(t, problem())

		moved := addressed{new(packtest.Archive), "moved"}
		for name, content := range s.archive.Objects.Range {
			moved.Objects.Store(name, content)
		}
		s.restartWith(moved)
		require.Empty(t, problem())
		s.restartWith(s.archive)
		require.Contains(t, problem(), "the ledger's archive is moved")

		empty := addressed{new(packtest.Archive), "empty"}
		s.restartWith(empty)
		operator := s.NewClient(identity.Ledger)
		require.NoError(t, backup.TakeArchive(patient(t), operator, awaitArchiveProblem(t, s.Cluster, "take-archive"), empty))
		time.Sleep(mostLost)
		require.Empty(t, problem())

		require.ErrorContains(t, operator.DropArchive(patient(t)), "without --archive first")
		s.restartWith(nil)
		require.Contains(t, problem(), "the ledger's archive is empty")
		require.NoError(t, operator.DropArchive(patient(t)))
		require.Empty(t, problem())
		require.NoError(t, s.Client().AwaitArchive(patient(t)))
	})
}

func TestTheBackupsAgeOutlastsItsLeader(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		const outage = 40 * time.Second
		s := startShipping(t, 3)
		time.Sleep(mostLost)
		s.archive.Fault.Store(new(func(context.Context) error { return errors.New("the bucket is down") }))
		s.save("ann")
		time.Sleep(outage)
		for range 3 {
			s.restartLeader()
			require.GreaterOrEqual(t, s.backupAge(), outage)
		}
		s.archive.Fault.Store(nil)
		time.Sleep(mostLost)
		require.Less(t, s.backupAge(), mostLost/2)

		s.archive.Fault.Store(new(func(context.Context) error { return errors.New("the bucket is down again") }))
		s.restartLeader()
		require.Greater(t, s.backupAge(), mostLost, "an age that is not known is late")
		require.Less(t, s.backupAge(), outage)
	})
}

func TestNoChangeOfLeaderProlongsThePauseAfterARestartOfAll(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		const pause = 30 * time.Second
		s := startShipping(t, 3)
		time.Sleep(mostLost)
		ledgertest.PowerCut(100, s.Nodes...)
		holdingEpoch := func() uint64 {
			holder, err := pack.ReadHolder(t.Context(), s.archive)
			require.NoError(t, err)
			return holder.Epoch
		}
		stopped := holdingEpoch()
		for _, n := range s.Nodes {
			n.ScrubEvery = 2 * pause
			n.Start()
		}
		s.AwaitReady()
		last := s.save("ann")
		began := time.Now()
		for range 4 {
			time.Sleep(pause / 6)
			s.restartLeader()
		}
		require.Equal(t, stopped, holdingEpoch(), "it may be a clone")
		require.Equal(t, last.Seq, s.backedUp())
		time.Sleep(pause + mostLost/2 - time.Since(began))
		require.NotEqual(t, stopped, holdingEpoch())
		require.Equal(t, last.Seq, s.backedUp())
	})
}
