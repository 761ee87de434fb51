// Package serving gives watched servers their challenges, and records the service's own faults in doing so. It runs in a
// coordinator's own process.
//
// Time counts against a host only while the service is shown to have worked, so no kind of fault has to be foreseen:
//
//   - Uptime is recorded, and outages are what is left (uptime.go). It takes a ready coordinator, an answer at that one's
//     public address, verifiers that cover the region and answer over UDP, and a write to the ledger.
//   - What an agent asks for and submits is a debt, and a failure unless it is seen to be paid (debts.go).
//   - A load balancer that agents use is called too (entrance.go).
//
// One rule holds for all that is recorded: an excuse names what failed, which is a server's slot, a verifier or an area, and has
// its start and its end from when it is noted. Only a lack of uptime stays open, and the next entry of any coordinator ends that.
//
// A host cannot earn an excuse, because only one challenge in each slot is owed, that one has a share of the service to itself,
// and a slot whose challenge was given out is not excused for being refused again (lost.go).
//
// Excuses reads the result. Times are in the ledger's steady time, unless they are called dates.
package serving

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/protocol/wire"
)

// Ledger is the part of a ledger.Client that a Service needs.
type Ledger interface {
	Head(ctx context.Context, tenant string) (ledger.Head, error)
	Find(ctx context.Context, id wire.ChallengeID) (saved ledger.Saved, found bool, err error)
	Now() ledger.Instant
}

// Checks is the part of a coordinator that a Service needs.
type Checks interface {
	IssueForServer(ctx context.Context, tenant string, ask *coordinator.ServerAsk) (*api.Challenge, error)
	Covers(ctx context.Context, tenant, region string, hint api.Point) bool
	CutOff(ctx context.Context, tenant, region string, hint api.Point, within time.Duration) time.Duration
	WithoutUDP(within time.Duration) map[string]time.Duration
	Coverable(ctx context.Context, tenant, region string, hint api.Point) bool
	Ready() error
}

// Fleet reads the enrolled servers.
type Fleet interface {
	Server(snapshot *catalog.Snapshot, tenant, name string) (*Server, bool)
	// Needs is called often, by one goroutine.
	Needs(snapshot *catalog.Snapshot) Needs
}

// A Server is one enrolment.
type Server struct {
	api.Server
	Tenant, Stamp string
	// EditedMs is when it was last edited.
	EditedMs int64
}

// Needs sums up some servers. The zero value is of none.
type Needs struct {
	// interval is their shortest, and areas has the place of one of them in each area.
	interval time.Duration
	areas    map[string]sample
}

type sample struct {
	tenant, region string
	at             api.Point
}

// Add takes in a server.
func (n *Needs) Add(tenant string, s *api.Server) {
	n.add(s.Interval(), sample{tenant, s.Region, s.Position})
}

// Join takes in other servers.
func (n *Needs) Join(other Needs) {
	for _, s := range other.areas {
		n.add(other.interval, s)
	}
}

func (n *Needs) add(interval time.Duration, s sample) {
	if n.areas == nil {
		*n = Needs{interval, map[string]sample{}}
	}
	n.interval = min(n.interval, interval)
	n.areas[scoped(s.tenant, s.region)] = s
}

// Config holds what a Service works with. Whoever made each part keeps it running.
type Config struct {
	Ledger  Ledger
	Catalog *catalog.Catalog
	Checks  Checks
	Fleet   Fleet
	Keys    *keyring.Ring
	// Probe calls the coordinator's public address as an agent would.
	Probe func(context.Context) error
	// Entrances may be nil.
	Entrances Entrances
	Log       *slog.Logger
}

// Service is one coordinator's. It is safe for concurrent use.
type Service struct {
	Config
	debts   *debts
	entered sync.Map // tenant to the entrance that an agent of its has just used
	tried   sync.Map // area to the last border that the verifiers were found to cover
}

// New returns a service. Its Recorder must be ticking for its failures to be saved.
func New(config Config) *Service { return &Service{Config: config, debts: newDebts()} }

func scoped(tenant, id string) string { return tenant + "/" + id }
