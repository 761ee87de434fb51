// Package verifier times provers and signs what it measured.
//
// The engine holds every rule of an exchange and touches no socket. The UDP
// workers and the WebSocket loops carry packets to it, and Verifier runs them.
// docs/protocol.md and docs/time.md describe the rules.
package verifier

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

// Config describes one verifier.
type Config struct {
	Name string
	// Key signs reports, and answers the probes of peers in a survey.
	Key ed25519.PrivateKey
	// UDP is the address to listen on.
	UDP string
	// WebSocket, if set, is the address on which browsers are served, with TLS.
	WebSocket string
	TLS       *tls.Config
	// SourceIP is where surveys are sent from. It defaults to UDP's address.
	SourceIP netip.Addr
	// Slowdown stretches an exchange's times on a slowed map.
	Slowdown float64
	// Cores is how many it serves on. It defaults to GOMAXPROCS.
	Cores int
	// Log defaults to slog.Default, and Metrics to none.
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Verifier is one run of a verifier. Passes for another run are void.
type Verifier struct {
	cfg      Config
	engine   *engine
	ticks    stamp.Clock // only its steps matter
	alarm    stamp.Timer // for the engine's ticks
	port     *stamp.Port
	browsers *browsers // or nil
	// unstamped is what the log last said of the kernel's stamps.
	unstamped atomic.Bool
	// coarse says that the clock last moved in coarse steps, and coarseUntil is when it was last seen to.
	coarse      atomic.Bool
	coarseUntil atomic.Int64
}

// New opens the verifier's sockets. Run closes them.
func New(cfg Config) (*Verifier, error) {
	switch {
	case cfg.Name == "" || len(cfg.Name) > wire.MaxName:
		return nil, fmt.Errorf("a verifier's name has 1 to %d bytes, and %q does not", wire.MaxName, cfg.Name)
	case len(cfg.Key) != ed25519.PrivateKeySize:
		return nil, errors.New("a verifier needs an Ed25519 key")
	case cfg.WebSocket != "" && cfg.TLS == nil:
		return nil, errors.New("a WebSocket listener needs a TLS certificate")
	}
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	cfg.Cores = cmp.Or(cfg.Cores, runtime.GOMAXPROCS(0))
	v := &Verifier{cfg: cfg, ticks: stamp.Default.Clock()}
	var err error
	if v.alarm, err = stamp.Default.NewTimer(); err != nil {
		return nil, err
	}
	if err := v.listen(); err != nil {
		return nil, errors.Join(err, v.alarm.Close())
	}
	if ip := v.port.Addr.Addr(); !cfg.SourceIP.IsValid() && !ip.IsUnspecified() {
		v.cfg.SourceIP = ip
	}
	v.engine = newEngine(cfg.Name, sig.NewSigner(cfg.Key), cfg.Slowdown, len(v.port.Devices), stamp.Default.Clock(), v.alarm.Set)
	v.engine.checkTick = v.checkTick
	if cfg.Metrics != nil {
		cfg.Metrics.MustRegister(prometheus.CollectorFunc(v.engine.collect))
	}
	return v, nil
}

func (v *Verifier) listen() (err error) {
	if v.port, err = stamp.Default.Listen(v.cfg.UDP, min(v.cfg.Cores, mostWorkers), dealBy); err != nil {
		return err
	}
	if err := stamp.CheckTick(v.ticks); err != nil {
		return errors.Join(err, v.port.Close())
	}
	if v.cfg.WebSocket != "" {
		if v.browsers, err = listenForBrowsers(v); err != nil {
			return errors.Join(err, v.port.Close())
		}
	}
	return nil
}

// UDPAddr returns the address on which it takes UDP.
func (v *Verifier) UDPAddr() netip.AddrPort { return v.port.Addr }

// WebSocketAddr returns the address on which it serves browsers, if it does.
func (v *Verifier) WebSocketAddr() netip.AddrPort {
	if v.browsers == nil {
		return netip.AddrPort{}
	}
	return v.browsers.addr()
}

// Status returns what its next heartbeat would say.
func (v *Verifier) Status() beat.Status {
	s := v.engine.status()
	v.checkTick(&s)
	switch {
	case v.unstamped.Swap(s.Unstamped) == s.Unstamped:
	case s.Unstamped:
		v.cfg.Log.Warn("packets have no kernel stamps that can be used, so round trips are longer and fewer honest provers are confirmed",
			"causes", "a kernel without SO_TIMESTAMPING, net.core.tstamp_allow_data=0, packets that come through a tunnel or a bridge, "+
				"an ingress or clsact qdisc, IPv6 segment routing, or a full receive buffer")
	default:
		v.cfg.Log.Info("packets have kernel stamps again")
	}
	return s
}

// checkTick withdraws the verifier while its clock moves in coarse steps, and voids what it has measured, as a stall does. The
// kernel can change its clock source at any time, and every verdict waits for a status from after its measurements.
func (v *Verifier) checkTick(s *beat.Status) {
	err := stamp.CheckTick(v.ticks)
	if err != nil {
		v.coarseUntil.Store(int64(s.Clock + beat.IdleInterval))
	}
	switch coarse := err != nil; {
	case v.coarse.Swap(coarse) == coarse:
	case coarse:
		v.cfg.Log.Error("this verifier's reports do not count", "error", err)
	default:
		v.cfg.Log.Info("the clock moves in fine steps again")
	}
	s.StalledUntil, s.Stopping = max(s.StalledUntil, time.Duration(v.coarseUntil.Load())), s.Stopping || err != nil
}

// Stalled yields when a stall has been noticed. A beat should then go at once: a report
// that was about to leave as the stall began says nothing of it.
func (v *Verifier) Stalled() <-chan struct{} { return v.engine.stalled }

// Run serves until ctx ends. It then refuses new exchanges, says so in its
// Status, and finishes those that it began. Keep sending beats until it returns.
func (v *Verifier) Run(ctx context.Context) error {
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	g, serving := errgroup.WithContext(serving)
	g.Go(func() error {
		select {
		case <-ctx.Done():
			v.drain()
		case <-serving.Done():
		}
		stop()
		return errors.Join(v.port.Close(), v.alarm.Close())
	})
	go v.alarm.Run(v.engine.tick)
	g.Go(func() error { v.serveUDP(); return nil })
	if v.browsers != nil {
		g.Go(func() error { return v.browsers.serve(serving) })
	}
	return g.Wait()
}

// drain waits for the open exchanges, though not for abandoned ones on a slowed
// map. It then stays up a little longer, because a coordinator does not count
// the report of a verifier that has gone.
func (v *Verifier) drain() {
	for began := time.Now(); v.engine.stop() > 0 && time.Since(began) < exchangeLife; {
		time.Sleep(tickEvery)
	}
	time.Sleep(2 * beat.IdleInterval)
}
