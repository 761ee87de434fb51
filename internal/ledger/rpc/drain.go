package rpc

import (
	"context"
	"time"
)

// TCP notices a loss when a later packet arrives. If none follows it waits for a timer, of 200 ms or more, and all lanes' entries
// wait with it. So a lane that has nothing more to send follows its last bytes with fillers until they have been acknowledged.
const (
	fillersPerTrip, leastFillerPause = 4, 4 * time.Millisecond
	// fillersAlone is more than the bytes of those that are on their way, so that they do not call for more.
	fillersAlone = 1 << 10
)

// The filler cancels a request that cannot exist, so every release ignores it.
var filler = Frame{Kind: KindCancel}

// Queue leaves a frame for Drain to send, and never waits.
func (c *Conn) Queue(f Frame) {
	c.queueMu.Lock()
	c.urgent = append(c.urgent, f)
	c.queueMu.Unlock()
	c.wake()
}

// waiting returns how many frames Queue has left.
func (c *Conn) waiting() int {
	c.queueMu.Lock()
	defer c.queueMu.Unlock()
	return len(c.urgent)
}

// carry has Drain take from a backlog too, or from none.
func (c *Conn) carry(b *backlog) {
	c.queueMu.Lock()
	defer c.queueMu.Unlock()
	c.backlog = b
	c.wake()
}

// dequeue appends the urgent frames that are to share the next write, and returns the backlog if they leave room for that.
func (c *Conn) dequeue(frames []Frame) ([]Frame, *backlog) {
	c.queueMu.Lock()
	defer c.queueMu.Unlock()
	for size := 0; len(c.urgent) > 0; c.urgent = c.urgent[1:] {
		if size >= leastUnsent {
			return frames, nil
		}
		frames = append(frames, c.urgent[0])
		size += len(c.urgent[0].Payload)
		c.urgent[0] = Frame{}
	}
	return frames, c.backlog
}

func (c *Conn) wake() {
	select {
	case c.queued <- struct{}{}:
	default:
	}
}

// Drain sends what is queued until ctx ends or a write fails.
func (c *Conn) Drain(ctx context.Context) {
	var frames []Frame
	var b *backlog
	for unsent := leastUnsent; ctx.Err() == nil; clear(frames) {
		last := b
		frames, b = c.dequeue(frames[:0])
		if last != nil && last != b {
			last.leave(c)
		}
		urgent := len(frames)
		if b != nil {
			var share int
			frames, share = b.take(c, frames)
			if share != unsent {
				unsent = share
				limitUnsent(c.conn, unsent)
			}
		}
		if len(frames) == 0 {
			c.rest(ctx)
			continue
		}
		if c.Write(frames...) != nil {
			return
		}
		// A write returns once the socket has the bytes. To take more before it has sent them would keep that from a lane that is free.
		if len(frames) > urgent && c.endAfter(awaitRoom(c.conn)) != nil {
			return
		}
	}
}

// rest waits until there may be something to send.
func (c *Conn) rest(ctx context.Context) {
	var fillerDue <-chan time.Time
	if c.isLane && unacknowledged(c.conn) > fillersAlone {
		fillerDue = time.After(max(pathOf(c.conn).roundTrip/fillersPerTrip, leastFillerPause))
	}
	select {
	case <-fillerDue:
		if unacknowledged(c.conn) > fillersAlone {
			c.Queue(filler)
		}
	case <-c.queued:
	case <-ctx.Done():
	}
}
