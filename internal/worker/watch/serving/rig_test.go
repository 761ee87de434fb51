package serving

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/coordinator"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/worker/watch/state"
)

const (
	cobalt = "cobalt"
	region = "US-CO"
)

var errUnforeseen = errors.New("a fault")

// A rig has two coordinators on one catalog and clock, and the servers "db", which has data, and "web".
type rig struct {
	t        *testing.T
	store    *catalogtest.Store
	keys     *keyring.Keys
	ring     *keyring.Ring
	db, web  *Server
	one, two *node

	epoch  uint64
	dateMs int64
}

// A node is a coordinator whose answers the test decides.
type node struct {
	*Recorder
	rig *rig

	refusal, unready, unanswered error
	uncovered                    bool
	cutOff                       time.Duration
	// last is the ask for the last challenge.
	last *coordinator.ServerAsk
}

func newRig(t *testing.T, seconds int) *rig {
	t.Helper()
	return newRigAt(t, version.Newest, seconds)
}

func newRigAt(t *testing.T, v version.Cluster, seconds int) *rig {
	t.Helper()
	r := &rig{t: t, store: catalogtest.NewAt(v), epoch: 1, dateMs: 1_800_000_000_000}
	r.store.Clock = func() int64 { return r.dateMs }
	var err error
	r.keys, err = keyring.NewKeys(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	require.NoError(t, err)
	r.ring, err = keyring.NewRing(r.keys)
	require.NoError(t, err)
	r.web = &Server{api.Server{Name: "web", Placement: api.Placement{Region: region, IntervalSeconds: seconds}}, cobalt, "of-web", 0}
	r.db = &Server{r.web.Server, cobalt, "of-db", 0}
	r.db.Name, r.db.Data = "db", "a commitment"
	r.one, r.two = r.newNode(), r.newNode()
	r.draw("", 0)
	r.pass(time.Second)
	r.endSlot()
	return r
}

func (r *rig) newNode() *node {
	n := &node{rig: r}
	n.Recorder = New(Config{
		Ledger: r, Catalog: catalog.New(r.store), Checks: n, Fleet: r, Keys: r.ring, Log: slog.New(slog.DiscardHandler),
		Probe: func(context.Context) error { return n.unanswered },
	}).NewRecorder()
	return n
}

func (r *rig) Now() ledger.Instant { return ledger.Instant{Epoch: r.epoch, Ms: r.dateMs} }

func (r *rig) Head(context.Context, string) (ledger.Head, error) {
	return ledger.Head{TimeMs: r.dateMs}, nil
}

func (r *rig) Needs(*catalog.Snapshot) (needs Needs) {
	needs.Add(cobalt, &r.db.Server)
	return needs
}

func (n *node) IssueForServer(_ context.Context, _ string, ask *coordinator.ServerAsk) (*api.Challenge, error) {
	n.last = ask
	return &api.Challenge{ID: fmt.Sprint(ask.Slot)}, n.refusal
}

func (n *node) Covers(context.Context, string, string, api.Point) bool    { return !n.uncovered }
func (n *node) Coverable(context.Context, string, string, api.Point) bool { return false }
func (n *node) Ready() error                                              { return n.unready }

func (n *node) CutOff(context.Context, string, string, api.Point, time.Duration) time.Duration {
	return n.cutOff
}

// ask returns a text that differs whenever a slot's id would.
func (n *node) ask(s *Server) (id string, err error) {
	issued, _, err := n.Issue(n.rig.t.Context(), s, n.rig.dateMs)
	if err != nil {
		return "", err
	}
	return issued.ID, nil
}

func (r *rig) update(change func(*catalog.Tx)) {
	require.NoError(r.t, r.one.Catalog.Update(r.t.Context(), func(tx *catalog.Tx) error {
		change(tx)
		return nil
	}))
}

// draw gives the region a border, for one tenant or for all.
func (r *rig) draw(tenant string, border int) {
	r.update(func(tx *catalog.Tx) {
		catalog.Regions.Put(tx, catalog.RegionID(tenant, region), catalog.Region{Versions: []catalog.RegionVersion{{Hash: fmt.Sprint("border ", border)}}})
	})
}

func (r *rig) rotate() (old string) {
	old = r.keys.Active(api.KeySealing).ID
	staged, err := r.keys.Stage(api.KeySealing)
	require.NoError(r.t, err)
	require.NoError(r.t, r.keys.Activate(staged))
	require.NoError(r.t, r.ring.Set(r.keys))
	return old
}

func (r *rig) nowMs() int64 { return r.one.Catalog.SteadyMs() }

// pass lets time pass, with a tick of each coordinator.
func (r *rig) pass(d time.Duration) {
	for range d / TickEvery {
		r.dateMs += TickEvery.Milliseconds()
		for _, n := range []*node{r.one, r.two, r.one} {
			require.NoError(r.t, n.Catalog.Load(r.t.Context()))
			require.NoError(r.t, n.Tick(r.t.Context()))
		}
	}
}

// poll calls ask at each tick of db's slot, for as long as it wants more.
func (r *rig) poll(ask func() (more bool)) {
	for slot := r.db.slotAt(r.nowMs()); r.nowMs() < slot.endMs && ask(); {
		r.pass(TickEvery)
	}
}

func (r *rig) endSlot() { r.poll(func() bool { return true }) }

// untilMoment asks nothing.
func (r *rig) untilMoment() {
	now := r.db.slotAt(r.nowMs())
	secret, _ := r.one.secretOf(now.StartMs)
	r.poll(func() bool { return r.nowMs() < now.moment(secret) })
}

// ids returns those that db gets from either coordinator in the rest of its slot.
func (r *rig) ids() (all []string) {
	r.poll(func() bool {
		for _, n := range []*node{r.one, r.two} {
			if id, err := n.ask(r.db); err == nil && !slices.Contains(all, id) {
				all = append(all, id)
			}
		}
		return true
	})
	return all
}

func (r *rig) all() []state.Outage { return Outages(r.one.Catalog.Snapshot(), cobalt, r.nowMs()).All }

func covers(all []state.Outage, ms int64) bool {
	return slices.ContainsFunc(all, func(e state.Outage) bool { return e.FromMs <= ms && ms <= e.ToMs })
}
