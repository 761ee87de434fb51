package ledger_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func TestAClientThatWasAbsentIsToldOthersMarksBeforeItAsks(t *testing.T) {
	t.Parallel()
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
