package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// Border is the version of a region that RegionFor gave a tenant, from some steady time until the next Border's.
type Border struct {
	// Hash is empty if there was no such region.
	Hash string
	From time.Time
	// Undated is a version that went on being given until its removal, which release 0.4.0 did not date.
	Undated string
}

// aheadMs is how far the ledger's date is ahead of its steady time.
func (tx *Tx) aheadMs() int64 { return -tx.snapshot.Timeline().Latest(0) }

func steadyAt(date time.Time, aheadMs int64) time.Time {
	return date.Add(-time.Duration(aheadMs) * time.Millisecond)
}

// BorderRevision changes whenever a result of Borders does.
func BorderRevision(s *Snapshot, tenant, name string) (rev uint64) {
	for _, id := range []string{RegionID(tenant, name), RegionID("", name)} {
		rev = max(rev, Regions.RevisionOf(s, id), removedRegions.RevisionOf(s, id))
	}
	return rev
}

// HasRemovedRegion reports whether the tenant had its own region of that name, and has withdrawn all of it.
func HasRemovedRegion(s *Snapshot, tenant, name string) bool {
	_, removed := removedRegions.Get(s, RegionID(tenant, name))
	return removed
}

// Borders returns what a region's name has meant to a tenant, in order. The first was in force at since.
func (c *Catalog) Borders(ctx context.Context, s *Snapshot, tenant, name string, since time.Time) ([]Border, error) {
	own, err := c.bordersOf(ctx, s, RegionID(tenant, name), since)
	if err != nil {
		return nil, err
	}
	shared, err := c.bordersOf(ctx, s, RegionID("", name), since)
	if err != nil {
		return nil, err
	}
	var all []Border
	for {
		next := own[0]
		if next.Hash == "" {
			next.Hash, next.Undated = shared[0].Hash, cmp.Or(next.Undated, shared[0].Undated)
		}
		if shared[0].From.After(next.From) {
			next.From = shared[0].From
		}
		if len(all) == 0 || all[len(all)-1].Hash != next.Hash {
			all = append(all, next)
		}
		switch {
		case len(own) > 1 && (len(shared) == 1 || !own[1].From.After(shared[1].From)):
			own = own[1:]
		case len(shared) > 1:
			shared = shared[1:]
		default:
			return all, nil
		}
	}
}

// bordersOf is Borders for one region, whether or not another hides it.
func (c *Catalog) bordersOf(ctx context.Context, s *Snapshot, id string, since time.Time) ([]Border, error) {
	entry, exists := Regions.Get(s, id)
	if !exists && removedRegions.RevisionOf(s, id) == 0 {
		return []Border{{}}, nil
	}
	if exists {
		last := entry.Versions[len(entry.Versions)-1]
		if from := steadyAt(last.Created, last.CreatedAhead); !from.After(since) {
			return []Border{{Hash: last.Hash, From: from}}, nil
		}
	}
	histories, err := c.Histories(ctx, s, id)
	borders := []Border{{}}
	for _, version := range histories[id] {
		if borders = append(borders, Border{Hash: version.Hash, From: steadyAt(version.Created, version.CreatedAhead)}); !version.Removed.IsZero() {
			borders = append(borders, Border{From: steadyAt(version.Removed, version.RemovedAhead)})
		}
	}
	if last := borders[len(borders)-1]; !exists && last.Hash != "" {
		borders = append(borders, Border{From: last.From, Undated: last.Hash})
	}
	for i, b := range slices.Backward(borders) {
		if i+1 < len(borders) && b.From.After(borders[i+1].From) { // Clocks went back before steady time was kept.
			borders[i].From = borders[i+1].From
		}
		if !b.From.After(since) {
			return borders[i:], err
		}
	}
	return borders, err
}
