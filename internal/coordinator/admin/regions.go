package admin

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

// parsing lets one upload be parsed at a time. The worst needs a core for 6 s, and 1 GB.
var parsing = semaphore.NewWeighted(1)

// describeRegions returns the regions whose ids start with any of the prefixes, in that order.
func (s *service) describeRegions(ctx context.Context, prefixes ...string) (regions []api.Region, err error) {
	snapshot, err := s.Catalog.Sync(ctx)
	if err != nil {
		return nil, err
	}
	for _, prefix := range prefixes {
		histories, err := s.Catalog.Histories(ctx, snapshot, prefix)
		if err != nil {
			return nil, err
		}
		for id := range catalog.Regions.All(snapshot, prefix) {
			tenant, name, _ := strings.Cut(id, "/")
			described := api.Region{Name: name, Tenant: tenant}
			for _, version := range histories[id] {
				described.Versions = append(described.Versions, api.RegionVersion{Hash: version.Hash, CreatedAt: version.Created})
			}
			regions = append(regions, described)
		}
	}
	return regions, nil
}

// visibleRegions returns the tenant's own regions and then the shared ones. An operator who names
// no tenant sees everyone's.
func (s *service) visibleRegions(r *web.Request) ([]api.Region, error) {
	if r.Tenant == "" {
		return s.describeRegions(r.Context(), "")
	}
	return s.describeRegions(r.Context(), catalog.RegionID(r.Tenant, ""), catalog.RegionID("", ""))
}

func (s *service) regions(r *web.Request) (any, error) { return s.visibleRegions(r) }

func (s *service) region(r *web.Request) (any, error) { return s.namedRegion(r) }

func (s *service) namedRegion(r *web.Request) (api.Region, error) {
	name := r.PathValue("name")
	regions, err := s.describeRegions(r.Context(), catalog.RegionID(r.Tenant, name), catalog.RegionID("", name))
	if err != nil {
		return api.Region{}, err
	}
	for _, found := range regions {
		if found.Name == name {
			return found, nil
		}
	}
	return api.Region{}, catalog.NoRegion(name)
}

func (s *service) shape(r *web.Request) (any, error) {
	regions, err := s.visibleRegions(r)
	if err != nil {
		return nil, err
	}
	hash := r.PathValue("hash")
	visible := slices.ContainsFunc(regions, func(found api.Region) bool {
		return slices.ContainsFunc(found.Versions, func(v api.RegionVersion) bool { return v.Hash == hash })
	})
	if !visible {
		return nil, api.Refuse(api.CodeNotFound, "no version of a region has the hash %.80q", hash)
	}
	encoded, err := s.Catalog.EncodedShape(r.Context(), hash)
	return api.Shape{Hash: hash, Centre: api.Point(region.CentreOf(encoded)), Encoded: encoded}, err
}

func (s *service) putRegion(r *web.Request) (any, error) {
	name := r.PathValue("name")
	if err := catalog.CheckName("the region's name", name); err != nil {
		return nil, err
	}
	shape, err := parseUpload(r)
	if err != nil {
		return nil, err
	}
	_, err = r.Change(func(tx *catalog.Tx) (any, error) {
		return done{}, catalog.PutRegion(tx, catalog.RegionID(r.Tenant, name), shape, now())
	})
	if err != nil {
		return nil, err
	}
	stored, err := s.namedRegion(r)
	stored.Notes = shape.Notes()
	return stored, err
}

func parseUpload(r *web.Request) (*region.Region, error) {
	// A misspelt "where" would join every feature of the file into one region.
	query, err := r.Query("where...", "layer", "centre")
	if err != nil {
		return nil, err
	}
	options := region.Options{Where: query["where"], Layer: query.Get("layer")}
	if query.Has("centre") {
		centre, err := geo.ParsePoint(query.Get("centre"))
		if err != nil {
			return nil, api.Refuse(api.CodeBadRequest, "centre: %.200v", err)
		}
		options.Centre = &centre
	}
	body, err := r.ReadBody(region.MaxBytes)
	if err != nil {
		return nil, err
	}
	if parsing.Acquire(r.Context(), 1) != nil {
		return nil, web.Unavailable("this coordinator is busy with other uploads")
	}
	defer parsing.Release(1)
	shape, err := region.Parse(body, options)
	if err != nil {
		return nil, api.Refuse(api.CodeBadRegion, "%.1000v", err)
	}
	return shape, nil
}
