//go:build known

package web

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/fair"
	"regioncheck/internal/base/knowntest"
)

// A stalledCaller has sent all of its body but the last byte.
type stalledCaller struct {
	http.ResponseWriter
	body *io.PipeReader
}

func (c stalledCaller) SetReadDeadline(at time.Time) error {
	if !at.IsZero() && at.Before(time.Now()) {
		return c.body.Close()
	}
	return nil
}

func TestKnownBodiesInTransitCanOutgrowASmallCgroup(t *testing.T) {
	const cgroup, size, callers = 256 << 20, 8 << 20, 40
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(cgroup / 2)) // as a coordinator does in the least cgroup that it accepts
	liveBytes := func(adjust func(*Router)) uint64 {
		var stats runtime.MemStats
		synctest.Test(t, func(t *testing.T) {
			rt, sent := newRouter(t), make([]byte, size-1)
			adjust(rt)
			rt.Stream("POST /stalled", Public, func(_ http.ResponseWriter, r *Request) error {
				_, err := r.ReadBody(size)
				return err
			})
			for i := range callers {
				body, feed := io.Pipe()
				defer feed.Close()
				r := request(t.Context(), "", "POST /stalled", body)
				r.RemoteAddr, r.ContentLength = fmt.Sprintf("192.0.2.%d:1", i+1), size
				go rt.ServeHTTP(stalledCaller{httptest.NewRecorder(), body}, r)
				go feed.Write(sent) //nolint:errcheck // it fails if the request is evicted
			}
			time.Sleep(2 * time.Second)
			runtime.GC()
			runtime.ReadMemStats(&stats)
		})
		return stats.HeapAlloc
	}
	require.Less(t, liveBytes(func(rt *Router) { rt.limits.transit = fair.NewPool(cgroup / 4) }), uint64(cgroup))
	live := liveBytes(func(*Router) {})
	knowntest.Fails(t, "bounds-ignore-the-cgroup", func(t require.TestingT) { require.Less(t, live, uint64(cgroup)) })
}
