package node_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/admin"
)

// A spared is a cluster of three replicas and some spares, which it calls on after 20 s. Its test must have a process of its own.
type spared struct {
	*cluster
	replicas *ledger.Client
}

func startSpared(t *testing.T, spares ...string) *spared {
	t.Helper()
	admin.DeadAfter = 20 * time.Second
	c := start(t, 3, 2, 0)
	for _, name := range spares {
		c.join(name, c.must("replica", "add", name, "--spare", "--address", c.host()+":17400"))
	}
	c.awaitHealth()
	id, state := c.credentialsOf("l1")
	s := &spared{cluster: c, replicas: ledger.NewClient(id, []string{state.Spec.Address})}
	t.Cleanup(func() { s.replicas.Close() })
	return s
}

func (s *spared) awaitMembers(wanted func(voters, learners []string) bool) {
	s.t.Helper()
	require.Eventually(s.t, func() bool {
		status, err := s.replicas.Status(s.t.Context())
		var voters, learners []string
		for _, m := range status.Members {
			if m.Learner {
				learners = append(learners, m.Name)
			} else if !m.Suspended {
				voters = append(voters, m.Name)
			}
		}
		return err == nil && wanted(voters, learners)
	}, time.Minute, 50*time.Millisecond)
}

func (s *spared) awaitOnly(names ...string) {
	s.t.Helper()
	s.awaitMembers(func(voters, learners []string) bool { return slices.Equal(voters, names) && len(learners) == 0 })
}

// stopAsLearner stops a spare once it is called on. Its link is slow until then, so that it has no time to get its vote.
func (s *spared) stopAsLearner(name string) {
	s.t.Helper()
	heal := s.shape(name, simtest.Link{Delay: 80 * time.Millisecond})
	s.awaitMembers(func(_, learners []string) bool { return slices.Contains(learners, name) })
	s.stop(name)
	heal()
}

func TestASpareMakesNothingWorse(t *testing.T) {
	t.Parallel()
	simtest.Run(t, "it dies as it gets its vote", func(t *testing.T) {
		s := startSpared(t, "s1")
		s.stop("l3")
		s.awaitMembers(func(voters, _ []string) bool { return slices.Contains(voters, "s1") })
		s.stop("s1")
		time.Sleep(2 * time.Second)
		s.await("tenants", "add", "later")
	})
	simtest.Run(t, "it dies as it copies, and there is another", func(t *testing.T) {
		s := startSpared(t, "s1", "s2")
		s.stop("l3")
		s.stopAsLearner("s1")
		s.awaitOnly("l1", "l2", "s2")
	})
	simtest.Run(t, "it dies as it copies, and the replica returns", func(t *testing.T) {
		s := startSpared(t, "s1")
		s.stop("l3")
		s.stopAsLearner("s1")
		s.run("l3")
		returned := time.Now()
		s.awaitMembers(func(voters, _ []string) bool { return slices.Contains(voters, "l3") })
		require.Less(t, time.Since(returned), 2*time.Second, "it is let back at once")
		s.awaitOnly("l1", "l2", "l3")
	})
}

func TestAnErasureIsNotPurgedUntilASpareThatWasStoodDownIsEmpty(t *testing.T) {
	t.Parallel()
	simtest.Run(t, "in fake time", func(t *testing.T) {
		s := startSpared(t, "s1")
		s.stop("l3")
		s.stopAsLearner("s1")
		s.run("l3")
		s.awaitOnly("l1", "l2", "l3")
		var erasure api.Erasure
		require.NoError(t, json.Unmarshal([]byte(s.must("audit", "erase", "--yes", "--subject", "alice", "--tenant", tenant, "--json")), &erasure))
		time.Sleep(30 * time.Second)
		code, stdout, _ := s.command("audit", "erasure", erasure.ID, "--tenant", tenant)
		require.NotZero(t, code, stdout)

		s.run("s1")
		s.await("audit", "erasure", erasure.ID, "--tenant", tenant)
		s.awaitHealth()
		s.stop("l3")
		s.awaitOnly("l1", "l2", "s1")
	})
}

func TestASpareReplacesAReplicaWhoseDiskIsDead(t *testing.T) {
	t.Parallel()
	simtest.Run(t, "in fake time", func(t *testing.T) {
		s := startSpared(t, "s1")
		s.stop("l3")
		unreadable := filepath.Join(s.data("l3"), "state")
		require.NoError(t, os.Remove(unreadable))
		require.NoError(t, os.Mkdir(unreadable, 0o700))
		s.run("l3")
		s.awaitOnly("l1", "l2", "s1")
	})
}
