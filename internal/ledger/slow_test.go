package ledger_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
)

// These tests run in fake time, so their waits are the design's and not the machine's.

func slowSyncs(n *ledgertest.Node, by time.Duration) {
	n.Fault.Store(new(errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "/log/") {
			time.Sleep(by)
		}
		return nil
	})))
}

// longestSave starts a save every 30 ms for a while, and returns the longest that one took.
func longestSave(t *testing.T, cluster *ledgertest.Cluster, during time.Duration) (longest time.Duration) {
	t.Helper()
	var saves sync.WaitGroup
	var mu sync.Mutex
	c := cluster.Client()
	for end := time.Now().Add(during); time.Now().Before(end); time.Sleep(30 * time.Millisecond) {
		saves.Go(func() {
			began := time.Now()
			_, err := c.Save(patient(t), proposal(c, "north", "ann"))
			assert.NoError(t, err)
			mu.Lock()
			defer mu.Unlock()
			longest = max(longest, time.Since(began))
		})
	}
	saves.Wait()
	t.Log("the longest save took", longest)
	return longest
}

func leadersSoFar(cluster *ledgertest.Cluster) (leaders int) {
	for _, n := range cluster.Nodes {
		leaders += strings.Count(n.Log(), "became the leader")
	}
	return leaders
}

func latestLeadersTerm(t *testing.T, n *ledgertest.Node) (term int) {
	t.Helper()
	const line = `"became the leader" term=`
	log := n.Log()
	_, err := fmt.Sscanf(log[strings.LastIndex(log, line):], line+"%d", &term)
	require.NoError(t, err)
	return term
}

func TestSavesGoRoundALeaderThatIsHeardButNotReached(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		longestSave(t, cluster, time.Second)
		deaf := cluster.Leader()
		deaf.Deafen(true)
		defer deaf.Deafen(false)
		assert.Less(t, longestSave(t, cluster, 2*time.Second), 500*time.Millisecond)
		assert.NotSame(t, deaf, cluster.Leader())
	})
}

func TestEachLeaderWhoseDiskTurnsSlowHandsOverInTime(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		for range 5 { // more than make placement wary
			longestSave(t, cluster, 2*time.Second)
			leader := cluster.Leader()
			slowSyncs(leader, 300*time.Millisecond)
			assert.Less(t, longestSave(t, cluster, time.Second), 700*time.Millisecond)
			require.NotSame(t, leader, cluster.Leader())
			slowSyncs(leader, 0)
		}
	})
}

func TestTheLeadStaysWhenEveryDiskIsSlow(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		for _, n := range cluster.Nodes {
			slowSyncs(n, 500*time.Millisecond)
		}
		slowSyncs(cluster.Leader(), 900*time.Millisecond)
		before := leadersSoFar(cluster)
		assert.Less(t, longestSave(t, cluster, 10*time.Second), 2*time.Second)
		assert.Equal(t, before, leadersSoFar(cluster))
	})
}

func TestOneLongWriteMovesNoLeadAmongSlowDisks(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		const write = 300 * time.Millisecond
		cluster := ledgertest.Start(t, 3)
		longestSave(t, cluster, 3*time.Second)
		leader, before := cluster.Leader(), leadersSoFar(cluster)
		for _, n := range cluster.Nodes {
			slowSyncs(n, write)
		}
		longestSave(t, cluster, 2*time.Second)
		slowSyncs(leader, 5*write)
		time.AfterFunc(write, func() { slowSyncs(leader, write) })
		longestSave(t, cluster, 4*time.Second)
		assert.Equal(t, before, leadersSoFar(cluster))
	})
}

func TestSlowDisksElectALeaderAtTheFirstTry(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		const write = 700 * time.Millisecond
		cluster := ledgertest.Start(t, 3)
		leader, followers := cluster.Roles()
		for _, n := range followers {
			n.Fault.Store(new(errorfs.InjectorFunc(func(op errorfs.Op) error {
				if (op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync) && (strings.Contains(op.Path, "/log/") || strings.Contains(op.Path, "/state")) {
					time.Sleep(write)
				}
				return nil
			})))
		}
		longestSave(t, cluster, 2*time.Second)
		term := latestLeadersTerm(t, leader)
		leader.Kill()
		// Two votes, the leader's first entry and the save are synced in turn. Little else may take time.
		assert.Less(t, longestSave(t, cluster, time.Second), 4*write+50*time.Millisecond)
		assert.Equal(t, term+1, latestLeadersTerm(t, cluster.Leader()))
	})
}

// This is what a spare is called for: see takesNoPart in worker/admin.
func TestAReplicaWhoseDiskHangsSaysThatItTakesNoPart(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		c := cluster.Client()
		leader, followers := cluster.Roles()
		members := func() map[string]ledger.Member {
			status, err := c.Status(patient(t))
			require.NoError(t, err)
			byName := map[string]ledger.Member{}
			for _, m := range status.Members {
				byName[m.Name] = m
			}
			return byName
		}
		slowSyncs(followers[0], 2*time.Minute)
		save(t, c, proposal(c, "north", "ann"))
		time.Sleep(time.Minute)
		hung := members()[followers[0].Name]
		require.Contains(t, hung.Problem, "the disk hangs")
		require.True(t, hung.Recovering)
		require.Contains(t, members()[leader.Name].Behind, hung.Name)

		followers[0].Fault.Store(nil)
		time.Sleep(2 * time.Minute)
		require.Empty(t, members()[hung.Name].Problem)
	})
}

// A frozen leader pauses saves for up to 350 ms.
func TestTwoSlowDisksOfFiveCostNoMoreThanAFrozenLeader(t *testing.T) {
	for other, slow := range []time.Duration{2 * time.Second, 300 * time.Millisecond, 2 * time.Second, 300 * time.Millisecond} {
		t.Run(fmt.Sprint("follower ", other), func(t *testing.T) {
			simtest.Test(t, func(t *testing.T) {
				cluster := ledgertest.Start(t, 5)
				longestSave(t, cluster, 3*time.Second)
				leader, followers := cluster.Roles()
				slowSyncs(leader, slow)
				slowSyncs(followers[other], slow)
				assert.Less(t, longestSave(t, cluster, 3*time.Second), 350*time.Millisecond)
			})
		})
	}
}

func TestEquallySlowDisksCostNoElection(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		elections := func(write time.Duration) int {
			for _, n := range cluster.Nodes {
				slowSyncs(n, write)
			}
			before := leadersSoFar(cluster)
			longestSave(t, cluster, 10*time.Second)
			return leadersSoFar(cluster) - before
		}
		require.Zero(t, elections(500*time.Millisecond))
		require.Zero(t, elections(time.Second))
	})
}
