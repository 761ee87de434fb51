// Package serving gives watched servers their challenges, and records the service's outages. It runs in a coordinator's own process.
//
// Uptime is recorded, and outages are what is left (uptime.go). It takes a ready coordinator, an answer at that one's public
// address, verifiers that cover the region and answer over UDP, and a write to the ledger. Outages only keep alerts from being
// raised. No figure in a statement depends on them, so one that goes unrecorded makes nothing false.
//
// Outages reads the result. Times are in the ledger's steady time, unless they are called dates.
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
)

// Ledger is the part of a ledger.Client that a Service needs.
type Ledger interface {
	Head(ctx context.Context, tenant string) (ledger.Head, error)
	Now() ledger.Instant
}

// Checks is the part of a coordinator that a Service needs.
type Checks interface {
	IssueForServer(ctx context.Context, tenant string, ask *coordinator.ServerAsk) (*api.Challenge, error)
	Covers(ctx context.Context, tenant, region string, hint api.Point) bool
	CutOff(ctx context.Context, tenant, region string, hint api.Point, within time.Duration) time.Duration
	Coverable(ctx context.Context, tenant, region string, hint api.Point) bool
	Ready() error
}

// Fleet reads the enrolled servers.
type Fleet interface {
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
	Log   *slog.Logger
}

// Service is one coordinator's. It is safe for concurrent use.
type Service struct {
	Config
	shares *shares
	tried  sync.Map // area to the last border that the verifiers were found to cover
}

// New returns a service. Its Recorder must be ticking for uptime to be recorded.
func New(config Config) *Service {
	return &Service{Config: config, shares: &shares{slots: map[slotID]share{}}}
}

func scoped(tenant, id string) string { return tenant + "/" + id }
