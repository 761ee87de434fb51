package node

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"regioncheck/internal/base/cpu"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator"
	"regioncheck/internal/coordinator/console"
	"regioncheck/internal/coordinator/queue"
	"regioncheck/internal/coordinator/reach"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/coordinator/slowclocks"
	"regioncheck/internal/coordinator/spread"
	"regioncheck/internal/coordinator/survey"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/worker/admin"
	"regioncheck/internal/worker/watch"
)

const (
	// stopGrace is how long open requests get to finish. Clients repeat any that are cut off.
	stopGrace = 2 * time.Second

	// heapLimit makes the collector work harder near the bounds of docs/limits.md, in place of letting the heap double.
	heapLimit = 2 << 30

	openTimeout = 2 * time.Second
	openPause   = 100 * time.Millisecond
)

// parts are what a coordinator's routes share. A worker has no roster, turns, reach, spreader or ready.
type parts struct {
	ledger   datedLedger
	catalog  *catalog.Catalog
	registry *enrol.Registry
	ring     *keyring.Ring
	roster   *roster.Roster
	turns    *queue.Queue
	reach    *reach.Monitor
	spreader *spread.Spreader
	ready    func() error
}

func (n *node) runCoordinator(ctx context.Context) error {
	secure, err := n.publicTLS()
	if err != nil {
		return err
	}
	state := n.keeper.state.Load()
	client := n.keeper.newLedgerClient()
	defer client.Close()
	stopKeeping, err := client.KeepMarks(vfs.Default, n.marksPath(), n.Log)
	if err != nil {
		return err
	}
	defer stopKeeping()
	oneWillDo := func() bool { return n.WithoutWitness }
	verifiers := roster.New(roster.Config{Identity: n.id, Marks: client, Absent: client.Absent, OneWillDo: oneWillDo, Log: n.Log})
	p := n.newParts(datedLedger{client, verifiers.NoLater}, catalog.New)
	p.roster = verifiers
	p.registry.Beats = verifiers.HasHeard
	keepList := p.catalog.KeepList(client, store.NoteKeeper{FS: vfs.Default, Path: filepath.Join(n.Credentials, store.NoteFile), Replica: n.id.Name}, n.Log)
	defer background(ctx, func(ctx context.Context) { n.keepCurrent(ctx, p) })()
	peers, err := n.lookAround(ctx, p.roster)
	if err != nil || ctx.Err() != nil {
		return err
	}
	beats, err := n.id.Listen(cmp.Or(n.ListenNodes, listenAddress(state.Spec.NodeAddress)), identity.Verifier, identity.Coordinator)
	if err != nil {
		return err
	}
	defer background(ctx, func(ctx context.Context) {
		context.AfterFunc(ctx, func() { _ = beats.Close() })
		if err := p.roster.Serve(beats); err != nil {
			n.Log.Error("no longer taking heartbeats", "error", err)
		}
	})()
	calls, err := sockets.Default.ListenUDP(netip.AddrPortFrom(n.SourceIP, 0))
	if err != nil {
		return err
	}
	p.turns = queue.New(cpu.Cores(), queue.AfterPendingReads)
	defer background(ctx, func(ctx context.Context) { p.roster.ServeDatagrams(ctx, calls, p.turns) })()
	p.roster.Learn(ctx, peers)
	supervisor, err := n.newSupervisor(ctx, p)
	if err != nil {
		return err
	}
	defer func() { _ = supervisor.listener.Close() }()
	defer background(ctx, supervisor.run)()
	if err := n.openCatalog(ctx, p); err != nil || ctx.Err() != nil {
		return err
	}
	client.GuardHistories(ctx, func(ctx context.Context) { p.roster.Witness().TellNewHistory(ctx, n.otherCoordinators(p)) })
	p.roster.Witness().TellAtStart(ctx, peers)
	client.GuardAbsences(ctx, func(ctx context.Context) { p.roster.Witness().Relearn(ctx, n.otherCoordinators(p)) })
	p.spreader = spread.New(n.id, p.catalog)
	defer p.spreader.Close()
	p.spreader.Notice()
	defer background(ctx, client.Attend)()
	defer background(ctx, p.catalog.Follow)()
	defer background(ctx, keepList)()
	defer background(ctx, p.registry.KeepBackupKey)()
	defer background(ctx, p.catalog.KeepExpiringKeys)()
	defer background(ctx, p.registry.KeepExpiringTokens)()
	defer background(ctx, p.catalog.KeepListingEarlierBorders)()
	defer background(ctx, func(ctx context.Context) {
		p.catalog.KeepRedoing(ctx, n.Log, p.registry.Redo, p.catalog.RedoBorders, p.catalog.RedoZones, p.catalog.RedoTenants,
			func(ctx context.Context) error { return admin.RedoRetention(ctx, p.catalog) })
	})()
	defer background(ctx, func(ctx context.Context) {
		survey.Run(ctx, survey.Config{Catalog: p.catalog, Roster: p.roster, NowMs: p.ledger.NowMs, Log: n.Log})
	})()
	defer background(ctx, func(ctx context.Context) { slowclocks.Keep(ctx, p.catalog, p.roster, n.Log) })()
	p.reach = reach.New(reach.Config{Identity: n.id, Catalog: p.catalog, Roster: p.roster, SourceIP: n.SourceIP, Log: n.Log})
	defer background(ctx, p.reach.Run)()

	router := supervisor.routes(ctx)
	supervisor.open.Store(true)
	limit := newConnectionLimit(n.room.connections(), n.room.streams())
	server, err := n.serveHTTP(ctx, n.Listen, n.id.AlsoForNodes(secure), limit, n.id.CheckingPeers(hangingUp(ctx, router)))
	if err != nil {
		return err
	}
	n.part.Store(&part{ready: p.ready}) // only now, as a load balancer acts on it at once
	defer func() {
		grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopGrace)
		defer cancel()
		server.RegisterOnShutdown(router.EndStreams) // It begins when the listener has closed.
		defer router.EndStreams()
		if server.Shutdown(grace) != nil {
			_ = server.Close()
		}
	}()
	if n.OwnsProcess {
		defer background(ctx, cpu.Fit)()
	}
	serving, stopServing := n.afterNotice(ctx)
	defer stopServing()
	return p.eachSnapshot(serving, func(snapshot *catalog.Snapshot) error {
		p.spreader.Notice()
		return p.apply(snapshot)
	})
}

// eachSnapshot applies the catalog as it changes, until ctx ends.
func (p *parts) eachSnapshot(ctx context.Context, apply func(*catalog.Snapshot) error) error {
	for {
		snapshot := p.catalog.Snapshot()
		if err := apply(snapshot); err != nil {
			return err
		}
		select {
		case <-snapshot.Superseded():
		case <-ctx.Done():
			return nil
		}
	}
}

func (n *node) newParts(client datedLedger, newCatalog func(catalog.Store) *catalog.Catalog) *parts {
	p := &parts{ledger: client, ring: new(keyring.Ring)}
	p.catalog = newCatalog(p.ledger)
	p.registry = &enrol.Registry{Name: n.id.Name, Catalog: p.catalog, Decrypt: func(encrypted *keyring.Encrypted) (*keyring.Keys, error) {
		return encrypted.Decrypt(n.id.Name, n.keeper.state.Load().Secrets)
	}}
	p.registry.Replicas = client.Status
	return p
}

// lookAround tells the roster which verifiers to expect, and whether they must be heard before this coordinator serves.
// It returns the other coordinators' addresses. Only those nodes can tell whether the ledger has been rolled back, so all else that it reads is dropped.
func (n *node) lookAround(ctx context.Context, r *roster.Roster) (peers []string, err error) {
	client := n.keeper.newLedgerClient()
	defer client.Close()
	p := n.newParts(datedLedger{client, r.NoLater}, catalog.WithoutTenants)
	p.roster = r
	err = n.openCatalog(ctx, p)
	// A recovered ledger with no verdict may be an old copy of one that went on to return some.
	mayHaveServed := client.Verdicts() > 0 || client.Floor() > 0
	if !n.WithoutWitness && mayHaveServed && len(enrol.WithRole(p.catalog.Snapshot(), identity.Verifier)) > 0 {
		r.Witness().RequireWitness()
	}
	return n.otherCoordinators(p), err
}

func (n *node) otherCoordinators(p *parts) (addrs []string) {
	for _, node := range enrol.WithRole(p.catalog.Snapshot(), identity.Coordinator) {
		if node.Spec.Name != n.id.Name {
			addrs = append(addrs, node.Spec.NodeAddress)
		}
	}
	return addrs
}

// routes returns the routes of checks and of what they depend on, and forwards the rest to the worker.
func (s *supervisor) routes(ctx context.Context) *web.Router {
	n, p := s.node, s.parts
	router := web.NewRouter(p.catalog)
	router.Log = n.Log
	checks := coordinator.New(p.turns, coordinator.Config{
		Name: n.id.Name, Ledger: p.ledger, Catalog: p.catalog, Keys: p.ring, Roster: p.roster, Reach: p.reach, Metrics: n.metrics,
	})
	coordinator.ExportSaves(n.metrics, p.ledger.SaveStats)
	p.ready = checks.Ready
	ready := func() error { return n.ready(ctx) }

	checks.Mount(router, ready)
	servers := watch.New(watch.Config{Ledger: p.ledger, Catalog: p.catalog, Checks: checks, Keys: p.ring, Log: n.Log, Probe: n.probe})
	servers.MountAgents(router)
	go servers.RunBesideChecks(ctx)
	go checks.KeepWarm(ctx)
	go checks.FindOutliers(ctx, n.Log)
	p.reach.Mount(router)
	p.spreader.Mount(router)
	sight := func() reach.Sight { return checks.Sight(ready() == nil) }
	reach.MountSight(router, sight)
	go p.reach.Compare(ctx, sight)
	losses := admin.Mount(router, admin.Config{
		Identity: n.id, Catalog: p.catalog, Registry: p.registry, Roster: p.roster, Replicas: p.ledger, Ready: ready, Log: n.Log,
		Reach: p.reach, Metrics: n.metrics, RestsOnOne: checks.RestsOnOne, Unreachable: n.publicProblem,
	})
	go admin.KeepReplicas(ctx, admin.Config{Catalog: p.catalog, Registry: p.registry, Replicas: p.ledger, Log: n.Log})
	console.Mount(ctx, router, console.Config{Identity: n.id, Ledger: p.ledger, Catalog: p.catalog, Counts: checks.Counts, Losses: losses})
	forwarded, _ := (&worker{node: n}).routes(p)
	router.Forward(forwarded, s.listener.Addr(), s.secret, p.ledger, n.room.forwarded())
	return router
}

// openCatalog waits for the ledger, and fills the catalog of a new cluster.
func (n *node) openCatalog(ctx context.Context, p *parts) error {
	return n.awaitLedger(ctx, func() error { return n.readCatalog(ctx, p) })
}

func (n *node) awaitLedger(ctx context.Context, read func() error) error {
	complain := rate.Sometimes{Interval: 10 * time.Second}
	for ctx.Err() == nil {
		err := read()
		if err == nil || errors.Is(err, keyring.ErrNotAReader) {
			return err
		}
		complain.Do(func() { n.Log.Warn("waiting for the ledger", "error", err) })
		_ = sleep.For(ctx, openPause)
	}
	return nil
}

func (n *node) readCatalog(ctx context.Context, p *parts) error {
	if err := p.catalog.Load(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	if seed := n.keeper.state.Load().Seed; seed != nil {
		if err := seed.Plant(ctx, p.catalog); err != nil {
			return err
		}
		if err := n.keeper.change(func(s *credentials.State) { s.Seed = nil }); err != nil {
			return err
		}
	}
	snapshot, err := p.catalog.Sync(ctx)
	if err != nil {
		return err
	}
	return p.apply(snapshot)
}

// apply hands a snapshot's keys and nodes to the parts that do not read the catalog.
func (p *parts) apply(snapshot *catalog.Snapshot) error {
	p.roster.Heed(slowclocks.Of(snapshot)) // first, since verdicts are judged as of the revision that the keys have reached
	if err := p.setKeys(snapshot); err != nil {
		return err
	}
	var verifiers, heartbeats []string
	for name, node := range enrol.Nodes.All(snapshot, "") {
		switch node.Role() {
		case identity.Verifier:
			verifiers = append(verifiers, name)
		case identity.Coordinator:
			heartbeats = append(heartbeats, node.Spec.NodeAddress)
		}
	}
	p.roster.Expect(verifiers)
	p.roster.Plan(enrol.NeverStarted(snapshot, verifiers))
	p.roster.SetCoordinators(heartbeats)
	return nil
}

func (p *parts) setKeys(snapshot *catalog.Snapshot) error {
	keys, err := p.registry.Keys(snapshot)
	if err == nil {
		err = p.ring.Set(keys)
	}
	if err == nil {
		p.ring.CatalogRev.Store(snapshot.Revision())
	}
	return err
}

// keepCurrent has a coordinator check in with itself. While it cannot read the catalog it asks the others, since
// every replica that it knows may have been replaced.
func (n *node) keepCurrent(ctx context.Context, p *parts) {
	caller := enrol.NewCaller(n.id)
	defer caller.Reset()
	elsewhere := n.keeper.remote(caller)
	n.keeper.run(ctx, func(ctx context.Context, in enrol.CheckIn) (enrol.News, error) {
		if !p.catalog.Fresh() {
			return elsewhere(ctx, in)
		}
		return p.registry.CheckIn(ctx, n.id.Self(), in)
	})
}
