// Package usage counts each tenant's verdicts by day and outcome, for billing.
//
// The counts are a fold of the audit log. They are saved in one step with the number of the last verdict that they
// include, and only if that number is still the one that was begun from. So each verdict counts exactly once, whichever
// coordinators count at once or crash, and a restore takes the counts back with the log.
// They outlast the verdicts' retention, and name no subject.
package usage

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/redaction"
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
	Read(ctx context.Context, query ledger.Query) (ledger.Page, error)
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

func (s *Service) usage(r *web.Request) (any, error) {
	bounds := map[string]string{"from": "", "to": ledger.LastKey}
	for name := range bounds {
		if !r.URL.Query().Has(name) {
			continue
		}
		bounds[name] = r.URL.Query().Get(name)
		if _, err := time.Parse(time.DateOnly, bounds[name]); err != nil {
			return nil, api.Refuse(api.CodeBadRequest, "%s must be a date such as 2027-01-31", name)
		}
	}
	var answer api.Usage
	var err error
	answer.Complete, err = s.step(r.Context(), r.Tenant)
	if err != nil && !errors.Is(err, errOvertaken) {
		return nil, err
	}
	prefix := r.Tenant + "/"
	err = days.Each(r.Context(), s.Catalog, prefix+bounds["from"], prefix+bounds["to"], func(id string, counts *outcomes) {
		answer.Days = append(answer.Days, api.DayUsage{Day: id[len(prefix):], Outcomes: *counts})
	})
	return answer, err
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
			complete, err := s.step(ctx, behind[0])
			switch {
			case complete || errors.Is(err, errOvertaken) || ctx.Err() != nil:
			case err != nil:
				s.Log.Warn("cannot count verdicts", "tenant", behind[0], "error", err)
			case sleep.For(ctx, restAfterStep) == nil && time.Now().Before(end):
				behind = append(behind, behind[0])
			}
		}
	}
}

// step counts the tenant's next verdicts, and reports whether those were the last.
func (s *Service) step(ctx context.Context, tenant string) (complete bool, _ error) {
	from, _, err := cursors.Get(ctx, s.Catalog, tenant)
	if err != nil {
		return false, err
	}
	counted := map[string]outcomes{}
	page := ledger.Page{Next: from, More: true}
	for began := time.Now(); page.More && time.Since(began) < stepTime; {
		if page, err = s.Ledger.Read(ctx, ledger.Query{Tenant: tenant, After: page.Next}); err != nil {
			return false, err
		}
		for _, saved := range page.Saved {
			id := tenant + "/" + time.UnixMilli(saved.TimeMs).UTC().Format(time.DateOnly)
			if counted[id] == nil {
				counted[id] = outcomes{}
			}
			counted[id][redaction.Of(saved.Body).Outcome]++
		}
	}
	if len(counted) == 0 && !page.More {
		return true, nil
	}
	err = s.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		if cursor, _ := cursors.Read(tx, tenant); cursor != from {
			return errOvertaken
		}
		cursors.Put(tx, tenant, page.Next)
		for id, more := range counted {
			earlier, _ := days.Read(tx, id)
			days.Put(tx, id, sum(earlier, more))
		}
		return nil
	})
	return err == nil && !page.More, err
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
