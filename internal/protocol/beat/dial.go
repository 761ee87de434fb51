package beat

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/sockets"
)

const (
	// redialPause is the longest wait after an attempt to connect has failed. After hastyDials it is latePause if the
	// attempt was refused, or a whole fleet would dial a dead coordinator thousands of times a second. A coordinator
	// that starts listens for longer than that.
	redialPause, latePause = 2 * Interval, 8 * Interval
	hastyDials             = 15
	// An attempt to connect that hangs is joined by another after dialEvery, so that a healed partition is noticed soon.
	// It keeps going for dialTimeout.
	dialEvery   = time.Second
	dialTimeout = 3 * time.Second
	// A handshake costs both ends far more. So only one runs at a time, and a busy coordinator has up to this long to finish it.
	handshakeTimeout = 20 * time.Second
)

var errNoAnswer = errors.New("no answer yet")

// keep dials again whenever its stream ends. It tells learn each list of
// coordinators, and an empty one once the last has had time to go stale.
func (s *sender) keep(ctx context.Context, l *link, learn func([]string)) {
	addr := l.addr
	const forgetAfter = 100 // failures in a row
	attempts, patience := make(chan attempt), callTimeout
	for failures := 0; ; failures++ {
		conn, err := s.connect(ctx, addr, attempts)
		s.noteAttempt(l, err)
		if errors.Is(err, errNoAnswer) { // So a cut ended the last stream, and no busy coordinator.
			patience = callTimeout
		}
		timedOut := false // again and again
		if err == nil {
			err = shakeHands(ctx, conn)
		}
		if err == nil {
			passed, began, called := passing{}, time.Now(), time.Now()
			err = s.stream(ctx, conn, patience, func(c Call) []Message {
				failures, called = 0, time.Now()
				s.Notes.keep(addr, c.Notes)
				s.known.Hear(c.Version)
				learn(c.Coordinators)
				return s.Notes.stalled(addr, passed)
			})
			patience = nextPatience(patience, time.Since(began), time.Since(called))
			timedOut = patience > 2*callTimeout
		}
		s.known.HearOf(err)
		if ctx.Err() != nil {
			return
		}
		switch failures {
		case 0:
			s.Log.Warn("no heartbeat stream to a coordinator; retrying", "addr", addr, "error", err)
		case forgetAfter:
			learn(nil)
		}
		pause := redialPause
		if failures >= hastyDials && errors.Is(err, syscall.ECONNREFUSED) {
			pause = latePause
		}
		if timedOut {
			pause += patience - callTimeout
		}
		if sleep.For(ctx, pause/2+rand.N(pause/2)) != nil {
			return
		}
	}
}

// nextPatience is how long the next stream may go without a call. One that timed out soon after it began suggests a
// coordinator that is short of cores, which new handshakes would only make slower.
func nextPatience(last, lasted, uncalled time.Duration) time.Duration {
	if uncalled >= last && lasted < 10*last {
		return min(2*last, 16*callTimeout)
	}
	return callTimeout
}

type attempt struct {
	conn net.Conn
	err  error
}

// connect starts an attempt, and waits a while for it or an earlier one to end.
func (s *sender) connect(ctx context.Context, addr string, attempts chan attempt) (net.Conn, error) {
	s.running.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		conn, err := s.dial(ctx, addr)
		if ctx.Err() == nil {
			select {
			case attempts <- attempt{conn, err}:
				return
			case <-ctx.Done():
			}
		}
		if err == nil {
			_ = conn.Close()
		}
	})
	select {
	case a := <-attempts:
		return a.conn, a.err
	case <-time.After(dialEvery):
		return nil, errNoAnswer
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type handshaker interface {
	HandshakeContext(ctx context.Context) error
}

// shakeHands closes the connection if it fails.
func shakeHands(ctx context.Context, conn net.Conn) error {
	secured, ok := conn.(handshaker)
	if !ok {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout/2+rand.N(handshakeTimeout/2))
	defer cancel()
	defer sockets.FailWhenSilent(conn, dialTimeout)()
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return fmt.Errorf("handshake: %w", err)
	}
	return nil
}
