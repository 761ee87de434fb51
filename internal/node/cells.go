package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"regioncheck/internal/geo/judge"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/verifier"
)

// A sharedVerifier is one process that serves several cells.
//
// In each cell it is a whole node, with its own folder, identity, cluster version, check-ins, heartbeats and marks.
// Those nodes share only the sockets, which the operator's flags describe: nothing that one cell says may move a port or
// change the certificate that another's browsers see. A cell that cannot be served is logged and shown as not ready, and
// the process ends only when none is left.
type sharedVerifier struct {
	metrics *prometheus.Registry
	nodes   []*node // of the cells whose folders could be read

	mu       sync.Mutex
	failures []error // one for each cell that is not served
}

func runCells(ctx context.Context, config Config) error {
	folders := append([]string{config.Credentials}, config.OtherCells...)
	if err := checkCells(config, folders); err != nil {
		return err
	}
	config.Role = identity.Verifier
	config.Log = cmp.Or(config.Log, slog.Default())
	s := &sharedVerifier{metrics: processMetrics()}
	for _, folder := range folders {
		s.load(config, folder)
	}
	if len(s.nodes) == 0 {
		return errors.Join(s.failures...)
	}

	// The host borrows an identity only to show a certificate on --listen-ops.
	host := &node{Config: config, id: s.nodes[0].id, room: s.nodes[0].room, metrics: s.metrics}
	host.part.Store(&part{ready: func() error { return s.ready(ctx) }})
	stopOps, err := host.serveOps(ctx)
	if err != nil {
		return err
	}
	defer stopOps()
	v, err := host.openVerifier(s.slowdown())
	if err != nil {
		return err
	}
	return whileRunning(ctx, v, func(ctx context.Context) error { return s.serve(ctx, v) })
}

func checkCells(config Config, folders []string) error {
	switch {
	case len(folders) > verifier.MaxCells:
		return fmt.Errorf("a verifier serves at most %d cells, and %d are named", verifier.MaxCells, len(folders))
	case config.Listen == "":
		return errors.New("a verifier of several cells needs --listen, so that no cell can move it for the others")
	case config.ListenWebSocket != "" && config.TLSCert == "":
		return errors.New("a verifier of several cells needs --tls-cert for browsers, since no cell trusts another's certificates")
	}
	for i, folder := range folders {
		if slices.ContainsFunc(folders[:i], func(earlier string) bool { return sameFolder(earlier, folder) }) {
			return fmt.Errorf("%s is named twice: each cell has a folder of its own", folder)
		}
	}
	return nil
}

func sameFolder(a, b string) bool {
	infoA, errA := os.Stat(a)
	infoB, errB := os.Stat(b)
	return a == b || errA == nil && errB == nil && os.SameFile(infoA, infoB)
}

// metricsOf labels a cell's metrics with its folder.
func (s *sharedVerifier) metricsOf(folder string) prometheus.Registerer {
	return prometheus.WrapRegistererWith(prometheus.Labels{"cell": folder}, s.metrics)
}

func (s *sharedVerifier) load(config Config, folder string) {
	config.Credentials = folder
	config.Log = config.Log.With("cell", folder)
	n, err := load(config)
	s.metricsOf(folder).MustRegister(readyGauge(func() bool { return err == nil && n.part.Load().ready() == nil }))
	if err != nil {
		s.giveUp(config, err)
		return
	}
	if n.keeper.state.Load().Spec.WebSocket != "" && config.ListenWebSocket == "" {
		n.Log.Error("this cell sends browsers here, and none is served without --listen-websocket")
	}
	n.describe(s.metricsOf(folder))
	s.nodes = append(s.nodes, n)
}

func (s *sharedVerifier) giveUp(cell Config, err error) {
	cell.Log.Error("this cell is not served until the verifier is restarted", "error", err)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failures = append(s.failures, fmt.Errorf("the cell of %s: %w", cell.Credentials, err))
}

// slowdown is the least of any cell's, so that none can have the others' exchanges held open for longer.
func (s *sharedVerifier) slowdown() float64 {
	least := math.Inf(1)
	for _, n := range s.nodes {
		least = min(least, judge.Slowdown(n.keeper.state.Load().Cluster.Speed))
	}
	return least
}

// ready returns nil if any cell is served.
func (s *sharedVerifier) ready(ctx context.Context) (err error) {
	for _, n := range s.nodes {
		if err = n.ready(ctx); err == nil {
			break
		}
	}
	return err
}

// serve returns when ctx has ended, or every cell has failed.
func (s *sharedVerifier) serve(ctx context.Context, v *verifier.Verifier) error {
	var serving sync.WaitGroup
	for _, n := range s.nodes {
		serving.Go(func() {
			err := n.play(ctx, func(ctx context.Context) error { return n.serveCell(ctx, v, s.metricsOf(n.Credentials)) })
			if err != nil {
				n.part.Store(&part{ready: func() error { return err }})
				s.giveUp(n.Config, err)
			}
		})
	}
	serving.Wait()
	if ctx.Err() == nil {
		return errors.Join(s.failures...)
	}
	return nil
}
