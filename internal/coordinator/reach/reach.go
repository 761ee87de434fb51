// Package reach finds out whether provers can use each verifier. A heartbeat shows only that the verifier can call
// out. So the coordinator acts as a prover: it runs a real exchange at each listed address, on each transport and IP
// version, and pings them between exchanges.
//
// Only these exchanges count against a verifier. A prover that leaves a report out can make the next one more
// thorough, and nothing else.
package reach

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/geo"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/sig"
)

// Config is what the tests need of a coordinator.
type Config struct {
	Identity *identity.Identity
	Catalog  *catalog.Catalog
	Roster   *roster.Roster
	// SourceIP, if set, is where the tests come from.
	SourceIP netip.Addr
	// Log defaults to slog.Default.
	Log *slog.Logger
}

// Monitor is one coordinator's knowledge of which verifiers provers can use. It is safe for concurrent use.
type Monitor struct {
	cfg       Config
	prover    tester
	peers     *enrol.Caller
	verifiers sync.Map                   // of *Verifier, by name
	better    sync.Map                   // of *Peer, by name
	quicker   sync.Map                   // when each peer that outpaces a slow disk was asked, by name
	vouching  sync.Map                   // of *vouched, by the peer's name
	compared  atomic.Pointer[comparison] // the latest
	noting    sync.Mutex                 // for changes to vouching and compared
}

// New returns a monitor that knows nothing against any verifier until it is Run.
func New(cfg Config) *Monitor {
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	_, key, _ := ed25519.GenerateKey(nil) // never fails
	return &Monitor{cfg: cfg, peers: enrol.NewCaller(cfg.Identity), prover: tester{
		key: sig.NewSigner(key), source: cfg.SourceIP, authorities: cfg.Identity.Trusted, lookUp: sockets.Names.LookUp,
	}}
}

// Verifier is what is known of the ways to one verifier. Its methods take no lock.
type Verifier struct {
	// doubted makes the next test a whole one. So does urged, and brings it forward.
	doubted, urged         atomic.Bool
	doubtedAsSpare         atomic.Bool
	finding                atomic.Pointer[finding]
	overUDP, overWebSocket latest
	loss                   atomic.Pointer[loss] // the latest

	schedule // belongs to the goroutine of Run
}

// Verifier returns the verifier of that name, always as the same pointer.
func (m *Monitor) Verifier(name string) *Verifier {
	known, ok := m.verifiers.Load(name)
	if !ok {
		v := new(Verifier)
		v.finding.Store(new(finding))
		known, _ = m.verifiers.LoadOrStore(name, v)
	}
	return known.(*Verifier)
}

// Usable reports whether new challenges should name the verifier.
func (v *Verifier) Usable() bool { return !v.finding.Load().unusable }

// UsableOverUDP is Usable for a prover that needs no WebSocket.
func (v *Verifier) UsableOverUDP() bool { return !v.finding.Load().unusableOverUDP }

// OnlySilent reports whether all that is known against the verifier is that it did not reply. The fault may then lie between it and
// this coordinator alone.
func (v *Verifier) OnlySilent() bool {
	return !slices.ContainsFunc(v.Problems(), func(p api.RouteProblem) bool { return !isSilence(p.Cause) && p.Cause != api.RouteUntested })
}

// Problems lists the routes that fail. The caller must not change the list.
func (v *Verifier) Problems() []api.RouteProblem { return v.finding.Load().problems }

// Doubt makes the verifier's next test a whole one, since a prover may have been unable to use it.
func (v *Verifier) Doubt() { v.doubted.Store(true) }

// DoubtSpare is Doubt for a spare that has not reported. Most were not called, so this is heeded at most every spareDoubtEvery.
func (v *Verifier) DoubtSpare() { v.doubtedAsSpare.Store(true) }

// Run tests verifiers until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	record, results := newRecord(), make(chan test)
	var snapshot *catalog.Snapshot
	var fleet []*Verifier
	var sweep sweep
	for ticks, troubled := time.Tick(tick), false; ; {
		select {
		case <-ctx.Done():
			return
		case t := <-results:
			record.add(t)
			m.Verifier(t.name).noteLatest(t.outcomes)
			m.Verifier(t.name).finish(t, record.failures(t.name))
			m.cfg.Roster.Member(t.name).SetRoute(m.Verifier(t.name).overUDPAt.to)
			troubled = troubled || record.troubled(t.name)
		case now := <-ticks:
			if current := m.cfg.Catalog.Snapshot(); current != snapshot {
				snapshot, fleet = current, m.listed(current, record)
			}
			if troubled {
				findings := record.findings()
				troubled = m.publish(ctx, findings)
				sweep.follow(findings, now)
			}
			for _, v := range fleet {
				v.subject.unused = v.member.Unused() && !v.began.Before(sweep.began)
			}
			for _, v := range due(fleet, now) {
				s, passed := v.begin(now)
				running.Go(func() {
					select {
					case results <- m.test(ctx, s, passed):
					case <-ctx.Done():
					}
				})
			}
		}
	}
}

// listed returns the verifiers of the catalog, and forgets the others.
func (m *Monitor) listed(snapshot *catalog.Snapshot, record *record) (fleet []*Verifier) {
	record.keep(func(name string) bool {
		_, listed := catalog.Verifiers.Get(snapshot, name)
		if !listed {
			m.Verifier(name).finding.Store(new(finding))
			m.Verifier(name).noteLatest(nil)
		}
		return listed
	})
	for name, entry := range catalog.Verifiers.All(snapshot, "") {
		v := m.Verifier(name)
		v.member = m.cfg.Roster.Member(name)
		v.subject, fleet = subject{name: name, entry: entry}, append(fleet, v)
	}
	return fleet
}

// test tries every route to a verifier. It has no outcomes if the verifier or this coordinator was away for part of it.
func (m *Monitor) test(ctx context.Context, s subject, passed test) test {
	t, member := test{name: s.name, began: time.Now()}, m.cfg.Roster.Member(s.name)
	listing, listed := catalog.Listings.Get(m.cfg.Catalog.Snapshot(), s.entry.Listing)
	lease, up := member.LeaseForTest()
	if !listed || !up || !m.cfg.Roster.Ready() {
		return t
	}
	ctx, cancel := context.WithTimeout(ctx, testTimeout)
	defer cancel()
	if s.pass = lease.Pass; passed.run == lease.Run {
		s.passed = passed.outcomes
	}
	before, _ := member.Status()
	outcomes := m.prover.tryAll(ctx, s)
	if after, _ := member.Status(); after.Refused > before.Refused {
		excuseShedding(outcomes)
	}
	if member.Stayed(lease) {
		t.metro, t.at, t.run, t.outcomes = listing.Metro, geo.Point(listing.Position).Vec(), lease.Run, outcomes
	}
	return t
}

// excuseShedding is for a verifier that has been turning work away. It closes a browser's connection without a word, and
// so the coordinator's, which says nothing of the route. Admission keeps checks away from it for as long as they must be.
func excuseShedding(outcomes []outcome) {
	for i := range outcomes {
		if o := &outcomes[i]; o.Cause == api.RouteNoReply && strings.HasPrefix(o.Route, webSocket) {
			o.Cause, o.Detail = api.RouteUntested, "the verifier is too busy to take connections"
		}
	}
}

// publish reports whether any verifier has a problem.
func (m *Monitor) publish(ctx context.Context, findings map[string]*finding) (troubled bool) {
	sameCause := func(a, b api.RouteProblem) bool { return a.Route == b.Route && a.Cause == b.Cause }
	for name, now := range findings {
		was := m.Verifier(name).finding.Swap(now)
		m.noteLoss(name, time.Now())
		troubled = troubled || len(now.problems) > 0
		switch {
		case was.unusable == now.unusable && slices.EqualFunc(was.problems, now.problems, sameCause):
		case len(now.problems) == 0:
			m.cfg.Log.Info("provers can use the verifier again", "verifier", name)
		default:
			m.cfg.Log.Warn("a route to a verifier fails", "verifier", name, "problems", now.problems, "still_picked", !now.unusable)
			if slices.ContainsFunc(now.problems, passesAPing) || m.usedOnlyHere(name) {
				m.tellPeers(ctx, name)
			}
		}
	}
	return troubled
}
