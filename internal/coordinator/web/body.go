package web

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"regioncheck/api"
)

const (
	// A large body may be over largeBytes. A full batch of real submissions is half that.
	largeBytes  = 256 << 10
	largeAtOnce = 32
	// largeRate is how many bytes a second one owner's bodies are read at, once each is past largeBytes.
	largeRate = 32 << 20
	// An upload is a body that may be over uploadBytes, such as a region or a list of servers.
	uploadBytes = 2 << 20

	// A body must arrive within these times.
	bodyTimeout   = 5 * time.Second
	uploadTimeout = 90 * time.Second
)

// ReadBody returns the request's body, refusing one that is slow or has more than limit bytes.
func (r *Request) ReadBody(limit int64) ([]byte, error) {
	if coding := r.Header.Get("Content-Encoding"); coding != "" && !strings.EqualFold(coding, "identity") {
		return nil, api.Refuse(api.CodeWrongMediaType, "the body is encoded as %.40q: send it uncompressed", coding)
	}
	switch {
	case r.ContentLength == 0 || r.body != nil:
		return r.body, nil
	case r.ContentLength > limit:
		return nil, tooLarge(limit)
	}
	err := r.Aside(func() (err error) {
		began, timeout := time.Now(), bodyTimeout
		if limit > uploadBytes {
			timeout = uploadTimeout
		}
		var pace *rate.Limiter
		if limit > uploadBytes || limit > largeBytes && (r.ContentLength < 0 || r.ContentLength > largeBytes) {
			q, done, err := r.exchange.limits.large.wait(r.Context(), r.exchange.owner, limit > uploadBytes)
			if err != nil {
				return Unavailable("this coordinator is busy with your other large requests")
			}
			r.cleanups, pace = append(r.cleanups, done), q.pace
		}
		if r.body, err = r.receive(limit, timeout, pace); r.untimed != nil && time.Since(began) > time.Second {
			r.startClock()
		}
		return err
	})
	return r.body, err
}

func (r *Request) receive(limit int64, timeout time.Duration, pace *rate.Limiter) ([]byte, error) {
	// The server lifts the deadline at the body's end. If it cannot be set, the server's own holds.
	err := r.exchange.unlessEvicted(func() { _ = http.NewResponseController(r.exchange.writer).SetReadDeadline(time.Now().Add(timeout)) })
	if err != nil {
		return nil, err
	}
	// Room is taken as bytes arrive, so announcing a large body costs the others nothing.
	if r.ContentLength > 0 {
		limit = r.ContentLength
	}
	var body []byte
	for err == nil && int64(len(body)) <= limit {
		if len(body) == cap(body) {
			size := min(max(4*int64(cap(body)), requestBytes), limit+1)
			if !r.exchange.holding.Grow(size - int64(cap(body))) {
				return nil, evicted()
			}
			body = append(make([]byte, 0, size), body...)
		}
		var n int
		n, err = r.Body.Read(body[len(body):cap(body)])
		if body = body[:len(body)+n]; pace != nil && len(body) > largeBytes {
			time.Sleep(pace.ReserveN(time.Now(), min(n, largeBytes)).Delay())
		}
	}
	switch {
	case int64(len(body)) > limit:
		return nil, tooLarge(limit)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, api.Refuse(api.CodeSlowBody, "only %d bytes of the body came in %v", len(body), timeout)
	case !errors.Is(err, io.EOF):
		return nil, api.Refuse(api.CodeBadRequest, "cannot read the body: %v", err)
	}
	return body, nil
}

// queues let each owner send a few large bodies at a time, or one upload. The rest wait unread, which
// costs less than to read them and evict them.
type queues struct {
	mu     sync.Mutex
	owners map[string]*bodyQueue
}

type bodyQueue struct {
	places *semaphore.Weighted
	pace   *rate.Limiter
	users  int
}

func (qs *queues) wait(ctx context.Context, owner string, upload bool) (q *bodyQueue, done func(), err error) {
	places := int64(largeAtOnce)
	if upload {
		owner, places = "upload "+owner, 1
	}
	qs.mu.Lock()
	q = cmp.Or(qs.owners[owner], &bodyQueue{places: semaphore.NewWeighted(places), pace: rate.NewLimiter(largeRate, largeBytes)})
	qs.owners[owner] = q
	q.users++
	qs.mu.Unlock()
	leave := func() {
		qs.mu.Lock()
		defer qs.mu.Unlock()
		if q.users--; q.users == 0 {
			delete(qs.owners, owner)
		}
	}
	if err := q.places.Acquire(ctx, 1); err != nil {
		leave()
		return nil, nil, err
	}
	return q, func() {
		q.places.Release(1)
		leave()
	}, nil
}

func tooLarge(limit int64) error {
	return api.Refuse(api.CodeTooLarge, "the body is over the limit of %d bytes", limit)
}
