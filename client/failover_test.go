package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
