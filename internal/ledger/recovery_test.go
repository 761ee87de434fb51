package ledger_test

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/redaction"
)

// A runbook brings a ledger back from a survivor and a replica with an empty disk, both stopped. The third is dead.
type runbook func(t *testing.T, cluster *ledgertest.Cluster, survivor, emptied *ledgertest.Node)

func force(t *testing.T, cluster *ledgertest.Cluster, survivor, emptied *ledgertest.Node) {
	t.Helper()
	survivor.Start()
	emptied.Start()
	operator := cluster.NewClient(identity.Ledger)
	awaitProblem(cluster, emptied, "waiting to hear")
	cluster.Await(func() error { return operator.ForceRecovery(patient(t), []string{emptied.Name, survivor.Name}, nil) })
	cluster.AwaitReady()
}

func restoreFromSurvivor(t *testing.T, cluster *ledgertest.Cluster, survivor, _ *ledgertest.Node) {
	t.Helper()
	survivor.Start()
	awaitProblem(cluster, survivor, "waiting to hear")
	tape := vfs.NewMem()
	_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	survivor.Wipe()
	_, err = restore(t, tape, survivor)
	require.NoError(t, err)
	survivor.Start()
	cluster.AwaitReady()
}

func eachRunbook(t *testing.T, story func(*testing.T, *ledgertest.Cluster, runbook)) {
	t.Helper()
	for name, follow := range map[string]runbook{"force": force, "restore": restoreFromSurvivor} {
		simtest.Run(t, name, func(t *testing.T) {
			story(t, startPacking(t, 3, nil), follow)
		})
	}
}

// setAside returns what the catalog holds of north's verdicts that are set aside.
func setAside(t *testing.T, c *ledger.Client) (values []string) {
	t.Helper()
	rows, err := c.Scan(patient(t), ledger.Range{From: "setaside/north/", To: "setaside/north/" + ledger.LastKey})
	require.NoError(t, err)
	for _, row := range rows.Entries {
		values = append(values, string(row.Value))
	}
	return values
}

// strand cuts the leader off with a client, and kills both once it has written what the client sends. The others go on.
func strand(t *testing.T, cluster *ledgertest.Cluster, c *ledger.Client, proposals []ledger.Proposal, txns ...ledger.Txn) (old *ledgertest.Node, others []*ledgertest.Node) {
	t.Helper()
	old, others = cluster.Roles()
	for _, n := range others {
		n.Freeze()
		defer n.Thaw()
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() { c.SaveAll(t.Context(), proposals) })
	sent := [][]byte{proposals[0].Body}
	for _, txn := range txns {
		sending.Go(func() { _, _ = c.Txn(t.Context(), txn) })
		sent = append(sent, txn.Put[0].Value)
	}
	require.Eventually(t, func() bool {
		stored := packtest.Stored{}.AddFolder(t, old.Snapshot(100), ledgertest.Dir+"/log")
		return !slices.ContainsFunc(sent, func(data []byte) bool { return len(stored.Holding(data)) == 0 })
	}, ledgertest.Patience, 10*time.Millisecond)
	old.Kill()
	c.Close()
	return old, others
}

func TestAnOldLeadersUncommittedEntriesAreNeverSigned(t *testing.T) {
	t.Parallel()
	eachRunbook(t, func(t *testing.T, cluster *ledgertest.Cluster, follow runbook) {
		t.Helper()
		c, cutOff := cluster.Client(), cluster.NewClient(identity.Coordinator)
		kept := save(t, cutOff, proposal(c, "north", "cy"))
		rev, err := cutOff.Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: "key", Value: []byte("good")}}})
		require.NoError(t, err)
		erasure, err := (&ledger.Removal{ID: rand.Text(), Tenant: "north", Subject: entry.SubjectHash("north", "cy"), UpTo: kept.Seq}).KV()
		require.NoError(t, err)
		twice := []ledger.Proposal{proposal(c, "north", "ann"), proposal(c, "north", forgotten)}
		old, others := strand(t, cluster, cutOff, twice,
			ledger.Txn{Put: []ledger.KV{erasure}},
			ledger.Txn{If: []ledger.Cond{{Key: "key", Rev: rev}}, Put: []ledger.KV{{Key: "key", Value: []byte("revoked")}}})
		for _, p := range twice {
			p.Body = []byte("another verdict")
			require.Equal(t, p.Body, save(t, c, p).Body)
		}
		others[0].Kill()
		others[1].Wipe()
		follow(t, cluster, old, others[1])

		all := audit(t, c)
		require.Len(t, all, 1, "a challenge has a second verdict")
		require.True(t, redaction.Is(all[0].Body), "the unconfirmed erasure applies")
		rows, err := c.Scan(patient(t), ledger.Range{From: "key", To: "kez"})
		require.NoError(t, err)
		require.Equal(t, "revoked", string(rows.Entries[0].Value))
		aside := setAside(t, c)
		require.Len(t, aside, 2)
		for _, p := range twice {
			_, err := c.Save(patient(t), p)
			require.ErrorIs(t, err, ledger.ErrExpired)
			require.Contains(t, fmt.Sprint(aside), base64.StdEncoding.EncodeToString(p.Body))
		}

		// They outlast packing, go with their subject, and expire with the first later verdict.
		outgrow(t, cluster)
		remove(t, c, forgotten)
		remove(t, c, "")
		require.Len(t, setAside(t, c), 1)
		cluster.Await(func() error {
			stored := packtest.Stored{}.AddFolder(t, old.Disk, "/")
			for _, data := range []string{forgotten, string(twice[1].Body), base64.StdEncoding.EncodeToString(twice[1].Body)} {
				if files := stored.Holding([]byte(data)); len(files) > 0 {
					return fmt.Errorf("%q is still in %v", data, files)
				}
			}
			return nil
		})
		save(t, c, proposal(c, "north", "bob"))
		remove(t, c, "")
		require.Empty(t, setAside(t, c))
	})
}

func TestOnlyARunningCoordinatorConfirmsTheLastVerdict(t *testing.T) {
	t.Parallel()
	for _, running := range []bool{true, false} {
		eachRunbook(t, func(t *testing.T, cluster *ledgertest.Cluster, follow runbook) {
			t.Helper()
			c := cluster.NewClient(identity.Coordinator)
			survivor, others := cluster.Roles()
			last := save(t, c, proposal(c, "north", "ann"))
			ledgertest.PowerCut(100, cluster.Nodes...)
			survivor.ForgetCommit()
			others[1].ForgetCommit()
			if others[1].Wipe(); !running {
				c.Close()
			}
			follow(t, cluster, survivor, others[1])
			if c = cluster.Client(); running {
				require.Equal(t, []ledger.Saved{last}, audit(t, c))
			} else {
				require.Equal(t, []int{0, 1}, []int{len(audit(t, c)), len(setAside(t, c))})
			}
		})
	}
}

func requireErased(t *testing.T, c *ledger.Client, want int) {
	t.Helper()
	require.Len(t, slices.DeleteFunc(audit(t, c), func(s ledger.Saved) bool { return !redaction.Is(s.Body) }), want)
}

// eraseWithout erases 20 subjects while one replica is down. The others then lose their disks, and keep their lists.
func eraseWithout(t *testing.T, cluster *ledgertest.Cluster) (behind, leader, follower *ledgertest.Node) {
	t.Helper()
	c, followers := cluster.Client(), cluster.Followers()
	for i := range 20 {
		save(t, c, proposal(c, "north", fmt.Sprint("leaver ", i)))
	}
	outgrow(t, cluster)
	followers[0].Kill()
	for i := range 20 {
		remove(t, c, fmt.Sprint("leaver ", i))
	}
	leader, rest := cluster.Roles()
	leader.Wipe()
	rest[0].Wipe()
	return followers[0], leader, rest[0]
}

func TestAForceAppliesEveryListBeforeItServes(t *testing.T) {
	simtest.Test(t, testAForceAppliesEveryListBeforeItServes)
}

func testAForceAppliesEveryListBeforeItServes(t *testing.T) {
	cluster := startPacking(t, 3, nil)
	behind, leader, _ := eraseWithout(t, cluster)
	// A force returns some time after the ledger has begun to serve, so one reader is waiting by then.
	waiting, read := cluster.NewClient(identity.Coordinator), make(chan error, 1)
	var first ledger.Page
	go func() {
		var err error
		first, err = waiting.Read(patient(t), ledger.Query{Tenant: "north"})
		read <- err
	}()
	force(t, cluster, behind, leader)
	require.NoError(t, <-read)
	require.NotEmpty(t, first.Saved)
	require.False(t, slices.ContainsFunc(first.Saved, func(s ledger.Saved) bool { return !redaction.Is(s.Body) }))
	requireErased(t, cluster.Client(), 20)
}

func TestAForceDoesNotTakeADamagedListForAnEmptyOne(t *testing.T) {
	simtest.Test(t, testAForceDoesNotTakeADamagedListForAnEmptyOne)
}

func testAForceDoesNotTakeADamagedListForAnEmptyOne(t *testing.T) {
	cluster := startPacking(t, 3, nil)
	behind, leader, _ := eraseWithout(t, cluster)
	whole, err := store.ReadNote(leader.Credentials, "/"+store.NoteFile)
	require.NoError(t, err)
	for _, path := range []string{"/" + store.NoteFile, "/" + store.NoteFile + ".1.aside"} {
		require.NoError(t, disklog.WriteFile(leader.Credentials, path, []byte("damaged\n")))
	}
	behind.Start()
	leader.Start()
	operator := cluster.NewClient(identity.Ledger)
	for _, path := range []string{"/" + store.NoteFile, "/" + store.NoteFile + ".1.aside"} {
		awaitProblem(cluster, leader, "waiting to hear from")
		require.ErrorContains(t, operator.ForceRecovery(patient(t), []string{behind.Name, leader.Name}, nil), path+": it is damaged")
		require.NoError(t, leader.Credentials.Remove(path))
		require.NoError(t, whole.Write(leader.Credentials, "/"+store.NoteFile))
	}
	behind.Kill()
	leader.Kill()
	force(t, cluster, behind, leader)
	requireErased(t, cluster.Client(), 20)
}

func TestAReplicaThatReturnsBringsTheErasuresOnItsList(t *testing.T) {
	t.Parallel()
	eachRunbook(t, func(t *testing.T, cluster *ledgertest.Cluster, follow runbook) {
		t.Helper()
		behind, returner, follower := eraseWithout(t, cluster)
		follower.Credentials = vfs.NewCrashableMem()
		follow(t, cluster, behind, follower)
		c := cluster.Client()
		later := save(t, c, proposal(c, "north", "leaver 1"))
		requireErased(t, c, 0)
		returner.Start()
		require.NoError(t, c.AddMember(patient(t), returner.Name, returner.Addr))
		cluster.Await(func() error {
			if !redaction.Is(audit(t, c)[0].Body) {
				return errors.New("the erasures are undone")
			}
			return nil
		})
		requireErased(t, c, 20)
		require.Equal(t, later, audit(t, c)[20])
	})
}

// The runbook brings the backup up to date from any survivor.
func TestABackupThatIsAheadOfTheSurvivorIsKept(t *testing.T) {
	simtest.Test(t, testABackupThatIsAheadOfTheSurvivorIsKept)
}

func testABackupThatIsAheadOfTheSurvivorIsKept(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	c, tape := cluster.Client(), vfs.NewMem()
	leader, followers := cluster.Roles()
	take := func() (backup.Taken, error) {
		return backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
	}
	save(t, c, proposal(c, "north", "ann"))
	outlasted := followers[0]
	awaitApplied(t, cluster, outlasted)
	outlasted.Stop()
	for range 10 {
		save(t, c, proposal(c, "north", "bob"))
	}
	before, err := take()
	require.NoError(t, err)
	ledgertest.PowerCut(100, leader, followers[1])
	outlasted.Start()
	awaitProblem(cluster, outlasted, "waiting to hear")
	after, err := take()
	require.NoError(t, err)
	require.Equal(t, before.Entries, after.Entries)

	// It is not taken for a backup of a shorter ledger that a force has made since.
	outlasted.Stop()
	followers[1].Wipe()
	force(t, cluster, outlasted, followers[1])
	for range 2 {
		save(t, c, proposal(c, "north", "cy"))
	}
	awaitApplied(t, cluster, outlasted)
	ledgertest.PowerCut(100, outlasted, followers[1])
	outlasted.Start()
	awaitProblem(cluster, outlasted, "waiting to hear")
	_, err = take()
	require.ErrorContains(t, err, "another ledger")
}

func awaitApplied(t *testing.T, cluster *ledgertest.Cluster, n *ledgertest.Node) {
	t.Helper()
	c := cluster.NewClient(identity.Ledger)
	index, err := c.Applied(patient(t))
	require.NoError(t, err)
	cluster.Await(func() error {
		status, err := c.Status(patient(t))
		if !slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return m.Name == n.Name && m.Applied >= index }) {
			return errors.Join(errors.New("it is behind"), err)
		}
		return nil
	})
}

// A replica has only half a second to say how it is.
func TestABackupAndAForceWaitForASurvivorThatIsSlowToAnswer(t *testing.T) {
	simtest.Test(t, testABackupAndAForceWaitForASurvivorThatIsSlowToAnswer)
}

func testABackupAndAForceWaitForASurvivorThatIsSlowToAnswer(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	operator, survivor := cluster.NewClient(identity.Ledger), cluster.Leader()
	_, err := operator.Applied(patient(t))
	require.NoError(t, err)
	for _, n := range allBut(cluster, survivor) {
		n.Kill()
	}
	survivor.Hide(true)
	err = operator.ForceRecovery(patient(t), []string{survivor.Name}, nil)
	require.ErrorContains(t, err, "does not answer", "it has not been given the others' erasures")

	time.AfterFunc(time.Second, func() { survivor.Hide(false) })
	status, err := operator.AwaitMarks(patient(t))
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return m.Up }))
}

func TestAForceWaitsForANamedReplicaThatIsSlowerThanAnother(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	dead, slow := cluster.Nodes[0], cluster.Nodes[1]
	dead.Kill()
	slow.Kill()
	slow.Start()
	awaitProblem(cluster, slow, "waiting to hear from "+dead.Name)
	operator := cluster.NewClient(identity.Ledger)
	require.Eventually(t, func() bool {
		status, err := operator.Status(patient(t))
		return err == nil && status.Members[1].Up && status.Members[2].Up
	}, ledgertest.Patience, 10*time.Millisecond)
	slow.Delay(300 * time.Millisecond)
	forced := make(chan error, 1)
	go func() { forced <- operator.ForceRecovery(t.Context(), []string{slow.Name}, nil) }()
	require.Eventually(t, func() bool { return strings.Contains(slow.Log(), "recovery forced") }, ledgertest.Patience, 10*time.Millisecond)
	slow.Delay(0) // Elections are not made for such a round trip.
	require.NoError(t, <-forced)
}
