package node_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/worker/admin"
)

// copyMachine copies a stopped node's folders, and returns the function that puts them back.
func (c *cluster) copyMachine(name string) (putBack func()) {
	kept, folders := c.t.TempDir(), map[string]string{"data": c.data(name), "credentials": c.Credentials(name)}
	for part, folder := range folders {
		require.NoError(c.t, os.MkdirAll(folder, 0o700)) // A verifier has no data.
		require.NoError(c.t, os.CopyFS(filepath.Join(kept, part), os.DirFS(folder)))
	}
	return func() {
		for part, folder := range folders {
			require.NoError(c.t, os.RemoveAll(folder))
			require.NoError(c.t, os.Rename(filepath.Join(kept, part), folder))
			require.NoError(c.t, filepath.WalkDir(folder, func(path string, _ os.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
		}
	}
}

func TestChecksOutlastRestartsBesideADeadReplica(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		simtest.Run(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			simtest.Current().Seed(seed)
			random, replicas := rand.New(rand.NewPCG(seed, 1)), 3+2*int(seed%2)
			c := start(t, replicas, 3, 5)
			finish := c.load()
			dead := []string{"l1", "l2"}[:replicas/2]
			for _, name := range dead {
				c.stop(name)
			}
			for range 2 {
				c.stop("c3")
				c.run("c3")
				c.await("tenants", "list", "--url", c.URLs[2])
				time.Sleep(time.Second)
				name := fmt.Sprint("l", replicas-random.IntN(replicas/2+1))
				c.stop(name)
				time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
				c.run(name)
				c.confirm()
			}
			finish()
		})
	}
}

func TestAMachineThatIsPutBackBesideADeadReplicaCostsNoVerdict(t *testing.T) {
	t.Parallel()
	simtest.Run(t, "in fake time", func(t *testing.T) {
		c := start(t, 3, 2, 5)
		c.stop("l2")
		putBack := c.copyMachine("l2")
		c.run("l2")
		c.awaitHealth()
		c.stop("l1")
		_, verdict := c.confirm()
		for _, name := range []string{"l2", "l3", "c1", "c2"} {
			c.stop(name)
		}
		putBack()
		for _, name := range []string{"l1", "l2", "c1", "c2"} {
			c.run(name)
		}
		time.Sleep(8 * time.Second)
		_, said, _ := c.command("replica", "status", "--credentials", c.Credentials("l1"))
		require.Contains(t, said, "waiting to hear from l3")
		c.run("l3")
		c.awaitHealth()
		require.Equal(t, verdict.Finding, c.saved(verdict.Challenge).Finding)

		// A power cut, from which one is late.
		for _, name := range []string{"c1", "c2", "l1", "l2", "l3"} {
			c.stop(name)
		}
		for _, name := range []string{"l1", "l2", "c1"} {
			c.run(name)
		}
		time.Sleep(8 * time.Second)
		_, said, _ = c.command("replica", "status", "--credentials", c.Credentials("l1"))
		require.Contains(t, said, "waiting to hear from l3")
		c.run("c2")
		time.Sleep(8 * time.Second)
		_, said, _ = c.command("replica", "status", "--credentials", c.Credentials("l1"))
		require.Contains(t, said, "waiting to hear from l3")
		c.run("l3")
		c.confirm()
		require.Equal(t, verdict.Finding, c.saved(verdict.Challenge).Finding)
	})
}

func TestWhenMostReplicasStopTheLedgerWaitsForEveryVoter(t *testing.T) {
	t.Parallel()
	simtest.Run(t, "in fake time", func(t *testing.T) {
		c := start(t, 3, 1, 5)
		_, verdict := c.confirm()
		c.stop("l2")
		c.stop("l3")
		c.run("l2")
		time.Sleep(8 * time.Second)
		_, said, _ := c.command("replica", "status", "--credentials", c.Credentials("l1"))
		require.Contains(t, said, "waiting to hear from l3")
		c.run("l3")
		c.confirm()
		require.Equal(t, verdict.Finding, c.saved(verdict.Challenge).Finding)
	})
}

func TestASpareTakesThePlaceOfADeadReplicaOfItsZone(t *testing.T) {
	t.Parallel()
	simtest.Run(t, "in fake time", func(t *testing.T) {
		admin.DeadAfter = 20 * time.Second // This test has a process of its own.
		c := start(t, 3, 2, 0)
		c.join("far", c.must("replica", "add", "far", "--spare", "--zone", "west", "--address", c.host()+":17400"))
		c.join("near", c.must("replica", "add", "near", "--spare", "--address", c.host()+":17400"))
		c.awaitHealth()
		replicas := func() (names []string) {
			for _, r := range decoded[api.Status](c, "status").Replicas {
				names = append(names, r.Name)
			}
			return names
		}
		require.Equal(t, []string{"l1", "l2", "l3"}, replicas())
		c.stop("l3")
		time.Sleep(18 * time.Second)
		require.Contains(t, c.must("nodes", "list"), "l3")
		time.Sleep(32 * time.Second)
		require.Equal(t, []string{"l1", "l2", "near"}, replicas())
		old, _ := c.credentialsOf("l3")
		require.True(t, c.checkInFails(old))
		c.stop("l1")
		c.await("tenants", "add", "later")
	})
}

// deniesAVerdictAfterARollback puts the ledger back while all who know of a verdict are out of reach. The unaware verifiers
// are put back too, and one coordinator was off. It reports whether that coordinator then serves a log without it.
func deniesAVerdictAfterARollback(t *testing.T, unaware, aware []string) bool {
	t.Helper()
	c := start(t, 1, 2, 5)
	c.confirm()
	time.Sleep(2 * time.Second)
	var putBacks []func()
	for _, name := range append(unaware, "l1") {
		c.stop(name)
		putBacks = append(putBacks, c.copyMachine(name))
		c.run(name)
	}
	c.stop("c1")
	_, verdict := c.confirm()
	for _, name := range slices.Concat(aware, unaware, []string{"c2", "l1"}) {
		c.stop(name)
	}
	for _, putBack := range putBacks {
		putBack()
	}
	for _, name := range append(unaware, "l1", "c1") {
		c.run(name)
	}
	time.Sleep(10 * time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := c.client(c.tenantKey).Verdict(ctx, verdict.Challenge)
	require.Error(t, err)
	problem, answered := errors.AsType[*api.Problem](err)
	return answered && !problem.Temporary()
}

func TestAFewVerifiersAreNoWitnessAgainstARollback(t *testing.T) {
	t.Parallel()
	simtest.Run(t, "in fake time", func(t *testing.T) {
		require.False(t, deniesAVerdictAfterARollback(t, []string{"v1", "v2", "v3"}, []string{"v4", "v5"}))
	})
}
