package coordinator

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/cpu"
	"regioncheck/internal/base/credit"
	"regioncheck/internal/base/meter"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/coordinator/queue"
	"regioncheck/internal/coordinator/reach"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
)

// Rigs run in fake time. A coordinator that rated its cores by real CPU time would take them for full.
func init() { cpu.Used = func() time.Duration { return 0 } }

const northline = "northline"

// A rig is a coordinator for Colorado, with a roster and a ledger that the test controls, on the clock of synctest.
type rig struct {
	*Coordinator
	t        *testing.T
	colorado *recordtest.Colorado
	roster   *fakeRoster
	ledger   *fakeLedger
	store    catalog.Store
}

func newRig(t *testing.T) *rig {
	t.Helper()
	return newRigOn(t, catalogtest.New())
}

func newRigOn(t *testing.T, store catalog.Store) *rig {
	t.Helper()
	r := &rig{t: t, colorado: recordtest.NewColorado(t), roster: &fakeRoster{verifiers: map[string]*fakeVerifier{}}, ledger: &fakeLedger{epoch: 1}}
	keys, err := keyring.NewKeys(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	require.NoError(t, err)
	ring, err := keyring.NewRing(keys)
	require.NoError(t, err)
	oneCore := queue.New(1, func(resume func()) { resume() })
	t.Cleanup(oneCore.Close)
	r.store = store
	r.Coordinator = New(oneCore, Config{Ledger: r.ledger, Catalog: catalog.New(r.store), Keys: ring, Roster: r.roster, Reach: reach.New(reach.Config{})})
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		catalog.Cluster.Put(tx, catalog.SettingsID, catalog.Settings{Speed: api.LeastSpeed})
		catalog.Tenants.Put(tx, northline, catalog.Tenant{FreshSeconds: 300, SubjectRate: 10})
		for _, v := range r.colorado.Verifiers {
			listing := catalog.PutListing(tx, v.Listing, time.Now())
			catalog.Verifiers.Put(tx, v.Verifier, catalog.Verifier{Listing: listing, UDP: "192.0.2.1:1", Standing: catalog.Active})
			r.roster.verifiers[v.Verifier] = &fakeVerifier{}
		}
		return catalog.PutRegion(tx, catalog.RegionID("", "US-CO"), r.colorado.Region, time.Now())
	}))
	return r
}

func (r *rig) ask() (*api.Challenge, error) {
	return r.Issue(r.t.Context(), northline, &api.Ask{
		Region: "US-CO", Subject: rand.Text(), SubjectKey: r.colorado.Verifiers[0].Key, Hint: (*api.Point)(&recordtest.Denver),
	})
}

const bettor = "192.0.2.7"

type answer struct {
	Value *api.Verdict
	Err   error
}

// submitAll is one request to the batch route.
func (r *rig) submitAll(ctx context.Context, address string, submissions []*api.Submission) (answers []answer) {
	bodies := make([][]byte, len(submissions))
	for i, submission := range submissions {
		bodies[i], _ = json.Marshal(submission)
	}
	given, _ := web.Service{Take: into(r.submissions)}.Await(web.Caller{Context: ctx, Address: address}, bodies)
	for _, a := range given {
		verdict, _ := a.Value.(*api.Verdict)
		answers = append(answers, answer{verdict, a.Err})
	}
	return answers
}

func (r *rig) Submit(ctx context.Context, submission *api.Submission) (*api.Verdict, error) {
	a := r.submitAll(ctx, bettor, []*api.Submission{submission})[0]
	return a.Value, a.Err
}

// measure returns the submission of an honest prover in Denver.
func (r *rig) measure() *api.Submission {
	r.t.Helper()
	issued, err := r.ask()
	require.NoError(r.t, err)
	terms, err := challenge.Open(issued.Token, r.Keys.SealKey)
	require.NoError(r.t, err)
	submission := &api.Submission{Token: issued.Token, WithEvidence: true}
	for i := range r.colorado.Verifiers {
		submission.Reports = append(submission.Reports, r.colorado.Sign(i, &terms, r.colorado.Report(i, recordtest.Denver)))
	}
	return submission
}

// refusedIn asks every millisecond, and returns the codes of the refusals.
func (r *rig) refusedIn(span time.Duration) map[api.Code]int {
	codes := map[api.Code]int{}
	for range span / time.Millisecond {
		time.Sleep(time.Millisecond)
		if _, err := r.ask(); err != nil {
			codes[codeOf(err)]++
		}
	}
	return codes
}

func codeOf(err error) api.Code {
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		return problem.Code
	}
	return ""
}

type fakeRoster struct {
	unready    atomic.Bool
	dateErr    error
	earlyErr   error
	doubtEnds  time.Time
	onRollCall func(names []string) (silent []string, err error)
	verifiers  map[string]*fakeVerifier
}

func (r *fakeRoster) Ready() bool                          { return !r.unready.Load() }
func (r *fakeRoster) NoLater(dateMs int64) (int64, error)  { return dateMs, r.dateErr }
func (r *fakeRoster) NoEarlier(int64) error                { return r.earlyErr }
func (r *fakeRoster) Verifier(name string) roster.Verifier { return r.verifiers[name] }

func (r *fakeRoster) ClockDoubt(span time.Duration) error {
	if time.Now().Add(-span).Before(r.doubtEnds) {
		return roster.ErrClocks
	}
	return nil
}

func (r *fakeRoster) Call(rolls ...roster.Roll) {
	for _, roll := range rolls {
		if r.onRollCall == nil {
			roll.Tell(roster.Attendance{})
			continue
		}
		var names []string
		for _, callee := range roll.Callees {
			names = append(names, callee.Name)
		}
		go func() {
			silent, err := r.onRollCall(names)
			roll.Tell(roster.Attendance{Silent: silent, Err: err})
		}()
	}
}

type fakeVerifier struct {
	busy     float64
	down     bool
	resting  bool
	refusing bool        // half of its provers
	gone     atomic.Bool // as down, for a test in which Status is polled
	health   api.Discard
	disputed bool // its loss of time
	lag      time.Duration
}

func (v *fakeVerifier) Status() (beat.Status, bool) {
	now := time.Now().UnixMilli()
	status := beat.Status{Run: 1, Busy: v.busy, Clock: time.Duration(now) * time.Millisecond, Exchanges: uint64(now), Resting: v.resting}
	if v.refusing {
		status.Refused = uint64(now)
	}
	return status, !v.down && !v.gone.Load()
}
func (v *fakeVerifier) Load(sig.PublicKey) (float64, bool)      { return v.busy, !v.down }
func (v *fakeVerifier) Fault(uint64, time.Duration) api.Discard { return v.health }

func (v *fakeVerifier) LossInDispute(time.Duration) bool { return v.disputed }

func (v *fakeVerifier) Lag() time.Duration { return v.lag }

// FaultOfExchange takes any exchange whose beginning is known to be later than the stall.
func (v *fakeVerifier) FaultOfExchange(_ uint64, _, began time.Duration) api.Discard {
	if v.health == api.DiscardPaused && began > 0 {
		return ""
	}
	return v.health
}

func (v *fakeVerifier) Lease() (roster.Lease, bool) {
	return roster.Lease{Run: 1, Issuer: wire.NewPassIssuer(wire.PassKey{})}, true
}

type fakeLedger struct {
	epoch  uint64
	delay  time.Duration // of each save
	packed bool          // so that a save finds every challenge expired
	load   meter.Meter
	saved  sync.Map
	seq    atomic.Uint64
	// proposals counts those that it was sent, and lagMs is how far its last entry is behind its clock.
	proposals atomic.Int64
	lagMs     int64
	finds     atomic.Int64
	heads     atomic.Int64
	findDelay time.Duration
	slowDisk  bool
	diskErr   error
	// revokedRev is the catalog's revision at the last revocation.
	revokedRev atomic.Uint64
	claim      atomic.Pointer[credit.Claim] // the last
}

func (l *fakeLedger) Now() ledger.Instant {
	return ledger.Instant{Epoch: l.epoch, Ms: time.Now().UnixMilli()}
}

func (l *fakeLedger) SubmitAwaited(proposals []ledger.Proposal, _ func(int) time.Time, ended func([]int, []ledger.Result)) {
	done := together(ended)
	go func() { done(l.save(proposals)) }()
}

// together returns a function that ends all of a batch's saves at once.
func together(ended func([]int, []ledger.Result)) func([]ledger.Result) {
	return func(results []ledger.Result) {
		indexes := make([]int, len(results))
		for i := range indexes {
			indexes[i] = i
		}
		ended(indexes, results)
	}
}

func (l *fakeLedger) save(proposals []ledger.Proposal) []ledger.Result {
	l.proposals.Add(int64(len(proposals)))
	l.load.Enter(time.Now(), len(proposals))
	time.Sleep(l.delay)
	l.load.Leave(time.Now(), len(proposals), l.delay)
	results := make([]ledger.Result, len(proposals))
	for i, p := range proposals {
		if l.packed {
			results[i].Err = ledger.ErrExpired
			continue
		}
		if p.CatalogRev < l.revokedRev.Load() {
			results[i].Err = ledger.ErrStale
			continue
		}
		saved, repeat := l.saved.LoadOrStore(p.ID, ledger.Saved{ID: p.ID, Tenant: p.Tenant, Seq: l.seq.Add(1), TimeMs: l.Now().Ms, Body: p.Body})
		results[i].Saved = saved.(ledger.Saved)
		results[i].Saved.First = !repeat
	}
	return results
}

func (l *fakeLedger) Find(_ context.Context, id wire.ChallengeID) (ledger.Saved, bool, error) {
	l.finds.Add(1)
	time.Sleep(l.findDelay)
	known, found := l.saved.Load(id)
	saved, _ := known.(ledger.Saved)
	return saved, found, nil
}

func (l *fakeLedger) FindOwed(_ context.Context, id wire.ChallengeID) (ledger.Saved, bool, error) {
	known, found := l.saved.Load(id)
	saved, _ := known.(ledger.Saved)
	return saved, found, nil
}

func (l *fakeLedger) Head(context.Context, string) (ledger.Head, error) {
	l.heads.Add(1)
	return ledger.Head{TimeMs: l.Now().Ms - l.lagMs}, nil
}

func (l *fakeLedger) Hindered() bool { return l.slowDisk }

func (l *fakeLedger) MarksDisk() (bool, error) { return l.slowDisk, l.diskErr }

func (l *fakeLedger) Claim(c credit.Claim) { l.claim.Store(&c) }

func (*fakeLedger) Grant() (credit.Grant, bool) { return credit.Grant{}, false }

func (l *fakeLedger) Load() meter.Reading { return l.load.Read(time.Now()) }
