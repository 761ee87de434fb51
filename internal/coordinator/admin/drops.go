package admin

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/forecast"
	"regioncheck/internal/geo"
)

const (
	// mostWeighed bounds the work of one question to about a second: so many regions, with so many places in each.
	mostWeighed, weighedPlaces = 32, 400
	// weighedKm is how far from a region's centre a stopped verifier may still matter.
	weighedKm = 3000
)

// drops returns the regions, of those nearest to the stopped verifiers, in which much less of the area would be
// confirmed. Shared regions come first, so that no tenant can crowd them out.
func (s *service) drops(ctx context.Context, v *view, stopped []string) ([]api.Drop, error) {
	service := v.inService()
	type nearby struct {
		name string
		km   float64
	}
	var regions []nearby
	for _, r := range v.regions {
		km := geo.HalfTurnKm
		for _, listing := range service.Verifiers {
			if slices.Contains(stopped, listing.Verifier) {
				km = min(km, geo.DistanceKm(r.centre, geo.Point(listing.Position)))
			}
		}
		if km < weighedKm {
			regions = append(regions, nearby{r.name, km})
		}
	}
	slices.SortStableFunc(regions, func(a, b nearby) int {
		return cmp.Or(strings.Count(a.name, "/")-strings.Count(b.name, "/"), cmp.Compare(a.km, b.km))
	})
	var drops []api.Drop
	for _, r := range regions[:min(len(regions), mostWeighed)] {
		tenant, name, own := strings.Cut(r.name, "/")
		if !own {
			tenant, name = "", r.name
		}
		entry, _ := catalog.RegionFor(v.snapshot, tenant, name)
		shape, err := s.Catalog.Shape(ctx, tenant, entry.Current())
		if err != nil {
			return nil, err
		}
		if drop, matters := forecast.Stopping(shape.Region, forecast.Evenly(shape.Region, weighedPlaces), service, stopped); matters {
			drop.Region, drop.Of = r.name, api.OfArea
			drops = append(drops, drop)
		}
	}
	return drops, nil
}
