package audit

import (
	"context"
	"net/http"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
)

func (s *service) listing(r *web.Request) (any, error) {
	listing, found, err := catalog.Listings.Find(r.Context(), s.Catalog, r.PathValue("id"))
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, api.Refuse(api.CodeNotFound, "there is no listing %.80q", r.PathValue("id"))
	}
	return &listing.Listing, nil
}

func (s *service) shape(w http.ResponseWriter, r *web.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), readTimeout)
	defer cancel()
	encoded, err := s.Catalog.VisibleShape(ctx, r.Tenant, r.PathValue("hash"))
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(encoded) // A caller that has gone needs no answer.
	return nil
}
