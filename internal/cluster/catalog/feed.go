package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"

	"regioncheck/internal/ledger"
)

// FeedSalts are kept by tenant. Each keys the hashes by which the tenant's feed refers to subjects, and never changes.
var FeedSalts = NewKind[string]("feedsalt")

// EnsureFeedSalt gives the tenant a salt, unless it has one.
func EnsureFeedSalt(tx *Tx, tenant string) {
	if _, exists := FeedSalts.Read(tx, tenant); !exists {
		FeedSalts.Put(tx, tenant, rand.Text())
	}
}

// WrittenSince returns a tenant's entries that were written after a revision, in that order, and the revision to go on from.
// The kind must be Audited, and its ids must begin with the tenant and a slash. It stops after about most entries.
//
// It goes by revisions and not by the tenant's numbered changes, since a restore reuses those numbers. It reads all the
// tenant's entries, but only if the tenant has had a change. Once a ledger has had a recovery, any new revision is enough,
// since a replica's list may bring entries back at any time.
func (b Bulk[T]) WrittenSince(ctx context.Context, c *Catalog, tenant string, rev uint64, most int) (values []*T, next uint64, _ error) {
	snapshot, err := c.Sync(ctx)
	if err != nil {
		return nil, rev, err
	}
	if snapshot.rev <= rev || changeCounts.RevisionOf(snapshot, tenant+"/") <= rev && !c.RecoveredSince(0) {
		return nil, rev, nil
	}
	type written struct {
		rev   uint64
		value *T
	}
	var found []written
	err = b.scan(ctx, c, tenant+"/", tenant+"/"+ledger.LastKey, func(_ string, at uint64, value *T) {
		if rev < at && at <= snapshot.rev { // The scan may miss some later ones.
			found = append(found, written{at, value})
		}
	})
	slices.SortFunc(found, func(a, b written) int { return cmp.Compare(a.rev, b.rev) })
	for i, entry := range found {
		if i >= most && entry.rev != found[i-1].rev {
			return values, found[i-1].rev, err
		}
		values = append(values, entry.value)
	}
	return values, snapshot.rev, err
}
