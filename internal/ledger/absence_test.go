package ledger_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func TestAClientThatWasAbsentIsToldOthersMarksBeforeItAsks(t *testing.T) {
	simtest.Test(t, testAClientThatWasAbsentIsToldOthersMarksBeforeItAsks)
}

func testAClientThatWasAbsentIsToldOthersMarksBeforeItAsks(t *testing.T) {
	cluster := ledgertest.Start(t, 1)
	writer, absent := cluster.Client(), cluster.NewClient(identity.Coordinator)
	_, err := absent.Head(patient(t), "north")
	require.NoError(t, err)
	rollBack, p := copyMachines(cluster.Nodes...), proposal(writer, "north", "ann")
	save(t, writer, p)
	mark := writer.Mark()
	writer.Close()
	witnessed, witness := context.WithCancel(t.Context())
	defer witness()
	absent.GuardAbsences(t.Context(), func(context.Context) {
		<-witnessed.Done()
		absent.Require(mark)
	})

	rollBack()
	_, err = cluster.NewClient(identity.Coordinator).Head(patient(t), "north")
	require.NoError(t, err)
	_, _, err = absent.Find(within(t, 500*time.Millisecond), p.ID)
	require.ErrorIs(t, err, context.DeadlineExceeded, "it was told that a returned verdict does not exist")
	require.True(t, absent.Absent())
	witness()
	requireRefusal(t, absent, p)
}

func TestAClientThatHearsNoLeaderIsAbsent(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	c, learnt := cluster.NewClient(identity.Coordinator), make(chan struct{})
	_, err := c.Head(patient(t), "north")
	require.NoError(t, err)
	c.GuardAbsences(t.Context(), func(context.Context) { <-learnt })
	_, followers := cluster.Roles()
	followers[0].Kill()
	followers[1].Freeze()
	require.Eventually(t, c.Absent, ledgertest.Patience, 10*time.Millisecond)
	followers[1].Thaw()
	close(learnt)
	save(t, c, proposal(c, "north", "ann"))
}

func TestASecondAbsenceDoesNotWaitForTheFirstOnesWitnesses(t *testing.T) {
	simtest.Test(t, testASecondAbsenceDoesNotWaitForTheFirstOnesWitnesses)
}

func testASecondAbsenceDoesNotWaitForTheFirstOnesWitnesses(t *testing.T) {
	const witnessesTake = 2500 * time.Millisecond
	cluster := ledgertest.Start(t, 1)
	c, began := cluster.NewClient(identity.Coordinator), make(chan time.Time, 10)
	save(t, c, proposal(c, "north", "ann"))
	c.GuardAbsences(t.Context(), func(ctx context.Context) {
		began <- time.Now()
		_ = sleep.For(ctx, witnessesTake)
	})
	absence := func() (asked time.Time) {
		cluster.Nodes[0].Freeze()
		time.Sleep(1200 * time.Millisecond)
		cluster.Nodes[0].Thaw()
		return <-began
	}
	first := absence()
	second := absence()
	require.Less(t, second.Sub(first), witnessesTake)

	_, err := c.Head(patient(t), "north")
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(second), witnessesTake, "the question that was cut short vouches for nothing")
}

func TestWithNoWitnessAClientGoesOnOnlyIfTheLedgerHasKeptRunning(t *testing.T) {
	t.Parallel()
	start := func(t *testing.T) (*ledgertest.Cluster, *ledger.Client) {
		t.Helper()
		cluster := ledgertest.Start(t, 3)
		c := cluster.NewClient(identity.Coordinator)
		save(t, c, proposal(c, "north", "ann"))
		c.GuardAbsences(t.Context(), func(ctx context.Context) { <-ctx.Done() })
		return cluster, c
	}
	simtest.Run(t, "a pause", func(t *testing.T) {
		cluster, c := start(t)
		_, followers := cluster.Roles()
		followers[0].Freeze()
		followers[1].Freeze()
		require.Eventually(t, c.Absent, ledgertest.Patience, 10*time.Millisecond)
		followers[0].Thaw()
		followers[1].Thaw()
		_, err := c.Head(patient(t), "north")
		require.NoError(t, err)
	})
	simtest.Run(t, "a pause, and a restart of one", func(t *testing.T) {
		cluster, c := start(t)
		_, followers := cluster.Roles()
		followers[0].Freeze()
		followers[1].Kill()
		require.Eventually(t, c.Absent, ledgertest.Patience, 10*time.Millisecond)
		followers[0].Thaw()
		followers[1].Start()
		_, err := c.Head(patient(t), "north")
		require.NoError(t, err)
	})
	// The epoch goes on. But the suspended replica may have been restored meanwhile, or forced with the one that restarts.
	simtest.Run(t, "a restart of one beside a suspended one", func(t *testing.T) {
		cluster, c := start(t)
		_, followers := cluster.Roles()
		followers[0].Kill()
		time.Sleep(6 * time.Second)
		epoch := ledgertest.Now(c).Epoch
		followers[1].Kill()
		time.Sleep(3 * time.Second)
		followers[1].Start()
		_, err := cluster.Client().Head(patient(t), "north")
		require.NoError(t, err)
		require.Equal(t, epoch, ledgertest.Now(c).Epoch)
		_, err = c.Head(within(t, 15*time.Second), "north")
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
	// The third replica counts the old epoch throughout.
	simtest.Run(t, "a rollback of two", func(t *testing.T) {
		cluster, c := start(t)
		copyMachines(cluster.Nodes[:2]...)()
		_, err := cluster.Client().Head(patient(t), "north")
		require.NoError(t, err)
		_, err = c.Head(within(t, 5*time.Second), "north")
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestAClientThatIsHeldTakesNoMarkFromARollback(t *testing.T) {
	simtest.Test(t, testAClientThatIsHeldTakesNoMarkFromARollback)
}

func testAClientThatIsHeldTakesNoMarkFromARollback(t *testing.T) {
	cluster := ledgertest.Start(t, 1)
	c := cluster.NewClient(identity.Coordinator)
	save(t, c, proposal(c, "north", "ann"))
	mark := c.Mark()
	copyMachines(cluster.Nodes...)()
	ctx := patient(t)
	require.False(t, c.AwaitUnbrokenTime(ctx))
	require.NoError(t, ctx.Err(), "the ledger has not answered")
	require.Equal(t, mark, c.Mark(), "the newer disks would lack it")
}
