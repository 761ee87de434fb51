package node_test

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
)

// The sides of a split ledger. Only one runs at a time, which stands for a partition.
var givenUpSide, restoredSide = []string{"l2", "l3", "c2"}, []string{"l1", "c1"}

// restoreBesideTheOthers stops every node, and restores l1, which had been suspended. So l2 and l3 can resume without it.
func restoreBesideTheOthers(t *testing.T) (c *cluster, first *api.Verdict) {
	t.Helper()
	c = start(t, 3, 2, 5)
	_, first = c.confirm()
	c.must("backup", c.tape(), "--credentials", c.Credentials("l1"))
	c.stop("l1")
	time.Sleep(10 * time.Second)
	c.stopAll()
	require.NoError(t, os.RemoveAll(c.data("l1")))
	c.must("restore", c.tape(), "--credentials", c.Credentials("l1"), "--data", c.data("l1"), "--accept-loss", "--without-list", "l2,l3")
	time.Sleep(10 * time.Second)
	return c, first
}

// runOnly starts a side with some of the verifiers, and stops all other nodes.
func (c *cluster) runOnly(side []string, verifiers ...string) {
	c.stopAll()
	for _, name := range slices.Concat(side, verifiers) {
		c.run(name)
	}
	time.Sleep(20 * time.Second)
}

// reads reports whether the cluster answers for good about a verdict, with it or with a denial.
func (c *cluster) reads(verdict *api.Verdict) bool {
	ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
	defer cancel()
	_, err := c.client(c.tenantKey).Verdict(ctx, verdict.Challenge)
	problem, answered := errors.AsType[*api.Problem](err)
	return err == nil || answered && !problem.Temporary()
}

func TestTheReplicasThatARestoreGaveUpServeNobodyOnceItHasServed(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c, first := restoreBesideTheOthers(t)
		c.runOnly(restoredSide, "v1", "v2", "v3")
		require.False(t, c.reads(first), "the other side could have three too, if one lies")
		c.runOnly(restoredSide, "v1", "v2", "v3", "v4")
		require.True(t, c.reads(first))

		c.stopAll()
		require.NoError(t, os.Remove(c.Credentials("v4")+"/ledger-marks")) // It lies.
		c.runOnly(givenUpSide, "v4", "v5")
		require.False(t, c.reads(first))
		c.runOnly(givenUpSide, "v2", "v3", "v4", "v5")
		require.False(t, c.reads(first))
	})
}

func TestARestoreDoesNotReplaceWhatTheOldLedgerReturnedAfterIt(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		verifiers := []string{"v1", "v2", "v3", "v4", "v5"}
		c, first := restoreBesideTheOthers(t)
		c.runOnly(givenUpSide, verifiers...)
		_, later := c.confirm()
		time.Sleep(3 * time.Second)

		c.runOnly(restoredSide, verifiers...)
		require.False(t, c.reads(later), "it denies a verdict whose loss nobody accepted")
		_, status, _ := c.command("replica", "status", "--credentials", c.Credentials("l1"))
		require.Contains(t, status, "has run again since")

		// The operator gives that verdict up after all.
		again := t.TempDir()
		c.must("backup", again, "--credentials", c.Credentials("l1"), "--survivor")
		c.stop("l1")
		require.NoError(t, os.RemoveAll(c.data("l1")))
		restore := []string{"restore", again, "--credentials", c.Credentials("l1"), "--data", c.data("l1")}
		c.refused(3, "A coordinator was given entries that the backup lacks", restore...)
		c.must(append(restore, "--accept-loss", "--without-list", "l2,l3")...)
		c.runOnly(restoredSide, verifiers...)
		require.True(t, c.reads(first))
	})
}

func TestAReplicaThatAForceGaveUpServesNobodyBesideAnOldDisk(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 3, 2, 5)
		_, first := c.confirm()
		c.stop("l1")
		time.Sleep(10 * time.Second) // It is suspended.
		c.stopAll()
		putBack, forcedSide := c.copyMachine("l2"), []string{"l1", "l2", "c1"}
		c.runOnly(forcedSide, "v1", "v2", "v3")
		c.must("replica", "force", "--credentials", c.Credentials("l1"), "--accept-loss", "--without-coordinator", "c1,c2")
		require.False(t, c.reads(first), "the other side could have three too, if one lies")
		c.run("v4")
		_, later := c.confirm()
		time.Sleep(2 * time.Second)

		c.stopAll()
		putBack()
		require.NoError(t, os.Remove(c.Credentials("v4")+"/ledger-marks")) // It lies.
		c.runOnly(givenUpSide, "v2", "v3", "v4", "v5")
		require.False(t, c.reads(later))
	})
}

// A disk that takes no write stands for one that has yet to, when the power goes.
func TestVerifiersThatLosePowerAtOnceForgetNoHistoryThatHasServed(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		verifiers := []string{"v1", "v2", "v3", "v4"}
		c, first := restoreBesideTheOthers(t)
		var putBacks []func()
		for _, name := range verifiers {
			putBacks = append(putBacks, c.copyMachine(name))
			marks := filepath.Join(c.Credentials(name), "ledger-marks")
			require.NoError(t, errors.Join(os.Remove(marks), os.MkdirAll(filepath.Join(marks, "in-the-way"), 0o700)))
		}
		c.runOnly(restoredSide, verifiers...)
		restoredServed := c.reads(first)
		c.stopAll()
		for _, putBack := range putBacks {
			putBack()
		}
		c.runOnly(givenUpSide, verifiers...)
		require.False(t, restoredServed && c.reads(first))
	})
}

// The sides cannot reach each other, and the verifiers reach both. Each reads their marks before the other has left its own.
func TestOfTwoHistoriesThatStartTogetherAtMostOneServes(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c, first := restoreBesideTheOthers(t)
		side := map[netip.Addr]int{}
		for i, names := range [][]string{givenUpSide, restoredSide} {
			for _, name := range names {
				side[c.ip(name)] = i + 1
			}
		}
		simtest.Current().Shape(func(from, to netip.Addr) simtest.Link {
			if side[from]+side[to] == 3 {
				return simtest.Link{Loss: 1}
			}
			return simtest.Link{}
		})
		for _, name := range []string{"l1", "l2", "l3"} {
			c.run(name)
		}
		time.Sleep(10 * time.Second)
		c.run("c1")
		c.run("c2")
		time.Sleep(10 * time.Second) // Both now wait for their witnesses.
		for _, name := range []string{"v1", "v2", "v3", "v4", "v5"} {
			c.run(name)
		}

		var served [2]atomic.Bool
		var reading sync.WaitGroup
		for i := range served {
			reader := c.clientOf(i + 1)
			reading.Go(func() {
				for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(20 * time.Millisecond) {
					ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
					if _, err := reader.Verdict(ctx, first.Challenge); err == nil {
						served[i].Store(true)
					}
					cancel()
				}
			})
		}
		reading.Wait()
		require.False(t, served[0].Load() && served[1].Load())
	})
}
