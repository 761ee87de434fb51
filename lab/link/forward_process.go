package link

import (
	"encoding/gob"
	"errors"
	"fmt"
	"sync"
)

// forwarderName is the name by which a ForwarderProcess knows that it is one.
const forwarderName = "regionlab-proxy"

// reply answers an order.
type reply[Result any] struct {
	Result  Result
	Failure string
}

func (r *reply[Result]) err() error {
	if r.Failure == "" {
		return nil
	}
	return errors.New(r.Failure)
}

// ServeForwarder returns at once, unless StartForwarder started this process. Then it runs a forwarder, calls obey on
// that thread for each order, and exits when its parent closes it.
func ServeForwarder[Order, Result any](obey func(*Forwarder, *Order) (Result, error)) {
	serveAlone(forwarderName, func(l *line, orders *gob.Decoder) error {
		f, replies := newForwarder(l), gob.NewEncoder(output{})
		go f.run()
		for {
			order := new(Order)
			if err := orders.Decode(order); err != nil {
				return err
			}
			var r reply[Result]
			if err := l.call(func() (err error) { r.Result, err = obey(f, order); return err }); err != nil {
				r.Failure = err.Error()
			}
			if err := replies.Encode(&r); err != nil {
				return err
			}
		}
	})
}

// A ForwarderProcess is a copy of this program that runs a Forwarder alone, for the reasons that Pool gives. It also has
// descriptors of its own. The program must call ServeForwarder with the same types as it starts. It is safe for concurrent use.
type ForwarderProcess[Order, Result any] struct {
	*aloneProcess
	mu      sync.Mutex
	orders  *gob.Encoder
	replies *gob.Decoder
}

// StartForwarder starts one, which the caller must close.
func StartForwarder[Order, Result any]() (*ForwarderProcess[Order, Result], error) {
	p, err := startAlone(forwarderName, AnyCPU, []string{"GOGC=400"})
	if err != nil {
		return nil, fmt.Errorf("link: start a proxy's process: %w", err)
	}
	return &ForwarderProcess[Order, Result]{aloneProcess: p, orders: gob.NewEncoder(p.stdin), replies: gob.NewDecoder(p.stdout)}, nil
}

// Do returns once the order has been obeyed.
func (p *ForwarderProcess[Order, Result]) Do(order *Order) (Result, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var r reply[Result]
	if err := errors.Join(p.orders.Encode(order), p.replies.Decode(&r)); err != nil {
		return r.Result, fmt.Errorf("link: a proxy's process has gone: %w", err)
	}
	return r.Result, r.err()
}

// PID is its process id.
func (p *ForwarderProcess[Order, Result]) PID() int { return p.process.Process.Pid }

// Close ends it, with all its connections. It reports a process that had failed.
func (p *ForwarderProcess[Order, Result]) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.process.ProcessState != nil {
		return nil
	}
	_ = p.stdin.Close()
	if err := p.process.Wait(); err != nil {
		return fmt.Errorf("%s died unasked: %w", forwarderName, err)
	}
	return nil
}
