package survey

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/coordinator/standing"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
)

const (
	patience = 30 * time.Second
	poll     = 10 * time.Millisecond
	// trueAddress is where every verifier of a world listens.
	trueAddress = "127.0.0.1:1"
)

var quiet = slog.New(slog.DiscardHandler)

// A world is two coordinators and their verifiers, with real heartbeat streams.
// Round trips are worked out, not measured, and the ledger's time can leap.
type world struct {
	t         *testing.T
	authority *identitytest.Authority
	settings  catalog.Settings
	catalog   *catalog.Catalog
	store     *catalogtest.Store
	addrs     []string
	leapMs    atomic.Int64
	running   sync.WaitGroup

	mu    sync.Mutex
	nodes map[string]*node
}

type node struct {
	site
	signer *sig.Signer
	run    uint64
	// victims are the peers for which it signs a round trip of nothing.
	victims map[string]bool
	// forges makes it replace its peers' reports with ones that it has signed.
	forges bool
	// deaf makes it time nobody.
	deaf bool
	// stalls makes it say that it keeps being paused.
	stalls bool
}

func newWorld(t *testing.T, lab bool, sites ...site) *world {
	t.Helper()
	w := &world{
		t: t, authority: identitytest.New(t), nodes: map[string]*node{},
		settings: catalog.Settings{Speed: judge.DefaultSpeed, Lab: lab},
	}
	t.Cleanup(w.running.Wait)
	store := catalogtest.New()
	w.store = store
	for _, name := range []string{"c1", "c2"} {
		l, err := w.authority.Issue(identity.Coordinator, name).Listen("127.0.0.1:0", identity.Verifier)
		require.NoError(t, err)
		t.Cleanup(func() { l.Close() })
		cfg := Config{Catalog: catalog.New(store), Roster: roster.New(roster.Config{Log: quiet}), NowMs: w.nowMs, Log: quiet}
		w.catalog, w.addrs = cfg.Catalog, append(w.addrs, l.Addr().String())
		time.Sleep(time.Nanosecond) // Fake time would otherwise stand at 0, which a roster takes for never.
		w.running.Go(func() { _ = cfg.Roster.Serve(l) })
		w.running.Go(func() { cfg.Catalog.Follow(t.Context()) })
		w.running.Go(func() { Run(t.Context(), cfg) })
	}
	w.update(func(tx *catalog.Tx) { catalog.Cluster.Put(tx, catalog.SettingsID, w.settings) })
	for _, s := range sites {
		w.join(&node{site: s})
	}
	return w
}

func (w *world) nowMs() int64 { return time.Now().UnixMilli() + w.leapMs.Load() }

func (w *world) update(change func(*catalog.Tx)) {
	require.NoError(w.t, w.catalog.Update(w.t.Context(), func(tx *catalog.Tx) error {
		change(tx)
		return nil
	}))
}

func (w *world) edit(name string, change func(*node)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change(w.nodes[name])
}

func (w *world) join(n *node) {
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(w.t, err)
	n.signer, n.run = sig.NewSigner(key), rand.Uint64()
	n.Key = n.signer.Public().String()
	w.edit("", func(*node) { w.nodes[n.Verifier] = n })
	w.update(func(tx *catalog.Tx) {
		catalog.Verifiers.Put(tx, n.Verifier, catalog.Verifier{
			Listing: catalog.PutListing(tx, n.Listing, time.Now()), UDP: trueAddress, Standing: w.settings.FirstStanding(""),
		})
	})
	born := time.Now()
	cfg := beat.Config{
		Identity: w.authority.Issue(identity.Verifier, n.Verifier), Coordinators: w.addrs, Log: quiet,
		Status: func() (s beat.Status) {
			w.edit(n.Verifier, func(n *node) {
				if s = (beat.Status{Run: n.run, Key: n.signer.Public(), Clock: time.Since(born)}); n.stalls {
					s.StalledUntil = s.Clock + time.Hour
				}
			})
			return s
		},
		Probe: func(_ context.Context, o beat.Order) []byte { return w.probe(n, o) },
	}
	w.running.Go(func() { beat.Send(w.t.Context(), cfg) })
}

func (w *world) probe(prover *node, o beat.Order) []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	timer := w.nodes[o.Peer]
	report, signer := wire.Report{
		Verifier: o.Peer, Run: timer.run, Status: wire.Measured,
		RTT: fibre(timer.truth, prover.truth, 1.5), Addr: netip.IPv6Loopback(),
	}, timer.signer
	if timer.deaf || o.UDP != trueAddress {
		return nil
	}
	if timer.victims[prover.Verifier] {
		report.RTT = 0
	}
	if prover.forges {
		report.RTT, signer = time.Second, prover.signer
	}
	report.Signature = signer.Sign(report.AppendSigned(nil, o.Challenge, prover.signer.Public()))
	return report.Append(nil)
}

func (w *world) entry(name string) *catalog.Verifier {
	v, _ := catalog.Verifiers.Get(w.catalog.Snapshot(), name)
	return v
}

func (w *world) pickable(name string) bool {
	return standing.Listed(w.catalog.Snapshot(), w.entry(name).Listing) == standing.InService
}

func (w *world) await(want catalog.Standing, names ...string) {
	w.t.Helper()
	for _, name := range names {
		require.Eventually(w.t, func() bool { return w.entry(name).Standing == want }, patience, poll, "%s is %s", name, want)
	}
}

// awaitNote leaps past every retry, as a survey may have begun before the change that the test waits for.
func (w *world) awaitNote(name, note string, leap time.Duration) {
	w.t.Helper()
	require.Eventually(w.t, func() bool {
		w.leapMs.Add(leap.Milliseconds())
		return w.entry(name).Note == note
	}, patience, poll, "the note of %s", name)
}

var five = []string{"Bucharest", "Sofia", "Vienna", "Cape Town", "Durban"}

func settled(t *testing.T) *world {
	t.Helper()
	t.Parallel()
	w := newWorld(t, false, honest("", five...)...)
	w.await(catalog.Active, five...)
	return w
}

func TestANewClusterGetsGoingWithoutItsMisplacedVerifier(t *testing.T) {
	t.Parallel()
	w := newWorld(t, false, append(honest("", five...), listedIn("Pretoria", "pry-1", "").reallyIn("Bucharest"))...)
	require.False(t, w.pickable("pry-1"))
	w.await(catalog.SetAside, "pry-1")
	w.await(catalog.Active, five...)
	require.True(t, w.pickable("Bucharest"))
	listed, err := w.store.Scan(t.Context(), entry.Range{From: entry.LastingKind + "/", To: entry.LastingKind + "/" + entry.LastKey})
	require.NoError(t, err)
	const setUp = 7 // the settings, and each verifier's joining
	require.Len(t, listed.Entries, setUp+1, "no restore may undo it, and no routine survey is listed")
	require.True(t, slices.ContainsFunc(listed.Entries, func(e entry.Entry) bool {
		return strings.Contains(string(e.Value), "set the verifier pry-1 aside")
	}))

	// The operator ships it to Pretoria, and asks for a new survey.
	w.edit("pry-1", func(n *node) { n.truth = cities["Pretoria"] })
	w.update(func(tx *catalog.Tx) {
		v, _ := catalog.Verifiers.Read(tx, "pry-1")
		v.Standing = catalog.Probation
		catalog.Verifiers.Put(tx, "pry-1", v)
	})
	w.awaitNote("pry-1", "", 0)
	w.await(catalog.Active, "pry-1")
}

func TestAVerifierThatIsMovedIsFoundWhenItRestarts(t *testing.T) {
	w := settled(t)
	w.edit("Durban", func(n *node) { n.truth, n.run = cities["Sofia"], n.run+1 })
	w.await(catalog.SetAside, "Durban")
	w.await(catalog.Active, five[:4]...)
	require.NotZero(t, w.entry("Durban").DoubtedUntil)
	require.Zero(t, w.entry("Sofia").DoubtedUntil)
}

func TestAVerifierThatIsMovedRunningIsFoundWithinThePeriod(t *testing.T) {
	w := settled(t)
	w.edit("Durban", func(n *node) { n.truth = cities["Sofia"] })
	w.leapMs.Add(period.Milliseconds())
	w.await(catalog.SetAside, "Durban")
}

func TestALiarThatAccusesOneAfterAnotherOnlyConvictsItself(t *testing.T) {
	w := settled(t)
	w.edit("Durban", func(n *node) { n.victims = map[string]bool{"Sofia": true} })
	w.awaitNote("Sofia", "in dispute: 0.00 ms from Durban, listed 8107 km away", 10*time.Second)
	require.True(t, w.pickable("Sofia"))

	w.edit("Durban", func(n *node) { n.victims = map[string]bool{"Vienna": true} })
	w.awaitNote("Sofia", "", 10*time.Second)
	w.await(catalog.SetAside, "Durban")
	w.await(catalog.Active, five[:4]...)
}

// Its clock may have stood still, and so its round trips would count in no verdict.
func TestAVerifierThatWasPausedAccusesNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, false, honest("", five[1:]...)...)
	w.join(&node{site: listedIn("Bucharest", "Bucharest", ""), stalls: true, victims: map[string]bool{"Pretoria": true}})
	w.await(catalog.Active, "Bucharest")
	w.join(&node{site: listedIn("Pretoria", "Pretoria", "")})
	require.Eventually(t, func() bool {
		w.leapMs.Add(100)
		return w.pickable("Pretoria") || strings.HasPrefix(w.entry("Pretoria").Note, "in dispute")
	}, patience, poll)
	require.Empty(t, w.entry("Pretoria").Note)
}

func TestADisputeThatDoesNotRecurIsForgotten(t *testing.T) {
	w := settled(t)
	w.edit("Durban", func(n *node) { n.victims = map[string]bool{"Pretoria": true} })
	w.join(&node{site: listedIn("Pretoria", "Pretoria", "")})
	w.awaitNote("Pretoria", "in dispute: 0.00 ms from Durban, listed 535 km away", 0)
	require.False(t, w.pickable("Pretoria"))

	w.edit("Durban", func(n *node) { n.victims = nil })
	w.awaitNote("Pretoria", "", time.Hour)
	w.await(catalog.Active, "Pretoria", "Durban")
}

func TestASilentMetroIsWaitedForButNotForEver(t *testing.T) {
	w := settled(t)
	w.edit("Vienna", func(n *node) { n.deaf = true })
	w.join(&node{site: listedIn("Pretoria", "pry-1", "")})
	w.awaitNote("pry-1", noteTooFewMetros, 0)
	w.awaitNote("pry-1", "", 100*time.Millisecond)
	w.await(catalog.Active, "pry-1")
}

func TestForgedReportsEndNoProbation(t *testing.T) {
	w := settled(t)
	w.join(&node{site: listedIn("Pretoria", "pry-1", "").reallyIn("Bucharest"), forges: true})
	w.awaitNote("pry-1", noteTooFewMetros, 0)
	require.False(t, w.pickable("pry-1"))
}

func TestOnlyALabLeavesVerifiersOut(t *testing.T) {
	require.Equal(t, catalog.Probation, catalog.Settings{}.FirstStanding(""))
	require.Equal(t, catalog.Probation, catalog.Settings{Lab: true}.FirstStanding("127.0.0.1:1"))

	w := newWorld(t, true, honest("", five...)...)
	require.True(t, w.pickable("Sofia"))
	require.Empty(t, readFleet(w.catalog.Snapshot(), roster.New(roster.Config{})).members)
}
