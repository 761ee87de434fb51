package ledger_test

import (
	"context"
	"crypto/rand"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

// Each try goes to one of a few coordinators, which differ from one second to the next, as they do once clients shun those
// that have said to retry. So the others have only saves whose callers have left. Half of the challenges are about to expire.
func TestCallersThatScatterOverCoordinatorsGetWhatTheLinkCarries(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		if simtest.Current() == nil {
			t.Skip("it needs the network in memory")
		}
		const rate, size, count, coordinators, inUse, retryPause = 100, 2000, 800, 12, 3, 300 * time.Millisecond
		cluster := ledgertest.Start(t, 1)
		var clients []*ledger.Client
		for range coordinators {
			client := cluster.NewClient(identity.Coordinator)
			for range 5 { // It learns its route.
				save(t, client, proposal(client, "north", "ann"))
				time.Sleep(20 * time.Millisecond)
			}
			clients = append(clients, client)
		}
		simtest.Current().Shape(func(_, to netip.Addr) simtest.Link {
			if to.As4()[2] == 1 { // the replica
				return simtest.Link{Rate: rate * size}
			}
			return simtest.Link{}
		})
		var callers sync.WaitGroup
		began := time.Now()
		for i := range count {
			p := proposal(clients[0], "north", "ann")
			p.Body, p.ExpiresMs = make([]byte, size), clients[0].NowMs()+int64(30_000-i%2*14_000)
			_, _ = rand.Read(p.Body) // never fails
			callers.Go(func() {
				for time.Since(began) < time.Minute {
					client, leaves := clients[(int(time.Since(began).Seconds())*inUse+i%inUse)%coordinators], time.Now().Add(ledger.CallerWait)
					done := make(chan error, 1)
					client.SubmitAwaited([]ledger.Proposal{p}, func(int) time.Time { return leaves }, func(_ []int, r []ledger.Result) { done <- r[0].Err })
					select {
					case err := <-done:
						assert.NoError(t, err)
						return
					case <-time.After(ledger.CallerWait):
						time.Sleep(retryPause)
					}
				}
			})
			time.Sleep(2 * time.Millisecond)
		}
		callers.Wait()
		assert.Less(t, time.Since(began), 7*count/rate*time.Second/4)
	})
}

// awaitedBehindABacklog submits a save that its client cannot send for some seconds. Its caller leaves when the result says.
func awaitedBehindABacklog(t *testing.T) (leaves *atomic.Pointer[time.Time], done <-chan error) {
	t.Helper()
	client, newSave := behindNarrowLink(t)
	for range 3 * narrowRate {
		newSave()()
	}
	leaves, result := new(atomic.Pointer[time.Time]), make(chan error, 1)
	leaves.Store(new(time.Now().Add(ledger.CallerWait)))
	client.SubmitAwaited([]ledger.Proposal{proposal(client, "north", "bob")},
		func(int) time.Time { return *leaves.Load() }, func(_ []int, r []ledger.Result) { result <- r[0].Err })
	return leaves, result
}

func TestABacklogGivesUpASaveWhoseCallerIsGone(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		leaves, done := awaitedBehindABacklog(t)
		err := <-done
		require.ErrorIs(t, err, context.DeadlineExceeded)
		assert.NotErrorAs(t, err, new(ledger.UnansweredError))
		assert.WithinRange(t, time.Now(), leaves.Load().Add(time.Second/2), leaves.Load().Add(time.Second))
	})
}

func TestASaveIsSentWhenItsCallerReturns(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		leaves, done := awaitedBehindABacklog(t)
		time.Sleep(ledger.CallerWait + time.Second/2)
		leaves.Store(new(time.Now().Add(ledger.CallerWait)))
		returned := time.Now()
		require.NoError(t, <-done)
		assert.Less(t, time.Since(returned), time.Second)
	})
}

func TestAParkedSaveIsInTheBacklogUntilItsClientCloses(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		client, newSave := behindNarrowLink(t)
		for range narrowRate * 7 / 10 { // With less, the window sometimes has room for the next save before that is parked.
			newSave()()
		}
		left, done := time.Now().Add(time.Second/2), make(chan error, 1)
		client.SubmitAwaited([]ledger.Proposal{proposal(client, "north", "bob")}, func(int) time.Time { return left.Add(-time.Second / 10) },
			func(_ []int, r []ledger.Result) { done <- r[0].Err })
		time.Sleep(9 * time.Second / 10)
		assert.Equal(t, 1, client.SaveStats().Waiting)
		assert.Equal(t, 9*time.Second/10, client.Load().Backlog)
		client.Close()
		assert.ErrorIs(t, <-done, ledger.ErrClosed)
	})
}

func TestASaveDoesNotWaitForOneOfItsBatchThatIsParked(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		client, newSave := behindNarrowLink(t)
		for range narrowRate / 4 {
			newSave()()
		}
		began, parts := time.Now(), make(chan []int, 2)
		leaves := []time.Time{began, began.Add(ledger.CallerWait)}
		client.SubmitAwaited([]ledger.Proposal{proposal(client, "north", "bob"), proposal(client, "north", "cat")},
			func(i int) time.Time { return leaves[i] }, func(indexes []int, _ []ledger.Result) { parts <- indexes })
		require.Equal(t, []int{1}, <-parts)
		assert.Equal(t, []int{0}, <-parts)
	})
}
