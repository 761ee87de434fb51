// Package usage counts each tenant's verdicts by day and outcome, for billing.
//
// The counts are a fold of the audit log. They are saved in one step with the number of the last verdict that they
// include, and only if that number is still the one that was begun from. So each verdict counts exactly once, whichever
// coordinators count at once or crash, and a restore takes the counts back with the log.
// They outlast the verdicts' retention, and name no subject.
//
// Verdicts that could not be counted are recorded as skips. No period that they or wrong clocks may touch is called complete.
package usage

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
)

const (
	// countEvery is far less than the shortest retention, which is a day.
	countEvery = time.Hour
	// stepTime is how long verdicts are read before their counts are saved.
	stepTime = time.Second
	// restAfterStep keeps counting that nobody waits for to a quarter of the time.
	restAfterStep = 3 * stepTime
)

type outcomes = map[api.Outcome]uint64

var (
	// cursors hold each tenant's last counted sequence number.
	cursors = catalog.NewBulk[uint64]("usagecursor").Unlisted()
	// days are kept by the tenant, a slash and the date.
	days = catalog.NewBulk[outcomes]("usageday").Unlisted()
)

var errOvertaken = errors.New("another coordinator has counted these verdicts")

// Ledger is the part of the ledger that is read.
type Ledger interface {
	Head(ctx context.Context, tenant string) (ledger.Head, error)
	Read(ctx context.Context, query ledger.Query) (ledger.Page, error)
	Prove(ctx context.Context, query ledger.ProofQuery) (ledger.Proofs, error)
}

// Service counts verdicts, and serves the counts.
type Service struct {
	Ledger  Ledger
	Catalog *catalog.Catalog
	Log     *slog.Logger
}

// Mount adds the route.
func (s *Service) Mount(router *web.Router) {
	router.ForTenant("GET /v1/usage", api.ScopeAudit, s.usage)
}

// A period has the days from one until before another.
type period struct{ from, to string }

func dayOf(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.DateOnly) }

func (s *Service) usage(r *web.Request) (any, error) {
	query, wanted := r.URL.Query(), period{to: ledger.LastKey}
	for name, bound := range map[string]*string{"from": &wanted.from, "to": &wanted.to} {
		if !query.Has(name) {
			continue
		}
		*bound = query.Get(name)
		if _, err := time.Parse(time.DateOnly, *bound); err != nil {
			return nil, api.Refuse(api.CodeBadRequest, "%s must be a date such as 2027-01-31", name)
		}
	}
	if !slices.Contains([]string{"", "true", "false"}, query.Get("doubts")) {
		return nil, api.Refuse(api.CodeBadRequest, "doubts is true or false")
	}
	answer, err := s.usageIn(r.Context(), r.Tenant, wanted)
	// A caller that knows of no doubts would ask again for ever.
	if err == nil && !answer.More && !answer.Complete && query.Get("doubts") != "true" {
		return nil, api.Refuse(api.CodeConflict, "%v: ask with doubts=true for the counts that there are", answer.Doubts[0])
	}
	return answer, err
}

func (s *Service) usageIn(ctx context.Context, tenant string, p period) (*api.Usage, error) {
	done, err := s.step(ctx, tenant)
	if err != nil && !errors.Is(err, errOvertaken) {
		return nil, err
	}
	doubts, err := s.doubtsOf(ctx, tenant)
	if err != nil {
		return nil, err
	}
	counted, err := s.daysOf(ctx, tenant)
	counted = slices.DeleteFunc(counted, func(d api.DayUsage) bool { return d.Day < p.from || d.Day >= p.to })
	doubts = slices.DeleteFunc(doubts, func(d api.UsageDoubt) bool { return d.LastDay < p.from || d.FirstDay >= p.to })
	return &api.Usage{Days: counted, Complete: done && len(doubts) == 0, More: !done, Doubts: doubts}, err
}

func (s *Service) daysOf(ctx context.Context, tenant string) (all []api.DayUsage, _ error) {
	prefix := tenant + "/"
	err := days.Each(ctx, s.Catalog, prefix, prefix+ledger.LastKey, func(id string, counts *outcomes) {
		all = append(all, api.DayUsage{Day: id[len(prefix):], Outcomes: *counts})
	})
	return all, err
}

// Run keeps every tenant's counts recent, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	for sleep.For(ctx, countEvery/2+rand.N(countEvery)) == nil {
		var behind []string
		for tenant := range catalog.Tenants.All(s.Catalog.Snapshot(), "") {
			behind = append(behind, tenant)
		}
		// Tenants take turns, and the round ends on time, so that a long history holds up no other.
		for end := time.Now().Add(countEvery); len(behind) > 0 && ctx.Err() == nil; behind = behind[1:] {
			done, err := s.step(ctx, behind[0])
			switch {
			case done || errors.Is(err, errOvertaken) || ctx.Err() != nil:
			case err != nil:
				s.Log.Warn("cannot count verdicts", "tenant", behind[0], "error", err)
			case sleep.For(ctx, restAfterStep) == nil && time.Now().Before(end):
				behind = append(behind, behind[0])
			}
		}
	}
}

func sum(parts ...outcomes) outcomes {
	total := outcomes{}
	for _, part := range parts {
		for outcome, n := range part {
			total[outcome] += n
		}
	}
	return total
}
