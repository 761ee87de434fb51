package web

// A key that is held to a label belongs to one of a tenant's own customers. It reaches only the routes that are opened to it here.

import (
	"maps"
	"net/url"
	"slices"
	"sync/atomic"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
)

// maxOpenForCustomer keeps one customer from taking the whole share that its tenant's customers have together.
const maxOpenForCustomer = 16

// OpenToCustomers lets held keys use some routes. Each must answer them with nothing of a server that lacks their label.
func (rt *Router) OpenToCustomers(patterns ...string) {
	for _, pattern := range patterns {
		rt.forCustomers[pattern] = true
	}
}

// CustomersRoutes returns the patterns of those routes, in order.
func (rt *Router) CustomersRoutes() []string { return slices.Sorted(maps.Keys(rt.forCustomers)) }

// checkScope refuses a key that may not use the request's route.
func (rt *Router) checkScope(r *Request, scope api.Scope) error {
	switch {
	case r.Held() && !rt.forCustomers[r.Pattern]:
		return r.RefuseHeld()
	case r.Held() || scope == AnyKey || r.Allows(scope):
		return nil
	case rt.forCustomers[r.Pattern]:
		return api.Refuse(api.CodeForbidden, "the API key lacks the scope %q, and is no %s's", scope, api.ScopeCustomer)
	}
	return api.Refuse(api.CodeForbidden, "the API key lacks the scope %q", scope)
}

// Held reports whether the request's key is held to a label.
func (r *Request) Held() bool { return r.Key.ServerLabel != "" }

// RefuseHeld is the answer to what such a key may not ask.
func (r *Request) RefuseHeld() error {
	return api.Refuse(api.CodeForbidden, "the API key is held to the label %s: it reads only those servers' status, changes and statements, and an export with that label",
		r.Key.ServerLabel)
}

// Label returns the label that a request is held to, by its key or by the parameter label. It is empty for all servers.
func (r *Request) Label(query url.Values) (string, error) {
	if !query.Has("label") {
		return r.Key.ServerLabel, nil
	}
	label := query.Get("label")
	if r.Held() && label != r.Key.ServerLabel {
		return "", r.RefuseHeld()
	}
	return label, catalog.CheckName("the label", label)
}

// share names those whose requests take turns as one. A tenant's customers cannot crowd out the tenant.
func (r *Request) share() string {
	if r.Held() {
		return r.Key.Tenant + "'s customers"
	}
	return r.Key.Tenant
}

func (r *Request) admitCustomer() error {
	known, _ := r.exchange.limits.customers.LoadOrStore([2]string{r.Key.Tenant, r.Key.ServerLabel}, new(atomic.Int64))
	open := known.(*atomic.Int64)
	r.cleanups = append(r.cleanups, func() { open.Add(-1) })
	if open.Add(1) > maxOpenForCustomer {
		return overloaded("the keys of one label may have %d requests open at a coordinator", maxOpenForCustomer)
	}
	return nil
}
