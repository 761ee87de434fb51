// Package coordinator does the two halves of a check: it issues challenges, and turns their
// reports into saved verdicts. It keeps nothing between the two, so any coordinator can finish
// what another began.
package coordinator

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"regioncheck/api"
	"regioncheck/internal/base/fair"
	"regioncheck/internal/base/memo"
	"regioncheck/internal/base/meter"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/admit"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/coordinator/queue"
	"regioncheck/internal/coordinator/reach"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/protocol/wire"
)

// Ledger is the part of a ledger.Client that a check needs.
type Ledger interface {
	SubmitAwaited(proposals []ledger.Proposal, awaited func(int) time.Time, ended func([]int, []ledger.Result))
	Find(ctx context.Context, id wire.ChallengeID) (ledger.Saved, bool, error)
	FindOwed(ctx context.Context, id wire.ChallengeID) (ledger.Saved, bool, error)
	Head(ctx context.Context, tenant string) (ledger.Head, error)
	Now() ledger.Instant
	Load() meter.Reading
	admit.Leader
	MarksDisk() (slow bool, err error)
	Hindered() bool
}

// Roster is the part of a roster.Roster that a check needs.
type Roster interface {
	Ready() bool
	NoLater(dateMs int64) (int64, error)
	NoEarlier(dateMs int64) error
	ClockDoubt(span time.Duration) error
	Verifier(name string) roster.Verifier
	Call(rolls ...roster.Roll)
}

// Config holds what a coordinator works with. Whoever made each part keeps it running.
type Config struct {
	// Name is the coordinator's in the cluster.
	Name    string
	Ledger  Ledger
	Catalog *catalog.Catalog
	Keys    *keyring.Ring
	Roster  Roster
	Reach   *reach.Monitor
	Metrics prometheus.Registerer
}

// Coordinator is safe for concurrent use.
type Coordinator struct {
	Config
	admission            *admit.Controller
	queue                *queue.Queue
	sets                 *pick.Memory
	metrics              *metrics
	submitted            submitted
	unanswered           unanswered
	detours              *memo.Cache[wire.ChallengeID, time.Time] // when each began
	lookups, owedLookups *semaphore.Weighted
	turns                *fair.Turns // for intricate regions
	planning             *fair.Turns
	promised             promisedTime
	shortage             shortage
	cold                 atomic.Bool // it has yet to plan for its regions

	lines

	fleet     atomic.Pointer[fleet]
	refreshed sync.Mutex
	listings  sync.Map // challenge.ListingID to *listed
}

// noWait is the context of a turn, which may use only what is at hand.
var noWait = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// New returns a coordinator that works in the queue's turns. Mount gives it routes.
func New(q *queue.Queue, config Config) *Coordinator {
	c := &Coordinator{Config: config, sets: pick.NewMemory(), queue: q}
	c.addLines()
	c.submitted.waiting, c.turns, c.lookups = map[wire.ChallengeID]*pending{}, fair.NewTurns(intricateLimits()), semaphore.NewWeighted(maxLookups)
	c.owedLookups = semaphore.NewWeighted(maxOwedLookups)
	c.detours = memo.New[wire.ChallengeID, time.Time](detourBytes, api.ChallengeLife)
	c.planning = newPlanning()
	c.admission = c.newAdmission()
	c.metrics = newMetrics(config.Metrics, c.admission)
	return c
}

// Ready says why the coordinator cannot serve checks, if it cannot.
func (c *Coordinator) Ready() error {
	switch {
	case !c.Catalog.Fresh():
		return catalog.ErrStale
	case !c.Roster.Ready():
		return roster.ErrGracePeriod
	case c.cold.Load():
		return errWarming
	}
	_, err := c.now()
	return cmp.Or(err, c.stepAside(), c.Reach.Outdone())
}
