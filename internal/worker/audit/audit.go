// Package audit serves a tenant's saved verdicts, and what is needed to judge them again.
// Every read is linearizable: it holds each verdict that was returned before it began.
package audit

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/protocol/recordpage"
	"regioncheck/internal/protocol/wire"
)

// readTimeout bounds a page's wait for the ledger, beyond the wait that the caller asked for.
const readTimeout = 10 * time.Second

// Ledger is the part of a ledger.Client that reads verdicts.
type Ledger interface {
	Find(ctx context.Context, id wire.ChallengeID) (ledger.Saved, bool, error)
	Read(ctx context.Context, query ledger.Query) (ledger.Page, error)
	Head(ctx context.Context, tenant string) (ledger.Head, error)
	Prove(ctx context.Context, query ledger.ProofQuery) (ledger.Proofs, error)
}

// Config holds what the routes read from.
type Config struct {
	Ledger  Ledger
	Catalog *catalog.Catalog
	Keys    *keyring.Ring
	Labels  Labels
}

type service struct {
	Config
	tails *tails
}

// Mount adds the audit routes.
func Mount(router *web.Router, config Config) {
	s := &service{config, &tails{ledger: config.Ledger, watches: map[string]*watch{}}}
	router.JSON("GET /v1/verdicts/{challenge}", api.ScopeAudit, s.find)
	router.Stream("GET /v1/audit", api.ScopeAudit, s.paged(s.verdicts))
	router.Stream("GET /v1/audit/records", api.ScopeAudit, s.paged(s.records))
	router.JSON("GET /v1/audit/extract", api.ScopeAudit, s.beginExtract)
	router.Stream("GET /v1/audit/extract/next", api.ScopeAudit, s.continueExtract)
	router.Stream("GET /v1/feed", api.ScopeFeed, s.feed)
	router.JSON("GET /v1/feed/verdicts/{challenge}", api.ScopeFeed, s.findInFeed)
	router.JSON("GET /v1/audit/head", api.ScopeAudit, s.head)
	router.JSON("GET /v1/audit/checkpoint", api.ScopeAudit, s.checkpoint)
	router.JSON("GET /v1/audit/frontier", api.ScopeAudit, s.frontier)
	router.JSON("GET /v1/audit/inclusions", api.ScopeAudit, s.inclusions)
	router.JSON("GET /v1/audit/consistency", api.ScopeAudit, s.consistency)
	router.JSON("GET /v1/audit/changes", api.ScopeAudit, s.changes)
	router.JSON("GET /v1/audit/shared-changes", api.ScopeAudit, s.sharedChanges)
	router.JSON("GET /v1/audit/set-aside", api.ScopeAudit, s.setAside)
	router.JSON("GET /v1/audit/listings/{id}", api.ScopeAudit, s.listing)
	router.Stream("GET /v1/audit/regions/{hash}", api.ScopeAudit, s.shape)
	router.OpenToCustomers("GET /v1/verdicts/{challenge}", "GET /v1/audit/extract", "GET /v1/audit/extract/next")
	// These have only hashes and the log's length, and the positions and borders that a verdict names.
	router.OpenToCustomers("GET /v1/audit/head", "GET /v1/audit/checkpoint", "GET /v1/audit/frontier", "GET /v1/audit/inclusions", "GET /v1/audit/consistency",
		"GET /v1/audit/listings/{id}", "GET /v1/audit/regions/{hash}")
}

func (s *service) find(r *web.Request) (any, error) {
	saved, err := Named(r.Context(), s.Ledger, r)
	if err != nil {
		return nil, err
	}
	if r.Held() {
		if own, err := s.Labels.HasLabel(r.Context(), saved, r.Key.ServerLabel); err != nil || !own {
			return nil, cmp.Or(err, noVerdict(saved.ID))
		}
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
	var saved ledger.Saved
	var found bool
	err = r.Aside(func() (err error) {
		saved, found, err = from.Find(ctx, id)
		return err
	})
	if err != nil {
		return ledger.Saved{}, err
	}
	if !found || saved.Tenant != r.Tenant {
		return ledger.Saved{}, noVerdict(id)
	}
	return saved, nil
}

func noVerdict(id wire.ChallengeID) error {
	return api.Refuse(api.CodeNotFound, "challenge %s has no verdict", id)
}

// paged returns a route that reads the page that its query selects, and answers with what present makes of it.
func (s *service) paged(present func(ledger.Page) (any, error)) func(http.ResponseWriter, *web.Request) error {
	return func(w http.ResponseWriter, r *web.Request) error {
		query, filter, err := ParseQuery(r, "region", "wait_ms")
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(r.Context(), query.Wait+readTimeout)
		defer cancel()
		page, err := s.tails.read(ctx, r, query, filter)
		if err != nil {
			return err
		}
		answer, err := present(page)
		if err != nil {
			return err
		}
		if records, is := answer.(*api.RecordPage); is && strings.Contains(r.Header.Get("Accept"), recordpage.MediaType) {
			return writeBinary(w, records)
		}
		return web.WriteJSON(w, answer)
	}
}

func writeBinary(w http.ResponseWriter, page *api.RecordPage) error {
	encoded, err := recordpage.Encode(page)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", recordpage.MediaType)
	w.WriteHeader(http.StatusOK)
	_, err = w.Write(encoded)
	return err
}

func (s *service) verdicts(page ledger.Page) (any, error) {
	verdicts := make([]api.Verdict, len(page.Saved))
	err := parallel.Try(pageCores, page.Saved, func(i int, saved *ledger.Saved) error {
		signed, err := verdict.Of(*saved, nil, s.Keys, true)
		if err == nil {
			verdicts[i] = *signed
		}
		return err
	})
	return &api.AuditPage{Verdicts: verdicts, Next: page.Next, More: page.More}, err
}

func (s *service) records(page ledger.Page) (_ any, err error) {
	records := make([]api.Record, len(page.Saved))
	for i, saved := range page.Saved {
		if records[i], err = verdict.Record(saved, s.Keys); err != nil {
			return nil, err
		}
	}
	return &api.RecordPage{Records: records, Next: page.Next, More: page.More}, nil
}

func (s *service) readHead(r *web.Request) (head ledger.Head, err error) {
	if err := r.NeedTenant(); err != nil {
		return head, err
	}
	err = r.Aside(func() (err error) {
		head, err = s.Ledger.Head(r.Context(), r.Tenant)
		return err
	})
	return head, err
}

func (s *service) head(r *web.Request) (any, error) {
	head, err := s.readHead(r)
	if err != nil {
		return nil, err
	}
	return verdict.Head(r.Tenant, head, s.Keys)
}
