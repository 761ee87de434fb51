package ledger_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
)

// The leader's traffic is slow, so when it dies some saves have reached the followers, and their answers never come.
func TestASaveWhoseAnswerWasLostIsStillFirst(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	client, leader := cluster.Client(), cluster.Leader()
	leader.Delay(15 * time.Millisecond)
	var saves sync.WaitGroup
	defer saves.Wait()
	for i := range 200 {
		saves.Go(func() {
			saved, err := client.Save(patient(t), proposal(client, "north", "ann"))
			assert.True(t, saved.First || errors.Is(err, ledger.ErrExpired), "%v", err)
		})
		if time.Sleep(2 * time.Millisecond); i == 150 {
			leader.Kill()
		}
	}
}

// Behind a backlog, a save reaches the head of the outbox with little of its life left. To give it up would open the window while it is on the link.
func TestASaveThatIsSentNearTheEndOfItsLifeIsAwaited(t *testing.T) {
	simtest.Test(t, testASaveThatIsSentNearTheEndOfItsLifeIsAwaited)
}

func testASaveThatIsSentNearTheEndOfItsLifeIsAwaited(t *testing.T) {
	cluster := ledgertest.Start(t, 1)
	client, leader := cluster.Client(), cluster.Leader()
	_, err := client.Save(patient(t), proposal(client, "north", "ann"))
	require.NoError(t, err)
	p := proposal(client, "north", "bob")
	leader.Freeze()
	done := make(chan []ledger.Result, 1)
	client.SubmitUntil([]ledger.Proposal{p}, time.Now().Add(50*time.Millisecond), func(r []ledger.Result) { done <- r })
	time.Sleep(80 * time.Millisecond)
	leader.Thaw()
	assert.NoError(t, (<-done)[0].Err)
}

func TestASaveThatIsGivenUpSaysThatItMayHaveBeenMade(t *testing.T) {
	simtest.Test(t, testASaveThatIsGivenUpSaysThatItMayHaveBeenMade)
}

func testASaveThatIsGivenUpSaysThatItMayHaveBeenMade(t *testing.T) {
	cluster := ledgertest.Start(t, 1)
	client, leader := cluster.Client(), cluster.Leader()
	save(t, client, proposal(client, "north", "ann"))
	leader.Freeze()
	defer leader.Thaw()
	done := make(chan []ledger.Result, 1)
	client.SubmitUntil([]ledger.Proposal{proposal(client, "north", "bob")}, time.Now().Add(2*time.Second), func(r []ledger.Result) { done <- r })
	require.ErrorAs(t, (<-done)[0].Err, new(ledger.UnansweredError))
}

func TestATenantsSaveDoesNotWaitBehindAnothersBacklog(t *testing.T) {
	simtest.Test(t, testATenantsSaveDoesNotWaitBehindAnothersBacklog)
}

func testATenantsSaveDoesNotWaitBehindAnothersBacklog(t *testing.T) {
	const backlog = 5000
	cluster := ledgertest.Start(t, 1)
	client, leader := cluster.Client(), cluster.Leader()
	save(t, client, proposal(client, "north", "ann"))
	leader.Delay(10 * time.Millisecond)
	var saved atomic.Int64
	var all sync.WaitGroup
	all.Add(backlog)
	for range backlog {
		client.Submit([]ledger.Proposal{proposal(client, "north", "ann")}, func(r []ledger.Result) {
			assert.NoError(t, r[0].Err)
			saved.Add(1)
			all.Done()
		})
	}
	save(t, client, proposal(client, "east", "bob"))
	t.Log("saved before the other tenant's:", saved.Load())
	assert.Less(t, saved.Load(), int64(backlog/2))
	all.Wait()
}

func TestASaveThatOvertakesABacklogDoesNotHideItFromAdmission(t *testing.T) {
	simtest.Test(t, testASaveThatOvertakesABacklogDoesNotHideItFromAdmission)
}

func testASaveThatOvertakesABacklogDoesNotHideItFromAdmission(t *testing.T) {
	const queue = 500 * time.Millisecond
	cluster := ledgertest.Start(t, 1)
	client, leader := cluster.Client(), cluster.Leader()
	save(t, client, proposal(client, "north", "ann"))
	client.Load()
	var all sync.WaitGroup
	submit := func(tenant string, count int) {
		all.Add(count)
		for range count {
			client.Submit([]ledger.Proposal{proposal(client, tenant, "ann")}, func([]ledger.Result) { all.Done() })
		}
	}
	leader.Freeze()
	submit("north", 3000)
	time.Sleep(queue)
	for _, tenant := range []string{"east", "south", "west"} {
		submit(tenant, 300)
	}
	leader.Thaw()
	all.Wait()
	assert.GreaterOrEqual(t, client.Load().Wait, queue)
}

// A repeat needs only a heartbeat, which overtakes the log's queue. If its wait counted, one in each reading would hide any queue.
func TestARepeatDoesNotHideTheQueueOfSaves(t *testing.T) {
	simtest.Test(t, testARepeatDoesNotHideTheQueueOfSaves)
}

func testARepeatDoesNotHideTheQueueOfSaves(t *testing.T) {
	const queue = 50 * time.Millisecond
	cluster := ledgertest.Start(t, 1)
	client, leader := cluster.Client(), cluster.Leader()
	p := proposal(client, "north", "ann")
	leader.Freeze()
	time.AfterFunc(queue, leader.Thaw)
	save(t, client, p)
	repeat, err := client.Save(patient(t), p)
	require.NoError(t, err)
	require.False(t, repeat.First)
	r := client.Load()
	assert.Equal(t, 1, r.Served)
	assert.GreaterOrEqual(t, r.Wait, queue)
}
