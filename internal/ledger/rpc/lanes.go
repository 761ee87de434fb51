package rpc

import (
	"context"
	"sync"
	"time"
)

const laneCount = 8

// lanes are the connections of one spreading. Each joins as soon as it is made, since one whose first packet is lost takes a second.
// They are under the link's lock.
type lanes struct {
	conns []*Conn
	end   context.CancelFunc
}

// openLanes starts to make new lanes. The first of them takes over from whatever carries the backlog until then.
func (l *Link) openLanes(ctx context.Context, s *session) {
	ctx, end := context.WithCancel(ctx)
	fresh := &lanes{end: end}
	go func() {
		defer end()
		var running sync.WaitGroup
		for range laneCount {
			running.Go(func() { l.runLane(ctx, s, fresh) })
		}
		running.Wait()
	}()
}

// runLane makes one lane, and reads its replies until ctx ends.
func (l *Link) runLane(ctx context.Context, s *session, of *lanes) {
	conn, err := l.dial(ctx)
	if err != nil {
		return // The others, or the old ones, go on.
	}
	conn.isLane = true
	go conn.Drain(ctx)
	l.join(s, of, conn)
	f, err := conn.Read()
	for ; err == nil; f, err = conn.Read() {
		l.deliver(s, f) // no request has the number of an announcement
	}
	// What a broken lane had taken is lost. Ending the session tells those who wait for it.
	if ctx.Err() == nil {
		_ = HangUp(s.conn.conn)
	}
}

// join adds a connection to its lanes. It stays idle if those have been retired meanwhile.
func (l *Link) join(s *session, to *lanes, conn *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	to.conns = append(to.conns, conn)
	if len(to.conns) == 1 {
		s.moveTo(to)
	} else if s.lanes == to {
		conn.carry(s.backlog)
	}
}

// moveTo has the given lanes, or the first connection if they are nil, take from the backlog. It needs the link's lock.
func (s *session) moveTo(to *lanes) {
	for _, conn := range s.carriers() {
		conn.carry(nil)
	}
	if s.lanes != nil {
		time.AfterFunc(spreadPause, s.lanes.end)
	}
	s.lanes = to
	first := s.carriers()[0]
	first.carry(s.backlog)
	s.congestion.last = pathOf(first.conn)
}

// carriers are the connections that saves and entries go by. It needs the link's lock.
func (s *session) carriers() []*Conn {
	if s.lanes != nil {
		return s.lanes.conns
	}
	return []*Conn{s.conn}
}
