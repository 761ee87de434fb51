package audit

import (
	"cmp"
	"math"

	"regioncheck/api"
	"regioncheck/internal/coordinator/web"
)

func (s *service) changes(r *web.Request) (any, error) {
	if err := r.NeedTenant(); err != nil {
		return nil, err
	}
	return s.changesOf(r, r.Tenant)
}

func (s *service) sharedChanges(r *web.Request) (any, error) { return s.changesOf(r, "") }

func (s *service) changesOf(r *web.Request, tenant string) (any, error) {
	values, err := r.Query("after")
	if err != nil {
		return nil, err
	}
	after, err := number(cmp.Or(values.Get("after"), "0"), 0, math.MaxInt64)
	if err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "after=%.80q: %v", values.Get("after"), err)
	}
	return s.Catalog.Changes(r.Context(), tenant, after)
}
