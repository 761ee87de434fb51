package console

import (
	"context"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger/condition"
)

// healthTime bounds the wait for the ledger.
const healthTime = 2 * time.Second

// who is what the page needs to know of its key.
type who struct {
	api.NewAPIKey
	// Tenants are those that an admin key can act for.
	Tenants []string `json:"tenants"`
	// CutOff says that the coordinator has not heard from the ledger lately. The fault may be its own.
	CutOff bool `json:"cut_off"`
}

func (s *service) key(r *web.Request) (any, error) {
	answer := who{NewAPIKey: api.NewAPIKey{Tenant: r.Key.Tenant, Scopes: r.Key.Scopes, Label: r.Key.Label}, CutOff: !s.Catalog.Fresh()}
	if r.Allows(api.ScopeAdmin) {
		for name := range catalog.Tenants.All(s.Catalog.Snapshot(), "") {
			answer.Tenants = append(answer.Tenants, name)
		}
	}
	return answer, nil
}

// ledgerHealth says why other calls fail, if the ledger is the cause. Only the operator sees the replicas.
type ledgerHealth struct {
	Down     bool                `json:"down"`
	Replicas []api.ReplicaStatus `json:"replicas"`
}

func (s *service) ledgerHealth(r *web.Request) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), healthTime)
	defer cancel()
	// Only a new try shows that it is down. A coordinator that was paused has not heard from it either.
	_, err := s.Catalog.Sync(ctx)
	answer := ledgerHealth{Down: err != nil}
	if !answer.Down || !r.Allows(api.ScopeMonitor) {
		return answer, nil
	}
	ctx, cancel = context.WithTimeout(r.Context(), healthTime)
	defer cancel()
	status, err := s.Ledger.Status(ctx)
	for _, member := range status.Members {
		answer.Replicas = append(answer.Replicas, condition.Replica(member, status.Leader))
	}
	return answer, err
}
