// Package node runs a verifier, a coordinator or a replica: it puts the parts of each together
// from a credentials folder, keeps those credentials current, and serves metrics and health.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"regioncheck/internal/base/confine"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/pki/identity"
)

// Config says how to run a node. An empty address to listen on is worked out from the one that
// the node was enrolled with.
type Config struct {
	// Credentials is the folder that init or join made. The node changes it as its keys are renewed.
	Credentials string
	// OtherCells are a verifier's credentials folders in further cells.
	OtherCells []string
	// Role, if set, is the role that the credentials must have.
	Role identity.Role
	// Data is a replica's data folder.
	Data string
	// Window, such as 2GiB, is how much of its log a replica keeps unpacked. Archive is the URL of its bucket. Both may be empty.
	Window, Archive string
	// Bucket, if set, stands in for Archive. It is for tests in fake time, which cannot reach a URL.
	Bucket pack.Archive

	Listen          string
	ListenNodes     string
	ListenWebSocket string
	// VouchForHost is as stamp.Host.Vouched.
	VouchForHost bool
	// ListenOps, if set, serves metrics and health.
	ListenOps string
	// SourceIP, if set, is where its connections come from.
	SourceIP netip.Addr
	// TLSCert and TLSKey, if set, are PEM files to show clients in place of the node's own certificate.
	TLSCert, TLSKey string
	// PublicURL, if set, is where agents reach the coordinators, such as a load balancer. No uptime is recorded while it fails.
	PublicURL string
	// WithoutWitness lets a coordinator take the ledger's word though it has heard no verifier and no other coordinator.
	WithoutWitness bool
	// MaxNotice bounds how long a coordinator that is stopping serves on for its load balancers. 0 means DefaultMaxNotice.
	MaxNotice time.Duration
	// OwnsProcess says that nothing else runs in the process, so a coordinator may start the program again as its
	// worker. Without it, the worker runs in this process.
	OwnsProcess bool

	// Log defaults to slog.Default.
	Log *slog.Logger
	// LogLevel is for the worker, which logs to standard error.
	LogLevel slog.Level
}

type node struct {
	Config
	room    room
	id      *identity.Identity
	keeper  *keeper
	metrics *prometheus.Registry
	pollers pollers

	// public returns the operator's certificate, if the node shows one.
	public atomic.Pointer[func() *tls.Certificate]
	// part is the role's own code, once it has started.
	part atomic.Pointer[part]
	// outdated says that it is stopping because its release is too old for the cluster.
	outdated atomic.Bool
}

type part struct {
	ready   func() error
	metrics prometheus.Gatherers // any beyond the node's own
}

var (
	errStarting = errors.New("starting")
	errStopping = errors.New("stopping")
	// errRedescribed comes with an error that the node's new description may cure.
	errRedescribed = errors.New("its description has changed since")
)

// Run runs a node until ctx ends, and then stops it gracefully.
func Run(ctx context.Context, config Config) error {
	if config.OwnsProcess {
		if err := room(confine.Room()).fit(config.Role); err != nil {
			return err
		}
	}
	if len(config.OtherCells) > 0 {
		return runCells(ctx, config)
	}
	err := run(ctx, config)
	if errors.Is(err, errRedescribed) {
		return run(ctx, config)
	}
	return err
}

// load reads a node's credentials folder.
func load(config Config) (*node, error) {
	id, state, err := credentials.Load(config.Credentials)
	if err != nil {
		return nil, err
	}
	if config.Role != "" && config.Role != id.Role {
		return nil, fmt.Errorf("%s holds the credentials of %s %s: run regioncheck %[2]s", config.Credentials, id.Role, id.Name)
	}
	id.SourceIP = config.SourceIP
	config.Log = cmp.Or(config.Log, slog.Default()).With("node", id.Name)
	config.Listen = cmp.Or(config.Listen, listenAddress(state.Spec.Address))
	n := &node{Config: config, id: id, room: room(confine.Room()), keeper: newKeeper(config.Credentials, id, state, config.Log)}
	n.keeper.start = n.noteStart()
	n.part.Store(&part{ready: func() error { return errStarting }})
	return n, nil
}

func run(ctx context.Context, config Config) error {
	if err := checkPublicURL(config.PublicURL); err != nil {
		return err
	}
	n, err := load(config)
	if err != nil {
		return err
	}
	n.metrics = n.newMetrics()
	stopOps, err := n.serveOps(ctx)
	if err != nil {
		return err
	}
	defer stopOps()
	return n.play(ctx, map[identity.Role]func(context.Context) error{
		identity.Verifier: n.runVerifier, identity.Coordinator: n.runCoordinator, identity.Ledger: n.runReplica,
	}[n.id.Role])
}

// play runs a role until ctx ends, or the cluster is found at a version that this release does not support.
func (n *node) play(ctx context.Context, role func(context.Context) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	n.id.Version.TooOld = func(cause error) {
		n.outdated.Store(true)
		stop(cause)
	}
	n.keeper.unfinished = stop
	n.Log.Info("starting", "role", n.id.Role, "version", version.String(), "listen", n.Listen)
	err := n.reachFloor(ctx)
	if err == nil && ctx.Err() == nil {
		err = role(ctx)
	}
	if err != nil {
		return err
	}
	if tooOld, is := errors.AsType[version.TooOldError](context.Cause(ctx)); is {
		return tooOld
	}
	if unfinished, is := errors.AsType[version.UnfinishedError](context.Cause(ctx)); is {
		return unfinished
	}
	n.Log.Info("stopped")
	return nil
}

// ready says why the node should be given no work, if it should not.
func (n *node) ready(ctx context.Context) error {
	if ctx.Err() != nil || n.outdated.Load() {
		return errStopping
	}
	return n.part.Load().ready()
}

// listenAddress takes the port of an address that others dial. Its host may be a name or lie
// beyond a NAT, so it is kept only if it is a loopback address.
func listenAddress(dialled string) string {
	host, port, _ := net.SplitHostPort(dialled)
	if !isLoopback(host) {
		host = ""
	}
	return net.JoinHostPort(host, port)
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// background runs work until the function that it returns is called, which waits for its end.
func background(ctx context.Context, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	done := make(chan struct{})
	go func() {
		defer close(done)
		work(ctx)
	}()
	return func() {
		cancel()
		<-done
	}
}
