package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"regioncheck/api"
	"regioncheck/internal/base/spelling"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/upload"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

// parsing bounds the uploads that are parsed at once. A tenant sends one at a time, so it never holds up another by itself.
var parsing = semaphore.NewWeighted(2)

const parseTimeout = time.Minute

// MountRegions adds the routes of regions and listings, which tenants use. They need only Catalog, Program and Log.
func MountRegions(rt *web.Router, config Config) {
	s := &service{Config: config}
	rt.JSON("GET /v1/regions", web.AnyKey, s.regions)
	rt.JSON("GET /v1/regions/{name}", web.AnyKey, s.region)
	rt.JSON("PUT /v1/regions/{name}", api.ScopeRegions, s.putRegion)
	rt.JSON("DELETE /v1/regions/{name}/versions/{hash}", api.ScopeRegions, s.withdrawRegion)
	rt.JSON("PUT /v1/regions/{name}/recheck", api.ScopeRegions, putRecheck)
	rt.JSON("DELETE /v1/regions/{name}/recheck", api.ScopeRegions, removeRecheck)
	rt.JSON("GET /v1/regions/{name}/zones", web.AnyKey, s.exclusionZones)
	rt.JSON("PUT /v1/regions/{name}/zones", api.ScopeRegions, s.putExclusionZones)
	rt.JSON("DELETE /v1/regions/{name}/zones", api.ScopeRegions, removeExclusionZones)
	rt.JSON("GET /v1/shapes/{hash}", web.AnyKey, s.shape)
	rt.JSON("GET /v1/listings", web.AnyKey, s.listings)
}

// describeRegions returns the regions whose ids start with any of the prefixes, in that order.
func (s *service) describeRegions(ctx context.Context, tenant string, prefixes ...string) (regions []api.Region, err error) {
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
			described := describeRegion(id, histories[id])
			asker := cmp.Or(tenant, described.Tenant)
			layer, _ := catalog.ZonesFor(snapshot, asker, described.Name)
			described.Recheck, described.ZonesHash = catalog.RecheckFor(snapshot, asker, described.Name), layer.Hash
			regions = append(regions, described)
		}
	}
	return regions, nil
}

func describeRegion(id string, versions []catalog.RegionVersion) (described api.Region) {
	described.Tenant, described.Name, _ = strings.Cut(id, "/")
	for _, version := range versions {
		described.Versions = append(described.Versions, api.RegionVersion{Hash: version.Hash, CreatedAt: version.Created})
	}
	return described
}

func (s *service) regions(r *web.Request) (any, error) {
	return s.describeRegions(r.Context(), r.Tenant, catalog.VisiblePrefixes(r.Tenant)...)
}

func (s *service) region(r *web.Request) (any, error) {
	name := r.PathValue("name")
	regions, err := s.describeRegions(r.Context(), r.Tenant, catalog.RegionID(r.Tenant, name), catalog.RegionID("", name))
	if err != nil {
		return nil, err
	}
	for _, found := range regions {
		if found.Name == name {
			return found, nil
		}
	}
	return nil, catalog.NoRegion(name)
}

func (s *service) shape(r *web.Request) (any, error) {
	hash := r.PathValue("hash")
	encoded, err := s.Catalog.VisibleShape(r.Context(), r.Tenant, hash)
	if err != nil {
		return nil, err
	}
	if region.IsZones(encoded) {
		return nil, api.Refuse(api.CodeNotFound, "that is the hash of exclusion zones, and not of a region")
	}
	return api.Shape{Hash: hash, Centre: api.Point(region.CentreOf(encoded)), Encoded: encoded}, nil
}

func (s *service) putRegion(r *web.Request) (any, error) {
	name := r.PathValue("name")
	if err := catalog.CheckName("the region's name", name); err != nil {
		return nil, err
	}
	shape, err := s.parseUpload(r)
	if err != nil {
		return nil, err
	}
	id := catalog.RegionID(r.Tenant, name)
	return r.Change(func(tx *catalog.Tx) (any, error) {
		if err := checkSpelling(tx.Snapshot(), r.Tenant, name); err != nil {
			return nil, err
		}
		histories, err := s.Catalog.Histories(r.Context(), tx.Snapshot(), id)
		if err != nil {
			return nil, err
		}
		versions := histories[id]
		added := catalog.RegionVersion{Hash: catalog.ShapeID(sha256.Sum256(shape.Encode())), Created: tx.Now()}
		if old, exists := catalog.Regions.Get(tx.Snapshot(), id); !exists || old.Current() != added.Hash {
			versions = append(versions, added)
		}
		stored := describeRegion(id, versions)
		stored.Notes = shape.Notes
		return stored, catalog.PutRegion(tx, id, shape, added.Created)
	})
}

// checkSpelling refuses a new region under another spelling of one that the tenant has, which would stay uncorrected.
func checkSpelling(s *catalog.Snapshot, tenant, name string) error {
	if _, exists := catalog.RegionFor(s, tenant, name); exists {
		return nil
	}
	for _, prefix := range []string{catalog.RegionID(tenant, ""), catalog.RegionID("", "")} {
		for id := range catalog.Regions.All(s, prefix) {
			if other := strings.TrimPrefix(id, prefix); spelling.Same(name, other) {
				return api.Refuse(api.CodeConflict, "there is already a region %s: use that name, or one that differs more", other)
			}
		}
	}
	return nil
}

func (s *service) withdrawRegion(r *web.Request) (any, error) {
	return r.Change(func(tx *catalog.Tx) (any, error) {
		current, err := catalog.WithdrawRegion(tx, catalog.RegionID(r.Tenant, r.PathValue("name")), r.PathValue("hash"), tx.Now())
		return api.Withdrawal{Current: current}, err
	})
}

func (s *service) parseUpload(r *web.Request) (*upload.Parsed, error) {
	// A misspelt "where" would join every feature of the file into one region.
	query, err := r.QueryWithList([]string{"where", "ignore_member"}, "layer", "centre")
	if err != nil {
		return nil, err
	}
	options := region.Options{Where: query["where"], Layer: query.Get("layer"), IgnoreMembers: query["ignore_member"]}
	if query.Has("centre") {
		centre, err := geo.ParsePoint(query.Get("centre"))
		if err != nil {
			return nil, api.Refuse(api.CodeBadRequest, "centre: %.200v", err)
		}
		options.Centre = &centre
	}
	return s.parseBody(r, options)
}

func (s *service) parseBody(r *web.Request, options region.Options) (*upload.Parsed, error) {
	body, err := r.ReadBody(region.MaxBytes)
	if err != nil {
		return nil, err
	}
	var border []byte
	if options.NameBy != "" {
		if border, err = s.currentBorder(r); err != nil {
			return nil, err
		}
	}
	var parsed upload.Parsed
	err = r.Untimed(func(ctx context.Context) (err error) {
		if parsing.Acquire(r.Context(), 1) != nil {
			return web.Unavailable("this coordinator is busy with other uploads")
		}
		defer parsing.Release(1)
		limited, cancel := context.WithTimeout(ctx, parseTimeout)
		defer cancel()
		if parsed, err = upload.Parse(limited, s.Program, body, border, options); err != nil && ctx.Err() == nil {
			s.Log.Warn("cannot parse an upload", "error", err)
			err = web.Unavailable("this coordinator could not parse the file: its log says why")
		}
		return err
	})
	if err == nil && parsed.Refusal != "" {
		err = api.Refuse(api.CodeBadRegion, "%.1000s", parsed.Refusal)
	}
	return &parsed, err
}
