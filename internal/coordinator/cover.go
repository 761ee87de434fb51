package coordinator

import (
	"context"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
)

// Covers reports whether the verifiers that are up would do for a challenge in the tenant's region.
// It never waits for a shape: one that is not decoded has had no asks lately, and so no refusals.
func (c *Coordinator) Covers(ctx context.Context, tenant, region string, hint api.Point) bool {
	if entry, ok := catalog.RegionFor(c.Catalog.Snapshot(), tenant, region); ok {
		if _, decoded := c.Catalog.CachedShape(entry.Current()); !decoded {
			return true
		}
	}
	plan, err := c.planFor(ctx, tenant, region)
	if err == nil {
		_, err = c.pick(plan, &api.Ask{Hint: &hint})
	}
	return err == nil
}
