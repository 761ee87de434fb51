package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"regioncheck/internal/base/buffers"
	"regioncheck/internal/base/confine"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/worker/admin"
	"regioncheck/internal/worker/audit"
	"regioncheck/internal/worker/console"
	"regioncheck/internal/worker/removal"
	"regioncheck/internal/worker/usage"
	"regioncheck/internal/worker/watch"
)

// WorkerCommand is the hidden subcommand of regioncheck that calls RunWorker.
const WorkerCommand = "coordinator-worker"

// The kernel refuses a worker more than workerMemory. Its collector aims to stay under workerHeap.
const workerMemory, workerHeap = 3 << 30, 2 << 30

// news is what a coordinator keeps telling its worker.
type news struct {
	Credentials string     `json:"credentials"`
	SourceIP    netip.Addr `json:"source_ip"`
	Secret      string     `json:"secret"`
	// Changes counts the changes to the credentials folder, which only the coordinator writes.
	Changes uint64 `json:"changes"`
	Ready   bool   `json:"ready"`
	// Opening says that the coordinator is still reading the catalog, and may yet give the ledger what a recovery has lost.
	Opening bool `json:"opening"`
	// Answers counts the worker's answers that had been read before Absent was.
	Answers uint64 `json:"answers"`
	// Absent is ledger.Client.Absent, from just before Mark.
	Absent bool   `json:"absent"`
	Mark   []byte `json:"mark"`
	// DateMs and LatestMs are those of roster.Roster, as of At.
	DateMs   int64     `json:"date_ms"`
	LatestMs int64     `json:"latest_ms"`
	At       time.Time `json:"at"`
}

// hear reads the next news, which may have waited. Its At is then on the monotonic clock.
func hear(stream *jsontext.Decoder) (*news, error) {
	told := new(news)
	err := json.UnmarshalDecode(stream, told)
	now := time.Now()
	told.At = now.Add(told.At.Sub(now))
	return told, err
}

// A worker does all of a coordinator's work for tenants except their checks. It has its own copy of the catalog and its
// own connections to the ledger, so the checks never wait for anything that it holds.
type worker struct {
	*node
	latest atomic.Pointer[news]
	// answers counts each answer to the news before it is written.
	answers atomic.Uint64
}

// RunWorker confines this process and serves the listener that it inherited, until the coordinator's news ends.
// It answers each piece with a byte, to show that it runs.
func RunWorker(from io.Reader, to io.Writer, log *slog.Logger) error {
	// Some sandboxes lack these calls, and erasures must be served there too.
	if err := errors.Join(confine.Memory(workerMemory), confine.Yield()); err != nil {
		log.Warn("the kernel does not confine the worker, so its work may slow checks", "error", err)
	}
	debug.SetMemoryLimit(room(confine.Room()).workerHeap())
	defer buffers.Ballast()()
	runtime.GOMAXPROCS(max(1, runtime.GOMAXPROCS(0)/2))
	inherited := os.NewFile(3, "listener")
	listener, err := net.FileListener(inherited)
	if err = errors.Join(err, inherited.Close()); err != nil {
		return err
	}
	return runWorker(from, to, listener, Config{OwnsProcess: true, Log: log})
}

func runWorker(from io.Reader, to io.Writer, listener net.Listener, config Config) error {
	stream := jsontext.NewDecoder(from)
	told, err := hear(stream)
	if err != nil {
		return err
	}
	id, state, err := credentials.Load(told.Credentials)
	if err != nil {
		return err
	}
	id.SourceIP = told.SourceIP
	if config.OwnsProcess {
		config.Log = config.Log.With("node", id.Name)
	}
	w := &worker{node: &node{Config: config, id: id, keeper: newKeeper(told.Credentials, id, state, config.Log)}}
	w.latest.Store(told)
	client := w.keeper.newLedgerClient()
	defer client.Close()
	client.Require(told.Mark)
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	client.AsWorker()
	go func() { cancel(w.follow(stream, to, client)) }()
	client.GuardAbsences(ctx, w.awaitMarks)
	w.awaitMarks(ctx) // It may have been started during its coordinator's absence.

	p := w.newParts(datedLedger{client, w.noLater}, catalog.New)
	w.readAhead(ctx, p.catalog)
	err = w.awaitLedger(ctx, func() error {
		if err := p.catalog.Load(ctx); err != nil {
			return err
		}
		return w.setKeys(p, p.catalog.Snapshot())
	})
	if err == nil && ctx.Err() == nil {
		err = w.serve(ctx, p, listener)
	}
	if err = cmp.Or(err, context.Cause(ctx)); errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// readAhead copies the catalog while the coordinator does, and returns once that has finished. Nothing may use the copy before it
// is loaded again.
func (w *worker) readAhead(ctx context.Context, c *catalog.Catalog) {
	if w.latest.Load().Opening {
		_ = c.Load(ctx) // The next load begins again, and reports what is wrong.
	}
	for w.latest.Load().Opening && ctx.Err() == nil {
		_ = sleep.For(ctx, newsEvery/10)
	}
}

func (w *worker) serve(ctx context.Context, p *parts, listener net.Listener) error {
	defer background(ctx, p.catalog.Follow)()
	router, jobs := w.routes(p)
	for _, job := range jobs {
		defer background(ctx, job)()
	}
	server := &http.Server{Handler: router.Forwarded(w.latest.Load().Secret, p.ledger), ReadHeaderTimeout: headerTimeout, WriteTimeout: exchangeTimeout}
	defer func() { _ = server.Close() }()
	ctx, cancel := context.WithCancelCause(ctx)
	go func() { cancel(server.Serve(listener)) }()
	return cmp.Or(p.eachSnapshot(ctx, func(s *catalog.Snapshot) error { return w.setKeys(p, s) }), context.Cause(ctx))
}

// routes returns the worker's routes, and the jobs that must run beside them.
func (w *worker) routes(p *parts) (*web.Router, []func(context.Context)) {
	var program string
	if w.OwnsProcess {
		program = confine.Self
	}
	router := web.NewRouter(p.catalog)
	router.Log = w.Log
	servers := watch.New(watch.Config{Ledger: p.ledger, Catalog: p.catalog, Keys: p.ring, Log: w.Log})
	servers.Mount(router)
	audit.Mount(router, audit.Config{Ledger: p.ledger, Catalog: p.catalog, Keys: p.ring, Labels: servers})
	removals := &removal.Service{Ledger: p.ledger, Catalog: p.catalog, DateMs: w.dateMs, Forget: servers.Forget, WatchedSince: servers.WatchedSince, Erased: servers.Erased, Log: w.Log}
	removals.Mount(router)
	admin.MountRegions(router, admin.Config{Catalog: p.catalog, Program: program, Log: w.Log})
	console.Mount(router, console.Config{Ledger: p.ledger, Catalog: p.catalog})
	counts := &usage.Service{Ledger: p.ledger, Catalog: p.catalog, Log: w.Log}
	counts.Mount(router)
	removals.Count = counts.CountUpTo
	ready := func() bool { return w.latest.Load().Ready && p.catalog.Fresh() }
	return router, []func(context.Context){removals.Run, counts.Run, func(ctx context.Context) { servers.Run(ctx, ready) }}
}

// follow takes in news until it ends, as it does when the coordinator dies.
func (w *worker) follow(stream *jsontext.Decoder, to io.Writer, marks web.Marks) error {
	for {
		told, err := hear(stream)
		if err != nil {
			return err
		}
		w.answers.Add(1)
		_, _ = to.Write([]byte{'\n'}) // If the coordinator has gone, the news ends too.
		marks.Require(told.Mark)
		if w.latest.Swap(told).Changes != told.Changes {
			if err := w.keeper.reload(); err != nil {
				return err
			}
		}
	}
}

// awaitMarks returns once the coordinator has passed on all the marks that it could learn until now.
func (w *worker) awaitMarks(ctx context.Context) {
	for before := w.answers.Load(); sleep.For(ctx, newsEvery/10) == nil; {
		if told := w.latest.Load(); !told.Absent && told.Answers > before {
			return
		}
	}
}

// setKeys also opens a keyring that is ahead of the news of the coordinator's secret.
func (w *worker) setKeys(p *parts, snapshot *catalog.Snapshot) error {
	if p.setKeys(snapshot) == nil {
		return nil
	}
	return errors.Join(w.keeper.reload(), p.setKeys(snapshot))
}

// dateMs errs early, by the age of the news.
func (w *worker) dateMs() int64 { return w.latest.Load().DateMs }

func (w *worker) noLater(dateMs int64) (int64, error) {
	told := w.latest.Load()
	ageMs := time.Since(told.At).Milliseconds()
	if told.DateMs == 0 {
		return dateMs, roster.Supported(dateMs, told.LatestMs+ageMs)
	}
	return roster.NoLater(dateMs, told.DateMs+ageMs)
}
