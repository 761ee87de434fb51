package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
)

// stepClocks sets most replicas' wall clocks, and waits for the client to follow.
func stepClocks(cluster *ledgertest.Cluster, by time.Duration) {
	for _, n := range cluster.Nodes[1:] {
		n.StepClock(by)
	}
	cluster.Await(func() error {
		now := cluster.Client().Now()
		if off := time.Until(time.UnixMilli(now.Ms)) - by; now.Epoch == 0 || off.Abs() > time.Hour {
			return fmt.Errorf("the ledger's time is off by %v", off)
		}
		return nil
	})
}

func TestTheTimeComesBackWithTheClocks(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	c := cluster.Client()
	before, open := save(t, c, proposal(c, "north", "ann")), proposal(c, "north", "ann")

	stepClocks(cluster, 24*time.Hour)
	_, err := c.Save(patient(t), open)
	require.ErrorIs(t, err, ledger.ErrExpired)
	ahead, openAhead := save(t, c, proposal(c, "north", "ann")), proposal(c, "north", "ann")

	stepClocks(cluster, 0)
	for _, p := range []ledger.Proposal{open, openAhead} {
		_, err = c.Save(patient(t), p)
		require.ErrorIs(t, err, ledger.ErrExpired)
	}
	head, err := c.Head(patient(t), "north")
	require.NoError(t, err)
	require.InDelta(t, time.Now().UnixMilli(), head.TimeMs, 60_000)
	after := []ledger.Saved{save(t, c, proposal(c, "north", "ann")), save(t, c, proposal(c, "north", "ann"))}
	require.InDelta(t, time.Now().UnixMilli(), after[0].TimeMs, 60_000)

	noon := time.Now().Add(12 * time.Hour).UnixMilli()
	for _, q := range []ledger.Query{{Tenant: "north"}, {Tenant: "north", Limit: 1}, {Tenant: "north", Subject: "ann"}} {
		q.FromMs, q.ToMs = 0, noon
		require.Equal(t, append([]ledger.Saved{before}, after...), readAll(t, c, q))
		q.FromMs, q.ToMs = noon, 0
		require.Equal(t, []ledger.Saved{ahead}, readAll(t, c, q))
	}
}

func TestOnlyAColdStartOfEveryReplicaExpiresOpenChallenges(t *testing.T) {
	simtest.Test(t, testOnlyAColdStartOfEveryReplicaExpiresOpenChallenges)
}

func testOnlyAColdStartOfEveryReplicaExpiresOpenChallenges(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	c := cluster.Client()
	first, second := proposal(c, "north", "ann"), proposal(c, "north", "ann")
	for _, n := range cluster.Nodes {
		time.Sleep(300 * time.Millisecond) // for the others to have a reading of a peer's clock
		n.Kill()
		n.Start()
		cluster.AwaitReady()
		save(t, c, proposal(c, "north", "bob"))
	}
	saved := save(t, c, first)

	ledgertest.PowerCut(0, cluster.Nodes...)
	for _, n := range cluster.Nodes {
		n.Start()
	}
	require.Equal(t, saved, save(t, c, first))
	_, err := c.Save(patient(t), second)
	require.ErrorIs(t, err, ledger.ErrExpired)
}
