package ledger_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/credit"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func TestACoordinatorThatStartsInARushHasABudgetBeforeAnyLoad(t *testing.T) {
	simtest.Test(t, testACoordinatorThatStartsInARushHasABudgetBeforeAnyLoad)
}

func testACoordinatorThatStartsInARushHasABudgetBeforeAnyLoad(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	busy := cluster.Client()
	save(t, busy, proposal(busy, "north", "ann"))
	started := cluster.NewClient(identity.Coordinator)
	for range 20 {
		busy.Claim(credit.Claim{Demand: 5000, Arrived: 900, Served: 600, Open: 1800, Wait: 3 * time.Second, Backlog: 2 * time.Second})
		time.Sleep(credit.Ledger.Step)
	}
	grant, fresh := started.Grant()
	require.True(t, fresh)
	assert.InDelta(t, 300, grant.Budget, 299)

	cluster.Leader().Kill()
	time.Sleep(5 * time.Second)
	grant, fresh = started.Grant()
	require.True(t, fresh)
	assert.Zero(t, grant.Budget, "the rush is over")
	assert.InEpsilon(t, 600, grant.Capacity, 0.1, "the next leader knows the capacity")
}

// rush claims as a coordinator does whose slow provers have yet to submit, and returns the dummies that it has saved.
func rush(c *ledger.Client, span time.Duration) (dummies int) {
	step := credit.Ledger.Step
	for range span / step {
		time.Sleep(step)
		r := c.Load()
		dummies += r.Dummies
		c.Claim(credit.Claim{Demand: 2000, Served: float64(r.Dummies) / step.Seconds(), Out: 20000})
	}
	return dummies
}

func TestARehearsalFindsTheCapacityAndSavesNothing(t *testing.T) {
	simtest.Test(t, testARehearsalFindsTheCapacityAndSavesNothing)
}

func testARehearsalFindsTheCapacityAndSavesNothing(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	c := cluster.Client()
	cluster.Leader().Narrow(700_000) // which is two copies of 500 dummies
	require.Positive(t, rush(c, 3*time.Second))
	grant, _ := c.Grant()
	assert.InDelta(t, 500, grant.Budget, 200)
	assert.Zero(t, c.Verdicts())
	assert.EqualValues(t, 1, save(t, c, proposal(c, "-", "")).Seq)
}

func TestARepeatGetsTheFirstVerdictWhole(t *testing.T) {
	simtest.Test(t, testARepeatGetsTheFirstVerdictWhole)
}

func testARepeatGetsTheFirstVerdictWhole(t *testing.T) {
	client := ledgertest.Start(t, 1).Client()
	p := proposal(client, "north", "ann")
	p.Body = bytes.Repeat([]byte("record"), 100)
	first, err := client.Save(patient(t), p)
	require.NoError(t, err)
	p.Body = bytes.Clone(p.Body)
	p.Body[300]++
	again, err := client.Save(patient(t), p)
	require.NoError(t, err)
	first.First = false
	assert.Equal(t, first, again)
}
