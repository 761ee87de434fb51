package link

import (
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// ErrUnheard is the reply to an order that got none in time. It may have been carried out all the same.
var ErrUnheard = errors.New("link: the order got no reply")

// progress is the number of a frame in which a line says how many orders it has started.
const progress = 0

// Replied takes the one reply to an order. It must not block, and the result is valid only during the call.
type Replied func(result []byte, err error)

// Channel gives orders to a line, or to a pool on another host. It is safe for concurrent use.
type Channel struct {
	fleet   *Fleet
	reached []bool // by a verifier's index
	out     *outbox

	// Orders are numbered from 1. A line starts them in turn, and says how many it has started.
	given, started atomic.Uint64

	mu      sync.Mutex
	waiting map[uint64]awaited
	ended   error
}

type awaited struct {
	replied Replied
	given   Time
}

// NewChannel starts to write orders, at least gap apart. Only, if set, names the verifiers that the far end reaches.
// The caller must Listen, and then End.
func NewChannel(to io.Writer, gap time.Duration, fleet *Fleet, only []string) *Channel {
	c := &Channel{fleet: fleet, reached: make([]bool, fleet.Len()), waiting: map[uint64]awaited{}}
	for i := range c.reached {
		c.reached[i] = only == nil
	}
	for _, id := range only {
		if m := fleet.byID[id]; m != nil {
			c.reached[m.index] = true
		}
	}
	c.out = newOutbox(to, func() time.Duration { return gap })
	return c
}

// Give never waits, and does not keep the order.
func (c *Channel) Give(o *Order, replied Replied) {
	for i := range o.Challenge.Verifiers {
		if _, err := c.fleet.member(o.Challenge.Verifiers[i].ID); err != nil {
			replied(nil, err)
			return
		}
	}
	var room [2048]byte // Many may give at once, so the order is encoded outside the locks.
	c.send(o.appendTo(room[:0], c.fleet, c.reached), replied)
}

func (c *Channel) send(body []byte, replied Replied) {
	a := awaited{replied, Now()}
	c.mu.Lock()
	number, ended := c.given.Add(1), c.ended
	if ended == nil {
		c.waiting[number] = a
	}
	c.mu.Unlock()
	if ended != nil {
		replied(nil, ended)
		return
	}
	c.out.put(number, func(b []byte) []byte { return append(b, body...) })
}

// Listen hands out the replies until there can be no more.
func (c *Channel) Listen(from io.Reader) {
	_ = readFrames(from, func(number uint64, body []byte) error {
		if number == progress {
			started, _ := binary.Uvarint(body)
			c.started.Store(started)
			return nil
		}
		c.mu.Lock()
		a, open := c.waiting[number]
		delete(c.waiting, number)
		c.mu.Unlock()
		if open {
			a.replied(readReply(body))
		}
		return nil
	})
}

// backlog is how many orders a line is not known to have started.
func (c *Channel) backlog() int { return int(c.given.Load() - c.started.Load()) }

// GiveUp replies ErrUnheard to the orders that have waited for so long.
func (c *Channel) GiveUp(patience time.Duration) { c.fail(Now()-patience, ErrUnheard) }

// End gives that reply to all orders, now and from now on.
func (c *Channel) End(err error) {
	c.mu.Lock()
	c.ended = err
	c.mu.Unlock()
	c.out.close()
	c.fail(never, err)
}

func (c *Channel) fail(givenBefore Time, err error) {
	var failed []Replied
	c.mu.Lock()
	for number, a := range c.waiting {
		if a.given < givenBefore {
			failed = append(failed, a.replied)
			delete(c.waiting, number)
		}
	}
	c.mu.Unlock()
	for _, replied := range failed {
		replied(nil, err)
	}
}
