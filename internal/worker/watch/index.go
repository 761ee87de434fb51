package watch

// An erasure finds a server's former versions and changes through indexes, so that its work does not grow with the others'.

import (
	"context"
	"errors"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
)

// indexTime is for how long one tenant's history is indexed before the next one's, or before an erasure is told to come again.
const indexTime = 4 * time.Second

var formerByName = formerServers.IndexedBy(func(s *server) string { return s.Name })

var errIndexing = api.RetryLater(api.CodeUnavailable, time.Second, "the history of the tenant's servers is still being indexed")

// index brings a tenant's indexes up to date, or nearer to that. A short history has none.
func (s *Service) index(ctx context.Context, tenant string) error {
	if s.Catalog.Snapshot().ChangeCount(tenant) < catalog.IndexStep {
		return nil
	}
	if err := s.migrateFormer(ctx, tenant); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, indexTime)
	defer cancel()
	err := errors.Join(formerByName.Extend(ctx, s.Catalog, tenant, formerID(tenant, s.formerSettledMs(tenant), "")), s.Catalog.IndexChanges(ctx, tenant))
	if err != nil && ctx.Err() != nil {
		return errIndexing
	}
	return err
}

// formerSettledMs is a time before which no later edit is dated. That is the last edit's, unless wrong clocks dated it.
func (s *Service) formerSettledMs(tenant string) int64 {
	lastMs := lastEdit(s.Catalog.Snapshot(), tenant).AtMs
	if nowMs := s.Catalog.SteadyMs(); lastMs > nowMs {
		return nowMs - clockSlack.Milliseconds()
	}
	return lastMs
}

// indexer keeps every tenant's indexes nearly up to date. It belongs to one goroutine.
type indexer struct {
	*Service
	// reached has each tenant's count of changes when it was last done, in steps.
	reached map[string]uint64
}

func (x *indexer) tick(ctx context.Context) (failures error) {
	for tenant := range lastEdits.All(x.Catalog.Snapshot(), "") {
		steps := x.Catalog.Snapshot().ChangeCount(tenant) / catalog.IndexStep
		if steps == x.reached[tenant] {
			continue
		}
		if err := x.index(ctx, tenant); err == nil {
			x.reached[tenant] = steps
		} else if !errors.Is(err, errIndexing) {
			failures = errors.Join(failures, err)
		}
	}
	return failures
}
