// Package audit serves a tenant's saved verdicts, and what is needed to judge them again.
// Every read is linearizable: it holds each verdict that was returned before it began.
package audit

import (
	"context"
	"encoding/hex"
	"net/http"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/protocol/wire"
)

// readTimeout bounds a page's wait for the ledger, beyond the wait that the caller asked for.
const readTimeout = 10 * time.Second

// Ledger is the part of a ledger.Client that reads verdicts.
type Ledger interface {
	Find(ctx context.Context, id wire.ChallengeID) (ledger.Saved, bool, error)
	Read(ctx context.Context, query ledger.Query) (ledger.Page, error)
	Head(ctx context.Context, tenant string) (ledger.Head, error)
}

// Config holds what the routes read from.
type Config struct {
	Ledger  Ledger
	Catalog *catalog.Catalog
	Keys    *keyring.Ring
}

type service struct {
	Config
	// signing has a place for each goroutine that signs a page, so that readers leave cores for checks.
	signing *semaphore.Weighted
}

// Mount adds the audit routes.
func Mount(router *web.Router, config Config) {
	s := &service{config, semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/4)))}
	router.JSON("GET /v1/verdicts/{challenge}", api.ScopeAudit, s.find)
	router.Stream("GET /v1/audit", api.ScopeAudit, s.paged(s.verdicts))
	router.Stream("GET /v1/audit/records", api.ScopeAudit, s.paged(records))
	router.JSON("GET /v1/audit/head", api.ScopeAudit, s.head)
	router.JSON("GET /v1/audit/listings/{id}", api.ScopeAudit, s.listing)
	router.Stream("GET /v1/audit/regions/{hash}", api.ScopeAudit, s.shape)
}

func (s *service) find(r *web.Request) (any, error) {
	saved, err := Named(r.Context(), s.Ledger, r)
	if err != nil {
		return nil, err
	}
	return verdict.Of(saved, nil, s.Keys, true)
}

// Named returns the verdict of the challenge in the request's path, if it is the tenant's.
func Named(ctx context.Context, from Ledger, r *web.Request) (ledger.Saved, error) {
	if err := r.NeedTenant(); err != nil {
		return ledger.Saved{}, err
	}
	id, err := wire.ParseChallengeID(r.PathValue("challenge"))
	if err != nil {
		return ledger.Saved{}, api.Refuse(api.CodeBadRequest, "%.80q is not a challenge's id", r.PathValue("challenge"))
	}
	saved, found, err := from.Find(ctx, id)
	if err != nil {
		return ledger.Saved{}, err
	}
	if !found || saved.Tenant != r.Tenant {
		return ledger.Saved{}, api.Refuse(api.CodeNotFound, "challenge %s has no verdict", id)
	}
	return saved, nil
}

// paged returns a route that reads the page that its query selects, and answers with what present makes of it.
func (s *service) paged(present func(context.Context, ledger.Page) (any, error)) func(http.ResponseWriter, *web.Request) error {
	return func(w http.ResponseWriter, r *web.Request) error {
		query, err := parseQuery(r)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(r.Context(), query.Wait+readTimeout)
		defer cancel()
		page, err := s.Ledger.Read(ctx, query)
		if err != nil {
			return err
		}
		answer, err := present(ctx, page)
		if err != nil {
			return err
		}
		return web.WriteJSON(w, answer)
	}
}

func (s *service) verdicts(ctx context.Context, page ledger.Page) (any, error) {
	const share = 100
	verdicts := make([]api.Verdict, len(page.Saved))
	var group errgroup.Group
	for first := 0; first < len(verdicts); first += share {
		group.Go(func() error {
			if err := s.signing.Acquire(ctx, 1); err != nil {
				return err
			}
			defer s.signing.Release(1)
			for i := first; i < min(first+share, len(verdicts)); i++ {
				signed, err := verdict.Of(page.Saved[i], nil, s.Keys, true)
				if err != nil {
					return err
				}
				verdicts[i] = *signed
			}
			return nil
		})
	}
	return &api.AuditPage{Verdicts: verdicts, Next: page.Next, More: page.More}, group.Wait()
}

func records(_ context.Context, page ledger.Page) (any, error) {
	records := make([]api.Record, len(page.Saved))
	for i, saved := range page.Saved {
		records[i] = api.Record{Seq: saved.Seq, SavedMs: saved.TimeMs, Chain: hex.EncodeToString(saved.Chain[:]), Body: saved.Body}
	}
	return &api.RecordPage{Records: records, Next: page.Next, More: page.More}, nil
}

func (s *service) head(r *web.Request) (any, error) {
	if err := r.NeedTenant(); err != nil {
		return nil, err
	}
	head, err := s.Ledger.Head(r.Context(), r.Tenant)
	if err != nil {
		return nil, err
	}
	return verdict.Head(r.Tenant, head, s.Keys)
}
