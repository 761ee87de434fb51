package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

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

func (s *service[T]) call(ctx context.Context, in any) (*T, error) {
	body, err := encode(in)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	if s.hedger != nil {
		return hedged(ctx, s.client.coordinators, s.hedger, func(ctx context.Context, base string, connected func()) (*T, error) {
			answer := new(T)
			return answer, s.attempt(ctx, base, connected, body, answer)
		})
	}
	answer := new(T)
	err = s.client.coordinators.try(ctx, true, func(ctx context.Context, base string, connected func()) error {
		return s.attempt(ctx, base, connected, body, answer)
	})
	if err != nil {
		return nil, err
	}
	return answer, nil
}

func (s *service[T]) attempt(ctx context.Context, base string, connected func(), body []byte, answer *T) error {
	if streams := s.client.streams; streams != nil && len(body) <= api.MaxCheckBytes { // A longer one could end the stream.
		if reply, err := streams.call(ctx, base, s.word, body); err == nil {
			return json.Unmarshal(reply, answer)
		} else if !errors.Is(err, errNoStream) {
			return err
		}
	}
	return s.transport.do(ctx, request{
		method: http.MethodPost, url: base + s.path, header: s.client.header, body: body, out: answer, timeout: checkTimeout, connected: connected,
	})
}
