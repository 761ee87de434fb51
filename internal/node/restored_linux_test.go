package node_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
)

// restoreOnTheFirst loses the data of the named replicas, and starts the first of them on a restore of the tape.
func (c *cluster) restoreOnTheFirst(replicas ...string) (printed string) {
	for _, name := range replicas {
		if c.stops[name] != nil {
			c.stop(name)
		}
		require.NoError(c.t, os.RemoveAll(c.data(name)))
	}
	first := replicas[0]
	printed = c.must("restore", c.tape(), "--credentials", c.Credentials(first), "--data", c.data(first), "--accept-loss",
		"--without-list", "l1,l2,l3,l4,l5")
	c.run(first)
	time.Sleep(10 * time.Second)
	return printed
}

// bringBack replaces a replica as the runbook does.
func (c *cluster) bringBack(name string) {
	c.join(name, c.must("replica", "replace", name))
	time.Sleep(10 * time.Second)
}

func (c *cluster) givesAVerdict() bool {
	ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
	defer cancel()
	submission, err := c.measure(ctx)
	require.NoError(c.t, err)
	_, err = c.shared.Load().Submit(ctx, submission)
	return err == nil
}

func TestARestoredLedgerAnswersNoVerdictOrErasureFromAMinority(t *testing.T) {
	for name, test := range map[string]struct {
		replicas []string
		needed   int
	}{"three": {[]string{"l1", "l2", "l3"}, 2}, "five": {[]string{"l1", "l2", "l3", "l4", "l5"}, 4}} {
		simtest.Run(t, name, func(t *testing.T) {
			c := start(t, len(test.replicas), 1, 5)
			_, verdict := c.confirm()
			c.must("backup", c.tape(), "--credentials", c.Credentials("l1"))
			printed := c.restoreOnTheFirst(test.replicas...)
			erase := []string{"audit", "erase", "--yes", "--subject", verdict.Subject, "--tenant", tenant}
			for _, next := range test.replicas[1:test.needed] {
				require.False(t, c.givesAVerdict(), "before %s is back", next)
				_, _, refusal := c.command(erase...)
				require.Contains(t, refusal, "too few replicas have copied")
				c.bringBack(next)
			}
			require.True(t, c.givesAVerdict())
			c.must(erase...)
			require.Contains(t, printed, strings.Join(test.replicas[1:], ", "))
		})
	}
}

func TestARestoredLedgerServesOnceTheReplicasThatWillNotReturnAreRemoved(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 3, 1, 5)
		c.confirm()
		c.must("backup", c.tape(), "--credentials", c.Credentials("l1"))
		c.restoreOnTheFirst("l1", "l2", "l3")
		c.must("replica", "remove", "l3")
		require.False(t, c.givesAVerdict())
		c.must("replica", "remove", "l2")
		require.True(t, c.givesAVerdict())
		c.awaitHealth()
	})
}

func TestARestoredLedgerAnswersNoRevocationOfAnotherNodeFromAMinority(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 3, 2, 5)
		c.must("backup", c.tape(), "--credentials", c.Credentials("l1"))
		c.restoreOnTheFirst("l1", "l2", "l3")
		c.stop("c2")
		_, _, refusal := c.command("coordinators", "remove", "c2", "--force", "--url", c.URLs[0])
		require.Contains(t, refusal, "too few replicas have copied")
		token := c.must("nodes", "replace", "v5", "--force", "--url", c.URLs[0])
		_, _, refusal = c.command("join", filepath.Join(t.TempDir(), "v5"), "--token-file", c.file(token), "--url", c.URLs[0])
		require.Contains(t, refusal, "most replicas")
	})
}

func TestAReplicaThatALateListEndsCanBeRemovedFromARestoredLedger(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 3, 1, 5)
		c.must("backup", c.tape(), "--credentials", c.Credentials("l1"))
		c.stop("l3")
		c.await("replica", "remove", "l3", "--force")
		time.Sleep(time.Second)
		c.stop("l1")                                  // or it could write its list again
		require.NoError(t, os.Remove(c.listOf("l1"))) // Only the coordinator's list has the removal.
		c.restoreOnTheFirst("l1", "l2")
		c.bringBack("l2")
		require.True(t, c.says("status", "l3")())
		c.must("replica", "remove", "l3")
		c.awaitHealth()
	})
}

// denies reports whether the cluster says for good that it has no such verdict.
func (c *cluster) denies(verdict *api.Verdict) bool {
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	_, err := c.client(c.tenantKey).Verdict(ctx, verdict.Challenge)
	require.Error(c.t, err)
	problem, answered := errors.AsType[*api.Problem](err)
	return answered && !problem.Temporary()
}

func TestOneVerifierCannotVouchForDisksFromJustAfterARecovery(t *testing.T) {
	deniesAfterRollback := func(t *testing.T, answered bool) bool {
		t.Helper()
		c := start(t, 1, 1, 5)
		c.must("backup", c.tape(), "--credentials", c.Credentials("l1"))
		c.stopAll()
		require.NoError(t, os.RemoveAll(c.data("l1")))
		made := filepath.Join(t.TempDir(), "new")
		c.must("recover", c.tape(), made, "--data", c.data("l1"), "--credentials", c.Credentials("c1"), "--accept-loss", "--keep-authority")
		c.takeCredentials(made)
		zone := []string{"l1", "c1", "v1"}
		serve := func() *api.Verdict {
			for _, name := range append(zone, "v2", "v3", "v4", "v5") {
				c.run(name)
			}
			c.awaitHealth()
			_, verdict := c.confirm()
			time.Sleep(2 * time.Second)
			c.stopAll()
			return verdict
		}
		if answered {
			serve()
		}
		var putBacks []func()
		for _, name := range zone {
			putBacks = append(putBacks, c.copyMachine(name))
		}
		verdict := serve()
		for i, name := range zone {
			putBacks[i]()
			c.run(name)
		}
		time.Sleep(20 * time.Second)
		return c.denies(verdict)
	}
	simtest.Run(t, "disks from after the first answer", func(t *testing.T) {
		require.False(t, deniesAfterRollback(t, true))
	})
	simtest.Run(t, "disks from before it", func(t *testing.T) {
		require.False(t, deniesAfterRollback(t, false))
	})
}
