package client

import (
	"cmp"
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
)

// pings answers for the coordinators that are up, and keeps the rest waiting.
type pings func(host string) (up bool)

func (up pings) RoundTrip(r *http.Request) (*http.Response, error) {
	for !up(r.URL.Host) {
		select {
		case <-r.Context().Done():
			return nil, r.Context().Err()
		case <-time.After(time.Millisecond):
		}
	}
	return httptest.NewRecorder().Result(), nil
}

// The first that the call goes to stalls for a while, and the second is cut off as the call gets there.
func TestACallComesBackToACoordinatorThatWasOnlyBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var busy, cutOff atomic.Value
		began := time.Now()
		up := pings(func(host string) bool {
			base := "test://" + host
			return base != cutOff.Load() && (base != busy.Load() || time.Since(began) > 2*time.Second)
		})
		f := &failover{pool: newPool([]string{"test://a", "test://b"}, false), ping: &transport{current: new(http.Transport)}}
		f.ping.current.RegisterProtocol("test", up)
		defer time.Sleep(time.Second) // for the watch to end
		defer f.close()
		ctx, cancel := context.WithTimeout(t.Context(), connectTimeout)
		defer cancel()
		require.NoError(t, f.try(ctx, true, func(ctx context.Context, base string, _ func()) error {
			if !busy.CompareAndSwap(nil, base) && !cutOff.CompareAndSwap(nil, base) && base == busy.Load() {
				return nil
			}
			<-ctx.Done()
			return ctx.Err()
		}))
	})
}

func TestALoneCallFindsTheCoordinatorThatReturnsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var frozen atomic.Value
		back := time.Now().Add(2 * inUseFor)
		f := &failover{pool: newPool([]string{"test://a", "test://b"}, false), ping: &transport{current: new(http.Transport)}}
		f.ping.current.RegisterProtocol("test", pings(func(host string) bool { return "test://"+host != frozen.Load() && time.Now().After(back) }))
		defer time.Sleep(time.Second) // for the watch to end
		defer f.close()
		ctx, cancel := context.WithDeadline(t.Context(), back.Add(pingTimeout))
		defer cancel()
		require.NoError(t, f.try(ctx, true, func(ctx context.Context, base string, _ func()) error {
			if frozen.CompareAndSwap(nil, base) || base == frozen.Load() {
				<-ctx.Done()
			}
			return ctx.Err()
		}))
	})
}

func TestACoordinatorThatAnswersOnlyPingsIsLeftAndThenAvoided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &failover{pool: newPool([]string{"test://a", "test://b"}, false), ping: &transport{current: new(http.Transport)}}
		f.ping.current.RegisterProtocol("test", pings(func(string) bool { return true }))
		defer time.Sleep(time.Second) // for the watch to end
		defer f.close()
		var stuck string
		ctx, cancel := context.WithTimeout(t.Context(), stuckAfter+stuckFor)
		defer cancel()
		for i := range 50 {
			require.NoError(t, f.try(ctx, true, func(ctx context.Context, base string, _ func()) error {
				if stuck = cmp.Or(stuck, base); base == stuck {
					require.Zero(t, i, "a later call went there too")
					<-ctx.Done()
				}
				return ctx.Err()
			}))
			time.Sleep(stuckFor / 100)
		}
	})
}

func TestHowManyCoordinatorsARefusalIsTriedAt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &failover{pool: newPool([]string{"test://a", "test://b", "test://c"}, false), ping: &transport{current: new(http.Transport)}}
		f.ping.current.RegisterProtocol("test", pings(func(string) bool { return true }))
		defer time.Sleep(time.Second) // for the watch to end
		defer f.close()
		tries := func(calls int, answer error) (tried int) {
			for range calls {
				require.Equal(t, answer, f.try(t.Context(), true, func(context.Context, string, func()) error { tried++; return answer }))
			}
			return tried
		}
		full := api.RetryLater(api.CodeOverloaded, time.Second, "full")
		require.Equal(t, 1, tries(1, &api.Problem{Code: api.CodeOverloaded, Everywhere: true}))
		require.Equal(t, 3, tries(1, full))
		require.Equal(t, 1, tries(1, full), "all have just said so")

		unavailable := api.RetryLater(api.CodeUnavailable, time.Second, "no ledger")
		require.InDelta(t, 1000+retryBurst, tries(1000, unavailable), retryBurst/2)
		require.Equal(t, 1, tries(1, unavailable), "the budget is spent")
		tries(successesPerRetry, nil)
		require.Equal(t, 2, tries(1, unavailable))
	})
}

func TestAReadOrAChangeLeavesACoordinatorThatAloneIsOverloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &failover{pool: newPool([]string{"test://a", "test://b"}, false), ping: &transport{current: new(http.Transport)}}
		f.ping.current.RegisterProtocol("test", pings(func(string) bool { return true }))
		defer time.Sleep(time.Second) // for the watch to end
		defer f.close()
		var full string
		require.NoError(t, f.try(t.Context(), false, func(_ context.Context, base string, _ func()) error {
			if full = cmp.Or(full, base); base == full {
				return api.RetryLater(api.CodeOverloaded, time.Second, "full")
			}
			return nil
		}))
	})
}
