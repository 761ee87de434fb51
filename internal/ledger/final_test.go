package ledger_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

// This file shows that a committed entry is final, even if no coordinator has heard of it.

// startEnrolled starts three replicas with one coordinator in their catalog, which keeps its marks on the given disk.
func startEnrolled(t *testing.T, disk vfs.FS) (*ledgertest.Cluster, *ledger.Client) {
	t.Helper()
	cluster := ledgertest.New(t, 3)
	for _, n := range cluster.Nodes {
		n.Coordinators, n.Window = []string{"client"}, smallWindow
		n.Start()
	}
	cluster.AwaitReady()
	coordinator := keeping(t, cluster, disk)
	save(t, coordinator, proposal(cluster.Client(), "north", "ann"))
	time.Sleep(time.Second + time.Millisecond)
	return cluster, coordinator
}

// An unanswered verdict was committed by a leader and one follower, and its reply never arrived. That leader is down, and that follower
// has been put back. So the two replicas that run are a majority which lacks the verdict.
type unanswered struct {
	*ledgertest.Cluster
	leader, putBack, behind *ledgertest.Node
	coordinator             *ledger.Client
	proposal                ledger.Proposal
	committed               ledger.Saved
}

// loseReply makes one. With packed, the leader has also packed it.
func loseReply(t *testing.T, packed bool) unanswered {
	t.Helper()
	cluster, coordinator := startEnrolled(t, vfs.NewMem())
	leader, followers := cluster.Roles()
	cluster.Client().Close() // It has the coordinator's name.
	direct := ledger.NewClient(cluster.Authority.Issue(identity.Coordinator, "other"), []string{leader.Addr})
	_, err := direct.Head(patient(t), "north")
	require.NoError(t, err)
	u := unanswered{Cluster: cluster, leader: leader, putBack: followers[0], behind: followers[1], coordinator: coordinator}
	u.proposal = proposal(coordinator, "north", "bob")
	putBack := copyMachines(u.putBack)
	u.behind.Part(leader, true)
	u.behind.Part(u.putBack, true)
	u.committed = save(t, direct, u.proposal)
	save(t, direct, proposal(direct, "south", "cy")) // It records that the one before is committed.
	for i := 0; packed && i < 30; i++ {
		filler := proposal(direct, "south", "filler")
		filler.Body = make([]byte, 4<<10)
		save(t, direct, filler)
	}
	direct.Close()
	leader.Kill()
	putBack()
	u.behind.Part(leader, false)
	u.behind.Part(u.putBack, false)

	_, err = coordinator.Save(within(t, 10*time.Second), u.proposal)
	require.Error(t, err, "that would be a second verdict")
	require.ErrorContains(t, u.putBack.Ready(), "waiting to hear from "+leader.Name)
	return u
}

// requireKept checks that the challenge has the verdict that was committed.
func (u unanswered) requireKept(t *testing.T) {
	t.Helper()
	found, ok, err := u.NewClient(identity.Coordinator).Find(patient(t), u.proposal.ID)
	require.NoError(t, err)
	require.True(t, ok)
	require.Equal(t, u.committed.Seq, found.Seq)
	require.Equal(t, u.committed.TimeMs, found.TimeMs)
}

func TestAVerdictThatNobodyWasGivenOutlivesAnOldDisk(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		u := loseReply(t, false)
		open := proposal(u.coordinator, "north", "dee")
		u.leader.Start()
		u.requireKept(t)
		_, err := u.coordinator.Save(patient(t), open)
		require.ErrorIs(t, err, ledger.ErrExpired, "most replicas have restarted")
	})
}

func TestARestoreFromTheOldLeaderGivesNoSecondVerdict(t *testing.T) {
	for name, c := range map[string]struct{ packed, lost, rebuilt bool }{
		"its coordinator runs":     {},
		"its coordinator is lost":  {lost: true},
		"no mark reaches back":     {lost: true, rebuilt: true},
		"the leader has packed it": {packed: true},
	} {
		simtest.Run(t, name, func(t *testing.T) {
			u := loseReply(t, c.packed)
			if c.lost {
				u.coordinator.Close()
			}
			if c.rebuilt {
				keeping(t, u.Cluster, vfs.NewMem())
			}
			ledgertest.PowerCut(0, u.putBack, u.behind)
			u.leader.Start()
			time.Sleep(3 * time.Second)
			restoreSurvivor(t, u.Cluster, vfs.NewMem(), u.leader)
			for _, n := range u.Nodes {
				if n != u.leader {
					n.Wipe()
				}
				n.Start()
			}
			u.requireKept(t)
		})
	}
}

func TestAForceWithoutAnyCoordinatorGivesNoSecondVerdict(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		u := loseReply(t, false)
		u.coordinator.Close()
		u.putBack.Kill()
		u.behind.Wipe()
		u.behind.Start()
		u.leader.Start()
		awaitProblem(u.Cluster, u.behind, "waiting to hear")
		require.NoError(t, u.NewClient(identity.Ledger).ForceRecovery(patient(t), []string{u.leader.Name}, []string{"client"}))
		u.requireKept(t)
	})
}

func TestOfTwoSurvivorsTheOneWithTheVerdictIsReadAndNeitherIsShutOut(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		u := loseReply(t, false)
		u.coordinator.Close()
		ledgertest.PowerCut(0, u.putBack, u.behind)
		u.leader.Start()
		time.Sleep(time.Second)
		u.behind.Start()
		time.Sleep(10 * time.Second)
		for _, n := range []*ledgertest.Node{u.leader, u.behind} {
			require.EqualError(t, n.Ready(), "waiting to hear from "+u.putBack.Name)
		}
		taken, restored := restoreSurvivor(t, u.Cluster, vfs.NewMem(), u.behind)
		require.Equal(t, u.leader.Name, taken.From)
		require.GreaterOrEqual(t, restored.Verdicts, u.committed.Seq)
	})
}

func TestAWorkersAnswerWaitsForALedgerThatHasWhatItRead(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		cluster, coordinator := startEnrolled(t, disk)
		worker := cluster.NewClient(identity.Coordinator)
		worker.AsWorker()
		save(t, worker, proposal(worker, "north", "returned"))
		require.NoError(t, coordinator.RequireAndKeep(patient(t), worker.OwnMark()))
		require.Equal(t, worker.OwnMark(), keeping(t, cluster, disk.CrashClone(vfs.CrashCloneCfg{})).OwnMark(), "the coordinator has it as its own")

		putBack := copyMachines(cluster.Nodes...)
		save(t, worker, proposal(worker, "north", "lost"))
		worker.Close()
		putBack()
		time.Sleep(3 * time.Second)
		require.ErrorContains(t, coordinator.RequireAndKeep(patient(t), worker.OwnMark()), "rolled back")
	})
}

func TestTheBackupHasOneVerdictForAChallengeWhoseReplyWasLost(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 3)
		leader, followers := s.Roles()
		c, direct := s.Client(), ledger.NewClient(s.Authority.Issue(identity.Coordinator, "other"), []string{leader.Addr})
		s.save("ann")
		time.Sleep(mostLost)
		putBack, p := copyMachines(followers[0]), proposal(c, "north", "bob")
		followers[1].Kill()
		committed := save(t, direct, p)
		direct.Close()
		time.Sleep(mostLost / 2)
		leader.Kill()
		putBack()
		followers[1].Start()
		_, err := c.Save(within(t, 10*time.Second), p)
		require.Error(t, err, "that would fork the backup")
		require.Equal(t, committed.Seq, s.backedUp())

		leader.Start()
		require.Equal(t, committed.Seq, save(t, c, p).Seq)
		last := s.save("cy")
		time.Sleep(mostLost)
		require.Equal(t, last.Seq, s.backedUp())
	})
}
