package roster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"regioncheck/internal/coordinator/witness"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
)

const (
	// idleLimit closes a stream whose other end has vanished.
	idleLimit = 10 * time.Second
	// maxStreams bounds one verifier's streams. It may well have a few: it can
	// know a coordinator by two addresses, or have left one behind in a partition.
	maxStreams = 4
	// outboxSize is far more than a verifier that reads its stream is ever owed.
	outboxSize = 64
)

var errReplaced = errors.New("a newer stream has replaced it")

// A stream is one connection from a verifier.
type stream struct {
	number  uint64
	outbox  chan beat.Message
	ctx     context.Context // ends with the stream
	stop    context.CancelCauseFunc
	relayed int // counts the notes since the last beat
	carrier witness.Carrier

	// Guarded by roster.mu.
	round     time.Duration    // of its last call
	callDue   time.Duration    // on the verifier's clock
	notes     witness.Versions // the versions that it has been sent
	mayRest   bool             // as of its last beat
	voidUntil time.Duration    // its member's sightings.settledUntil
	waiting   map[wire.ChallengeID]chan []byte
}

// post queues a message unless the verifier has stopped reading.
func (s *stream) post(m beat.Message) bool {
	select {
	case s.outbox <- m:
		return true
	default:
		return false
	}
}

// Serve takes verifiers' streams from a listener made by Identity.Listen, which
// also ends the streams of revoked verifiers. Coordinators that connect are given its notes.
// When the listener is closed, it closes them and returns nil.
func (r *Roster) Serve(l net.Listener) error {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	defer func() {
		cancel()
		running.Wait()
	}()
	running.Go(func() {
		defer r.readyUntil.Store(0)
		for ticks := time.Tick(tick); ctx.Err() == nil; <-ticks {
			r.watch()
		}
	})
	for {
		conn, err := l.Accept()
		var netErr net.Error
		switch {
		case err == nil:
			running.Go(func() { r.serveConn(ctx, conn) })
			runtime.Gosched() // Open streams come before further handshakes.
		case errors.Is(err, net.ErrClosed):
			r.mu.Lock()
			r.beginGracePeriod(r.now()) // the streams are about to close through no fault of theirs
			r.mu.Unlock()
			return nil
		case errors.As(err, &netErr):
			r.cfg.Log.Warn("cannot accept a heartbeat stream", "error", err) // out of descriptors, say
			time.Sleep(beat.Interval)
		default:
			return err
		}
	}
}

func (r *Roster) serveConn(ctx context.Context, conn net.Conn) {
	s := r.newStream(ctx)
	defer s.stop(nil)
	context.AfterFunc(s.ctx, func() { _ = conn.Close() })
	peer, err := identity.PeerOf(conn)
	if err == nil && peer.Role == identity.Coordinator {
		r.book.Answer(conn, r.refreshNotes)
		return
	}
	if err != nil || peer.Role != identity.Verifier {
		r.cfg.Log.Debug("refused a heartbeat stream", "from", conn.RemoteAddr(), "error", err)
		return
	}
	m := r.Member(peer.Name)
	defer r.detach(m, s)
	go func() {
		for s.ctx.Err() == nil {
			select {
			case <-s.ctx.Done():
			case msg := <-s.outbox:
				// A failed write is left for the reader to find, after the beats before it.
				_ = beat.Write(conn, msg)
			}
		}
	}()
	for s.ctx.Err() == nil {
		if err := r.receive(conn, m, s); err != nil {
			s.stop(err)
		}
	}
	r.cfg.Log.Debug("heartbeat stream ended", "verifier", m.name, "cause", context.Cause(s.ctx))
}

func (r *Roster) newStream(ctx context.Context) *stream {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.accepted++
	s := &stream{number: r.accepted, outbox: make(chan beat.Message, outboxSize), waiting: map[wire.ChallengeID]chan []byte{}}
	s.ctx, s.stop = context.WithCancelCause(ctx)
	return s
}

func (r *Roster) receive(conn net.Conn, m *Member, s *stream) error {
	if err := conn.SetReadDeadline(time.Now().Add(idleLimit)); err != nil {
		return err
	}
	msg, err := beat.Read(conn)
	if err != nil {
		return err
	}
	switch msg := msg.(type) {
	case beat.Beat:
		err := r.hear(m, s, msg)
		s.relayed = 0
		return err
	case beat.Relay:
		if s.relayed++; s.relayed > beat.MaxRelayed {
			return fmt.Errorf("%w: a verifier sent too many notes", beat.ErrMalformed)
		}
		return r.book.Read(&s.carrier, msg.Note)
	case beat.Receipt:
		s.relayed = 0
		r.book.HearReceipt(m.name, msg.Serial)
		return nil
	case beat.Result:
		r.deliver(s, msg)
		return nil
	default:
		return fmt.Errorf("%w: a verifier sent a %T", beat.ErrMalformed, msg)
	}
}

// hear takes in one beat.
func (r *Roster) hear(m *Member, s *stream, b beat.Beat) error {
	heardAt := r.raw()
	r.twins.Hear(time.Time{}.Add(heardAt), m.name, b.Run)
	r.mu.Lock()
	defer r.mu.Unlock()
	now, v := r.now(), *m.view.Load()
	if s.ctx.Err() != nil {
		return errReplaced
	}
	if v.issuer == nil || b.Run != v.Run {
		if slices.ContainsFunc(m.streams, func(other *stream) bool { return other.number > s.number }) {
			return errReplaced // the last words of an earlier run
		}
		m.keepStreams(0, s)
		v, m.aliveAt = view{Status: b.Status, issuer: wire.NewPassIssuer(b.PassKey), slow: v.slow}, 0
		v.adopt(m.hearsay.finding)
		m.gauges.restart()
		m.bracket.restart()
		m.gains.restart()
		m.sightings = sightings{}
		m.lag, m.gap = lag{}, gap{}
		if !r.wasReady { // The time before a start is a gap too.
			v.missed, r.ask = true, nil
			m.gap = gap{began: now - r.ran, until: b.Clock, running: r.hasListened}
		}
		defer m.missRolls(now)
		r.firstHeard = cmp.Or(r.firstHeard, now)
	}
	if s.relayed > 0 {
		r.book.HeardNotes()
	}
	m.gauges.hear(heardAt, b.Clock)
	if !slices.Contains(m.streams, s) {
		m.keepStreams(maxStreams-1, s)
		m.streams = append(m.streams, s)
		r.renewPath(m, b.PassKey)
	}
	if v.present && v.overdue(now) > silenceLimit && !r.Ready() {
		v.missed, r.ask = true, nil
	}
	if lost := b.Clock - v.Clock; v.present && lost > v.Interval()+silenceLimit && !r.Ready() {
		v.missed, r.ask = true, nil
		m.gap = gap{began: cmp.Or(m.gap.began, now-lost), until: b.Clock, running: m.gap.running || r.ranThrough(m, lost, now)}
	}
	if silent := now - v.heardAt; v.present && v.overdue(now) >= delayLimit && !r.Ready() { // Its beats may all come, late.
		m.gap.began = cmp.Or(m.gap.began, v.heardAt)
		m.gap.until = max(m.gap.until, v.Clock+v.overdue(now))
		m.gap.running = m.gap.running || r.ranThrough(m, silent, now)
	}
	if b.Clock >= v.Clock { // beats on two streams can cross
		b.StalledUntil = max(b.StalledUntil, v.StalledUntil) // and a datagram can overtake a beat
		v.Status, v.wall, v.heardAt = b.Status, b.Wall, now
		m.ranAtBeat = r.ran
	}
	called := time.Duration(min(b.Round, uint64(s.round)))
	if m.hearClock(heardAt, b.Clock, m.timeAnswer(heardAt, b.Clock, called, now)) {
		v.sightedUntil = max(v.sightedUntil, b.Clock)
	}
	v.lostUntil = max(v.lostUntil, b.CutUntil)
	m.lag.answer(called, now)
	if !v.present && called > m.aliveAt && now-called <= r.answerWithin {
		r.welcome(m, &v)
	}
	v.connected = true
	if m.view.Store(&v); v.present {
		r.answer(m, called, now)
	}
	s.voidUntil = m.sightings.settledUntil
	s.mayRest = !m.sentinel && len(r.sentinels) >= sentinels
	switch {
	case s.round == 0 || called == s.round && (!v.present || r.call != nil && called < r.graceBegan):
		m.lag.call(now)
		r.callOn(s, now)
	case b.Clock >= s.callDue && (m.trips.wanted(now, b.Resting) || m.bracket.suspect):
		r.callOn(s, now)
	case b.Clock >= s.callDue:
		r.callOn(s, s.round)
	default:
		return nil
	}
	s.callDue = b.Clock.Truncate(beat.CallEvery) + beat.CallEvery
	return nil
}

// timeAnswer notes how long a beat took to answer a call, and returns the most that can be. It returns never unless the beat
// is the first to answer it.
func (m *Member) timeAnswer(heardAt, clock, called, now time.Duration) time.Duration {
	if called <= m.lag.round {
		return never
	}
	m.gauges.hearAnswer(heardAt, clock, now-called)
	m.trips.add(now-called, now)
	return mostSince(called, now)
}

// welcome makes a verifier present.
func (r *Roster) welcome(m *Member, v *view) {
	if v.present = true; !r.wasReady {
		return
	}
	if v.lostUntil > 0 {
		r.cfg.Log.Info("verifier is back", "verifier", m.name)
	}
	// It was out of reach until now. Another coordinator may have heard it for a part of that time, but this one cannot tell which.
	v.lostUntil = max(v.lostUntil, v.Clock-beat.IdleInterval-silenceLimit)
}

// Twins names the verifiers that are running twice. Each takes the other's place in turn, so few of their reports count.
func (r *Roster) Twins() []string { return r.twins.Names(time.Time{}.Add(r.raw())) }

// keepStreams forgets all but the newest n streams, and ends them unless they
// are the one in use.
func (m *Member) keepStreams(n int, inUse *stream) {
	for ; len(m.streams) > n; m.streams = m.streams[1:] {
		if m.streams[0] != inUse {
			m.streams[0].stop(errReplaced)
		}
	}
}

// detach notes the end of a stream. The kernel closes a killed verifier's
// streams, so it is known to be down at once.
func (r *Roster) detach(m *Member, s *stream) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m.streams = slices.DeleteFunc(m.streams, func(other *stream) bool { return other == s })
	if len(m.streams) == 0 {
		m.change(func(v *view) { v.connected = false })
		m.missRolls(r.now())
	}
}
