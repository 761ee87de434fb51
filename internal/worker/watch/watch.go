// Package watch watches a tenant's servers: it enrols them, gives their agents challenges, and
// says where each stands.
//
// A server's state is a function of three things in the ledger: the versions of its enrolment, the tenant's
// verdicts, and the record of the service's own outages. So every coordinator reaches the same
// one. What a statement counts follows from the first two alone.
//
// Package state has the rules for one server. This one deals events to servers (progress.go), stores how far it has
// come (store.go, resume.go), says how all stand (census.go) and what has changed (tell.go), and adds up days (calendar.go, total.go).
//
// A coordinator has a Service in each of its two processes. The one in the worker has Mount and Run, which are nearly all
// of this package. The one in the coordinator's own process has only MountAgents and RunBesideChecks: it gives agents their
// challenges and records the service's outages, through package serving. That needs the verifiers' health, and must not
// wait for the worker.
package watch

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/followup"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/worker/watch/serving"
)

// Ledger is the part of a ledger.Client that a Service needs.
type Ledger interface {
	Head(ctx context.Context, tenant string) (ledger.Head, error)
	Read(ctx context.Context, query ledger.Query) (ledger.Page, error)
	Find(ctx context.Context, id wire.ChallengeID) (saved ledger.Saved, found bool, err error)
	Prove(ctx context.Context, query ledger.ProofQuery) (ledger.Proofs, error)
	Now() ledger.Instant
	NowMs() int64
}

// Checks is the part of a coordinator that a Service needs.
type Checks interface {
	serving.Checks
	FollowUp(ctx context.Context, tenant string, ask *api.Ask, discs []followup.Disc) (*api.Challenge, error)
}

// Config holds what a Service works with. Whoever made each part keeps it running.
type Config struct {
	Ledger  Ledger
	Catalog *catalog.Catalog
	Checks  Checks
	Keys    *keyring.Ring
	Log     *slog.Logger
	// Probe calls the coordinator's public address as an agent would. Only RunBesideChecks needs it.
	Probe func(context.Context) error
}

// Service is one coordinator's part in watching all tenants' servers. It is safe for concurrent use.
type Service struct {
	Config
	joins     sync.Map // tenant to *joinQueue
	followers sync.Map // tenant to *follower
	serving   *serving.Service
	// reportVerdicts is about the most that one report reads. It takes a second or two.
	reportVerdicts int
	// reportRows is the most former servers that it holds.
	reportRows int
	// serverDays is the most accounts that one statement reads.
	serverDays int
	// partRecords is how many a stored part has, and stepBytes about the most of them that one entry of the log has.
	partRecords, stepBytes int
	// claimLasts is for how long another coordinator's store may stand still.
	claimLasts time.Duration
	// feedPages is how many a tenant's feed keeps.
	feedPages int
	// largeFleet is api.LargeFleet.
	largeFleet int
	// mostLongLabels is api.MaxManyLabels.
	mostLongLabels int
	memos
}

// New returns a service. Mount gives it routes, and Run must be running for them to be right.
func New(config Config) *Service {
	agents := serving.New(serving.Config{
		Ledger: config.Ledger, Catalog: config.Catalog, Checks: config.Checks, Fleet: new(enrolled), Keys: config.Keys, Probe: config.Probe, Log: config.Log,
	})
	return &Service{
		Config: config, serving: agents, memos: newMemos(), reportVerdicts: 250_000, reportRows: 3 * api.LargeFleet, serverDays: api.MaxServerDays,
		partRecords: 1000, stepBytes: 512 << 10, claimLasts: 3 * time.Second, feedPages: 10_000, largeFleet: api.LargeFleet, mostLongLabels: api.MaxManyLabels,
	}
}

// Mount adds the routes for tenants, and the one by which agents join. They belong in the worker, and do not need Checks.
func (s *Service) Mount(router *web.Router) {
	router.ForTenant("POST /v1/fleet/servers", api.ScopeFleet, s.postServers)
	router.ForTenant("POST /v1/fleet/csv", api.ScopeFleet, s.postCSV)
	router.ForTenant("PATCH /v1/fleet/servers/{name}", api.ScopeFleet, s.patchServer)
	router.ForTenant("POST /v1/fleet/removals", api.ScopeFleet, web.OnceArchived(s.postRemovals))
	router.ForTenant("POST /v1/fleet/tokens", api.ScopeFleet, s.postToken)
	router.ForTenant("GET /v1/fleet/tokens", api.ScopeFleet, s.getTokens)
	router.ForTenant("DELETE /v1/fleet/tokens/{id}", api.ScopeFleet, web.OnceArchived(s.deleteToken))
	router.ForTenant("GET /v1/fleet/status", api.ScopeAudit, s.getStatus)
	router.ForTenant("GET /v1/fleet/changes", api.ScopeAudit, s.getChanges)
	router.ForTenant("GET /v1/fleet/report", api.ScopeAudit, s.getReport)
	router.ForTenant("GET /v1/fleet/statement", api.ScopeAudit, s.getStatement)
	router.Stream("GET /v1/fleet/metrics", api.ScopeAudit, s.getMetrics)
	router.OpenToCustomers("GET /v1/fleet/status", "GET /v1/fleet/changes", "GET /v1/fleet/statement", "GET /v1/fleet/metrics")
	// An agent's credential is its join token, and then its own key.
	router.JSON("POST /v1/agent/join", web.Public, s.postJoin)
}

// MountAgents adds the routes at which agents ask for challenges. They belong in the coordinator's own process.
func (s *Service) MountAgents(router *web.Router) {
	router.JSON("GET /v1/agent/time", web.Public, s.getTime)
	router.JSON("POST /v1/agent/challenges", web.Public, s.postAsk)
}

// RunBesideChecks records the service's outages until ctx ends.
func (s *Service) RunBesideChecks(ctx context.Context) {
	always := func() bool { return true }
	s.every(ctx, serving.TickEvery, always, "record uptime", s.serving.NewRecorder().Tick)
}

// Run follows the verdicts of tenants with servers whenever the coordinator is ready, until ctx ends.
func (s *Service) Run(ctx context.Context, ready func() bool) {
	var jobs sync.WaitGroup
	jobs.Go(func() { s.every(ctx, time.Second, ready, "finish a list", (&finisher{Service: s}).tick) })
	followAll := func(ctx context.Context) error {
		return s.followRound(ctx, &jobs, func(err error) { s.Log.Warn("watch: cannot follow verdicts", "error", err) })
	}
	jobs.Go(func() { s.every(ctx, followEvery, ready, "follow verdicts", followAll) })
	jobs.Go(func() {
		s.every(ctx, followEvery, ready, "index servers' history", (&indexer{s, map[string]uint64{}}).tick)
	})
	jobs.Go(func() { s.Catalog.KeepRedoing(ctx, s.Log, s.Redo) })
	jobs.Go(func() { tokenExpiry.Keep(ctx, s.Catalog) })
	jobs.Wait()
}

func (s *Service) every(ctx context.Context, period time.Duration, ready func() bool, what string, job func(context.Context) error) {
	for ticks := time.Tick(period); ctx.Err() == nil; {
		// A coordinator that is not ready says why elsewhere.
		if ready() {
			if err := contained(func() error { return job(ctx) }); err != nil && ctx.Err() == nil {
				s.Log.Warn("watch: cannot "+what, "error", err)
			}
		}
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// contained makes an error of a job's panic. A bug that one tenant's data meets would otherwise end the process at every start.
func contained(job func() error) (err error) {
	if bug := web.Contain(func() { err = job() }); bug != nil {
		return bug
	}
	return err
}

// instant turns the ledger's milliseconds into a time, and zero into the zero time.
func instant(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return time.UnixMilli(ms).UTC()
}
