package roster

import (
	"context"
	"errors"

	"regioncheck/internal/protocol/beat"
)

// ErrUnreachable means that an order or its answer could not be carried.
var ErrUnreachable = errors.New("the verifier is not taking orders")

// Order has the verifier probe a peer, and returns the report that it says the
// peer gave, which is empty if there was none.
func (m *Member) Order(ctx context.Context, order beat.Order) ([]byte, error) {
	r, answer := m.roster, make(chan []byte, 1)
	r.mu.Lock()
	if len(m.streams) == 0 {
		r.mu.Unlock()
		return nil, ErrUnreachable
	}
	s := m.streams[len(m.streams)-1]
	s.waiting[order.Challenge] = answer
	r.mu.Unlock()
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(s.waiting, order.Challenge)
	}()

	if !s.post(order) {
		return nil, ErrUnreachable
	}
	select {
	case report := <-answer:
		return report, nil
	case <-s.ctx.Done():
		return nil, ErrUnreachable
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (r *Roster) deliver(s *stream, result beat.Result) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if answer, ok := s.waiting[result.Challenge]; ok {
		answer <- result.Report
		delete(s.waiting, result.Challenge)
	}
}
