package client

import (
	"context"
	"net"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHealedNetworkIsNoticedSoonAndASlowOneIsWaitedFor(t *testing.T) {
	for _, c := range []struct{ cutFor, takes, within time.Duration }{
		{17 * time.Second, time.Millisecond, 18*time.Second + time.Millisecond},
		{0, 20 * time.Second, 20 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), connectTimeout)
			defer cancel()
			conn, err := redial(ctx, net.Conn.Close, func(ctx context.Context) (net.Conn, error) {
				var answered <-chan time.Time
				if time.Since(began) >= c.cutFor {
					answered = time.After(c.takes)
				}
				select {
				case <-answered:
					conn, _ := net.Pipe()
					return conn, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			})
			require.NoError(t, err)
			require.NoError(t, conn.Close())
			require.LessOrEqual(t, time.Since(began), c.within)
		})
	}
}

// By then the call may have been sent on another connection, and its trace would put off its deadline.
func TestOnlyTheFirstDialIsTraced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(httptrace.WithClientTrace(t.Context(), new(httptrace.ClientTrace)), 5*redialEvery/2)
		defer cancel()
		var dials, traced atomic.Int32
		_, err := redial(ctx, net.Conn.Close, func(ctx context.Context) (net.Conn, error) {
			if dials.Add(1); httptrace.ContextClientTrace(ctx) != nil {
				traced.Add(1)
			}
			<-ctx.Done()
			return nil, ctx.Err()
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, []int32{3, 1}, []int32{dials.Load(), traced.Load()})
	})
}
