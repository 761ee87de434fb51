package ledger_test

import (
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
)

// The link of these tests carries so many saves a second, of so many bytes.
const narrowRate, narrowSave = 400, 2000

// behindNarrowLink returns a ledger's client, and a way to submit a new save at it, again and again.
func behindNarrowLink(t *testing.T) (client *ledger.Client, newSave func() func() <-chan error) {
	t.Helper()
	if simtest.Current() == nil {
		t.Skip("it needs the network in memory")
	}
	client = ledgertest.Start(t, 1).Client()
	save(t, client, proposal(client, "north", "ann"))
	simtest.Current().Shape(func(_, _ netip.Addr) simtest.Link {
		return simtest.Link{Delay: 10 * time.Millisecond, Rate: narrowRate * narrowSave}
	})
	return client, func() func() <-chan error {
		p := proposal(client, "north", "ann")
		p.Body = make([]byte, narrowSave)
		_, _ = rand.Read(p.Body) // never fails
		return func() <-chan error {
			done := make(chan error, 1)
			client.Submit([]ledger.Proposal{p}, func(r []ledger.Result) { done <- r[0].Err })
			return done
		}
	}
}

// Among many coordinators a caller seldom returns to the one that has its save, so each of its tries is a new one.
func TestCallersThatSubmitAgainDoNotKeepABacklogAlive(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		const backlog, callersWait = 5 * time.Second, 1500 * time.Millisecond
		const count = narrowRate * int(backlog/time.Second)
		_, newSave := behindNarrowLink(t)
		var answered atomic.Int64
		var callers sync.WaitGroup
		giveUp := time.Now().Add(2 * backlog)
		for range count {
			submit := newSave()
			callers.Go(func() {
				for time.Now().Before(giveUp) {
					select {
					case err := <-submit():
						assert.NoError(t, err)
						answered.Add(1)
						return
					case <-time.After(callersWait):
					}
				}
			})
			time.Sleep(callersWait / time.Duration(count))
		}
		callers.Wait()
		require.EqualValues(t, count, answered.Load())
	})
}

func TestAnOverdueSaveStaysInTheBacklogAndEndsWithItsLife(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		client, newSave := behindNarrowLink(t)
		for range 2 * narrowRate {
			newSave()()
		}
		overtaken, began := newSave()(), time.Now()
		for len(overtaken) == 0 {
			waited := time.Since(began)
			require.Less(t, waited, ledger.SaveLife+time.Second)
			if waited < ledger.SaveLife {
				require.GreaterOrEqual(t, client.Load().Backlog, waited)
			}
			newSave()()
			time.Sleep(time.Second / (2 * narrowRate))
		}
		require.Error(t, <-overtaken)
	})
}

func TestSavesAreCountedAndTheirBacklogShows(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		client, newSave := behindNarrowLink(t)
		var last func() <-chan error
		var ends []<-chan error
		for range narrowRate {
			last = newSave()
			ends = append(ends, last())
		}
		time.Sleep(300 * time.Millisecond)
		stats := client.SaveStats()
		assert.Positive(t, stats.Waiting)
		assert.Equal(t, 300*time.Millisecond, stats.Backlog)
		assert.InDelta(t, stats.WindowBytes, stats.OpenBytes, 2*narrowSave)
		assert.Greater(t, stats.RoundTrip, 20*time.Millisecond)
		for _, end := range ends {
			require.NoError(t, <-end)
		}
		require.NoError(t, <-last())
		_, err := client.Save(t.Context(), ledger.Proposal{})
		require.Error(t, err)
		stats = client.SaveStats()
		assert.Equal(t, [...]uint64{1 + narrowRate, 1, 1}, [...]uint64{stats.First, stats.Repeated, stats.Failed})
	})
}
