package ledger_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func TestNothingOfANewHistoryIsReturnedBeforeTheWitnessesKnowOfIt(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		c, told := cluster.NewClient(identity.Coordinator), make(chan struct{})
		before := save(t, c, proposal(c, "north", "ann"))
		c.GuardHistories(t.Context(), func(context.Context) { <-told })
		save(t, c, proposal(c, "north", "bob"))

		survivor, others := cluster.Roles()
		ledgertest.PowerCut(0, cluster.Nodes...)
		force(t, cluster, survivor, others[0])
		p := proposal(c, "north", "cy")
		_, err := c.Save(within(t, 5*time.Second), p)
		require.Error(t, err)
		_, _, err = c.Find(within(t, 5*time.Second), before.ID)
		require.Error(t, err)
		require.True(t, c.Absent(), "it is no witness for another coordinator")

		close(told)
		save(t, c, p)
		require.False(t, c.Absent())
	})
}
