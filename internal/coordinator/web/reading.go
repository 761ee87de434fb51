package web

import (
	"context"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
)

// readingPeriod keeps an export of a million pages to a few entries in the tenant's log.
const readingPeriod = time.Hour

// verdictFree routes need the scope audit, and tell of no verdict. Operators poll them for every tenant.
var verdictFree = []string{"GET /v1/audit/changes", "GET /v1/audit/shared-changes", "GET /v1/audit/head", "GET /v1/audit/checkpoint", "GET /v1/usage"}

// recordReading tells a tenant that the operator reads its data. The entry is saved before anything is read.
func (r *Request) recordReading(to route) error {
	readsData := (to.scope == api.ScopeAudit || to.scope == api.ScopeFeed) && !slices.Contains(verdictFree, r.Pattern)
	if !readsData || to.forwarded || r.Key.Tenant == r.Tenant {
		return nil
	}
	id := r.Tenant + "/" + r.KeyHash[:catalog.IDDigits]
	covers := func(reading *catalog.Reading, now time.Time) bool { return now.Sub(reading.From).Abs() < readingPeriod }
	if reading, found := catalog.Readings.Get(r.catalog.Snapshot(), id); found && covers(reading, r.catalog.Now()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
	defer cancel()
	return r.catalog.Update(ctx, func(tx *catalog.Tx) error {
		if reading, _ := catalog.Readings.Read(tx, id); !covers(&reading, tx.Now()) {
			tx.By(r.actor())
			catalog.Readings.Put(tx, id, catalog.Reading{Request: r.Pattern, From: tx.Now(), Until: tx.Now().Add(readingPeriod)})
		}
		return nil
	})
}

func (r *Request) actor() api.Actor {
	return api.Actor{APIKey: r.KeyHash[:catalog.IDDigits], Label: r.Key.Label, Operator: r.Key.Tenant == ""}
}
