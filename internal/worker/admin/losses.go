package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/coordinator/forecast"
)

const (
	// mostLosses bounds the regions that are weighed after each change in who is in service.
	mostLosses = 64
	// mostWeighedBytes keeps a tenant's largest borders from holding up the weighing of others'.
	mostWeighedBytes = 2 << 20
)

// Losses returns the regions of which less can be confirmed than if every verifier were in service, the worst first.
// That follows from who is in service, so it needs no traffic and lasts as long as the cause.
type Losses = func(context.Context) ([]api.Drop, error)

func (s *service) currentLosses(ctx context.Context) ([]api.Drop, error) {
	v, err := s.lookAtVerifiers(s.Catalog.Snapshot())
	if err != nil {
		return nil, err
	}
	return s.losses(ctx, v), nil
}

// losses waits only briefly for regions to be weighed. It leaves the rest to the next look.
func (s *service) losses(ctx context.Context, v *view) (losses []api.Drop) {
	if !s.Roster.Ready() {
		return nil
	}
	regions := slices.DeleteFunc(v.nearChange(v.listed, v.serving, mostLosses), func(r centred) bool {
		return r.tenant != "" && r.entry.ShapeBytes > mostWeighedBytes
	})
	select {
	case <-s.weighings.refresh(v, regions, func(r centred) (api.Drop, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), anchorsWait)
		defer cancel()
		return s.drop(ctx, v, r, v.listed, v.serving)
	}):
	case <-time.After(anchorsWait):
	case <-ctx.Done():
	}
	for _, r := range regions {
		drop := s.weighings.latest(r)
		if drop.Region = r.name; forecast.Shows(drop) {
			losses = append(losses, drop)
		}
	}
	slices.SortStableFunc(losses, func(a, b api.Drop) int { return cmp.Compare(a.After/a.Before, b.After/b.Before) })
	return losses
}
