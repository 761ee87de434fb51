package rpc

import (
	"cmp"
	"errors"
	"sync"
	"time"
)

// Arrivals puts each peer's appends back in the order in which they were sent, since a link can spread them over
// several connections. Raft is safe in any order, but sends everything again after a gap. The zero value is ready.
type Arrivals struct {
	mu       sync.Mutex
	sessions map[uint32]*order
}

// order is that of one session's appends.
type order struct {
	conns int // guarded by the lock of Arrivals

	mu    sync.Mutex
	next  uint32
	early map[uint32][]byte
	// movedAt is when an append was last passed on, or when the first of those that are early came.
	movedAt time.Time
}

// An Inlet takes a peer's messages from one connection.
type Inlet struct {
	arrivals *Arrivals
	receive  func(payload []byte) error
	number   uint32
	order    *order // nil until the first append
}

// Connect returns an Inlet that passes messages to receive. It is to be closed when its connection ends.
func (a *Arrivals) Connect(receive func(payload []byte) error) *Inlet {
	return &Inlet{arrivals: a, receive: receive}
}

func (in *Inlet) join(number uint32) {
	a := in.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.sessions == nil {
		a.sessions = map[uint32]*order{}
	}
	in.number, in.order = number, cmp.Or(a.sessions[number], &order{early: map[uint32][]byte{}})
	in.order.conns++
	a.sessions[number] = in.order
}

// Close forgets the session once its last connection has ended.
func (in *Inlet) Close() {
	in.arrivals.mu.Lock()
	defer in.arrivals.mu.Unlock()
	if in.order != nil {
		if in.order.conns--; in.order.conns == 0 {
			delete(in.arrivals.sessions, in.number)
		}
	}
}

// Take passes on a message. An append is kept until those before it have come. Take never waits for them,
// since a connection that is not read would keep a small window. After an error the connection is to be closed.
func (in *Inlet) Take(now time.Time, f Frame) error {
	if f.Kind != KindAppend {
		return in.receive(f.Payload)
	}
	if in.order == nil {
		in.join(uint32(f.ID >> 32))
	}
	o := in.order
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.early) == 0 {
		o.movedAt = now
	} else if now.Sub(o.movedAt) > writeTimeout {
		return errors.New("an append from the peer never came")
	}
	for o.early[uint32(f.ID)] = f.Payload; o.early[o.next] != nil; o.next++ {
		payload := o.early[o.next]
		delete(o.early, o.next)
		o.movedAt = now
		if err := in.receive(payload); err != nil {
			return err
		}
	}
	return nil
}
