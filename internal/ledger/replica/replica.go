// Package replica is one server of the ledger. It joins package consensus to
// the disk, the network and the clock, and answers requests.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/twins"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/clock"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/placement"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/ledger/throttle"
	"regioncheck/internal/pki/identity"
)

const (
	// reopenPause is the time between tries of a disk that has failed.
	reopenPause = 500 * time.Millisecond
	// handOverTimeout bounds how long Close waits for another replica to lead.
	handOverTimeout = time.Second
)

// Config says how to run a replica.
type Config struct {
	Identity *identity.Identity
	Dir      string
	// Credentials is a folder that does not share the fate of Dir. The replica keeps ViewFile, ProgressFile, CommitFile and LacksFile there.
	Credentials string
	Listen      string
	// Members gives each replica's address by name, and is used only while Dir is
	// empty. With none, the replica waits until another makes contact.
	Members map[string]string
	// Founder reports whether this is a founder of which Used has never been true. Only
	// then is an empty Dir no loss, and only such replicas can found a ledger.
	Founder func() bool
	// Spare, if set, reports whether it is meant to wait outside the ledger.
	Spare func() bool
	// Coordinators, if set, names those in the catalog.
	Coordinators func(Scan) ([]string, error)
	// Revoked, if set, returns the fingerprints of the certificates that the catalog revokes.
	Revoked func(Scan) (map[string]bool, error)
	// Erases, if set, reports whether a listed change only erases. OnlyRevokes does the like for one write.
	// Nothing else is taken from the archive.
	Erases      func(*entry.Lasting) bool
	OnlyRevokes func(entry.Write) bool
	// Revokes is as in store.ListTrust.
	Revokes func([]entry.Lasting, string) bool
	Log     *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
	// Window is how many bytes of the log are kept unpacked, or 0 for the default.
	Window uint64
	// Archive, if set, takes the packs off the disk.
	Archive pack.Archive
	// NeverRan, if set, reports whether the catalog shows that the named node has yet to start.
	NeverRan func(scan Scan, name string) bool
	// BackupKey, if set, finds the public key in the catalog to which the leader encrypts a backup in the archive.
	BackupKey func(Scan) ([]byte, error)

	// The rest is for tests, and may be zero.
	FS, CredentialsFS vfs.FS
	Clock             clock.Source
	SegmentSize       uint32
	ScrubEvery        time.Duration
	Settle            time.Duration
	PackAtPeak        bool
}

// A Replica is a running server. It outlives its disk: after a disk error it
// stops taking part, keeps trying the disk, and recovers as after any start.
type Replica struct {
	cfg      Config
	members  []entry.Replica
	lock     folderLock
	listener net.Listener
	clock    *clock.Clock
	arrivals rpc.Arrivals
	peers    peers
	measured measurements
	twins    twins.Watch
	forks    forks
	// calledIn is the last version of the membership that a peer was heard to list this replica in.
	calledIn atomic.Uint64
	// revoked is what Config.Revoked last returned. It is nil until the data folder has been read.
	revoked atomic.Pointer[map[string]bool]
	// opened says that an engine has taken the data folder for this replica's. It belongs to supervise.
	opened bool
	// supersededAt is when it last learned that its peers have met a later run of it.
	supersededAt atomic.Pointer[time.Time]
	throttle     *throttle.Throttle
	metrics      *metrics
	free         atomic.Uint64             // bytes on the disk
	servedAt     atomic.Pointer[time.Time] // when its snapshot or a pack was last fetched
	// ballasted has the ballast files that this process has made. A copy of one holds no space.
	ballasted sync.Map
	resume    *consensus.Install // passes from one engine to the next
	earlier   *consensus.Earlier // and so does this

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	engine  *engine // nil while the data folder is not open
	problem error   // why not
	status  consensus.Status
	news    chan struct{} // closes when status changes
}

// Start starts a replica. It returns before the data folder has been read; Ready tells the rest.
func Start(cfg Config) (*Replica, error) {
	cfg.Log, cfg.FS, cfg.CredentialsFS = cmp.Or(cfg.Log, slog.Default()), cmp.Or(cfg.FS, vfs.Default), cmp.Or(cfg.CredentialsFS, vfs.Default)
	if cfg.Clock == nil {
		cfg.Clock = clock.System
	}
	if cfg.Identity.Role != identity.Ledger {
		return nil, fmt.Errorf("these credentials are a %s's, not a ledger replica's", cfg.Identity.Role)
	}
	r := &Replica{
		cfg: cfg, clock: clock.New(cfg.Identity.Name, cfg.Clock), throttle: throttle.New(),
		problem: errors.New("reading the data folder"), news: make(chan struct{}),
	}
	for _, name := range slices.Sorted(maps.Keys(cfg.Members)) {
		r.members = append(r.members, entry.Replica{Name: name, Addr: cfg.Members[name]})
	}
	r.lock = folderLock{disk: cfg.FS, dir: cfg.Dir}
	err := r.lock.renew()
	if err != nil {
		return nil, err
	}
	if err := store.UseRestored(cfg.FS, cfg.Dir, identity.Fingerprint(cfg.Identity.Certificate())); err != nil {
		return nil, errors.Join(err, r.lock.Close())
	}
	cfg.Identity.SetRevokedInLedger(r.revokes)
	if r.listener, err = cfg.Identity.Listen(cfg.Listen, identity.Ledger, identity.Coordinator); err != nil {
		return nil, errors.Join(err, r.lock.Close())
	}
	r.peers = peers{identity: cfg.Identity, hear: r.hear}
	r.free.Store(reserve)
	r.servedAt.Store(new(time.Time))
	r.measured.announcements, r.measured.reports = map[string]timed[*rpc.Announcement]{}, map[uint64]timed[placement.Coordinator]{}
	r.measured.fitSince = map[string]time.Time{}
	r.metrics = newMetrics(r)
	r.ctx, r.stop = context.WithCancel(context.Background())
	r.running.Go(r.accept)
	r.running.Go(r.steerReads)
	r.running.Go(r.supervise)
	return r, nil
}

// supervise runs one engine after another, until the replica is closed.
func (r *Replica) supervise() {
	var reported string
	for r.ctx.Err() == nil {
		var e *engine
		err := r.lock.renew()
		if err == nil {
			e, err = newEngine(r)
		}
		if errors.Is(err, store.ErrBeyondRepair) {
			err = r.startAfresh(err)
		}
		if err == nil {
			r.setEngine(e, nil)
			reported, err = "", e.run()
		}
		r.cfg.Identity.Version.HearOf(err)
		r.setEngine(nil, err)
		r.publish(consensus.Status{Recovering: true, View: r.currentStatus().View})
		pause := reopenPause
		stoodDown, empties := errors.AsType[stoodDownError](err)
		switch {
		case empties:
		case errors.Is(err, errSuperseded):
			pause = supersededPause
			r.cfg.Log.Error(err.Error())
		case errors.Is(err, errForceVoid):
			r.cfg.Log.Warn("recovering again", "reason", err)
		case r.ctx.Err() == nil && !errors.Is(err, errRepaired) && !errors.Is(err, errInstalled) && err.Error() != reported:
			reported = err.Error()
			r.metrics.failures.Inc()
			if errors.Is(err, errCredentials) {
				r.cfg.Log.Error("this replica takes no part until it can write to its credentials folder", "dir", r.cfg.Credentials, "error", err)
			} else {
				r.cfg.Log.Error("this replica takes no part until its data folder works again", "dir", r.cfg.Dir, "error", err)
			}
		}
		if e != nil {
			e.close()
			r.earlier = e.node.End(e.progress.noted)
		}
		if empties {
			r.emptyFolder(stoodDown.view)
		}
		if r.resume == nil {
			_ = sleep.For(r.ctx, pause)
		}
	}
}

func (r *Replica) setEngine(e *engine, problem error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.engine, r.problem = e, problem
}

// use keeps the engine's store open while f runs. Without an engine it returns why.
func (r *Replica) use(f func(*engine)) error {
	r.mu.Lock()
	e, problem := r.engine, r.problem
	if e != nil {
		e.users.Add(1)
		defer e.users.Done()
	}
	r.mu.Unlock()
	if e != nil {
		f(e)
	}
	return problem
}

// publish tells the clock, the links and the announcements of a new status.
func (r *Replica) publish(status consensus.Status) {
	r.clock.SetVoters(status.View.Voters())
	r.peers.follow(status.View.Membership)
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.news)
	r.status, r.news = status, make(chan struct{})
}

// hear takes a peer's announcement.
func (r *Replica) hear(name string, b *rpc.Announcement) {
	if r.measured.hear(name, b); b == nil {
		return
	}
	r.clock.Hear(name, b.Clock)
	r.noteCalled(b.View)
	vouched := b.Original && !b.Excluded && b.Cluster == r.currentStatus().Cluster
	_ = r.use(func(e *engine) {
		if vouched {
			_ = e.store.Origin.Adopt() // The next announcement tries again.
		}
		e.compare(name, b.Digest)
		for _, mark := range b.Lacks {
			e.rollback.noteLacking(mark)
		}
	}) // with no engine it has no state
	if b.Leader && b.Cluster != r.currentStatus().Cluster {
		_ = r.use(func(e *engine) { e.post(func() { e.node.HearOfLeader(b.Cluster, b.Term) }) }) // with no engine it takes no part
	}
}

func (r *Replica) watchStatus() (consensus.Status, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.status, r.news
}

func (r *Replica) currentStatus() consensus.Status {
	status, _ := r.watchStatus()
	return status
}

var errHangs = errors.New("the disk hangs: mend it, or see `regioncheck replica replace`")

// member is the replica's account of itself.
func (r *Replica) member() entry.Member {
	status := r.currentStatus()
	m := entry.Member{
		Name: r.cfg.Identity.Name, Up: true, Recovering: status.Recovering, Term: entry.Elections(status.Term), Leads: status.Leader, Led: status.Led,
		Excluded: status.Excluded(), Damaged: status.Stop == consensus.Damaged, Twins: r.runningTwice(),
		Release: version.String(), Supports: version.Newest, HalfForced: status.Stop == consensus.HalfForced,
	}
	replica, _ := status.View.Replica(m.Name)
	m.Learner, m.Suspended = replica.Learner, replica.Suspended
	m.StandsBy = r.standsBy()
	var hangs bool
	problem := r.use(func(e *engine) {
		applied := e.store.Applied()
		m.History, m.Applied, m.Verdicts, m.DiskBytes = applied.History, applied.Index, applied.Verdicts, e.store.DiskBytes()
		own, _ := ask(e, func() entry.Member {
			hangs = e.syncs.hangs()
			return entry.Member{Waiting: e.node.Waiting(), Problem: e.node.Problem(), Unconfirmed: e.node.Unconfirmed(), Behind: e.node.Behind()}
		}) // none if the engine has stopped
		m.Packed = e.store.Snapshot().Index
		m.Emptied = e.emptied()
		e.upkeep.Report(&m)
		m.Preferred, m.Behind = e.preferred() == m.Name, own.Behind
		m.Waiting, m.Unconfirmed, m.Problem = own.Waiting, own.Unconfirmed, cmp.Or(own.Problem, e.repairer.problem(), e.upkeep.Packer.Problem())
		if lacking := e.rollback.lacking(); m.Problem == "" && len(lacking) > 0 {
			m.Problem = whyLacking(lacking[0], applied.History).Error()
		}
		m.Problem = cmp.Or(m.Problem, e.upkeep.Comparison.Problem())
	})
	if !m.Leads { // These are the ones that it could not commit with if it led.
		m.Behind = r.peers.unheard()
	}
	if m.Problem == "" && r.full() {
		m.Problem = errFull.Error()
	}
	if forked := r.forks.err(); forked != nil {
		m.Problem = forked.Error()
	}
	if hangs {
		problem = errHangs
	}
	if problem != nil {
		m.Problem, m.Recovering = problem.Error(), true
	}
	return m
}

// standsBy reports whether this is a spare that no ledger has yet called on.
func (r *Replica) standsBy() bool {
	return r.isSpare() && r.currentStatus().View.Version == 0
}

// Ready returns nil if the replica has caught up and has a leader, and otherwise why not.
func (r *Replica) Ready() error {
	switch m := r.member(); {
	case m.Problem != "":
		return errors.New(m.Problem)
	case r.standsBy():
		return nil
	case len(m.Waiting) > 0:
		return errors.New(m.WaitsFor())
	}
	status := r.currentStatus()
	switch _, isMember := status.View.Replica(r.cfg.Identity.Name); {
	case !isMember:
		return errors.New("not a member of the ledger")
	case status.Recovering:
		return errors.New("catching up")
	case status.View.Suspends(r.cfg.Identity.Name):
		return errors.New(entry.SuspendedProblem)
	case !status.Led:
		return errors.New("the ledger has no leader")
	}
	return nil
}

// Used reports whether the data folder holds part of a ledger.
func (r *Replica) Used() (used bool) {
	_ = r.use(func(e *engine) { used = e.store.Applied().Index > 0 }) // with no engine it is not known
	return used
}

// KeepsTime reports whether the replica could lead without starting an epoch.
func (r *Replica) KeepsTime() bool { return r.clock.Read().Epoch != 0 }

// Addr returns the address that the replica listens on.
func (r *Replica) Addr() net.Addr { return r.listener.Addr() }

// Close stops the replica. A leader first hands over to another.
func (r *Replica) Close() error {
	r.awaitSuspensions()
	var handing bool
	_ = r.use(func(e *engine) { handing, _ = ask(e, e.node.HandOver) }) // with no engine it does not lead
	for timeout := time.After(handOverTimeout); handing; {
		status, news := r.watchStatus()
		if !status.Leader && status.Led {
			break
		}
		select {
		case <-news:
		case <-timeout:
			handing = false
		}
	}
	return r.Abort()
}

// Abort stops the replica without handing over.
func (r *Replica) Abort() error {
	r.stop()
	err := r.listener.Close()
	r.running.Wait()
	r.peers.close()
	return errors.Join(err, r.lock.Close())
}
