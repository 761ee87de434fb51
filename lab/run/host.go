package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"regioncheck/internal/pki/identity"
	"regioncheck/lab/check/history"
	"regioncheck/lab/cluster"
	"regioncheck/lab/cluster/faults"
	"regioncheck/lab/link"
	"regioncheck/lab/load"
	"regioncheck/lab/run/bulletin"
	"regioncheck/lab/run/report"
	"regioncheck/lab/run/scenario"
)

// DefaultWait is the usual Options.Wait.
const DefaultWait = 3 * time.Minute

// Options say how one host plays its part.
type Options struct {
	// Program is the path of regioncheck.
	Program string
	// Out gets the results and the logs.
	Out string
	// Data gets a folder for the nodes' credentials and data. It defaults to Out.
	Data string
	// KeepData leaves that folder behind.
	KeepData bool
	// Profile takes CPU profiles at the peak.
	Profile bool
	// Metrics records those of the coordinators and replicas once a second.
	Metrics bool
	// Unbatched and SingleAsks are those of load.Config.
	Unbatched, SingleAsks bool
	// Window and Archive are the replicas' flags, or empty.
	Window, Archive string
	// PackEvery, if set, is how long the replicas are in turn kept from packing and left to it.
	PackEvery time.Duration
	// Wait is how long the cluster has to start, and other hosts to take each step. Zero means DefaultWait.
	Wait time.Duration
	// Progress gets a line for each step.
	Progress io.Writer
}

// host is what every host does.
type host struct {
	*Plan
	Options
	Host
	install  *cluster.Installation
	board    bulletin.Board
	identity *identity.Identity // of the run, if it has several hosts
	began    time.Time
	found    history.Violations

	dir     string // for the nodes
	fleet   *link.Fleet
	cluster *cluster.Cluster

	generator *load.Generator // nil unless it plays load
	station   *load.Station   // nil unless it plays others' exchanges
	epoch     time.Time
	blocked   blocked
	account   account
	result    result

	// These are nil unless it plays load.
	spool      *spool
	closeSpool func()
}

func newHost(plan *Plan, n int, install *cluster.Installation, board bulletin.Board, options Options) *host {
	options.Wait = cmp.Or(options.Wait, DefaultWait)
	return &host{Plan: plan, Options: options, Host: plan.Hosts[n], install: install, board: board, began: time.Now()}
}

// open starts the host's replicas and coordinators. The caller must close it, even after an error.
func (h *host) open(runID string) (err error) {
	h.dir = filepath.Join(cmp.Or(h.Data, h.Out), "nodes-"+runID+h.Name)
	h.result = result{Readings: report.NewReadings(), Cores: runtime.NumCPU()}
	if h.fleet, err = h.Layout.Fleet(h.Verifiers); err != nil {
		return err
	}
	// A host that is rejoining the run has the folder already, and keeps its logs.
	if _, fresh := os.Stat(h.dir); fresh != nil {
		if err := clearResults(h.Out); err != nil {
			return err
		}
	}
	h.cluster, err = cluster.New(cluster.Config{
		Distances: h.distances(), LedgerMbit: h.Scenario.LedgerMbit, Window: h.Window, Archive: h.Archive,
		Program: h.Program, Layout: h.Layout, Host: h.Name, Dir: h.dir, Logs: filepath.Join(h.Out, logsDir),
		VerifierCPUs: h.Scenario.VerifierCPUs, CoordinatorCPUs: h.Scenario.CoordinatorCPUs, LinkCPUs: h.linkCPUs(), CutUDP: h.fleet.SetCut,
		Guest: h.Scenario.Greedy != nil && h.Name == h.Hosts[0].Name,
	})
	if err != nil {
		return err
	}
	h.say("starting %d nodes", len(h.cluster.Nodes()))
	return errors.Join(h.cluster.KeepToSpareCPUs(), h.cluster.Start(h.install), h.openStation())
}

// linkCPUs gives each delay line a core to itself once the load needs several, as the kernel likes to run a verifier on
// the core that woke it, ahead of the line. Zero means one line that shares the machine.
func (h *host) linkCPUs() int {
	if h.hasStations() {
		if len(h.ownVerifiers()) == 0 {
			return 0
		}
		most := runtime.GOMAXPROCS(0) / 2
		if each := h.Scenario.VerifierCPUs; each > 0 {
			const rest = 2 // for this process and the kernel's networking
			most = max(most, runtime.GOMAXPROCS(0)-each*len(h.ownVerifiers())-rest)
		}
		const stretch = 0.25 // Lines may be that much short, rather than take another core from the verifiers.
		return min(max(1, int(math.Ceil(h.NeedOf(h.Name).Lines-stretch))), most)
	}
	most := runtime.GOMAXPROCS(0) * 5 / 8
	if len(h.Hosts) == 1 || slices.ContainsFunc(h.Layout, func(n cluster.Node) bool { return n.Host == h.Name }) {
		most = (runtime.GOMAXPROCS(0) + 2) / 5 // nodes run here too
	}
	lines := min(load.Lines(h.Scenario, h.Scale/float64(len(h.loadHosts()))), most)
	if !h.Load || lines < 2 {
		return 0
	}
	return lines
}

func (h *host) say(format string, args ...any) {
	_, _ = fmt.Fprintf(h.Progress, "%6.1f s  %s\n", time.Since(h.began).Seconds(), fmt.Sprintf(format, args...))
}

// within returns a context for a step that may wait for other hosts.
func (h *host) within(ctx context.Context, extra time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, h.Wait+extra, fmt.Errorf("gave up after %v", h.Wait+extra))
}

// prepare starts the verifiers and the link, and returns when the load starts.
func (h *host) prepare(ctx context.Context) (start time.Time, err error) {
	w, err := factWelcome.Await(ctx, h.board)
	if err != nil {
		return start, err
	}
	readying, cancel := h.within(ctx, 0)
	defer cancel()
	if err := factReady.Of(h.Name).Post(ctx, h.board, true, h.getReady(readying, w)); err != nil {
		return start, err
	}
	after, err := factStart.Await(ctx, h.board)
	return h.epoch.Add(after), err
}

func (h *host) getReady(ctx context.Context, w welcome) (err error) {
	if err := h.cluster.Join(ctx, h.install, w.JoinTokens); err != nil {
		return err
	}
	if err := h.cluster.AwaitReady(ctx); err != nil {
		return err
	}
	for _, role := range h.rolesHit(scenario.Rewind) {
		if err := h.cluster.KeepData(role); err != nil {
			return err
		}
	}
	if h.Load {
		reads, err := load.TimeReads(ctx, h.Scenario)
		if err != nil {
			return err
		}
		if reads.Near != nil {
			h.say("%v", reads)
		}
		config := load.Config{
			Fleet: h.fleet, Map: h.Scenario.Map, Slow: h.Slow, Seed: h.Scenario.Seed,
			URLs: h.install.URLs, URLsFrom: h.backendURLs(), RootCAs: h.install.Roots(), APIKeys: w.APIKeys, Unbatched: h.Unbatched, SingleAsks: h.SingleAsks,
			LinkCPUs: h.cluster.LinkCPUs(), Reads: reads,
		}
		if h.hasStations() {
			config.LinkCPUs, config.Stations = nil, h.stations()
		}
		if h.generator, err = load.New(config); err != nil {
			return err
		}
		if err := h.openSpool(); err != nil {
			return err
		}
	}
	lineShares := (h.Load || h.station != nil) && len(h.cluster.LinkCPUs()) == 0
	if lineShares || len(h.cluster.ProxyPIDs()) > 0 {
		if err := h.cluster.GiveWay(); err != nil {
			return err
		}
	}
	h.epoch, h.account.Doubt, err = h.board.Epoch(ctx)
	return err
}

// play does this host's share of the load and the faults, and returns once all hosts' load has ended.
func (h *host) play(ctx context.Context, start time.Time, victims faults.Victims) error {
	h.say("playing %g s of load and %d faults", h.Scenario.Seconds, len(h.Scenario.Faults))
	if h.station != nil {
		h.station.Begin(start)
	}
	if len(h.Hosts) > 1 && h.station != nil && !h.Load {
		// Each collection holds up this host's provers. On one machine the nodes need the memory.
		defer debug.SetGCPercent(debug.SetGCPercent(600))
	}
	if h.station != nil && !h.Load && h.Host != h.Hosts[0] {
		// It only passes frames on, and more threads would spend twice that on waking one another.
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	var watchers sync.WaitGroup
	defer h.noteOwnShare()
	defer watchers.Wait()
	ctx, cancel := h.within(ctx, h.length()+h.Wait)
	defer cancel()

	watchers.Go(func() { h.sample(ctx, start) })
	watchers.Go(func() { h.result.Machines = h.watchMachine(ctx, start) })
	watchers.Go(func() { h.timeStages(ctx, start) })
	watchers.Go(func() { h.result.ProxiesLate = h.timeProxies(ctx, start) })
	if h.Window != "" {
		watchers.Go(func() { h.result.Packing = h.watchPacking(ctx, start) })
	}
	for _, n := range h.cluster.Nodes() {
		if n.Role == scenario.Replica && h.PackEvery > 0 {
			watchers.Go(func() { h.alternatePacking(ctx, start, n.Name) })
		}
		if n.Role != scenario.Verifier && h.Metrics {
			watchers.Go(func() {
				if err := h.recordMetrics(ctx, start, n.Name); err != nil {
					h.say("no metrics of %s: %v", n.Name, err)
				}
			})
		}
	}
	if h.Profile {
		watchers.Go(func() { h.profile(ctx, start) })
	}
	healed := make(chan struct{})
	watchers.Go(func() {
		defer close(healed)
		var err error
		h.account.Faults, err = faults.Play(ctx, h.Scenario, start, lyingStage{h.cluster, h, ctx}, h.blocked.note(h.Scenario, victims))
		h.found.AddEach(history.FaultNotDone, err)
	})
	if h.Load {
		if err := factPlayed.Of(h.Name).Post(ctx, h.board, true, h.playLoad(ctx, start, healed)); err != nil {
			return err
		}
	}
	<-healed
	if _, err := factQuiet.Await(ctx, h.board); err != nil {
		return err
	}
	// Clocks drift, and the most that this one did is the change in its epoch.
	epoch, doubt, err := h.board.Epoch(ctx)
	h.account.Doubt = max(h.account.Doubt, doubt+epoch.Sub(h.epoch).Abs())
	return factAccount.Of(h.Name).Post(ctx, h.board, h.account, err)
}

// close stops all that the host started, and completes its result.
func (h *host) close() {
	if h.spool != nil {
		h.closeSpool()
	}
	if h.cluster != nil {
		h.say("stopping the nodes")
		h.found.AddEach(history.NodeDied, h.cluster.Stop())
	}
	if h.KeepData {
		h.say("the nodes' data stays in %s", h.dir)
	} else if err := os.RemoveAll(h.dir); err != nil {
		h.say("cannot remove the nodes' data: %v", err)
	}
	if h.station != nil {
		h.station.Close()
	}
	if h.generator != nil {
		h.generator.Close()
	}
}
