package watch

// This file rewrites what earlier releases stored of a tenant's servers. That happens before the first read, and not at the start
// of a coordinator, since a restore can bring it back under one that is running.

import (
	"context"
	"slices"

	"regioncheck/internal/cluster/catalog"
)

// firstProgress is kept by tenant. It has no accounts.
var firstProgress = catalog.NewBulk[legacyProgress]("fleetcheckpoint").Unlisted()

// migrateProgress begins the accounts now, unless a later release has.
func (s *Service) migrateProgress(ctx context.Context, tenant string, nowMs int64) error {
	return s.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		old, found := firstProgress.Read(tx, tenant)
		if !found {
			return nil
		}
		firstProgress.Delete(tx, tenant)
		if _, begun := storedProgress.Read(tx, tenant); begun || old.Seq == 0 {
			return nil
		}
		old.Today, old.SettledMs = newDay(nowMs, old.Seq, excusingRules), nowMs
		whole, err := pack(&old)
		storedProgress.Put(tx, tenant, stored{Legacy: whole})
		return err
	})
}

// migrateLegacy reads the progress of a release up to 0.5.1, whose memories leaned on their servers' versions.
func (s *Service) migrateLegacy(ctx context.Context, at *fold, kept packed[legacyProgress]) (*progress, error) {
	old, err := kept.unpack()
	if err != nil {
		return nil, err
	}
	p := old.outline()
	t, err := s.timelineOf(ctx, at.snapshot, at.tenant, &p, at.nowMs)
	if err != nil {
		return nil, err
	}
	old.fillIn(&p, t, at.outages)
	return &p, nil
}

// migrateFormer moves the former servers that are kept by their stamps alone, which sort before any formerID.
func (s *Service) migrateFormer(ctx context.Context, tenant string) error {
	var ids []string
	if err := formerServers.Each(ctx, s.Catalog, scoped(tenant, ""), formerID(tenant, 0, ""), func(id string, _ *server) { ids = append(ids, id) }); err != nil {
		return err
	}
	for part := range slices.Chunk(ids, partSize) {
		if err := s.Catalog.Update(ctx, func(tx *catalog.Tx) error {
			for _, id := range part {
				if former, found := formerServers.Read(tx, id); found {
					formerServers.Delete(tx, id)
					formerServers.Put(tx, formerID(tenant, former.UntilMs, former.version()), former)
				}
			}
			watchers.Put(tx, tenant, struct{}{}) // So an erasure that has found the old ids looks again.
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
