package client_test

import (
	"bytes"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"

	"regioncheck/api"
	"regioncheck/internal/protocol/calls"
)

func TestOnlyABusyStreamWaitsForItsTurn(t *testing.T) {
	const answering = 20 * time.Millisecond
	inCluster(t, func(t *testing.T, c *cluster) {
		t.Helper()
		var messages atomic.Int32
		service := c.client(c.serve(func(w http.ResponseWriter, r *http.Request) {
			conn, err := websocket.Accept(w, r, nil)
			for err == nil {
				var message, answers []byte
				_, message, err = conn.Read(r.Context())
				messages.Add(1)
				for line := range bytes.Lines(message) {
					_, id, _, _ := calls.Parse(line)
					answers = calls.Append(answers, calls.OK, id, []byte("{}"))
				}
				time.AfterFunc(answering, func() { _ = conn.Write(r.Context(), websocket.MessageText, answers) })
			}
		}))
		// longest makes asks at even gaps, and returns the longest wait.
		longest := func(asks int, gap time.Duration) time.Duration {
			waits := make([]time.Duration, asks)
			var all sync.WaitGroup
			for i := range asks {
				all.Go(func() {
					began := time.Now()
					_, err := service.Challenge(t.Context(), api.Ask{})
					assert.NoError(t, err)
					waits[i] = time.Since(began)
				})
				time.Sleep(gap)
			}
			all.Wait()
			return slices.Max(waits)
		}
		longest(1, 0)
		messages.Store(0)
		longest(8, 100*time.Microsecond)
		assert.EqualValues(t, 8, messages.Swap(0))
		assert.Less(t, longest(1000, 100*time.Microsecond), answering+2*time.Millisecond, "a turn, and the network's delay")
		assert.Less(t, messages.Load(), int32(130))
	})
}
