package console

import (
	"context"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/audit"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/draw/explain"
	"regioncheck/internal/ledger"
)

// latestCount is how many verdicts the page lists.
const latestCount = 100

// listed is a verdict without a token, which the page has no use for and which costs a signature.
type listed struct {
	api.Finding
	Subject string    `json:"subject"`
	SavedAt time.Time `json:"saved_at"`
	// TookMs is the time from the challenge's issue until the verdict was saved.
	TookMs int64 `json:"took_ms"`
}

// latest answers with the tenant's last verdicts, the newest first.
func (s *service) latest(r *web.Request) (any, error) {
	if err := r.NeedTenant(); err != nil {
		return nil, err
	}
	page, err := s.Ledger.Latest(r.Context(), ledger.Query{Tenant: r.Tenant, Limit: latestCount})
	if err != nil {
		return nil, err
	}
	verdicts := make([]listed, len(page.Saved))
	for i, saved := range page.Saved {
		rec, err := verdict.Decode(saved)
		if err != nil {
			return nil, err
		}
		v, _ := verdict.Unsigned(saved, rec, false)
		verdicts[i] = listed{v.Finding, v.Subject, v.SavedAt, max(0, saved.TimeMs-rec.Challenge.IssuedMs)}
	}
	return verdicts, nil
}

func (s *service) verdict(ctx context.Context, r *web.Request) ([]byte, error) {
	saved, err := audit.Named(ctx, s.Ledger, r)
	if err != nil {
		return nil, err
	}
	rec, err := verdict.Decode(saved)
	if err != nil {
		return nil, err
	}
	v, _ := verdict.Unsigned(saved, rec, true)
	c := explain.Case{Verdict: v}
	for _, m := range c.Verdict.Evidence.Measurements {
		listing, found, err := catalog.Listings.Find(ctx, s.Catalog, m.Listing)
		if !found {
			return nil, lacking("listing "+m.Listing, err)
		}
		c.Listings = append(c.Listings, listing.Listing)
	}
	shape, err := s.Catalog.Shape(ctx, r.Tenant, catalog.ShapeID(rec.Challenge.RegionHash))
	if err != nil {
		return nil, err
	}
	c.Region = shape.Region
	return c.Picture(), nil
}

func lacking(what string, err error) error {
	if err != nil {
		return err
	}
	return api.Refuse(api.CodeNotFound, "the catalog lacks the verdict's %s", what)
}
