package rpc

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/pki/identity"
)

const (
	// AnnouncementEvery is how often a replica sends its announcement, apart from when it has news.
	AnnouncementEvery = 50 * time.Millisecond
	// patience ends a silent connection. TCP alone backs off for many seconds after a partition.
	patience    = 1500 * time.Millisecond
	dialTimeout = 2 * time.Second
	redialPause = 50 * time.Millisecond
	// queueLength is how many frames may wait before those that need no reply are dropped.
	queueLength = 4096
)

// A Link keeps a connection to one replica, and makes it again when it breaks.
type Link struct {
	id    *identity.Identity
	addr  string
	heard func(name string, b *Announcement)
	stop  context.CancelFunc
	done  chan struct{}

	mu      sync.Mutex
	session *session // nil while there is no connection
	lastErr error
}

// A session is one connection of a Link, and any lanes that it is spread over.
type session struct {
	conn      *Conn
	backlog   *backlog
	number    uint32
	repliedAt atomic.Pointer[time.Time] // of the last reply
	// The rest is under the link's lock.
	lanes                *lanes // nil unless it is spread
	sent                 uint32 // counts those of KindAppend
	nextID               uint64
	calls                map[uint64]func(Frame, error) // nil once the connection has ended
	heardAt              time.Time                     // of the last announcement
	roundTrip            time.Duration
	lastPing, pingBefore time.Duration
	pingedAt             time.Time // zero unless a ping is out
	workedAt             time.Time // when the last ping that has been answered was sent
	congestion           congestion
}

// NewLink starts connecting. It passes each announcement to heard with the name in
// the replica's certificate, and nil when the connection ends.
func NewLink(id *identity.Identity, addr string, heard func(name string, b *Announcement)) *Link {
	ctx, stop := context.WithCancel(context.Background())
	l := &Link{id: id, addr: addr, heard: heard, stop: stop, done: make(chan struct{}), lastErr: errors.New("no answer yet")}
	go func() {
		defer close(l.done)
		for ctx.Err() == nil {
			err := l.connect(ctx)
			l.id.Version.HearOf(err)
			l.mu.Lock()
			l.lastErr = err
			l.mu.Unlock()
			_ = sleep.For(ctx, redialPause)
		}
	}()
	return l
}

// Addr returns the replica's address.
func (l *Link) Addr() string { return l.addr }

// Stop makes the link end soon.
func (l *Link) Stop() { l.stop() }

// Close ends the link, and returns once heard will not be called again.
func (l *Link) Close() {
	l.stop()
	<-l.done
}

// dial makes a connection that lasts until ctx ends. It waits for the replica to speak, since this end's handshake is over before
// the replica has judged its certificate. A lane that was refused only after it had taken entries would end a session that works.
func (l *Link) dial(ctx context.Context) (*Conn, error) {
	dialing, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	raw, err := l.id.Dial(dialing, l.addr, identity.Ledger)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = HangUp(raw) })
	limitUnsent(raw, leastUnsent)
	conn := NewConn(raw, patience, &l.id.Version)
	if _, err := conn.reader.Peek(1); err != nil {
		_ = HangUp(raw)
		return nil, err
	}
	return conn, nil
}

func (l *Link) connect(ctx context.Context) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	conn, err := l.dial(ctx)
	if err != nil {
		return err
	}
	peer, err := identity.PeerOf(conn.conn)
	if err != nil {
		return err
	}
	s := &session{conn: conn, backlog: newBacklog(), number: rand.Uint32(), calls: map[uint64]func(Frame, error){}}
	conn.carry(s.backlog)
	go conn.Drain(ctx)
	defer l.heard(peer.Name, nil)
	defer l.end(s)
	// Nothing is sent before the replica has spoken. One of another release would hang up, and its version would go unread.
	startPinging := sync.OnceFunc(func() {
		go l.ping(ctx, s)
		go l.watch(ctx, s)
	})
	for {
		f, err := s.conn.Read()
		if err != nil {
			return err
		}
		if err := l.id.Version.Active().CheckFloor(); err != nil { // A command can have the credentials of such a cluster.
			return err
		}
		if f.Kind != KindAnnouncement {
			l.deliver(s, f)
			continue
		}
		b, err := DecodeAnnouncement(f.Payload)
		if err != nil {
			return err
		}
		l.noteHeard(s)
		startPinging()
		l.heard(peer.Name, &b)
	}
}

func (l *Link) noteHeard(s *session) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.session, s.heardAt = s, time.Now()
}

// end fails the requests that a connection leaves unanswered.
func (l *Link) end(s *session) {
	l.mu.Lock()
	calls := s.calls
	l.session, s.calls = nil, nil
	l.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(calls)) {
		calls[id](Frame{}, l.broken())
	}
}

func (l *Link) broken() error {
	return fmt.Errorf("%w: the connection to %s broke", ErrElsewhere, l.addr)
}

// forget returns the function that awaits a request's reply, or nil, and awaits it no longer.
func (l *Link) forget(s *session, id uint64) func(Frame, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	done := s.calls[id]
	delete(s.calls, id)
	return done
}

func (l *Link) deliver(s *session, f Frame) {
	s.repliedAt.Store(new(time.Now()))
	switch done := l.forget(s, f.ID); {
	case done == nil:
	case f.Kind == KindError:
		done(Frame{Marks: f.Marks}, decodeError(f.Payload))
	default:
		done(f, nil)
	}
}

// Err says why the link is down, or returns nil.
func (l *Link) Err() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.session != nil {
		return nil
	}
	return fmt.Errorf("%s: %w", l.addr, l.lastErr)
}

// Send queues a frame that needs no reply. It drops it if the link is down or backed up.
func (l *Link) Send(kind Kind, payload []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch s := l.session; {
	case s == nil:
	case kind == KindAppend:
		if frames, _ := s.backlog.size(); frames < queueLength {
			s.backlog.add(Frame{Kind: kind, ID: uint64(s.number)<<32 | uint64(s.sent), Payload: payload})
			s.sent++
		}
	case s.conn.waiting() < queueLength:
		s.conn.Queue(Frame{Kind: kind, Payload: payload})
	}
}

// Backlog returns the bytes of saves and entries that have yet to reach a socket.
func (l *Link) Backlog() (bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.session != nil {
		_, bytes = l.session.backlog.size()
	}
	return bytes
}

func (l *Link) current() (*session, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.session == nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrElsewhere, l.addr, l.lastErr)
	}
	return l.session, nil
}

// start numbers a request and queues it.
func (l *Link) start(s *session, request Frame, done func(Frame, error)) (id uint64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.calls == nil {
		return 0, l.broken()
	}
	s.nextID++
	request.ID, s.calls[s.nextID] = s.nextID, done
	if request.Kind.spreads() {
		s.backlog.add(request)
	} else {
		s.conn.Queue(request)
	}
	return request.ID, nil
}

// Call makes one request. It returns ErrElsewhere if the link is down or
// breaks, or when abort closes; the request may have been carried out even so.
func (l *Link) Call(ctx context.Context, abort <-chan struct{}, kind Kind, payload []byte) ([]byte, error) {
	reply, err := l.Exchange(ctx, abort, Frame{Kind: kind, Payload: payload})
	return reply.Payload, err
}

// Exchange is Call for whole frames. It numbers the request. A refusal's frame has only its mark.
func (l *Link) Exchange(ctx context.Context, abort <-chan struct{}, request Frame) (Frame, error) {
	s, err := l.current()
	if err != nil {
		return Frame{}, err
	}
	return l.exchange(ctx, s, abort, request)
}

func (l *Link) exchange(ctx context.Context, s *session, abort <-chan struct{}, request Frame) (Frame, error) {
	type answer struct {
		reply Frame
		err   error
	}
	answered := make(chan answer, 1)
	id, err := l.start(s, request, func(reply Frame, err error) { answered <- answer{reply, err} })
	if err != nil {
		return Frame{}, err
	}
	select {
	case a := <-answered:
		return a.reply, a.err
	case <-abort:
		err = ErrElsewhere
	case <-ctx.Done():
		err = ctx.Err()
	}
	if l.forget(s, id) != nil && request.Kind.Reads() {
		s.conn.Queue(Frame{Kind: KindCancel, ID: id})
	}
	return Frame{}, err
}
