package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/replica"
	"regioncheck/internal/pki/identity"
)

// grown returns a ledger that began with one replica and now has three, and a verdict of each time.
func grown(t *testing.T, whileAlone func(*ledgertest.Node)) (cluster *ledgertest.Cluster, early ledger.Saved, late ledger.Proposal) {
	t.Helper()
	cluster = ledgertest.Start(t, 1)
	c := cluster.Client()
	early = save(t, c, proposal(c, "north", "ann"))
	whileAlone(cluster.Nodes[0])
	for range 2 {
		n := cluster.NewNode()
		n.Start()
		require.NoError(t, c.AddMember(patient(t), n.Name, n.Addr))
		awaitVote(t, cluster, n)
	}
	late = proposal(c, "north", "bob")
	require.EqualValues(t, 2, save(t, c, late).Seq)
	ledgertest.PowerCut(100, cluster.Nodes...)
	return cluster, early, late
}

// requireNoSecondVerdict wants no answer at all: "expired" would deny the first verdict.
func requireNoSecondVerdict(t *testing.T, cluster *ledgertest.Cluster, p ledger.Proposal) {
	t.Helper()
	p.Body = []byte("another verdict")
	requireNoVerdict(t, cluster.NewClient(identity.Coordinator), p)
	for _, n := range cluster.Nodes[1:] {
		n.Start()
	}
	require.NotEqual(t, p.Body, save(t, cluster.Client(), p).Body)
	cluster.AwaitReady()
}

func TestOneOldDiskOfThreeDoesNotLeadAlone(t *testing.T) {
	simtest.Test(t, testOneOldDiskOfThreeDoesNotLeadAlone)
}

func testOneOldDiskOfThreeDoesNotLeadAlone(t *testing.T) {
	var rollBack func()
	cluster, _, late := grown(t, func(n *ledgertest.Node) { rollBack = copyDisks(n) })
	rollBack() // starts the first replica only
	requireNoSecondVerdict(t, cluster, late)
}

// 0.4.0 noted only the members, so they are all that a replica has just after the upgrade.
func TestTheNotedMembersKeepAnOldDiskFromLeadingAlone(t *testing.T) {
	simtest.Test(t, testTheNotedMembersKeepAnOldDiskFromLeadingAlone)
}

func testTheNotedMembersKeepAnOldDiskFromLeadingAlone(t *testing.T) {
	var rollBack func()
	cluster, _, late := grown(t, func(n *ledgertest.Node) { rollBack = copyDisks(n) })
	credentials := cluster.Nodes[0].Credentials
	require.NoError(t, errors.Join(credentials.Remove("/"+replica.ProgressFile), disklog.SyncDir(credentials, "/")))
	rollBack()
	requireNoSecondVerdict(t, cluster, late)
}

func TestOneFlippedBitOfThreeDoesNotLeadAlone(t *testing.T) {
	simtest.Test(t, testOneFlippedBitOfThreeDoesNotLeadAlone)
}

func testOneFlippedBitOfThreeDoesNotLeadAlone(t *testing.T) {
	cluster, early, late := grown(t, func(*ledgertest.Node) {})
	n := cluster.Nodes[0]
	require.Equal(t, 1, damage(t, n.Disk, ledgertest.Dir+"/log", early.Body))
	n.Start()
	requireNoSecondVerdict(t, cluster, late)
}

// forcedLoss: a dies, b and c go on and then die, b loses its disk, and a and b are forced.
func forcedLoss(t *testing.T, meanwhile func(*ledgertest.Cluster)) (cluster *ledgertest.Cluster, a, b, c *ledgertest.Node) {
	t.Helper()
	cluster = ledgertest.Start(t, 3)
	a, rest := cluster.Roles()
	b, c = rest[0], rest[1]
	a.Kill()
	meanwhile(cluster)
	time.Sleep(300 * time.Millisecond) // both have applied it
	c.Kill()
	b.Wipe()
	a.Start()
	b.Start()
	operator := cluster.NewClient(identity.Ledger)
	for _, n := range []*ledgertest.Node{a, b} {
		awaitProblem(cluster, n, "waiting to hear from "+c.Name)
	}
	cluster.Await(func() error { return operator.ForceRecovery(patient(t), []string{a.Name, b.Name}, nil) })
	cluster.AwaitReady()
	return cluster, a, b, c
}

// "If l3 later returns with verdicts that a force lost, it says so and takes no part".
func requireOnlyTheReturnerIsOut(t *testing.T, cluster *ledgertest.Cluster, a, b, c *ledgertest.Node) {
	t.Helper()
	client := cluster.Client()
	for range 10 {
		save(t, client, proposal(client, "north", "after the force"))
	}
	c.Start()
	awaitProblem(cluster, c, "forced recovery lost")
	save(t, client, proposal(client, "north", "after the return"))
	status, _ := client.Status(patient(t))
	assert.ErrorContains(t, c.Ready(), "forced recovery lost", "the returner takes part: %s", fmt.Sprintf("%+v", status))
	assert.NoError(t, a.Ready())
	assert.NoError(t, b.Ready())

	before, tape := audit(t, client), vfs.NewMem()
	taken, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	require.NotEqual(t, c.Name, taken.From)
	wipeAndStart(c)
	cluster.AwaitReady()
	a.Kill()
	require.Equal(t, before, audit(t, client))
}

func TestReturnerOfTheSameTermTakesNoPart(t *testing.T) {
	simtest.Test(t, testReturnerOfTheSameTermTakesNoPart)
}

func testReturnerOfTheSameTermTakesNoPart(t *testing.T) {
	cluster, a, b, c := forcedLoss(t, func(cluster *ledgertest.Cluster) {
		for range 3 {
			save(t, cluster.Client(), proposal(cluster.Client(), "north", "lost"))
		}
	})
	requireOnlyTheReturnerIsOut(t, cluster, a, b, c)
}

func TestReturnerOfAHigherTermTakesNoPart(t *testing.T) {
	simtest.Test(t, testReturnerOfAHigherTermTakesNoPart)
}

func testReturnerOfAHigherTermTakesNoPart(t *testing.T) {
	cluster, a, b, c := forcedLoss(t, func(cluster *ledgertest.Cluster) {
		for range 2 {
			save(t, cluster.Client(), proposal(cluster.Client(), "north", "lost"))
			n := cluster.Leader()
			n.Freeze()
			time.Sleep(1200 * time.Millisecond)
			n.Thaw()
		}
		save(t, cluster.Client(), proposal(cluster.Client(), "north", "lost"))
	})
	requireOnlyTheReturnerIsOut(t, cluster, a, b, c)
}

// A copy of the catalog that holds lost revisions must be replaced, or at least be sent the new ones.
func TestCatalogChangeAfterAForceReachesEveryCopy(t *testing.T) {
	simtest.Test(t, testCatalogChangeAfterAForceReachesEveryCopy)
}

func testCatalogChangeAfterAForceReachesEveryCopy(t *testing.T) {
	put := func(c *ledger.Client, key string) uint64 {
		rev, err := c.Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: key}}})
		require.NoError(t, err)
		return rev
	}
	var away *ledger.Client
	var seen uint64
	cluster, _, _, _ := forcedLoss(t, func(cluster *ledgertest.Cluster) {
		away = cluster.NewClient(identity.Coordinator)
		seen = put(away, "lost")
	})
	put(cluster.Client(), "revocation")
	changes, err := away.Changes(patient(t), seen, 0)
	require.NoError(t, err)
	require.NotEmpty(t, changes.Put, "the copy is told that it is current: %+v", changes)
}

// "If any replica's disk has survived, start that replica and bring the backup up to date from it first."
func TestBackupFromASurvivorHasWhatItsDiskHas(t *testing.T) {
	simtest.Test(t, testBackupFromASurvivorHasWhatItsDiskHas)
}

func testBackupFromASurvivorHasWhatItsDiskHas(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	c, tape := cluster.Client(), vfs.NewMem()
	survivor, lost := cluster.Roles()
	save(t, c, proposal(c, "north", "ann"))
	last := save(t, c, proposal(c, "north", "bob"))
	ledgertest.PowerCut(100, cluster.Nodes...)
	require.Equal(t, 1, damage(t, survivor.Snapshot(100), ledgertest.Dir+"/log", last.Body), "a copy of its disk shows that it has the verdict")
	for _, n := range lost {
		n.Wipe()
	}
	survivor.Start()
	awaitProblem(cluster, survivor, "waiting to hear")
	_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	restored, err := restore(t, tape, lost[0])
	require.NoError(t, err)
	require.EqualValues(t, 2, restored.Verdicts)
}

// No disk is old or damaged here: one is empty, and the power fails while it copies the log.
func TestAnEmptyDiskThatIsHalfCopiedDoesNotLeadAlone(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 1)
	c, first := cluster.Client(), cluster.Nodes[0]
	for range 200 {
		p := proposal(c, "south", "ann")
		p.Body = make([]byte, 60<<10)
		save(t, c, p)
	}
	for range 2 {
		n := cluster.NewNode()
		n.Start()
		require.NoError(t, c.AddMember(patient(t), n.Name, n.Addr))
		awaitVote(t, cluster, n)
	}
	late := proposal(c, "north", "bob")
	save(t, c, late)
	first.Wipe()
	var writes atomic.Int64
	slow := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.Contains(op.Path, "/log/") {
			writes.Add(1)
			time.Sleep(50 * time.Millisecond) // a slow disk, so that the copy can be interrupted
		}
		return nil
	})
	first.Fault.Store(&slow)
	first.Start()
	require.Eventually(t, func() bool { return writes.Load() >= 5 }, ledgertest.Patience, time.Millisecond)
	ledgertest.PowerCut(100, cluster.Nodes...)
	first.Fault.Store(nil)
	first.Start()
	requireNoSecondVerdict(t, cluster, late)
}

// A snapshot of the whole machine has an old note of the members too, so the replica does lead alone.
func TestOldMachineThatLedAloneStopsWhenItMeetsTheOthers(t *testing.T) {
	simtest.Test(t, testOldMachineThatLedAloneStopsWhenItMeetsTheOthers)
}

func testOldMachineThatLedAloneStopsWhenItMeetsTheOthers(t *testing.T) {
	var disk, credentials *vfs.MemFS
	cluster, _, late := grown(t, func(n *ledgertest.Node) {
		credentials, disk = n.Credentials.CrashClone(vfs.CrashCloneCfg{}), n.Snapshot(100)
	})
	cluster.Client().Close() // Its mark would stop the old machine at once.
	old, newcomer := cluster.Nodes[0], cluster.NewClient(identity.Coordinator)
	old.Disk, old.Credentials = disk, credentials
	old.Start()
	for range 20 {
		_, err := newcomer.Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: "alone"}}})
		require.NoError(t, err)
	}
	newcomer.Close() // Its mark would stop the others, as any request of its own would.
	for _, n := range cluster.Nodes[1:] {
		n.Start()
	}
	awaitProblem(cluster, old, "move its data folder aside")
	wipeAndStart(old)
	returned := cluster.NewClient(identity.Coordinator)
	returned.Require(cluster.Client().Mark())
	require.EqualValues(t, 2, save(t, returned, late).Seq)
}

// Its log is the shorter, so only the others can see the conflict. It must take their word on the members to hear of that.
func TestOldMachineThatLedAloneAndSavedNothingStopsToo(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		var putBack func()
		cluster, _, late := grown(t, func(n *ledgertest.Node) { putBack = copyMachines(n) })
		putBack()
		time.Sleep(5 * time.Second)
		for _, n := range cluster.Nodes[1:] {
			n.Start()
		}
		awaitProblem(cluster, cluster.Nodes[0], "move its data folder aside")
		wipeAndStart(cluster.Nodes[0])
		require.EqualValues(t, 2, save(t, cluster.Client(), late).Seq)
	})
}

func TestForceGivesNoSecondVerdictAndNoNumberTwice(t *testing.T) {
	simtest.Test(t, testForceGivesNoSecondVerdictAndNoNumberTwice)
}

func testForceGivesNoSecondVerdictAndNoNumberTwice(t *testing.T) {
	var p ledger.Proposal
	var lost ledger.Saved
	cluster, _, _, _ := forcedLoss(t, func(cluster *ledgertest.Cluster) {
		p = proposal(cluster.Client(), "north", "ann")
		lost = save(t, cluster.Client(), p)
	})
	c := cluster.Client()
	_, err := c.Save(patient(t), p)
	require.ErrorIs(t, err, ledger.ErrExpired)
	require.Greater(t, save(t, c, proposal(c, "north", "bob")).Seq, lost.Seq)
}

func TestReturnerThatAForceLostNothingOfJoinsUnaided(t *testing.T) {
	simtest.Test(t, testReturnerThatAForceLostNothingOfJoinsUnaided)
}

func testReturnerThatAForceLostNothingOfJoinsUnaided(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	dead, followers := cluster.Roles()
	c, restarted := cluster.Client(), followers[0]
	p := proposal(c, "north", "ann")
	saved, open := save(t, c, p), proposal(c, "north", "bob")
	ledgertest.PowerCut(100, dead, restarted)
	restarted.Start()
	awaitProblem(cluster, restarted, "waiting to hear from "+dead.Name)
	cluster.Await(func() error {
		return cluster.NewClient(identity.Ledger).ForceRecovery(patient(t), []string{restarted.Name}, nil)
	})
	_, err := c.Head(patient(t), "north")
	require.NoError(t, err)
	require.Equal(t, saved, save(t, c, p))
	_, err = c.Save(patient(t), open)
	require.ErrorIs(t, err, ledger.ErrExpired, "nobody can tell that the force lost no verdict of it")
	dead.Start()
	cluster.AwaitReady()
}

// Two replicas have a bad bit each, in different entries, and the third has neither entry.
func TestDamageIsRepairedFromAPeerThatIsDamagedElsewhere(t *testing.T) {
	t.Parallel()
	for name, entries := range map[string][2]int{"early": {0, 1}, "last": {8, 9}} {
		simtest.Run(t, name, func(t *testing.T) {
			cluster := ledgertest.Start(t, 3)
			c := cluster.Client()
			leader, followers := cluster.Roles()
			followers[1].Kill()
			var saved []ledger.Saved
			for range 10 {
				saved = append(saved, save(t, c, proposal(c, "north", "ann")))
			}
			ledgertest.PowerCut(100, leader, followers[0])
			for i, n := range []*ledgertest.Node{leader, followers[0]} {
				require.Equal(t, 1, damage(t, n.Disk, ledgertest.Dir+"/log", saved[entries[i]].Body))
			}
			for _, n := range cluster.Nodes {
				n.Start()
			}
			require.Equal(t, saved, audit(t, cluster.NewClient(identity.Coordinator)))
			require.Contains(t, leader.Log(), "repaired damage")
		})
	}
}

func TestDamageWithNoGoodCopyStopsTheLedgerUntilItIsForced(t *testing.T) {
	simtest.Test(t, testDamageWithNoGoodCopyStopsTheLedgerUntilItIsForced)
}

func testDamageWithNoGoodCopyStopsTheLedgerUntilItIsForced(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	leader, followers := cluster.Roles()
	c, damaged := cluster.Client(), []*ledgertest.Node{leader, followers[0]}
	kept := save(t, c, proposal(c, "north", "ann"))
	followers[1].Kill()
	p := proposal(c, "north", "bob")
	save(t, c, p)
	ledgertest.PowerCut(100, damaged...)
	for _, n := range damaged {
		require.Equal(t, 1, damage(t, n.Disk, ledgertest.Dir+"/log", p.Body))
	}
	for _, n := range cluster.Nodes {
		n.Start()
	}
	requireNoVerdict(t, cluster.NewClient(identity.Coordinator), p)
	for _, n := range damaged {
		awaitProblem(cluster, n, "no replica has supplied a copy")
	}
	operator := cluster.NewClient(identity.Ledger)
	require.NoError(t, operator.ForceRecovery(patient(t), []string{damaged[0].Name, damaged[1].Name}, nil))
	require.Equal(t, []ledger.Saved{kept}, audit(t, c))
}

// The old ledger has a majority without the restored replica, and has held more elections.
func TestOldLedgerThatReturnsAfterARestoreIsNotFollowed(t *testing.T) {
	simtest.Test(t, testOldLedgerThatReturnsAfterARestoreIsNotFollowed)
}

func testOldLedgerThatReturnsAfterARestoreIsNotFollowed(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	c, old, tape := cluster.Client(), slices.Clone(cluster.Nodes), vfs.NewMem()
	restored := cluster.NewNode()
	require.NoError(t, c.AddMember(patient(t), "ledger-5", cluster.NewNode().Addr))
	_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	for range 4 {
		leader := cluster.Leader()
		leader.Stop()
		leader.Start()
		cluster.AwaitReady()
	}
	ledgertest.PowerCut(100, old...)
	_, err = restore(t, tape, restored)
	require.NoError(t, err)
	restored.Start()
	cluster.Await(restored.Ready)
	running := cluster.NewClient(identity.Coordinator)
	p := proposal(running, "north", "ann")
	first := save(t, running, p)

	for _, n := range old {
		n.Start()
	}
	cluster.Await(old[0].Ready)
	newcomer := cluster.NewClient(identity.Coordinator)
	cluster.Await(func() error {
		status, err := newcomer.Status(patient(t))
		if !slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return strings.Contains(m.Problem, "each claim to lead") }) {
			return fmt.Errorf("two leaders are no problem in %+v: %w", status, err)
		}
		return nil
	})
	require.Equal(t, first, save(t, newcomer, p))

	// With the restored ledger out of reach, the first request of a client that knows it stops the old leader.
	restored.Kill()
	requireRefusal(t, running, p)
	cluster.Await(func() error {
		if !slices.ContainsFunc(old, func(n *ledgertest.Node) bool { return strings.Contains(n.Log(), "has been replaced") }) {
			return errors.New("the old ledger goes on")
		}
		return nil
	})
}

func TestClientFollowsNoOldLeaderWhileTheRestoredLedgerHasNone(t *testing.T) {
	simtest.Test(t, testClientFollowsNoOldLeaderWhileTheRestoredLedgerHasNone)
}

func testClientFollowsNoOldLeaderWhileTheRestoredLedgerHasNone(t *testing.T) {
	cluster := ledgertest.Start(t, 1)
	c, old, tape := cluster.Client(), cluster.Nodes[0], vfs.NewMem()
	restored, second := cluster.NewNode(), cluster.NewNode()
	_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	old.Kill()
	_, err = restore(t, tape, restored)
	require.NoError(t, err)
	restored.Start()
	second.Start()
	operator := cluster.NewClient(identity.Coordinator)
	require.NoError(t, operator.AddMember(patient(t), second.Name, second.Addr))
	cluster.Await(func() error {
		status, err := operator.Status(patient(t))
		if len(status.Members) < 2 || slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return m.Learner || !m.Up }) {
			return fmt.Errorf("there is one voter in %+v: %w", status, err)
		}
		return nil
	})
	ledgertest.PowerCut(100, restored, second)
	restored.Start()
	awaitProblem(cluster, restored, "waiting to hear")
	newcomer := cluster.NewClient(identity.Coordinator)
	_, err = newcomer.Status(patient(t))
	require.NoError(t, err)
	old.Start()
	cluster.Await(old.Ready)
	requireNoVerdict(t, newcomer, proposal(c, "north", "ann"))
}

func TestOldReplicasStopWhenTheyHearTheRestoredLeader(t *testing.T) {
	simtest.Test(t, testOldReplicasStopWhenTheyHearTheRestoredLeader)
}

func testOldReplicasStopWhenTheyHearTheRestoredLeader(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	tape, restored := vfs.NewMem(), cluster.Nodes[0]
	_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	restored.Wipe()
	_, err = restore(t, tape, restored)
	require.NoError(t, err)
	restored.Start()
	for _, n := range cluster.Nodes[1:] {
		awaitProblem(cluster, n, "has been replaced")
	}
	require.NoError(t, restored.Ready())

	// While only they answer, their ledger does not pass for the real one.
	restored.Kill()
	_, err = backup.Take(t.Context(), cluster.NewClient(identity.Ledger), vfs.NewMem(), "/backup", nil, quietly)
	require.ErrorIs(t, err, backup.ErrShutOut)
	taken, err := backup.TakeShutOut(t.Context(), cluster.NewClient(identity.Ledger), vfs.NewMem(), "/backup", nil, quietly)
	require.NoError(t, err)
	require.NotZero(t, taken.Entries)
}

// backUpStranded kills a ledger, and backs up its leader with one verdict that nobody else has. A coordinator can confirm
// all the rest. A change of leader can commit an entry that it cannot, which a force drops, so then it starts again.
func backUpStranded(t *testing.T) (cluster *ledgertest.Cluster, leader *ledgertest.Node, tape *vfs.MemFS) {
	t.Helper()
	for round := 1; ; round++ {
		require.LessOrEqual(t, round, 5, "each backup had entries that no coordinator knew of")
		cluster, tape = ledgertest.Start(t, 3), vfs.NewMem()
		c, operator := cluster.Client(), cluster.NewClient(identity.Ledger)
		committed, err := operator.Applied(patient(t))
		require.NoError(t, err)
		_, err = c.Head(patient(t), "north")
		require.NoError(t, err)
		p := proposal(c, "north", "never returned")
		leader = cluster.Leader()
		ledgertest.PowerCut(100, allBut(cluster, leader)...)
		_, err = c.Save(within(t, 200*time.Millisecond), p)
		require.Error(t, err)
		taken, err := backup.Take(t.Context(), operator, tape, "/backup", nil, quietly)
		require.NoError(t, err)
		if leader.Kill(); taken.Entries == committed+uint64(taken.Unconfirmed) {
			return cluster, leader, tape
		}
	}
}

func allBut(cluster *ledgertest.Cluster, one *ledgertest.Node) []*ledgertest.Node {
	return slices.DeleteFunc(slices.Clone(cluster.Nodes), func(n *ledgertest.Node) bool { return n == one })
}

// What a backup took without a leader may be replaced when the ledger goes on.
func TestBackupGoesOnAfterItsUnconfirmedEntriesAreReplaced(t *testing.T) {
	simtest.Test(t, testBackupGoesOnAfterItsUnconfirmedEntriesAreReplaced)
}

func testBackupGoesOnAfterItsUnconfirmedEntriesAreReplaced(t *testing.T) {
	cluster, leader, tape := backUpStranded(t)
	c, operator, followers := cluster.Client(), cluster.NewClient(identity.Ledger), allBut(cluster, leader)
	for _, n := range followers {
		n.Start()
		awaitProblem(cluster, n, "waiting to hear")
	}
	cluster.Await(func() error {
		return operator.ForceRecovery(patient(t), []string{followers[0].Name, followers[1].Name}, nil)
	})
	_, err := c.Head(patient(t), "north")
	require.NoError(t, err)
	for range 2 {
		save(t, c, proposal(c, "north", "ann"))
	}
	_, err = backup.Take(t.Context(), operator, tape, "/backup", nil, quietly)
	require.NoError(t, err)
	leader.Wipe()
	restored, err := restore(t, tape, leader)
	require.NoError(t, err)
	require.EqualValues(t, 2, restored.Verdicts)
}
