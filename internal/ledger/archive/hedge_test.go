package archive

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/pack"
)

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// echoing returns a hedger before a store that answers each request with its body, after a wait and with a status of its choice.
func echoing(serve func() (wait time.Duration, status int)) *hedger {
	return &hedger{lately: map[requestKind]time.Duration{}, next: transportFunc(func(r *http.Request) (*http.Response, error) {
		body, _ := io.ReadAll(r.Body) // It is in memory.
		wait, status := serve()
		if err := sleep.For(r.Context(), wait); err != nil {
			return nil, err
		}
		return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(string(body)))}, nil
	})}
}

func putThrough(t *testing.T, h *hedger) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	response, err := h.RoundTrip(httptest.NewRequestWithContext(ctx, http.MethodPut, "/bucket/piece", strings.NewReader("content")))
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, []any{http.StatusOK, "content"}, []any{response.StatusCode, string(body)})
}

func TestEveryRequestIsAnsweredThoughAnEighthOfAllHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var drawing sync.Mutex
		random := rand.New(rand.NewPCG(1, 2))
		h := echoing(func() (time.Duration, int) {
			drawing.Lock()
			defer drawing.Unlock()
			if random.IntN(8) == 0 {
				return time.Hour, 0
			}
			return 30 * time.Millisecond, http.StatusOK
		})
		for range 2000 {
			putThrough(t, h)
		}
	})
}

func TestASlowStoreIsSoonSentEachRequestOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tries atomic.Int64
		h := echoing(func() (time.Duration, int) {
			tries.Add(1)
			return 5 * time.Second, http.StatusOK
		})
		putThrough(t, h)
		require.EqualValues(t, mostTries, tries.Swap(0))
		for range 10 {
			putThrough(t, h)
		}
		require.EqualValues(t, 10, tries.Load())
	})
}

func TestASmallRequestIsStillSentAgainAfterOneHasRunOutOfTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tries atomic.Int64
		h := echoing(func() (time.Duration, int) {
			if tries.Add(1) <= mostTries+1 {
				return time.Hour, 0
			}
			return 0, http.StatusOK
		})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := h.RoundTrip(httptest.NewRequestWithContext(ctx, http.MethodPut, "/bucket/piece", strings.NewReader("content"))) //nolint:bodyclose // it has none
		require.ErrorIs(t, err, context.DeadlineExceeded)
		putThrough(t, h)
	})
}

func TestAPutIsNotRefusedForAConflictWithItsOwnRepeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tries atomic.Int64
		putThrough(t, echoing(func() (time.Duration, int) {
			if tries.Add(1) > 1 {
				return 0, http.StatusConflict
			}
			return 5 * time.Second, http.StatusOK
		}))
	})
}

func TestAPutOfAPackThatHangsIsRepeatedAndSaysSo(t *testing.T) {
	var heads, puts atomic.Int64
	a := mockBucket(t, "", func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		count := map[string]*atomic.Int64{http.MethodHead: &heads, http.MethodPut: &puts}[r.Method]
		if count.Add(1) == 1 {
			<-r.Context().Done()
		} else if r.Method == http.MethodHead {
			w.WriteHeader(http.StatusNotFound)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.ErrorIs(t, a.Put(ctx, "x.pack", strings.NewReader("x"), 1), pack.ErrRepeated)
}
