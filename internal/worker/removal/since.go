package removal

import (
	"context"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
)

// Since returns about most of the erasures and expiries that a tenant has had since a revision of the catalog, and the revision to go on from.
func Since(ctx context.Context, c *catalog.Catalog, tenant string, rev uint64, most int) (_ []*ledger.Removal, next uint64, _ error) {
	return removals.WrittenSince(ctx, c, tenant, rev, most)
}
