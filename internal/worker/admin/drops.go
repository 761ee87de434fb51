package admin

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/coordinator/forecast"
	"regioncheck/internal/geo"
)

const (
	// mostWeighed bounds the work of one question to a second or two: so many regions of each kind.
	mostWeighed = 32
	// weighedKm is how far from a region's centre a stopped verifier may still matter.
	weighedKm = 3000
)

// nearChange returns the regions nearest to the listings that are in before and not in after. It has up to most
// shared regions and then as many of tenants' own, so that neither kind crowds out the other.
func (v *view) nearChange(before, after []api.ListingRecord, most int) []centred {
	gone := slices.DeleteFunc(slices.Clone(before), func(l api.ListingRecord) bool { return slices.Contains(after, l) })
	var regions []centred
	nearest := map[string]float64{}
	for _, r := range v.regions {
		km := geo.HalfTurnKm
		for _, l := range gone {
			km = min(km, geo.DistanceKm(r.centre, geo.Point(l.Position)))
		}
		if km < weighedKm {
			regions, nearest[r.name] = append(regions, r), km
		}
	}
	slices.SortStableFunc(regions, func(a, b centred) int {
		return cmp.Or(strings.Count(a.name, "/")-strings.Count(b.name, "/"), cmp.Compare(nearest[a.name], nearest[b.name]))
	})
	taken := map[bool]int{}
	return slices.DeleteFunc(regions, func(r centred) bool {
		shared := r.tenant == ""
		taken[shared]++
		return taken[shared] > most
	})
}

// drop says how much of a region's area would be confirmed with each set of verifiers.
func (s *service) drop(ctx context.Context, v *view, r centred, before, after []api.ListingRecord) (api.Drop, error) {
	shape, err := s.shapeOf(ctx, r)
	if err != nil {
		return api.Drop{}, err
	}
	service := api.InService{Speed: v.Speed, Verifiers: bare(before)}
	drop := forecast.Changing(shape.Region, forecast.Evenly(shape.Region, forecast.WeighedPlaces), service, bare(after))
	drop.Region, drop.Of = r.name, api.OfArea
	return drop, nil
}

func bare(records []api.ListingRecord) (listings []api.Listing) {
	for _, l := range records {
		listings = append(listings, l.Listing)
	}
	return listings
}
