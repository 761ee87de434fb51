package client

import (
	"context"
	"net"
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
			conn, err := redial(ctx, func(ctx context.Context) (net.Conn, error) {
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
