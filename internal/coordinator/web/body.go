package web

import (
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"regioncheck/api"
)

const (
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
		if account := r.exchange.account; limit > uploadBytes && account != nil {
			if account.uploading.Acquire(r.Context(), 1) != nil {
				return Unavailable("this coordinator is busy with another of the tenant's uploads")
			}
			r.cleanups, timeout = append(r.cleanups, func() { account.uploading.Release(1) }), uploadTimeout
		}
		if r.body, err = r.receive(limit, timeout); r.untimed != nil && time.Since(began) > time.Second {
			r.startClock()
		}
		return err
	})
	return r.body, err
}

func (r *Request) receive(limit int64, timeout time.Duration) ([]byte, error) {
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
		body = body[:len(body)+n]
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

func tooLarge(limit int64) error {
	return api.Refuse(api.CodeTooLarge, "the body is over the limit of %d bytes", limit)
}
