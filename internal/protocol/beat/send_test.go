package beat

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/wire"
)

// A listener stands in for a coordinator, on the virtual clock of synctest.
type listener struct {
	mu        sync.Mutex
	cut       bool // it loses everything, and streams that were open stay dead
	handshake time.Duration
	names     []string // the coordinators that it lists
	round     uint64
	mayRest   bool
	conn      net.Conn
	beats     []Beat
	results   []Result
}

func (l *listener) with(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}

// heard lets d pass, and returns the beats of that time.
func (l *listener) heard(d time.Duration) (beats []Beat) {
	synctest.Wait()
	l.with(func() { l.beats = nil })
	time.Sleep(d)
	synctest.Wait()
	l.with(func() { beats = l.beats })
	return beats
}

func (l *listener) dial(ctx context.Context) (net.Conn, error) {
	wait := time.Hour
	l.with(func() {
		if !l.cut {
			wait = l.handshake
		}
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(wait):
	}
	ours, theirs := net.Pipe()
	go l.serve(ours)
	return theirs, nil
}

func (l *listener) serve(conn net.Conn) {
	for n, dead := 0, false; ; n++ {
		m, err := Read(conn)
		if err != nil {
			return
		}
		l.with(func() {
			if dead = dead || l.cut; dead {
				return
			}
			l.conn = conn
			switch m := m.(type) {
			case Beat:
				l.beats = append(l.beats, m)
			case Result:
				l.results = append(l.results, m)
			}
			if call := (Call{Round: l.round, Coordinators: l.names, MayRest: l.mayRest}); l.mayRest || n%int(CallEvery/IdleInterval) == 0 {
				go func() { _ = Write(conn, call) }()
			}
		})
	}
}

// start runs a sender that is told only of the listener "a".
func start(t *testing.T, probe func(context.Context, Order) []byte, listeners map[string]*listener) {
	t.Helper()
	cfg := Config{
		Coordinators: []string{"a"}, Probe: probe, Log: slog.New(slog.DiscardHandler),
		Status: func() Status { return Status{Run: 1, Busy: 0.5} },
	}
	go send(t.Context(), cfg, func(ctx context.Context, addr string) (net.Conn, error) {
		if l := listeners[addr]; l != nil {
			return l.dial(ctx)
		}
		return nil, errors.New("connection refused")
	})
	time.Sleep(time.Second + Interval/2)
}

func TestBeatsAreRegularAndRepeatTheRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &listener{}
		start(t, nil, map[string]*listener{"a": a})
		require.Len(t, a.heard(10*time.Second), 100)

		a.with(func() {
			a.round = 2
			go func(conn net.Conn) { _ = Write(conn, Call{Round: 2}) }(a.conn)
		})
		synctest.Wait()
		a.with(func() { require.EqualValues(t, 2, a.beats[len(a.beats)-1].Round, "a new round is answered at once") })
	})
}

func TestAStatusThatAStallHeldUpDoesNotCarryALaterRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, start := &listener{}, time.Now()
		var stall atomic.Bool
		status := func() Status {
			s := Status{Run: 1, Clock: time.Since(start)}
			if stall.Swap(false) {
				time.Sleep(IdleInterval)
			}
			return s
		}
		go send(t.Context(), Config{Coordinators: []string{"a"}, Status: status}, func(ctx context.Context, _ string) (net.Conn, error) { return a.dial(ctx) })
		a.heard(IdleInterval / 2)
		stall.Store(true)
		a.heard(IdleInterval)

		called := time.Since(start)
		a.with(func() {
			a.round = 2
			go func(conn net.Conn) { _ = Write(conn, Call{Round: 2}) }(a.conn)
		})
		beats := a.heard(IdleInterval)
		require.Less(t, beats[0].Clock, called)
		require.NotEqualValues(t, 2, beats[0].Round)
	})
}

func TestAnUrgentBeatGoesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, urgent := &listener{}, make(chan struct{})
		cfg := Config{Coordinators: []string{"a"}, Urgent: urgent, Status: func() Status { return Status{Run: 1} }}
		go send(t.Context(), cfg, func(ctx context.Context, _ string) (net.Conn, error) { return a.dial(ctx) })
		require.Empty(t, a.heard(IdleInterval/2))
		time.AfterFunc(time.Millisecond, func() { urgent <- struct{}{} })
		require.Len(t, a.heard(time.Millisecond), 1)
	})
}

func TestAnIdleVerifierBeatsLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &listener{}
		cfg := Config{Coordinators: []string{"a"}, Log: slog.New(slog.DiscardHandler), Status: func() Status { return Status{} }}
		go send(t.Context(), cfg, func(ctx context.Context, _ string) (net.Conn, error) { return a.dial(ctx) })
		time.Sleep(Interval / 2)
		require.Len(t, a.heard(9*time.Second), 30)
	})
}

func TestCoordinatorsAreLearntAndForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := &listener{names: []string{"b", "gone"}}, &listener{}
		start(t, nil, map[string]*listener{"a": a, "b": b})
		require.Len(t, b.heard(time.Second), 10)

		a.with(func() { a.cut = true })
		require.Len(t, b.heard(10*time.Second), 100, "losing the one that named it changes nothing")

		a.with(func() { a.cut, a.names = false, nil })
		time.Sleep(2 * time.Second)
		require.Empty(t, b.heard(time.Second))
		require.Len(t, a.heard(time.Second), 10, "a configured address is never forgotten")
	})
}

func TestBeatsResumeWithinTwoSecondsOfAnyPartition(t *testing.T) {
	for length := 100 * time.Millisecond; length < 12*time.Second; length += 130 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			a := &listener{handshake: 50 * time.Millisecond}
			start(t, nil, map[string]*listener{"a": a})
			a.with(func() { a.cut = true })
			require.Empty(t, a.heard(length))
			a.with(func() { a.cut = false })
			require.NotEmpty(t, a.heard(2*time.Second), "after a partition of %v", length)
		})
	}
}

func TestADeadCoordinatorIsDialledOnceOrTwiceASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int64
		cfg := Config{Coordinators: []string{"a"}, Log: slog.New(slog.DiscardHandler), Status: func() Status { return Status{} }}
		go send(t.Context(), cfg, func(context.Context, string) (net.Conn, error) {
			dials.Add(1)
			return nil, syscall.ECONNREFUSED
		})
		time.Sleep(time.Minute)
		require.InDelta(t, 100, dials.Load(), 20)
	})
}

func TestACoordinatorThatRestartsSoonIsDialledAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int64
		cfg := Config{Coordinators: []string{"a"}, Log: slog.New(slog.DiscardHandler), Status: func() Status { return Status{} }}
		go send(t.Context(), cfg, func(context.Context, string) (net.Conn, error) {
			dials.Add(1)
			return nil, syscall.ECONNREFUSED
		})
		for range 7 {
			before := dials.Load()
			time.Sleep(redialPause)
			require.Greater(t, dials.Load(), before)
		}
	})
}

func TestASlowHandshakeIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &listener{handshake: 2500 * time.Millisecond}
		start(t, nil, map[string]*listener{"a": a})
		time.Sleep(2 * time.Second)
		require.Len(t, a.heard(10*time.Second), 100, "on one stream, though several attempts succeed")
	})
}

func TestOrdersAreBoundedAndDoNotHoldUpBeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &listener{}
		start(t, func(_ context.Context, o Order) []byte {
			time.Sleep(2 * time.Second)
			return []byte(o.Peer)
		}, map[string]*listener{"a": a})
		var conn net.Conn
		a.with(func() { conn = a.conn })
		for i := range maxOrders + 3 {
			require.NoError(t, Write(conn, Order{Challenge: wire.ChallengeID{byte(i)}, Peer: "peer"}))
		}
		require.Len(t, a.heard(time.Second), 10)
		a.with(func() {
			require.Len(t, a.results, 3)
			require.Empty(t, a.results[0].Report)
		})
		a.heard(2 * time.Second)
		a.with(func() {
			require.Len(t, a.results, maxOrders+3)
			require.Equal(t, "peer", string(a.results[maxOrders].Report))
		})
	})
}

func TestAVerifierRestsOnlyWhileEveryCoordinatorAllowsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := &listener{mayRest: true}, &listener{cut: true}
		var dials atomic.Int64
		cfg := Config{Coordinators: []string{"a", "b"}, Log: slog.New(slog.DiscardHandler), Status: func() Status { return Status{Resting: true} }}
		go send(t.Context(), cfg, func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == "b" {
				return b.dial(ctx)
			}
			dials.Add(1)
			return a.dial(ctx)
		})
		time.Sleep(time.Second)
		require.Len(t, a.heard(10*RestInterval), 10)
		require.EqualValues(t, 1, dials.Load(), "the stream outlasts a rest")

		b.with(func() { b.cut = false })
		beats := b.heard(2 * RestInterval)
		require.Greater(t, len(beats), 10)
		for i, beat := range beats {
			require.False(t, beat.Resting, "a coordinator of 0.5.1 would refuse the flag")
			require.LessOrEqual(t, beat.Wall-beats[max(0, i-1)].Wall, IdleInterval)
		}
	})
}

func TestACoordinatorThatIsTooBusyToCallIsSentLessAndLess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var streams, beats atomic.Int64
		cfg := Config{Coordinators: []string{"a"}, Log: slog.New(slog.DiscardHandler), Status: func() Status { return Status{} }}
		go send(t.Context(), cfg, func(context.Context, string) (net.Conn, error) {
			streams.Add(1)
			ours, theirs := net.Pipe()
			go func() {
				for _, err := Read(ours); err == nil; _, err = Read(ours) {
					beats.Add(1)
				}
			}()
			return theirs, nil
		})
		time.Sleep(time.Minute)
		synctest.Wait()
		require.EqualValues(t, 5, streams.Load())
		require.EqualValues(t, 5, beats.Load())
	})
}

// A survey or another cell can make a verifier busy with no prover of this cell's.
func TestAnAnswerDuringARestIsFollowedAsSoonAsItPromises(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &listener{mayRest: true}
		var status atomic.Pointer[Status]
		status.Store(&Status{Resting: true})
		cfg := Config{Coordinators: []string{"a"}, Log: slog.New(slog.DiscardHandler), Status: func() Status { return *status.Load() }}
		go send(t.Context(), cfg, func(ctx context.Context, _ string) (net.Conn, error) { return a.dial(ctx) })
		time.Sleep(Interval)

		status.Store(&Status{Resting: true, Busy: 0.5})
		var conn net.Conn
		a.with(func() { a.round, conn = 1, a.conn })
		require.NoError(t, Write(conn, Call{Round: 1, MayRest: true}))
		require.Len(t, a.heard(time.Second), 10)
	})
}

func TestACallsVoidIsPassedOn(t *testing.T) {
	var voided []time.Duration
	s := &sender{Config: Config{Void: func(until time.Duration) { voided = append(voided, until) }}}
	out := new(outlet)
	require.NoError(t, s.answer(out, Call{}, nil))
	require.NoError(t, s.answer(out, Call{VoidUntil: time.Minute}, nil))
	require.Equal(t, []time.Duration{time.Minute}, voided)
}
