package verifier

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"regioncheck/api"
	"regioncheck/internal/verifier/stamp"
	"regioncheck/internal/verifier/websocket"
)

const (
	// mostLoops can serve about as many exchanges as maxRemembered allows.
	mostLoops = 16
	// A handshake leaves 40 KB of garbage, so with a small heap the collector would run every hundred. A verifier that has
	// made ballastAfter holds memory that is never touched.
	ballastAfter, ballastSize = 2000, 24 << 20
)

// browsers serves WebSocket, with a loop for each core.
type browsers struct {
	*Verifier
	listeners []*stamp.Listener
	tls       *tls.Config
	offered   atomic.Uint64 // connections
	ballast   []byte
}

func listenForBrowsers(v *Verifier) (*browsers, error) {
	listeners, err := stamp.ListenStreams(v.cfg.WebSocket, min(v.cfg.Cores, mostLoops))
	return &browsers{Verifier: v, listeners: listeners, tls: websocket.ServerTLS(v.cfg.TLS)}, err
}

// roomOnThisHost leaves at least half of the process's descriptors for other uses. A limit that cannot be read counts as 0.
func roomOnThisHost() int {
	machine, _ := memlimit.FromSystem()
	memory, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files)
	return int(min(uint64(RoomToKeep(min(memory, machine))), files.Cur/2))
}

func (b *browsers) addr() netip.AddrPort { return b.listeners[0].Addr }

// serve returns when ctx has ended or a loop has failed, and every connection is closed.
func (b *browsers) serve(ctx context.Context) error {
	b.engine.mostKept = cmp.Or(b.engine.mostKept, roomOnThisHost())
	g, ctx := errgroup.WithContext(ctx)
	for _, listener := range b.listeners {
		g.Go(func() error { return errors.Join(b.serveOn(ctx, listener), listener.Close()) })
	}
	return g.Wait()
}

func (b *browsers) serveOn(ctx context.Context, listener *stamp.Listener) error {
	e := b.engine
	loop, err := websocket.NewLoop(websocket.Config{
		Listener: listener, TLS: b.tls, Clock: e.clock, Admit: b.admit,
		Working: websocket.Room{Most: int(float64(e.mostWorking) * max(1, b.cfg.Slowdown)), Life: min(2*e.life, api.ChallengeLife)},
		Idle:    websocket.Room{Most: e.mostIdle, Life: e.idleLife},
		Kept:    websocket.Room{Most: e.mostKept / len(b.listeners), Life: e.keptLife}, Counts: &e.connections,
	})
	if err != nil {
		return err
	}
	var running sync.WaitGroup
	running.Go(func() { b.run(ctx, loop) })
	<-ctx.Done()
	loop.Wake()
	running.Wait()
	return loop.Close()
}

func (b *browsers) run(ctx context.Context, loop *websocket.Loop) {
	var (
		e       = b.engine
		out     outbox
		settler settler
		// The load is a share of the cores that UDP may use, and browsers may use more.
		weight = float64(e.load.workers) / float64(len(b.listeners))
	)
	for since := loop.Now(); ctx.Err() == nil; {
		// While work waits, time that goes to the collector or to other programs is capacity in use too.
		if behind := loop.Wait(); !behind {
			since = loop.Now()
		}
		if in := loop.Read(); len(in) > 0 {
			e.receive(in, &out)
			loop.Write(out.packets)
			e.departed(out.packets)
			out.sent()
			settler.settle(e, &out)
			loop.Write(out.packets)
			out.sent()
		}
		loop.Accept()

		now := loop.Now()
		spent := now - since
		if spent < stallLimit { // a longer turn must be seen as the stall that it may be
			spent = time.Duration(weight * float64(spent))
		}
		e.worked(spent, 0)
		since = now
	}
}

func (b *browsers) admit(waited time.Duration) bool {
	if b.offered.Add(1) == ballastAfter {
		b.ballast = make([]byte, ballastSize)
	}
	return b.engine.admitConnection(waited)
}

// admitConnection decides on a browser before its handshake, which is most of its cost, or before the hello on a kept
// connection. Open connections are served first, so a long wait means that they take all the time there is.
func (e *engine) admitConnection(waited time.Duration) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.look(never)
	admitted, stalled := waited < e.longestQueue, e.now-waited < e.watch.stalledUntil
	switch {
	case !admitted && stalled:
		e.counts.stale++
	case !admitted:
		e.counts.busy++
		e.chargeConnection()
	case waited >= longQueue && !stalled && e.load.busy() > saturated:
		e.chargeConnection() // it is served, but late
	}
	return admitted
}

// chargeConnection counts a browser that was refused or kept waiting. Its cell is not known before its hello, so
// those cells are told that have filled their part of the verifier.
func (e *engine) chargeConnection() {
	for _, a := range e.accounts {
		if e.load.fullness(a.share, 1) > saturated {
			a.refused++
		}
	}
}
