package admin

// These routes tell clients where to send their checks.

import (
	"regioncheck/api"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/pki/identity"
)

// ready answers clients' pings, and so must cost next to nothing.
func (s *service) ready(r *web.Request) (any, error) {
	r.Pad()
	if err := s.Ready(); err != nil {
		return nil, web.Unavailable(err.Error())
	}
	return api.Readiness{Load: s.cores.Read()}, nil
}

func (s *service) coordinators(*web.Request) (any, error) {
	var list api.Coordinators
	for _, node := range enrol.WithRole(s.Catalog.Snapshot(), identity.Coordinator) {
		list.URLs = append(list.URLs, "https://"+node.Spec.Address)
	}
	return list, nil
}
