package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"regioncheck/api"
)

// checkTimeout is one coordinator's time to answer an ask or a submission. It outlasts the
// coordinator's own wait for the ledger.
const checkTimeout = 3 * time.Second

// A service makes one kind of a check's calls: on a stream where it can, and otherwise each in a request of its own.
type service[T any] struct {
	client     *Client
	word, path string
	transport  *transport // for the requests
	hedger     *hedger    // nil if its calls are not hedged
}

// A reply is an answer, with the URL that it came from.
type reply[T any] struct {
	answer T
	from   string
}

func (s *service[T]) call(ctx context.Context, w wish, in any) (_ *T, from string, _ error) {
	body, err := encode(in)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, "", err
	}
	s.client.learner.remind()
	once := func(ctx context.Context, base string, connected func()) (*reply[T], error) {
		r := &reply[T]{from: base}
		return r, s.attempt(ctx, base, connected, body, &r.answer)
	}
	var got *reply[T]
	if s.hedger != nil {
		got, err = hedged(ctx, s.client.coordinators, s.hedger, w, once)
	} else {
		err = s.client.coordinators.run(ctx, &tries{repeatable: true, wish: w, attempt: func(ctx context.Context, base string, connected func()) (err error) {
			got, err = once(ctx, base, connected)
			return err
		}})
	}
	if err != nil {
		return nil, "", err
	}
	return &got.answer, got.from, nil
}

func (s *service[T]) attempt(ctx context.Context, base string, connected func(), body []byte, answer *T) error {
	if streams := s.client.streams; streams != nil && len(body) <= api.MaxCheckBytes { // A longer one could end the stream.
		if err := streams.call(ctx, base, s.word, body, answer); !errors.Is(err, errNoStream) {
			return err
		}
	}
	return s.transport.do(ctx, request{
		method: http.MethodPost, url: base + s.path, header: s.client.header, body: body, out: answer, timeout: checkTimeout, connected: connected,
	})
}
