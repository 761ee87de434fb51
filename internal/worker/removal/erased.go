package removal

import (
	"context"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

// ErasedUpTo returns a function that gives the number up to which a subject's verdicts have been erased, or 0.
func ErasedUpTo(ctx context.Context, c *catalog.Catalog, tenant string) (func(subject string) uint64, error) {
	upTo := map[[32]byte]uint64{}
	err := removals.Each(ctx, c, tenant+"/", tenant+"/"+ledger.LastKey, func(_ string, r *ledger.Removal) {
		upTo[r.Subject] = max(upTo[r.Subject], r.UpTo)
	})
	return func(subject string) uint64 { return upTo[entry.SubjectHash(tenant, subject)] }, err
}

// HiddenUpTo returns the highest number that an erasure of a subject may cover, or with no subject that of any erasure.
func HiddenUpTo(ctx context.Context, c *catalog.Catalog, tenant, subject string) (upTo uint64, _ error) {
	hash := entry.SubjectHash(tenant, subject)
	err := removals.Each(ctx, c, tenant+"/", tenant+"/"+ledger.LastKey, func(_ string, r *ledger.Removal) {
		if r.Subject == hash || subject == "" && !r.Expiry() {
			upTo = max(upTo, r.UpTo, r.LostUpTo)
		}
	})
	return upTo, err
}
