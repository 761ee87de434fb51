package ledger_test

import (
	"crypto/rand"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/credit"
	"regioncheck/internal/base/meter"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/coordinator/admit"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
)

// lateOnALongerRoute makes 1,000 saves a second, on a link with no limit whose round trip is short for the first two seconds.
// Admission runs beside them, as in a coordinator. It counts those after seven seconds that are refused, or whose callers would have left.
func lateOnALongerRoute(t *testing.T, roundTripMs func(second int) int) int64 {
	t.Helper()
	if simtest.Current() == nil {
		t.Skip("it needs the network in memory")
	}
	const together, every, counted, span = 10, 10 * time.Millisecond, 7 * time.Second, 16 * time.Second
	simtest.Current().Shape(func(_, _ netip.Addr) simtest.Link { return simtest.Link{} }) // An earlier play has left its delay.
	client, began := ledgertest.Start(t, 1).Client(), time.Now()
	simtest.Current().Shape(func(_, _ netip.Addr) simtest.Link {
		if second := int(time.Since(began).Seconds()); second >= 2 {
			return simtest.Link{Delay: time.Duration(roundTripMs(second)) * time.Millisecond / 2}
		}
		return simtest.Link{Delay: 2 * time.Millisecond}
	})
	admission := admit.New(admit.Config{
		Now: func() time.Duration { return time.Since(began) }, Cores: func() meter.Reading { return meter.Reading{} }, Ledger: client.Load, Leader: client,
	})
	var late atomic.Int64
	var saves sync.WaitGroup
	for ; time.Since(began) < span; time.Sleep(every) {
		proposals, came := make([]ledger.Proposal, together), time.Now()
		for i := range proposals {
			if admission.Admit("north", rand.Text(), 1).Refused() && came.Sub(began) >= counted {
				late.Add(1)
			}
			proposals[i] = proposal(client, "north", "ann")
			proposals[i].Body = make([]byte, 700)
			_, _ = rand.Read(proposals[i].Body) // never fails
		}
		saves.Add(together)
		leaves := came.Add(ledger.CallerWait)
		client.SubmitAwaited(proposals, func(int) time.Time { return leaves }, func(indexes []int, results []ledger.Result) {
			for _, i := range indexes {
				if came.Sub(began) >= counted && (results[i].Err != nil || time.Now().After(leaves)) {
					late.Add(1)
				}
				saves.Done()
			}
		})
	}
	saves.Wait()
	return late.Load()
}

func TestAStallOnALongerRouteHoldsNoLaterSavesBack(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		require.Zero(t, lateOnALongerRoute(t, func(second int) int {
			if second == 6 {
				return 950
			}
			return 250
		}))
	})
}

func TestARouteThatWandersHoldsNoSavesBack(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		for _, ms := range [][]int{{370, 440}, {440, 370}} {
			require.Zero(t, lateOnALongerRoute(t, func(second int) int { return ms[second%2] }), ms)
		}
	})
}

// The leap fills the window before the route is known.
func TestARouteThatLeapsHoldsNoSavesBack(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		require.Zero(t, lateOnALongerRoute(t, func(second int) int {
			if second < 8 {
				return 4
			}
			return 450
		}))
	})
}

// Only a round trip shows the leader a leap of that size, since a wait may be a pause's backlog.
func TestTheLeaderHearsOfARoundTripThatLeaps(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		if simtest.Current() == nil {
			t.Skip("it needs the network in memory")
		}
		const leap = 600 * time.Millisecond
		client := ledgertest.Start(t, 1).Client()
		claimFor := func(span, wait time.Duration) {
			for began := time.Now(); time.Since(began) < span; time.Sleep(credit.Ledger.Step) {
				client.Claim(credit.Claim{Demand: 10, Wait: wait})
			}
		}
		save(t, client, proposal(client, "north", "ann"))
		claimFor(2*time.Second, time.Nanosecond)
		simtest.Current().Shape(func(_, _ netip.Addr) simtest.Link { return simtest.Link{Delay: leap / 2} })
		client.Submit([]ledger.Proposal{proposal(client, "north", "ann")}, func([]ledger.Result) {})
		claimFor(2*time.Second, time.Nanosecond)
		claimFor(2*time.Second, leap)
		grant, _ := client.Grant()
		require.Equal(t, leap, grant.Floor)
	})
}
