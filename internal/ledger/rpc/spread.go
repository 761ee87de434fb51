package rpc

import (
	"context"
	"math/bits"
	"time"

	"golang.org/x/sync/errgroup"
)

// TCP sizes its window by the round trip that it has known. When a route grows from 1 ms to 100, a connection carries a
// small part of what it did, for ten seconds or more, though a new one would carry it all. One connection is also bounded
// by its buffer, which by default covers 40 ms of the peak. So when a link is held back in either way, it spreads its
// saves and entries over several new connections until the route is short again. See journal/replication.md.
const (
	spreadOver = 8
	// A round trip has grown if it is twice its least and grownBy more.
	grownBy       = 15 * time.Millisecond
	longRoundTrip = 100 * time.Millisecond
	watchEvery    = 50 * time.Millisecond
	// spreadPause is the least time between two spreadings.
	// Connections that are no longer used stay open for as long, for their last replies.
	spreadPause = 10 * time.Second
	// Little waits in a socket, so that a backlog stays where it can be overtaken, or moved to other connections. But the socket must
	// not run dry while a busy machine wakes the writer. So it may hold up to a quarter of what it delivered between two looks.
	leastUnsent, mostUnsent = 16 << 10, 1 << 20
)

// A path is what the kernel knows of a connection. It is zero where that is not known.
type path struct {
	roundTrip, least  time.Duration
	unsent            bool
	delivered, resent uint64 // bytes in all
	// cramped is for how long in all the size of its buffer has been the limit.
	cramped time.Duration
}

// A watcher tells from regular looks at one connection's path whether it is held back. A link that is merely full has a
// grown round trip too, and more connections would only overflow its queue. But it delivers no less than it did before,
// unless its capacity has fallen, and then it soon overflows.
type watcher struct {
	last  path
	usual float64 // bytes between two looks while nothing was waiting
	// grownAt is what had been delivered when the round trip grew, and grownFor counts the looks since.
	grownAt  uint64
	grownFor int
	// crampedFor counts the looks in a row before which the buffer was mostly the limit, with no queue on the way.
	crampedFor int
}

func (w *watcher) heldBack(p path, alone bool) bool {
	const memory, lessBy = 8, 0.7
	last := w.last
	if w.last = p; p.roundTrip > 2*p.least+grownBy {
		w.grownFor++
	} else if w.grownAt, w.grownFor = p.delivered, 0; !p.unsent {
		w.usual += (float64(p.delivered-last.delivered) - w.usual) / memory
	}
	if w.crampedFor++; p.cramped-last.cramped < watchEvery/2 || w.grownFor > 0 {
		w.crampedFor = 0
	}
	slowed := w.grownFor > 1 && float64(p.delivered-w.grownAt) < lessBy*w.usual*float64(w.grownFor)
	// One look could catch a mere burst.
	return p.unsent && last.unsent && (slowed || alone && p.least > longRoundTrip) || alone && w.crampedFor > 1 && !p.short()
}

// unsentAfter returns the bound on unsent bytes that follows a look. It is a power of two, and so seldom changes.
func (w *watcher) unsentAfter(p path) int {
	lately := (p.delivered - min(w.last.delivered, p.delivered)) / 4
	return min(max(1<<bits.Len64(lately)/2, leastUnsent), mostUnsent)
}

func (p path) short() bool { return p.roundTrip < grownBy/2 }

// spreads reports whether frames of this kind may go by any of a session's connections.
func (k Kind) spreads() bool { return k == KindAppend || k == KindSave }

// connFor returns the connection for the next frame of a kind. It needs the link's lock.
func (s *session) connFor(kind Kind) *Conn {
	if len(s.spread) == 0 || !kind.spreads() {
		return s.conn
	}
	s.turn++
	return s.spread[s.turn%len(s.spread)]
}

// watchPath spreads the session when it is held back, and gathers it again, until ctx ends.
func (l *Link) watchPath(ctx context.Context, s *session) {
	var spread []*Conn
	var spreadAt time.Time
	var w watcher
	retire := func() {}
	for ticks := time.Tick(watchEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		l.mu.Lock()
		carriers := s.carriers()
		l.mu.Unlock()
		p := l.path(carriers[0].conn)
		for _, conn := range carriers {
			conn.allowUnsent(w.unsentAfter(p))
		}
		switch overflowed := l.Overflowed(spreadPause); {
		case w.heldBack(p, spread == nil) && time.Since(spreadAt) > spreadPause && !overflowed:
			spreadAt = time.Now()
			if conns, end, err := l.dialSpread(ctx, s); err == nil && l.Overflowed(spreadPause) {
				end()
			} else if err == nil {
				l.moveTo(s, conns)
				time.AfterFunc(spreadPause, retire)
				spread, retire, w = conns, end, watcher{}
			}
		case spread != nil && p.short():
			l.moveTo(s, nil)
			time.AfterFunc(spreadPause, retire)
			spread, w = nil, watcher{last: l.path(s.conn.conn)}
		}
	}
}

// dialSpread makes more connections for a session, and returns a function that ends them. If one breaks before that, the session ends.
func (l *Link) dialSpread(ctx context.Context, s *session) ([]*Conn, context.CancelFunc, error) {
	ctx, end := context.WithCancel(ctx)
	conns := make([]*Conn, spreadOver)
	var dialing errgroup.Group
	for i := range conns {
		dialing.Go(func() (err error) {
			conns[i], err = l.dial(ctx)
			return err
		})
	}
	if err := dialing.Wait(); err != nil {
		end()
		return nil, nil, err
	}
	for _, conn := range conns {
		go func() {
			f, err := conn.Read()
			for ; err == nil; f, err = conn.Read() {
				l.deliver(s, f) // no request has the number of an announcement
			}
			if ctx.Err() == nil {
				_ = HangUp(s.conn.conn)
			}
		}()
	}
	return conns, end, nil
}

// moveTo has the given connections, or the first if there are none, carry what is waiting and what follows.
func (l *Link) moveTo(s *session, spread []*Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := append([]*Conn{s.conn}, s.spread...)
	s.spread = spread
	s.congestion.last = l.path(s.carriers()[0].conn)
	for _, conn := range old {
		for _, f := range conn.withdraw() {
			s.connFor(f.Kind).Queue(f)
		}
	}
}
