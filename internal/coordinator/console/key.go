package console

import (
	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
)

// who is what the page needs to know of its key.
type who struct {
	api.NewAPIKey
	// Tenants are those that an admin key can act for.
	Tenants []string `json:"tenants"`
}

func (s *service) key(r *web.Request) (any, error) {
	answer := who{NewAPIKey: api.NewAPIKey{Tenant: r.Key.Tenant, Scopes: r.Key.Scopes, Label: r.Key.Label}}
	if r.Allows(api.ScopeAdmin) {
		for name := range catalog.Tenants.All(s.Catalog.Snapshot(), "") {
			answer.Tenants = append(answer.Tenants, name)
		}
	}
	return answer, nil
}
