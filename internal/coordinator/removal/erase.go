// Package removal decides what the ledger is to forget: the subjects that tenants erase, and the
// verdicts whose retention has ended. The ledger does the rest.
package removal

import (
	"context"
	"crypto/rand"
	"log/slog"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

var removals = catalog.NewBulk[ledger.Removal](entry.RemovalKind)

// Ledger is the part of a ledger.Client that removals need.
type Ledger interface {
	Head(ctx context.Context, tenant string) (ledger.Head, error)
	Read(ctx context.Context, query ledger.Query) (ledger.Page, error)
	Latest(ctx context.Context, query ledger.Query) (ledger.Page, error)
	NowMs() int64
}

// Service is one coordinator's part in removals.
type Service struct {
	Ledger  Ledger
	Catalog *catalog.Catalog
	// Forget deletes what the catalog holds of a subject, or refuses its erasure.
	Forget func(ctx context.Context, tx *catalog.Tx, tenant, subject string) error
	Log    *slog.Logger
}

// Mount adds the route.
func (s *Service) Mount(router *web.Router) {
	router.JSON("POST /v1/audit/erasures", api.ScopeErase, s.erase)
}

func (s *Service) erase(r *web.Request) (any, error) {
	var wanted api.NewErasure
	if err := r.NeedTenant(); err != nil {
		return nil, err
	} else if err := r.Decode(&wanted, api.MaxCheckBytes); err != nil {
		return nil, err
	} else if wanted.Subject == "" || len(wanted.Subject) > api.MaxSubjectBytes {
		return nil, api.Refuse(api.CodeBadRequest, "a subject has 1 to %d bytes", api.MaxSubjectBytes)
	}
	return r.Change(func(tx *catalog.Tx) (any, error) {
		head, err := s.Ledger.Head(r.Context(), r.Tenant)
		if err != nil {
			return nil, err
		}
		erasure := ledger.Removal{
			ID: rand.Text(), Tenant: r.Tenant, Subject: entry.SubjectHash(r.Tenant, wanted.Subject),
			UpTo: head.Seq, AtMs: s.Ledger.NowMs(), By: r.KeyHash[:catalog.IDDigits],
		}
		removals.Put(tx, erasure.Name(), erasure)
		return api.Erasure{ID: erasure.ID, Tenant: r.Tenant, UpTo: erasure.UpTo, At: time.UnixMilli(erasure.AtMs).UTC(), By: erasure.By},
			s.Forget(r.Context(), tx, r.Tenant, wanted.Subject)
	})
}
