package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"net/url"
	"reflect"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/verifier"
	"regioncheck/internal/verifier/stamp"
)

const (
	// overlap is how long old heartbeat streams stay open beside those that replace them.
	overlap = 1500 * time.Millisecond
	// notice is how long a verifier goes on taking exchanges after it has said that it is stopping.
	// Challenges that were issued just before then still get its report.
	notice = time.Second
)

// runVerifier runs a verifier of one cell, which says where it listens. cells.go runs one of several.
func (n *node) runVerifier(ctx context.Context) error {
	if spec := n.keeper.state.Load().Spec; spec.WebSocket != "" && n.ListenWebSocket == "" {
		dialled, err := url.Parse(spec.WebSocket)
		if err != nil {
			return err
		}
		n.ListenWebSocket = listenAddress(net.JoinHostPort(dialled.Hostname(), cmp.Or(dialled.Port(), "443")))
	}
	state := n.keeper.state.Load()
	v, err := n.openVerifier(judge.Slowdown(state.Cluster.Speed))
	if err != nil {
		// It could never hear that a wrong port has been corrected.
		if n.keeper.checkInAnywhere(ctx); !reflect.DeepEqual(state.Spec, n.keeper.state.Load().Spec) {
			return errors.Join(err, errRedescribed)
		}
		return err
	}
	return whileRunning(ctx, v, func(ctx context.Context) error { return n.serveCell(ctx, v, n.metrics) })
}

// openVerifier opens the sockets.
func (n *node) openVerifier(slowdown float64) (*verifier.Verifier, error) {
	secure, err := n.publicTLS()
	if err != nil {
		return nil, err
	}
	return verifier.New(verifier.Config{
		UDP: n.Listen, WebSocket: n.ListenWebSocket, TLS: secure, SourceIP: n.SourceIP, Slowdown: slowdown, Log: n.Log, Metrics: n.metrics,
		Host: stamp.Host{Vouched: n.VouchForHost},
	})
}

// whileRunning runs v until serve returns, and ends serve's context if v fails.
func whileRunning(ctx context.Context, v *verifier.Verifier, serve func(context.Context) error) error {
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return v.Run(running) })
	g.Go(func() error {
		defer stop()
		return serve(ctx)
	})
	return g.Wait()
}

// serveCell has v serve this node's cell until ctx ends. It makes one run with each report key.
func (n *node) serveCell(ctx context.Context, v *verifier.Verifier, metrics prometheus.Registerer) error {
	marks, stopKeeping := n.keepMarks(ctx)
	defer stopKeeping()
	for ctx.Err() == nil {
		secret := n.keeper.state.Load().Secrets[0]
		cell, err := v.Join(n.id.Name, ed25519.NewKeyFromSeed(secret))
		if err != nil {
			return err
		}
		n.part.Store(&part{ready: func() error { return nil }})
		exchanges := cell.Metrics()
		metrics.MustRegister(exchanges)
		n.runWithKey(ctx, cell, secret, marks)
		metrics.Unregister(exchanges)
	}
	return nil
}

// obeying returns what carries out a cell's orders. One with the id and pass of another cell's check would have that
// confirmed at this verifier's place.
func obeying(cell *verifier.Cell) func(context.Context, beat.Order) []byte {
	return func(ctx context.Context, order beat.Order) []byte {
		if !order.Challenge.IsSurvey() {
			return nil
		}
		return cell.Probe(ctx, order)
	}
}

// runWithKey leaves the cell when ctx ends, or when the report key is no longer needed.
func (n *node) runWithKey(ctx context.Context, cell *verifier.Cell, key credentials.Secret, marks keptMarks) {
	status := func() beat.Status {
		s := cell.Status()
		s.Stopping = s.Stopping || ctx.Err() != nil
		return s
	}
	startBeats := func() (stop func()) {
		return background(ctx, func(ctx context.Context) {
			beat.Send(ctx, beat.Config{
				Identity: n.id, Coordinators: n.keeper.state.Load().Cluster.Heartbeats, Status: status, Urgent: cell.Stalled(),
				Void: cell.Void, Probe: obeying(cell), Notes: marks.notes, SyncNotes: marks.sync, Log: n.Log,
			})
		})
	}
	stopBeats := startBeats()
	defer func() {
		stopBeats()
		n.keeper.reconnect = nil
	}()
	// Coordinators discard the reports of a verifier whose stream has closed, even for a moment.
	n.keeper.reconnect = func(ctx context.Context) {
		stopOld := stopBeats
		stopBeats = startBeats()
		_ = sleep.For(ctx, overlap)
		stopOld()
	}

	run, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	defer context.AfterFunc(ctx, func() {
		cell.StayAwake() // so that coordinators hear of the stop
		time.AfterFunc(notice, end)
	})()

	// Once another key is listed, coordinators stop picking this run. It stays for the challenges
	// that name it already.
	endLater := sync.OnceFunc(func() { time.AfterFunc(api.ChallengeLife, end) })
	n.keeper.listed = func(secret credentials.Secret) {
		if !bytes.Equal(secret, key) {
			endLater()
		}
	}
	defer background(ctx, n.keeper.runRemote)()
	<-run.Done()
	cell.Leave()
}
