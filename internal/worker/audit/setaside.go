package audit

import (
	"regioncheck/api"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/coordinator/web"
)

const maxCursor = 200

func (s *service) setAside(r *web.Request) (any, error) {
	if err := r.NeedTenant(); err != nil {
		return nil, err
	}
	values, err := r.Query("cursor")
	if err != nil {
		return nil, err
	} else if len(values.Get("cursor")) > maxCursor {
		return nil, api.Refuse(api.CodeBadRequest, "the cursor must be the last page's next")
	}
	return verdict.SetAside(r.Context(), s.Catalog, r.Tenant, values.Get("cursor"))
}
