package watch

// A long list is one edit, which is dated before its first part. But each agent gets its new terms only once its own part is
// saved, which can be minutes later. This file lets a fold go on meanwhile, and take in what checks under the old terms prove.

import (
	"cmp"
	"context"
	"fmt"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
)

// savings has one entry for each long list, by savingID. It is written with the last part. Earlier releases ignore it.
var savings = catalog.NewBulk[saving]("fleetsaving").Unlisted()

// A saving lasts from an edit's mark until its last part.
type saving struct {
	Edit mark  `json:"edit"`
	ToMs int64 `json:"to_ms"`
}

func savingID(tenant string, s saving) string {
	return scoped(tenant, fmt.Sprintf("%015d/%d", max(s.ToMs, 0), s.Edit.Number))
}

// unsaved is what a snapshot lacks of a list. The zero value is that of a snapshot which is whole.
type unsaved struct {
	plan
	// next has the version that each name will get, or nil if it will be removed.
	next map[string]*server
}

// unsavedIn returns errOvertaken if the list has been finished since the snapshot.
func (s *Service) unsavedIn(ctx context.Context, snapshot *catalog.Snapshot, tenant string) (unsaved, error) {
	edit, found := unfinished.Get(snapshot, tenant)
	if !found {
		return unsaved{}, nil
	}
	kept, found, err := plans.Get(ctx, s.Catalog, tenant)
	if err != nil || !found {
		return unsaved{}, cmp.Or(err, errOvertaken)
	}
	p, err := kept.unpack()
	if err != nil || p.Mark != *edit {
		return unsaved{}, cmp.Or(err, errOvertaken)
	}
	rest := unsaved{*p, map[string]*server{}}
	for _, each := range p.Steps {
		if !p.hasTaken(snapshot, tenant, each) {
			rest.next[each.Name] = each.Next
		}
	}
	return rest, nil
}

// layOver visits the versions that will be current once the list is saved, and those of the snapshot that it will have ended.
func (rest *unsaved) layOver(snapshot *catalog.Snapshot, tenant string, current, former func(*server)) {
	for _, each := range servers.All(snapshot, scoped(tenant, "")) {
		if next, ends := rest.next[each.Name]; ends {
			former(rest.ended(each, next))
		} else {
			current(each)
		}
	}
	for _, next := range rest.next {
		if next != nil {
			current(next)
		}
	}
}

// savingsSince returns those that ended since a time, by their edits' numbers. One that the snapshot has not seen end never does.
func (s *Service) savingsSince(ctx context.Context, snapshot *catalog.Snapshot, tenant string, sinceMs int64) (map[uint64]saving, error) {
	found := map[uint64]saving{}
	err := savings.Each(ctx, s.Catalog, savingID(tenant, saving{ToMs: sinceMs}), scoped(tenant, ledger.LastKey), func(_ string, each *saving) {
		found[each.Edit.Number] = *each
	})
	if edit, open := unfinished.Get(snapshot, tenant); open {
		found[edit.Number] = saving{*edit, never - lateMs}
	}
	return found, err
}

// editRevision changes with each change to a tenant's servers, but not from one part of a list to the next.
func editRevision(snapshot *catalog.Snapshot, tenant string) uint64 {
	return cmp.Or(unfinished.RevisionOf(snapshot, tenant), watchers.RevisionOf(snapshot, tenant))
}
