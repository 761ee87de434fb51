//go:build known

package ledger_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/replica"
	"regioncheck/internal/pki/identity"
)

func TestKnownARestoreOnAClockThatIsBehindIsRefusedIfNoNoteIsLeft(t *testing.T) {
	// headAfterRestore restores on a replica with no note of a force, which was made on clocks that were that far ahead.
	headAfterRestore := func(t *testing.T, ahead time.Duration) error {
		t.Helper()
		var tape vfs.FS
		cluster, a, b, _ := forcedLoss(t, func(cluster *ledgertest.Cluster) {
			cluster.Leader()
			tape = backUp(t, cluster)
			for _, n := range cluster.Nodes {
				n.StepClock(ahead)
			}
		})
		c := cluster.Client()
		save(t, c, proposal(c, "north", "ann"))
		b.Kill()
		a.Wipe()
		a.StepClock(0)
		time.Sleep(3 * time.Second) // for the clock to pass a force that was made at the right time
		require.NoError(t, a.Credentials.Remove("/"+replica.ViewFile))
		require.NoError(t, a.Credentials.Remove("/"+replica.ProgressFile))
		after, err := replica.LastHistory(a.Credentials, "/")
		require.NoError(t, err)
		to := backup.Target{FS: a.Disk, Dir: ledgertest.Dir, Replica: entry.Replica{Name: a.Name, Addr: a.Addr}, After: after}
		_, err = backup.Restore(t.Context(), tape, "/backup", to, quietly)
		require.NoError(t, err)
		a.Start()
		_, err = c.Head(within(t, 10*time.Second), "north")
		return err
	}
	simtest.Run(t, "right clocks", func(t *testing.T) {
		require.NoError(t, headAfterRestore(t, 0))
	})
	simtest.Run(t, "a clock that is behind", func(t *testing.T) {
		err := headAfterRestore(t, time.Hour)
		knowntest.Fails(t, "restore-on-a-clock-behind", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestKnownASurvivorWithTheLaterVerdictsShutsItselfOut(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		m := missProofWith(t, longer)
		stale, later := m.survivor, m.lost[1]
		stale.Part(later, true)
		later.Start()
		time.Sleep(time.Second) // Marks confirm its last verdict.
		m.coordinator.Close()
		problemAfterRestart := func(parted bool) error {
			later.Kill()
			stale.Part(later, parted)
			later.Start()
			time.Sleep(10 * time.Second)
			problem := later.Ready()
			require.Error(t, problem)
			return problem
		}
		require.NotContains(t, problemAfterRestart(true).Error(), "aside")
		problem := problemAfterRestart(false)
		knowntest.Fails(t, "longest-log-is-not-the-latest", func(t require.TestingT) { require.NotContains(t, problem.Error(), "aside") })
	})
}

// signsWhatWasGivenUp restores from a leader that missed a proof, as missProof has it, while the coordinator runs. The leader may have packed
// the verdict that was given up, and the coordinator may have been rebuilt since the proof. It reports whether the challenge has two verdicts.
func signsWhatWasGivenUp(t *testing.T, packed, rebuilt bool) bool {
	t.Helper()
	cluster := ledgertest.New(t, 3)
	for _, n := range cluster.Nodes {
		n.Coordinators, n.Window = []string{"client"}, smallWindow
		n.Start()
	}
	cluster.AwaitReady()
	coordinator := keeping(t, cluster, vfs.NewMem())
	save(t, coordinator, proposal(cluster.Client(), "north", "ann"))
	time.Sleep(time.Second + time.Millisecond)
	leader, followers := cluster.Roles()
	cluster.Client().Close() // It has the coordinator's name.

	direct := ledger.NewClient(cluster.Authority.Issue(identity.Coordinator, "other"), []string{leader.Addr})
	_, err := direct.Head(patient(t), "north")
	require.NoError(t, err)
	p, putBack := proposal(coordinator, "north", "bob"), copyMachines(followers[0])
	leader.Part(followers[1], true)
	followers[0].Part(followers[1], true)
	givenUp := save(t, direct, p) // It stands for a reply that never arrived.
	for i := 0; packed && i < 30; i++ {
		filler := proposal(direct, "south", "filler")
		filler.Body = make([]byte, 4<<10)
		save(t, direct, filler)
	}
	direct.Close()
	leader.Kill()
	putBack()
	followers[0].Part(followers[1], false)
	save(t, coordinator, proposal(coordinator, "north", "cy"))
	returned := save(t, coordinator, p)
	require.NotEqual(t, givenUp.Seq, returned.Seq)
	if rebuilt {
		coordinator.Close()
		coordinator = keeping(t, cluster, vfs.NewMem())
		_, err = coordinator.Head(patient(t), "north")
		require.NoError(t, err)
		save(t, coordinator, proposal(coordinator, "north", "dee"))
	}
	ledgertest.PowerCut(0, followers...)
	leader.Part(followers[1], false)
	leader.Start()
	witness := ledger.NewClient(cluster.Authority.Issue(identity.Coordinator, "other"), []string{leader.Addr})
	defer witness.Close()
	witness.Require(direct.Mark()) // That makes the leader apply again what it had applied.
	time.Sleep(3 * time.Second)

	taken, _ := restoreSurvivor(t, cluster, vfs.NewMem(), leader)
	require.Empty(t, taken.Unheard, "the restore needs no --without-coordinator")
	leader.Start()
	second, found, err := coordinator.Find(patient(t), p.ID)
	require.NoError(t, err)
	return found && second.Seq == givenUp.Seq
}

func TestKnownARestoreSignsWhatAProofGaveUpThoughItsCoordinatorRuns(t *testing.T) {
	simtest.Run(t, "neither", func(t *testing.T) {
		require.False(t, signsWhatWasGivenUp(t, false, false))
	})
	for name, packed := range map[string]bool{"the leader has packed it": true, "no mark reaches back": false} {
		simtest.Run(t, name, func(t *testing.T) {
			signed := signsWhatWasGivenUp(t, packed, !packed)
			knowntest.Fails(t, "given-up-verdict-restored", func(t require.TestingT) { require.False(t, signed) })
		})
	}
}
