package store

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// deleteBatch keeps a batch of deletions from holding up the applier's.
const deleteBatch = 128

// advance makes a later snapshot the store's. The entry after it must be applied.
func (s *Store) advance(snap *Snapshot) (err error) {
	if snap.Start, _, err = s.locate(snap.Index + 1); err != nil {
		return err
	}
	return s.Snapshots.replace(snap)
}

// trimmed returns the index of the last snapshot for which rows have been deleted.
func (s *Store) trimmed() (index uint64, err error) {
	_, err = get(s.index, []byte{tableTrimmed}, func(value []byte) error {
		index = lastNumber(value)
		return nil
	})
	return index, err
}

// Tidy deletes what the snapshot has made needless: segments, rows of the index, and files that
// are not its packs. Nothing reads them, so it may be cut short at any point.
func (s *Store) Tidy(ctx context.Context) error {
	snap := s.Snapshot()
	if s.Snapshots.tidied.Load() == snap.Index || ctx.Err() != nil { // a store that is stopping may be about to Install
		return ctx.Err()
	}
	if err := errors.Join(s.log.Trim(snap.Start), s.trimIndex(ctx, snap), s.packs.Keep(snap.Packs), snap.keepRows(s.opts.FS, s.opts.Dir)); err != nil {
		return err
	}
	s.Snapshots.tidied.Store(snap.Index)
	return nil
}

func (s *Store) trimIndex(ctx context.Context, snap *Snapshot) error {
	batch := s.index.NewBatch()
	defer batch.Close()
	set(batch, []byte{tableTrimmed}, appendNumber(nil, snap.Index))
	// Each range starts where the last one ended. Pebble's work on ranges that overlap grows as the square of their number.
	last := cmp.Or(s.lastTrimmed, new(Snapshot))
	var err error
	for _, table := range []byte{tableEntry, tableChange} {
		err = errors.Join(err, batch.DeleteRange(numberKey(table, last.Index), numberKey(table, snap.Index+1), nil))
	}
	for tenant, h := range snap.heads {
		from := last.heads[tenant].seq
		if from >= h.seq {
			continue
		}
		for _, table := range []byte{tableRun, tableSubjects} {
			err = errors.Join(err, batch.DeleteRange(tenantKey(nil, table, tenant, from), tenantKey(nil, table, tenant, h.seq+1), nil))
		}
	}
	if err = errors.Join(err, batch.Commit(pebble.NoSync)); err != nil {
		return err
	}
	s.lastTrimmed = snap
	return s.trimIDs(ctx, snap)
}

// trimIDs deletes one by one, since a challenge that is saved meanwhile can fall between any two.
func (s *Store) trimIDs(ctx context.Context, snap *Snapshot) error {
	// Only slots that are older than every challenge which may still be open can be deleted.
	var end uint64
	for i := range snap.Packs {
		end = max(end, snap.Packs[i].LastIssuedMs>>slotBits+1)
	}
	for _, p := range snap.open {
		end = min(end, uint64(p.issuedMs)>>slotBits)
	}
	batch := s.index.NewBatch()
	defer batch.Close()
	err := scan(s.index, []byte{tableIDs}, numberKey(tableIDs, end), func(it *pebble.Iterator) (err error) {
		for it.First(); it.Valid() && err == nil && ctx.Err() == nil; it.Next() {
			if index, _ := splitIDsKey(it.Key()); index <= snap.Index {
				err = batch.Delete(it.Key(), nil)
			}
			if err == nil && batch.Count() == deleteBatch {
				err = batch.Commit(pebble.NoSync)
				batch.Reset()
			}
		}
		return errors.Join(err, context.Cause(ctx))
	})
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}
