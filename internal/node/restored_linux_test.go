package node_test

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
)

// restoreOnTheFirst loses the data of the named replicas, and starts the first of them on a restore of the tape.
func (c *cluster) restoreOnTheFirst(replicas ...string) (printed string) {
	for _, name := range replicas {
		c.stop(name)
		require.NoError(c.t, os.RemoveAll(c.data(name)))
	}
	first := replicas[0]
	printed = c.must("restore", c.tape(), "--credentials", c.Credentials(first), "--data", c.data(first), "--accept-loss")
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

func TestAReplicaThatALateListEndsCanBeRemovedFromARestoredLedger(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 3, 1, 5)
		c.must("backup", c.tape(), "--credentials", c.Credentials("l1"))
		c.stop("l3")
		c.await("replica", "remove", "l3", "--force")
		time.Sleep(time.Second)
		require.NoError(t, os.Remove(c.listOf("l1"))) // Only the coordinator's list has the removal.
		c.restoreOnTheFirst("l1", "l2")
		c.bringBack("l2")
		require.True(t, c.says("status", "l3")())
		c.must("replica", "remove", "l3")
		c.awaitHealth()
	})
}
