package web

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
)

const (
	// Public is the scope of a route that needs no API key.
	Public api.Scope = ""
	// AnyKey is the scope of a route that any valid API key may use.
	AnyKey api.Scope = "*"
)

const lookupTimeout = 2 * time.Second

func (rt *Router) authorize(r *http.Request, scope api.Scope) (*Request, error) {
	if scope == Public {
		return &Request{Request: r}, nil
	}
	secret, given := bearer(r)
	if !given {
		return nil, api.Refuse(api.CodeUnauthorized, "send an API key as the header Authorization: Bearer KEY, or with --api-key-file or $REGIONCHECK_API_KEY")
	}
	if err := NeedFresh(rt.catalog); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), lookupTimeout)
	defer cancel()
	hash := catalog.HashSecret(secret)
	key, known, err := catalog.APIKeys.Find(ctx, rt.catalog, hash)
	if err != nil {
		return nil, err
	}
	if err := refuseEnded(rt.catalog, key, known); err != nil {
		return nil, err
	}
	request := &Request{Request: r, Key: key, KeyHash: hash, Tenant: key.Tenant, catalog: rt.catalog, secret: secret}
	if err := rt.checkScope(request, scope); err != nil {
		return nil, err
	}
	named := r.Header.Get(api.TenantHeader)
	if named == "" && r.Header.Values(api.TenantHeader) != nil && request.Allows(api.ScopeAdmin) { // It would act for all tenants.
		return nil, api.Refuse(api.CodeBadRequest, "the header %s is empty: give a value, or leave it out", api.TenantHeader)
	}
	if named != "" && named != key.Tenant {
		if !request.Allows(api.ScopeAdmin) {
			return nil, api.Refuse(api.CodeForbidden, "only an admin key can act for another tenant")
		}
		if _, known, err = catalog.Tenants.Find(ctx, rt.catalog, named); err != nil {
			return nil, err
		}
		if !known {
			return nil, api.Refuse(api.CodeNotFound, "there is no tenant %.80q", named)
		}
		request.Tenant = named
	}
	return request, nil
}

func bearer(r *http.Request) (secret string, given bool) {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	return strings.TrimSpace(secret), strings.EqualFold(scheme, "Bearer")
}

// lastKnownTenant names the tenant of a request's API key, if there is one. The key may not hold, so this grants nothing.
func (rt *Router) lastKnownTenant(r *http.Request) string {
	secret, _ := bearer(r)
	if key, known := catalog.APIKeys.Get(rt.catalog.Snapshot(), catalog.HashSecret(secret)); known {
		return key.Tenant
	}
	return ""
}

func refuseEnded(c *catalog.Catalog, key *catalog.APIKey, known bool) error {
	if !known || !key.Revoked.IsZero() {
		return api.Refuse(api.CodeUnauthorized, "the API key is unknown or revoked")
	}
	if key.Expired || !key.Expires.IsZero() && !c.Now().Before(key.Expires) {
		return api.Refuse(api.CodeUnauthorized, "the API key expired at %s", key.Expires.UTC().Format(time.RFC3339))
	}
	return nil
}

// KeyHolds refuses a request whose key has been revoked since the request began, or may have been. It reads only this
// coordinator's copy of the catalog, so a long-lived caller can call it for every message, from any goroutine.
func (r *Request) KeyHolds() error {
	if err := NeedFresh(r.catalog); err != nil {
		return err
	}
	return r.keyHoldsIn(r.catalog.Snapshot())
}

func (r *Request) keyHoldsIn(s *catalog.Snapshot) error {
	key, known := catalog.APIKeys.Get(s, r.KeyHash)
	return refuseEnded(r.catalog, key, known)
}

// ConfirmKey asks the ledger whether the key still holds. If it does, all that the request has read is from before any revocation.
func (r *Request) ConfirmKey(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	snapshot, err := r.catalog.Sync(ctx)
	if err != nil {
		return err
	}
	return r.keyHoldsIn(snapshot)
}

// mayAnswer refuses the answer of a request whose key was revoked while it was open.
func (r *Request) mayAnswer(ctx context.Context, to route) error {
	switch {
	case to.scope == Public || to.forwarded:
		return nil // The worker answers for a forwarded request.
	case to.scope == api.ScopeCheck:
		return r.keyHoldsIn(r.catalog.Snapshot()) // A check cannot wait for the ledger.
	}
	r.exchange.leaveTurn()
	return r.ConfirmKey(ctx)
}

// Allows reports whether the request's key has the scope.
func (r *Request) Allows(scope api.Scope) bool {
	if scope == api.ScopeMonitor && slices.Contains(r.Key.Scopes, api.ScopeDrain) {
		return true
	}
	return slices.Contains(r.Key.Scopes, scope) || slices.Contains(r.Key.Scopes, api.ScopeAdmin)
}

// NeedTenant refuses an operator's request that names no tenant.
func (r *Request) NeedTenant() error {
	if r.Tenant == "" {
		return api.Refuse(api.CodeBadRequest, "this is the operator's key: name a tenant with --tenant or the header %s", api.TenantHeader)
	}
	return nil
}

// NeedFresh returns retry-later unless the ledger has lately vouched for the catalog.
func NeedFresh(c *catalog.Catalog) error {
	if !c.Fresh() {
		return Unavailable(catalog.ErrStale.Error())
	}
	return nil
}
