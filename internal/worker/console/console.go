// Package console serves those of the console's routes that search verdicts or draw maps, and so run in the worker.
// The page and its other routes are in internal/coordinator/console.
package console

import (
	"context"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/audit"
)

// Ledger is the part of a ledger.Client that these routes read.
type Ledger interface {
	audit.Ledger
	Latest(ctx context.Context, query ledger.Query) (ledger.Page, error)
}

// Config holds the parts of a worker that these routes read.
type Config struct {
	Ledger  Ledger
	Catalog *catalog.Catalog
}

type service struct{ Config }

// Mount adds the routes.
func Mount(rt *web.Router, config Config) {
	s := &service{config}
	rt.JSON("GET /v1/console/verdicts", api.ScopeAudit, s.search)
	rt.JSON("GET /v1/console/verdicts/{challenge}", api.ScopeAudit, s.verdict)
	rt.JSON("POST /v1/console/removed", api.ScopeAudit, s.removed)
	rt.JSON("POST /v1/console/map", web.AnyKey, placesMap)
}
