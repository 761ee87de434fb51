package reach

import (
	"context"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/pki/identity"
)

// A spoiled check shows only at the coordinator that judges it, which need not be one that picks. So a coordinator that
// finds a fault which passes a ping has the others test for themselves.

const doubtPath = "/v1/peer-doubt/"

// Mount adds the route at which other coordinators tell of their findings. It takes their certificates.
func (m *Monitor) Mount(rt *web.Router) {
	rt.JSON("POST "+doubtPath+"{name}", web.Public, func(r *web.Request) (any, error) {
		if err := r.NeedCoordinator(); err != nil {
			return nil, err
		}
		name := r.PathValue("name")
		if _, listed := catalog.Verifiers.Get(m.cfg.Catalog.Snapshot(), name); listed {
			m.Verifier(name).urged.Store(true)
		}
		return struct{}{}, nil
	})
}

func passesAPing(p api.RouteProblem) bool {
	return p.Cause == api.RouteCertificate || p.Cause == api.RouteRewritten || p.Cause == api.RouteWrongService
}

// tellPeers does not try twice. One that does not hear finds out by its own next exchange.
func (m *Monitor) tellPeers(ctx context.Context, verifier string) {
	for _, node := range enrol.WithRole(m.cfg.Catalog.Snapshot(), identity.Coordinator) {
		if node.Spec.Name != m.cfg.Identity.Name {
			go func() {
				ctx, cancel := context.WithTimeout(ctx, testTimeout)
				defer cancel()
				_ = m.peers.Post(ctx, node.Spec.Address, doubtPath+verifier, struct{}{}, new(struct{}))
			}()
		}
	}
}

// usedOnlyHere reports whether the other coordinators may take the verifier for unused, and so be slow to test it.
func (m *Monitor) usedOnlyHere(verifier string) bool {
	member := m.cfg.Roster.Member(verifier)
	status, _ := member.Status()
	return status.Resting && !member.Unused()
}
