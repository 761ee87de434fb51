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

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/verifier"
)

const (
	// overlap is how long old heartbeat streams stay open beside those that replace them.
	overlap = 1500 * time.Millisecond
	// notice is how long a verifier goes on taking exchanges after it has said that it is stopping.
	// Challenges that were issued just before then still get its report.
	notice = time.Second
)

// runVerifier makes one run with each report key.
func (n *node) runVerifier(ctx context.Context) error {
	if spec := n.keeper.state.Load().Spec; spec.WebSocket != "" && n.ListenWebSocket == "" {
		dialled, err := url.Parse(spec.WebSocket)
		if err != nil {
			return err
		}
		n.ListenWebSocket = listenAddress(net.JoinHostPort(dialled.Hostname(), cmp.Or(dialled.Port(), "443")))
	}
	notes := new(beat.Notes)
	defer n.keepMarks(ctx, notes)()
	for ctx.Err() == nil {
		if err := n.runWithKey(ctx, notes); err != nil {
			return err
		}
	}
	return nil
}

// runWithKey returns when ctx ends, or when the report key is no longer needed.
func (n *node) runWithKey(ctx context.Context, notes *beat.Notes) error {
	secure, err := n.publicTLS()
	if err != nil {
		return err
	}
	state, metrics := n.keeper.state.Load(), prometheus.NewRegistry()
	v, err := verifier.New(verifier.Config{
		Name: n.id.Name, Key: ed25519.NewKeyFromSeed(state.Secrets[0]), UDP: n.Listen, WebSocket: n.ListenWebSocket, TLS: secure,
		SourceIP: n.SourceIP, Slowdown: judge.Slowdown(state.Cluster.Speed), Log: n.Log, Metrics: metrics,
	})
	if err != nil {
		// It could never hear that a wrong port has been corrected.
		if n.keeper.checkInAnywhere(ctx); !reflect.DeepEqual(state.Spec, n.keeper.state.Load().Spec) {
			return errors.Join(err, errRedescribed)
		}
		return err
	}
	n.part.Store(&part{ready: func() error { return nil }, metrics: prometheus.Gatherers{metrics}})

	status := func() beat.Status {
		s := v.Status()
		s.Stopping = s.Stopping || ctx.Err() != nil
		return s
	}
	startBeats := func() (stop func()) {
		return background(ctx, func(ctx context.Context) {
			beat.Send(ctx, beat.Config{
				Identity: n.id, Coordinators: n.keeper.state.Load().Cluster.Heartbeats, Status: status, Urgent: v.Stalled(),
				Probe: v.Probe, Notes: notes, Log: n.Log,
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
	defer context.AfterFunc(ctx, func() { time.AfterFunc(notice, end) })()

	// Once another key is listed, coordinators stop picking this run. It stays for the challenges
	// that name it already.
	endLater := sync.OnceFunc(func() { time.AfterFunc(api.ChallengeLife, end) })
	n.keeper.listed = func(secret credentials.Secret) {
		if !bytes.Equal(secret, state.Secrets[0]) {
			endLater()
		}
	}
	defer background(ctx, n.keeper.runRemote)()
	return v.Run(run)
}
