// Package verifier times provers and signs what it measured.
//
// The engine holds every rule of an exchange and touches no socket. The UDP
// workers and the WebSocket loops carry packets to it, and Verifier runs them.
// Each cluster that it serves is a Cell, with keys and exchanges of its own.
// docs/protocol.md and docs/time.md describe the rules.
package verifier

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/netip"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/verifier/stamp"
)

// Config describes one verifier.
type Config struct {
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
	// Host is what the operator says of the machine.
	Host stamp.Host
	// Log defaults to slog.Default, and Metrics to none.
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Verifier is what the cells that use one machine share: its sockets, its clocks and its cores.
type Verifier struct {
	cfg      Config
	engine   *engine
	ticks    stamp.Clock // only its steps matter
	alarm    stamp.Timer // for the engine's ticks
	port     *stamp.Port
	browsers *browsers // or nil
	stamps   stampReport
	// coarse says that the clock last moved in coarse steps, and coarseUntil is when it was last seen to.
	coarse      atomic.Bool
	coarseUntil atomic.Int64
}

// New opens the verifier's sockets. Run closes them.
func New(cfg Config) (*Verifier, error) {
	if cfg.WebSocket != "" && cfg.TLS == nil {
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
	v.stamps.doubtHost = v.port.Doubt
	v.engine = newEngine(cfg.Slowdown, len(v.port.Devices), stamp.Default.Clock(), v.alarm.Set)
	v.engine.checkTick = v.checkTick
	v.engine.unfiltered = v.browsers != nil && stamp.RefusesStreamFilters()
	if v.engine.unfiltered {
		cfg.Log.Warn("this kernel allows TCP socket filters only with CAP_NET_ADMIN, so some browsers' round trips get no stamps, " +
			"and are longer under load: see docs/time.md")
	}
	if cfg.Metrics != nil {
		cfg.Metrics.MustRegister(prometheus.CollectorFunc(v.engine.collect))
	}
	return v, nil
}

func (v *Verifier) listen() (err error) {
	if v.port, err = stamp.Default.Listen(v.cfg.UDP, min(v.cfg.Cores, mostWorkers), dealBy, v.cfg.Host); err != nil {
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

// Run serves the cells that join, until ctx ends. For a graceful stop, have each Leave first.
func (v *Verifier) Run(ctx context.Context) error {
	g, serving := errgroup.WithContext(ctx)
	g.Go(func() error {
		<-serving.Done()
		return errors.Join(v.port.Close(), v.alarm.Close())
	})
	go v.alarm.Run(v.engine.tick)
	g.Go(func() error { v.serveUDP(); return nil })
	if v.browsers != nil {
		g.Go(func() error { return v.browsers.serve(serving) })
	}
	return g.Wait()
}
