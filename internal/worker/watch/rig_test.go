package watch

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"log/slog"
	"maps"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/coordinator"
	"regioncheck/internal/coordinator/followup"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/worker/watch/compact"
	"regioncheck/internal/worker/watch/state"
)

const (
	cobalt   = "cobalt"
	interval = time.Minute
)

var denver = api.Placement{Region: "US-CO", Site: "Denver", Position: api.Point(recordtest.Denver), IntervalSeconds: 60}

// rig is a Service behind its real routes, on a ledger and a clock that the test controls.
type rig struct {
	*Service
	t              testing.TB
	store          *catalogtest.Store
	colorado       *recordtest.Colorado
	uptimeRecorder ticker
	// tenant has every scope of cobalt, other of another tenant, and stranger no API key.
	tenant, other, stranger *client.Client
	// acme is held to that label.
	acme *client.Client
	keys map[string]*sig.Signer

	nowMs     atomic.Int64
	epoch     uint64
	uncovered bool
	cutOff    time.Duration
	coverable bool
	mu        sync.Mutex
	saved     []ledger.Saved
	reads     int
	expired   uint64
	ring      *keyring.Ring
	ringKeys  *keyring.Keys
	refusal   error
	answered  time.Time
	// followedUp and discs are what the last follow-up was asked with.
	followedUp *api.Ask
	discs      []followup.Disc
}

type ticker struct{ tick func(context.Context) error }

func newRig(tb testing.TB) *rig {
	tb.Helper()
	return newRigOn(tb, catalogtest.New())
}

func newRigOn(tb testing.TB, store *catalogtest.Store) *rig {
	tb.Helper()
	r := &rig{t: tb, store: store, colorado: recordtest.NewColorado(tb), keys: map[string]*sig.Signer{}}
	r.nowMs.Store(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli())
	r.store.Clock = r.NowMs
	keys, err := keyring.NewKeys(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	require.NoError(tb, err)
	r.ringKeys = keys
	r.ring, err = keyring.NewRing(keys)
	require.NoError(tb, err)
	r.Service = r.coordinator()
	r.uptimeRecorder = ticker{r.serving.NewRecorder().Tick}
	require.NoError(tb, r.Catalog.Update(tb.Context(), func(tx *catalog.Tx) error {
		require.NoError(tb, catalog.PutRegion(tx, catalog.RegionID("", "US-CO"), r.colorado.Region, time.Time{}))
		require.NoError(tb, catalog.PutRegion(tx, catalog.RegionID("", "twin"), r.colorado.Region, time.Time{}))
		for _, v := range r.colorado.Verifiers {
			catalog.PutListing(tx, v.Listing, time.Time{})
		}
		for _, tenant := range []string{cobalt, "other"} {
			catalog.APIKeys.Put(tx, catalog.HashSecret(tenant), catalog.APIKey{Tenant: tenant, Scopes: []api.Scope{api.ScopeFleet, api.ScopeAudit}})
		}
		catalog.APIKeys.Put(tx, catalog.HashSecret("acme"), catalog.APIKey{Tenant: cobalt, Scopes: []api.Scope{api.ScopeCustomer}, ServerLabel: "acme"})
		return nil
	}))
	router := web.NewRouter(r.Catalog)
	r.Mount(router)
	r.MountAgents(router)
	https := httptest.NewTLSServer(router)
	tb.Cleanup(https.Close)
	roots := x509.NewCertPool()
	roots.AddCert(https.Certificate())
	connect := func(apiKey string) *client.Client {
		c, err := client.New(client.Config{URLs: []string{https.URL}, RootCAs: roots, APIKey: apiKey})
		require.NoError(tb, err)
		tb.Cleanup(c.Close) // before the server, so that no connection closes itself after the test
		return c
	}
	r.tenant, r.other, r.stranger = connect(cobalt), connect("other"), connect("")
	r.acme = connect("acme")
	return r
}

// coordinator returns a service that has just started on the same ledger.
func (r *rig) coordinator() *Service {
	answers := func(context.Context) error { return nil }
	s := New(Config{Ledger: r, Catalog: catalog.New(r.store), Checks: r, Keys: r.ring, Probe: answers, Log: slog.New(slog.DiscardHandler)})
	s.partRecords = 2 // So even a few servers take several parts, and an index.
	return s
}

func (s *Service) status(ctx context.Context, tenant string) (*api.FleetStatus, error) {
	taken, err := s.censusOf(ctx, tenant)
	if err != nil {
		return nil, err
	}
	return s.statusIn(taken, api.FleetQuery{Limit: api.LargeFleet})
}

func (s *Service) statement(ctx context.Context, tenant, label string, fromMs, toMs int64) (*api.Statement, error) { //nolint:unparam // as status
	return s.statementFor(ctx, tenant, label, false, fromMs, toMs)
}

func tableOf[T any, V compact.Value[T]](values map[string]V) compact.Table[T, V] {
	table := compact.Table[T, V]{}.Empty()
	for key, value := range values {
		table.Set(key, value)
	}
	return table
}

// put saves a day as releases up to 0.5.1 did.
func (d *day) put(tx *catalog.Tx, id string) error {
	whole, err := pack(d)
	days.Put(tx, id, whole)
	return err
}

// storedMemories are those of the last stored progress, by stamp.
func (r *rig) storedMemories() map[string]*state.Server {
	last, _, err := storedProgress.Get(r.t.Context(), r.Catalog, cobalt)
	require.NoError(r.t, err)
	kept, err := r.unpackProgress(r.t.Context(), cobalt, last)
	require.NoError(r.t, err)
	return maps.Collect(kept.Memories.All())
}

func (r *rig) NowMs() int64 { return r.nowMs.Load() }

func (r *rig) Now() ledger.Instant { return ledger.Instant{Epoch: r.epoch + 1, Ms: r.NowMs()} }

func (r *rig) Head(context.Context, string) (ledger.Head, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := len(r.saved)
	for last > 0 && r.saved[last-1].Tenant == "" { // A restore has lost it.
		last--
	}
	return ledger.Head{Seq: uint64(last), TimeMs: r.NowMs(), Expired: r.expired}, nil
}

func (r *rig) Prove(context.Context, ledger.ProofQuery) (ledger.Proofs, error) {
	return ledger.Proofs{}, nil
}

func (r *rig) Read(_ context.Context, q ledger.Query) (page ledger.Page, _ error) {
	const pageSize = 100
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, saved := range r.saved[min(int(q.After), len(r.saved)):] {
		if page.More = len(page.Saved) == pageSize || q.Limit > 0 && len(page.Saved) == q.Limit; page.More {
			break
		}
		if page.Next = saved.Seq; q.Tenant == saved.Tenant && saved.Seq > r.expired && saved.TimeMs >= q.FromMs && (q.ToMs == 0 || saved.TimeMs < q.ToMs) {
			page.Saved = append(page.Saved, saved)
		}
	}
	r.reads += len(page.Saved)
	return page, nil
}

func (r *rig) Issue(_ context.Context, _ string, ask *api.Ask) (*api.Challenge, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return &api.Challenge{Token: "the token", SubjectKey: ask.SubjectKey}, r.refusal
}

func (r *rig) IssueForServer(ctx context.Context, tenant string, ask *coordinator.ServerAsk) (*api.Challenge, error) {
	issued, err := r.Issue(ctx, tenant, &ask.Ask)
	if ask.Slot != nil {
		issued.ExpiresAt = instant(ask.Slot.IssuedMs + api.ChallengeLife.Milliseconds())
	}
	return issued, err
}

func (r *rig) Find(_ context.Context, id wire.ChallengeID) (ledger.Saved, bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.IndexFunc(r.saved, func(s ledger.Saved) bool { return s.ID == id }); i >= 0 {
		return r.saved[i], true, nil
	}
	return ledger.Saved{}, false, nil
}

func (r *rig) FollowUp(ctx context.Context, tenant string, ask *api.Ask, discs []followup.Disc) (*api.Challenge, error) {
	r.followedUp, r.discs = ask, discs
	return r.Issue(ctx, tenant, ask)
}

func (r *rig) Covers(context.Context, string, string, api.Point) bool { return !r.uncovered }

func (r *rig) CutOff(context.Context, string, string, api.Point, time.Duration) time.Duration {
	return r.cutOff
}

func (r *rig) Coverable(context.Context, string, string, api.Point) bool { return r.coverable }

func (r *rig) Ready() error { return nil }

func (r *rig) key(name string) *sig.Signer {
	if r.keys[name] == nil {
		r.keys[name] = recordtest.NewSigner(r.t)
	}
	return r.keys[name]
}

// enrol enrols servers in Denver.
func (r *rig) enrol(names ...string) {
	var list []api.Server
	for _, name := range names {
		list = append(list, api.Server{Name: name, Placement: denver, Key: r.key(name).Public().String()})
	}
	_, err := r.tenant.Enrol(r.t.Context(), list)
	require.NoError(r.t, err)
	require.NoError(r.t, r.uptimeRecorder.tick(r.t.Context()))
}

// serve lets time pass with the coordinator up, and fail with it down.
func (r *rig) serve(d time.Duration) {
	for range d / (5 * time.Second) {
		r.fail(5 * time.Second)
		require.NoError(r.t, r.uptimeRecorder.tick(r.t.Context()))
	}
}

func (r *rig) fail(d time.Duration) { r.nowMs.Add(d.Milliseconds()) }

// attempt is how a check goes. The zero value is an honest one from Denver on straight fibre.
type attempt struct {
	at      *geo.Point
	access  time.Duration
	stretch float64
	// lost is what becomes of the first reports, one for each entry.
	lost  []api.Discard
	terms func(*challenge.Terms)
	// nat has every other verifier see a second address.
	nat bool
	// lie changes the report of verifier i.
	lie func(i int, report *wire.Report)
}

func (r *rig) check(name string, a attempt) api.Outcome {
	s, ok := servers.Get(r.Catalog.Snapshot(), scoped(cobalt, name))
	if !ok { // The attempt has the terms of a former one.
		s = &server{}
	}
	at := recordtest.Denver
	if a.at != nil {
		at = *a.at
	}
	c := r.colorado.Check(at, func(terms *challenge.Terms) {
		if terms.Tenant, terms.Subject, terms.SubjectKey, terms.Context = cobalt, name, r.key(name).Public(), s.context(); a.terms != nil {
			a.terms(terms)
		}
	})
	for i := range c.Record.Measurements {
		report := r.colorado.Report(i, at)
		report.Data = c.Record.Challenge.Data != nil
		report.RTT = time.Duration(float64(report.RTT)*max(1, a.stretch)) + a.access
		if a.nat && i%2 == 1 {
			report.Addr = report.Addr.Next()
		}
		if a.lie != nil {
			a.lie(i, &report)
		}
		c.Record.Measurements[i].Report = r.colorado.Sign(i, &c.Record.Challenge, report)
	}
	for i, discard := range a.lost {
		if discard == "" {
			continue
		}
		if c.Record.Measurements[i].Report = nil; discard != api.DiscardMissing {
			c.Record.Measurements[i].Health = discard
		}
	}
	record.Decide(c)
	r.save(ledger.Saved{ID: c.Record.Challenge.ID, Body: c.Record.Encode()})
	return c.Record.Judgement.Outcome
}

func (r *rig) save(saved ledger.Saved) {
	r.mu.Lock()
	defer r.mu.Unlock()
	saved.Tenant, saved.Seq, saved.TimeMs = cobalt, uint64(len(r.saved)+1), r.NowMs()
	r.saved = append(r.saved, saved)
}

// state returns a server's state and cause, after making sure that a new coordinator agrees on everything.
func (r *rig) state(name string) string {
	r.t.Helper()
	status, err := r.status(r.t.Context(), cobalt)
	require.NoError(r.t, err)
	again, err := r.coordinator().status(r.t.Context(), cobalt)
	require.NoError(r.t, err)
	require.Equal(r.t, status, again)
	for _, s := range status.Servers {
		if s.Name == name && s.Cause == "" {
			return string(s.State)
		} else if s.Name == name {
			return string(s.State) + " " + string(s.Cause)
		}
	}
	return "not enrolled"
}

// unheard returns the time with no verdict of each server, by a statement up to now.
func (r *rig) unheard(fromMs int64) map[string]time.Duration {
	all := map[string]time.Duration{}
	for _, row := range r.stated("", fromMs).Servers {
		all[row.Name] += time.Duration(row.StateMs[api.StateSilent]) * time.Millisecond
	}
	return all
}

// followAll is one round of following, with its slow tenants.
func (s *Service) followAll(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var jobs sync.WaitGroup
	_ = s.followRound(ctx, &jobs, fail) // It fails only when ctx ends.
	jobs.Wait()
	return context.Cause(ctx)
}
