// Package reach finds out whether provers can use each verifier. A heartbeat shows only that the verifier can call
// out. So the coordinator acts as a prover: it runs a real exchange at each listed address, on each transport and IP
// version.
//
// Only these exchanges count against a verifier. A prover that leaves a report out can bring the next one forward,
// and nothing more.
package reach

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/pki/sig"
)

const (
	// tick is how often the verifier that has waited longest is tested, so the cost does not grow with the fleet.
	tick = 100 * time.Millisecond
	// retestAfter is the least time between two tests of a verifier, but for the repeat of a failure.
	retestAfter = 3 * time.Second
	// testTimeout covers seven round trips to the far side of the Earth. A verifier in use is given up within
	// retestAfter and two of these.
	testTimeout = 2500 * time.Millisecond
)

// Config is what the tests need of a coordinator.
type Config struct {
	Catalog *catalog.Catalog
	Roster  *roster.Roster
	// Authorities vouch for verifiers' certificates, beside the system's.
	Authorities func() []*x509.Certificate
	// SourceIP, if set, is where the tests come from.
	SourceIP netip.Addr
	// Log defaults to slog.Default.
	Log *slog.Logger
}

// Monitor is one coordinator's knowledge of which verifiers provers can use. It is safe for concurrent use.
type Monitor struct {
	cfg       Config
	prover    tester
	verifiers sync.Map // of *Verifier, by name
}

// New returns a monitor that knows nothing against any verifier until it is Run.
func New(cfg Config) *Monitor {
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	_, key, _ := ed25519.GenerateKey(nil) // never fails
	return &Monitor{cfg: cfg, prover: tester{
		key: sig.NewSigner(key), source: cfg.SourceIP, authorities: cfg.Authorities, lookUp: net.DefaultResolver.LookupNetIP,
	}}
}

// Verifier is what is known of the ways to one verifier. Its methods take no lock.
type Verifier struct {
	doubted atomic.Bool
	finding atomic.Pointer[finding]

	// These belong to the goroutine of Run.
	began   time.Time // the latest test
	testing bool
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

// Problems lists the routes that fail. The caller must not change the list.
func (v *Verifier) Problems() []api.RouteProblem { return v.finding.Load().problems }

// Doubt has the verifier tested soon, since a prover may have been unable to use it.
func (v *Verifier) Doubt() { v.doubted.Store(true) }

// Run tests verifiers until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	record, results := newRecord(), make(chan test)
	for ticks := time.Tick(tick); ; {
		select {
		case <-ctx.Done():
			return
		case t := <-results:
			m.Verifier(t.name).testing = false
			record.add(t)
			m.publish(record.findings())
		case now := <-ticks:
			for _, s := range m.due(record, now) {
				v := m.Verifier(s.name)
				v.began, v.testing = now, true
				v.doubted.Store(false)
				running.Go(func() {
					select {
					case results <- m.test(ctx, s):
					case <-ctx.Done():
					}
				})
			}
		}
	}
}

// due returns the verifiers to test now: all that are in doubt, and the one of the rest that has waited longest.
func (m *Monitor) due(record *record, now time.Time) (due []subject) {
	snapshot := m.cfg.Catalog.Snapshot()
	record.keep(func(name string) bool {
		_, listed := catalog.Verifiers.Get(snapshot, name)
		if !listed {
			m.Verifier(name).finding.Store(new(finding))
		}
		return listed
	})
	var oldest subject
	for name, entry := range catalog.Verifiers.All(snapshot, "") {
		v, s := m.Verifier(name), subject{name: name, entry: entry}
		if _, up := m.cfg.Roster.Member(name).Lease(); !up || v.testing {
			continue
		}
		switch failures := record.failures(name); {
		case failures == 1:
			due = append(due, s)
		case now.Sub(v.began) < retestAfter:
		case failures > 1 || v.doubted.Load():
			due = append(due, s)
		case oldest.entry == nil || v.began.Before(m.Verifier(oldest.name).began):
			oldest = s
		}
	}
	if oldest.entry != nil {
		due = append(due, oldest)
	}
	return due
}

// test tries every route to a verifier. It has no outcomes if the verifier or this coordinator was away for part of it.
func (m *Monitor) test(ctx context.Context, s subject) test {
	t, member := test{name: s.name, began: time.Now()}, m.cfg.Roster.Member(s.name)
	listing, listed := catalog.Listings.Get(m.cfg.Catalog.Snapshot(), s.entry.Listing)
	lease, up := member.Lease()
	if !listed || !up {
		return t
	}
	ctx, cancel := context.WithTimeout(ctx, testTimeout)
	defer cancel()
	s.pass = lease.Pass
	outcomes := m.prover.tryAll(ctx, s)
	if _, up := member.Lease(); up && member.Health(lease.Run, lease.Clock) == roster.Up && m.cfg.Roster.Ready() {
		t.metro, t.outcomes = listing.Metro, outcomes
	}
	return t
}

func (m *Monitor) publish(findings map[string]*finding) {
	sameCause := func(a, b api.RouteProblem) bool { return a.Route == b.Route && a.Cause == b.Cause }
	for name, now := range findings {
		was := m.Verifier(name).finding.Swap(now)
		switch {
		case was.unusable == now.unusable && slices.EqualFunc(was.problems, now.problems, sameCause):
		case len(now.problems) == 0:
			m.cfg.Log.Info("provers can use the verifier again", "verifier", name)
		default:
			m.cfg.Log.Warn("a route to a verifier fails", "verifier", name, "problems", now.problems, "still_picked", !now.unusable)
		}
	}
}
