package admin

import (
	"context"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

// maxTenantBytes bounds all versions of all of one tenant's regions. Every coordinator holds them
// in memory, and none can be deleted, as verdicts name them.
const maxTenantBytes = 256 << 20

// regionOverhead is what a version is charged beyond its shape.
const regionOverhead = 4 << 10

const storeTimeout = 10 * time.Second

func describeRegion(id string, entry *catalog.Region) api.Region {
	tenant, name, _ := strings.Cut(id, "/")
	described := api.Region{Name: name, Tenant: tenant}
	for _, version := range entry.Versions {
		described.Versions = append(described.Versions, api.RegionVersion{Hash: version.Hash, CreatedAt: version.Created})
	}
	return described
}

// visibleRegions returns the tenant's own regions and then the shared ones. An operator who names
// no tenant sees everyone's.
func (s *service) visibleRegions(r *web.Request) ([]api.Region, error) {
	snapshot, err := s.Catalog.Sync(r.Context())
	if err != nil {
		return nil, err
	}
	prefixes := []string{catalog.RegionID(r.Tenant, ""), catalog.RegionID("", "")}
	if r.Tenant == "" {
		prefixes = []string{""}
	}
	var regions []api.Region
	for _, prefix := range prefixes {
		for id, entry := range catalog.Regions.All(snapshot, prefix) {
			regions = append(regions, describeRegion(id, entry))
		}
	}
	return regions, nil
}

func (s *service) regions(r *web.Request) (any, error) { return s.visibleRegions(r) }

func (s *service) region(r *web.Request) (any, error) {
	regions, err := s.visibleRegions(r)
	if err != nil {
		return nil, err
	}
	name := r.PathValue("name")
	for _, found := range regions {
		if found.Name == name && (found.Tenant == r.Tenant || found.Tenant == "") {
			return found, nil
		}
	}
	return nil, catalog.NoRegion(name)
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
	shape, stored := catalog.Shapes.Get(s.Catalog.Snapshot(), hash)
	if !visible || !stored {
		return nil, api.Refuse(api.CodeNotFound, "no version of a region has the hash %.80q", hash)
	}
	decoded, err := shape.Region()
	if err != nil {
		return nil, err
	}
	return api.Shape{Hash: hash, Centre: api.Point(decoded.Centre()), Encoded: shape.Encoded}, nil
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
	// Parsing a large file may have used up the request's own time by now.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), storeTimeout)
	defer cancel()
	id := catalog.RegionID(r.Tenant, name)
	var entry catalog.Region
	err = s.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		if r.Tenant != "" && regionBytes(tx.Snapshot(), r.Tenant)+len(shape.Encode()) > maxTenantBytes {
			return api.Refuse(api.CodeTooLarge, "a tenant's regions, with all their versions, take at most %d MiB", maxTenantBytes>>20)
		}
		entry = catalog.PutRegion(tx, id, shape, now())
		return nil
	})
	stored := describeRegion(id, &entry)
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
	shape, err := region.Parse(body, options)
	if err != nil {
		return nil, api.Refuse(api.CodeBadRegion, "%.1000v", err)
	}
	return shape, nil
}

func regionBytes(s *catalog.Snapshot, tenant string) int {
	var total int
	for _, entry := range catalog.Regions.All(s, catalog.RegionID(tenant, "")) {
		for _, version := range entry.Versions {
			shape, _ := catalog.Shapes.Get(s, version.Hash)
			total += len(shape.Encoded) + regionOverhead
		}
	}
	return total
}
