package web

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"regioncheck/api"
)

const (
	// An upload is a body that may be over uploadBytes, such as a region or a list of servers.
	uploadBytes = 2 << 20
	// maxUploads bounds the memory and the cores that uploads take from checks. The worst region
	// needs a core for 6 s, and 1 GB.
	maxUploads = 2

	// A body must arrive within these times.
	bodyTimeout   = 5 * time.Second
	uploadTimeout = 90 * time.Second
)

// uploads gives each upload a slot until it is answered. A tenant has one at a time, so its slow
// link cannot keep the others out.
type uploads struct {
	slots   chan struct{}
	tenants sync.Map // to a chan struct{} with room for one
}

// queue waits for the tenant's turn, and then for a slot.
func (r *Request) queue(ctx context.Context) error {
	turn, _ := r.uploads.tenants.LoadOrStore(r.Tenant, make(chan struct{}, 1))
	for _, room := range []chan struct{}{turn.(chan struct{}), r.uploads.slots} {
		select {
		case room <- struct{}{}:
			r.cleanups = append(r.cleanups, func() { <-room })
		case <-ctx.Done():
			return Unavailable("this coordinator is busy with other uploads")
		}
	}
	return nil
}

// ReadBody returns the request's body, refusing one that is slow or has more than limit bytes.
func (r *Request) ReadBody(limit int64) ([]byte, error) {
	if coding := r.Header.Get("Content-Encoding"); coding != "" && !strings.EqualFold(coding, "identity") {
		return nil, api.Refuse(api.CodeWrongMediaType, "the body is encoded as %.40q: send it uncompressed", coding)
	}
	switch {
	case r.ContentLength == 0:
		return nil, nil
	case r.ContentLength > limit:
		return nil, tooLarge(limit)
	}
	began, timeout := time.Now(), bodyTimeout
	if limit > uploadBytes {
		if err := r.queue(r.Context()); err != nil {
			return nil, err
		}
		timeout = uploadTimeout
	}
	// The server lifts the deadline at the body's end. If it cannot be set, the server's own holds.
	_ = http.NewResponseController(r.writer).SetReadDeadline(time.Now().Add(timeout))
	body, err := io.ReadAll(io.LimitReader(r.Body, limit+1))
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, api.Refuse(api.CodeSlowBody, "only %d bytes of the body came in %v", len(body), timeout)
	case err != nil:
		return nil, api.Refuse(api.CodeBadRequest, "cannot read the body: %v", err)
	case int64(len(body)) > limit:
		return nil, tooLarge(limit)
	}
	if r.untimed != nil && time.Since(began) > time.Second {
		r.startClock()
	}
	return body, nil
}

func tooLarge(limit int64) error {
	return api.Refuse(api.CodeTooLarge, "the body is over the limit of %d bytes", limit)
}
