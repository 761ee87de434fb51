package node

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheNoticeForASlowPollerEndsWithinItsLimit(t *testing.T) {
	for limit, want := range map[time.Duration]time.Duration{0: DefaultMaxNotice, 100 * time.Second: 31 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			n := &node{Config: Config{Log: slog.New(slog.DiscardHandler), MaxNotice: limit}}
			for range 3 {
				time.Sleep(10 * time.Second)
				n.pollers.note("192.0.2.1:1", time.Now())
			}
			running, signal := context.WithCancel(t.Context())
			serving, stop := n.afterNotice(running)
			defer stop()
			signal()
			signalled := time.Now()
			<-serving.Done()
			require.Equal(t, want, time.Since(signalled))
		})
	}
	require.Less(t, DefaultMaxNotice+2*stopGrace, 30*time.Second, "Kubernetes kills a pod then")
}
