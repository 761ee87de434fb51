package load

import (
	"context"
	"slices"
	"sync/atomic"

	"regioncheck/api"
	"regioncheck/lab/link"
)

// lines is one host's delay lines.
type lines struct {
	*link.Pool
	fleet *link.Fleet
}

func startLines(config link.PoolConfig) (*lines, error) {
	pool, err := link.StartPool(config)
	return &lines{pool, config.Fleet}, err
}

// prepare has a job's browser connect ahead of its challenge.
func (l *lines) prepare(j job, verifiers []api.Likely) { l.Give(preparing(j, verifiers), ignore) }

func preparing(j job, verifiers []api.Likely) *link.Order {
	o := &link.Order{Browser: j.browser(), Prepare: true}
	for _, v := range verifiers {
		o.Challenge.Verifiers = append(o.Challenge.Verifiers, api.Target{ID: v.ID, WebSocket: v.WebSocket})
	}
	return o
}

func ignore([]byte, error) {}

// play has one of the lines do a job.
func (l *lines) play(ctx context.Context, challenge *api.Challenge, j job) (measured, error) {
	began := link.Now()
	replies, err := ask(ctx, j.order(challenge), l)
	if err != nil {
		return measured{}, err
	}
	m, err := replies[0].read(l.fleet)
	if err == nil && !j.altersReports() {
		m.Submissions[0].Token = challenge.Token
	}
	m.Crossed = link.Now() - began - m.Took
	return m, err
}

// A taker is a host's lines, or a station.
type taker interface {
	Give(*link.Order, link.Replied)
}

type reply struct {
	result []byte
	err    error
}

func (r reply) read(fleet *link.Fleet) (measured, error) {
	if r.err != nil {
		return measured{}, r.err
	}
	return readMeasured(r.result, fleet)
}

// ask gives each the same order, and wakes only once all have replied.
func ask[T taker](ctx context.Context, order *link.Order, takers ...T) ([]reply, error) {
	if len(takers) == 0 {
		return nil, nil
	}
	replies, done := make([]reply, len(takers)), make(chan struct{})
	var replied atomic.Int32
	for i, t := range takers {
		t.Give(order, func(result []byte, err error) {
			if replies[i] = (reply{slices.Clone(result), err}); int(replied.Add(1)) == len(replies) {
				close(done)
			}
		})
	}
	select {
	case <-done:
		return replies, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
