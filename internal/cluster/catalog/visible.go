package catalog

import (
	"context"
	"slices"

	"regioncheck/api"
)

// VisiblePrefixes select the tenant's own regions and then the shared ones. An operator who names
// no tenant sees everyone's.
func VisiblePrefixes(tenant string) []string {
	if tenant == "" {
		return []string{""}
	}
	return []string{RegionID(tenant, ""), RegionID("", "")}
}

// VisibleShape returns a version of a region, or of its zones, that the tenant has or had, in its stored form. Another
// tenant's is refused just as one that does not exist.
func (c *Catalog) VisibleShape(ctx context.Context, tenant, hash string) ([]byte, error) {
	snapshot, err := c.Sync(ctx)
	if err != nil {
		return nil, err
	}
	for _, prefix := range VisiblePrefixes(tenant) {
		histories, err := c.Histories(ctx, snapshot, prefix)
		if err != nil {
			return nil, err
		}
		for _, versions := range histories {
			if slices.ContainsFunc(versions, func(v RegionVersion) bool { return v.Hash == hash }) {
				return c.EncodedShape(ctx, hash)
			}
		}
		zones, err := c.ZoneVersions(ctx, prefix)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(zones, func(v api.RegionVersion) bool { return v.Hash == hash }) {
			return c.EncodedShape(ctx, hash)
		}
	}
	return nil, api.Refuse(api.CodeNotFound, "no version of a region has the hash %.80q", hash)
}
