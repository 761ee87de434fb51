package backup

import (
	"context"
	"errors"
	"fmt"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

// snapshotOf returns a replica's snapshot, which is empty if it has packed nothing.
func snapshotOf(ctx context.Context, client *ledger.Client, m ledger.Member) (*store.Snapshot, error) {
	if m.Packed == 0 {
		return new(store.Snapshot), nil
	}
	snap, err := store.Source(func(name string, offset uint64) ([]byte, error) { return client.Chunk(ctx, m.Name, name, offset) }).Snapshot()
	if err != nil {
		return nil, fmt.Errorf("the snapshot of %s: %w", m.Name, err)
	}
	return snap, nil
}

// foundingOf returns the term of a replica's first entry, and its snapshot.
func foundingOf(ctx context.Context, client *ledger.Client, m ledger.Member) (uint64, *store.Snapshot, error) {
	if m.Packed == 0 {
		run, err := client.Entries(ctx, m.Name, 1)
		if err != nil {
			return 0, nil, err
		}
		if entries, err := readFrames(run.Frames); err != nil {
			return 0, nil, err
		} else if len(entries) > 0 {
			return entries[0].GetTerm(), new(store.Snapshot), nil
		}
		m.Packed = 1 // It has packed since it gave its status.
	}
	snap, err := snapshotOf(ctx, client, m)
	if err != nil {
		return 0, nil, err
	}
	return snap.Term(1), snap, nil
}

// CheckOwner returns an archive's claim, unless the archive may be another cluster's than the leader's.
func CheckOwner(ctx context.Context, client *ledger.Client, leader ledger.Member, archive pack.Archive) (pack.Claim, error) {
	founding, snap, err := foundingOf(ctx, client, leader)
	if err != nil {
		return pack.Claim{}, err
	}
	claim, err := pack.ReadClaim(ctx, archive)
	if err != nil {
		return claim, err
	}
	switch holder, err := pack.ReadHolder(ctx, archive); {
	case err != nil && !errors.Is(err, pack.ErrDamagedHolder) || holder.Founding == founding:
		return claim, err
	case holder.Founding != 0:
		return claim, pack.ErrForeign
	case claim.Turn > 0 && claim.History != 0 && (claim.History == entry.HistoryOf(founding) || claim.History == leader.History):
		return claim, nil
	}
	// An earlier release wrote no holder, or it is damaged, so only the packs can tell.
	packs, err := pack.ListArchive(ctx, archive)
	if err == nil && len(packs) > 0 && len(pack.Unnamed(packs, snap.Packs)) == len(packs) {
		err = errors.New("the archive has no pack of this ledger, and may be another cluster's: check the address, or give the replicas an empty archive")
	}
	return claim, err
}

// TakeArchive gives the archive to the leader's ledger, in a new turn.
func TakeArchive(ctx context.Context, client *ledger.Client, leader ledger.Member, archive pack.Archive) error {
	if _, err := CheckOwner(ctx, client, leader, archive); err != nil {
		return err
	}
	founding, _, err := foundingOf(ctx, client, leader)
	if err != nil {
		return err
	}
	return Claim(ctx, archive, founding, leader.History, leader.Purged)
}

// Claim is TakeArchive for a history that is known to be of the archive's ledger, and has purged up to a revision.
func Claim(ctx context.Context, archive pack.Archive, founding uint64, history entry.History, purged uint64) error {
	held, err := pack.ReadClaim(ctx, archive)
	if err != nil {
		return err
	}
	if err := pack.EnsureHolder(ctx, archive, founding); err != nil {
		return err
	}
	wanted := pack.Claim{Turn: held.Turn + 1, History: history}
	if held.History == history { // It goes on keeping out any replica that lacks a removal.
		wanted.Rev = min(held.Rev, purged)
	}
	if held, err = wanted.Make(ctx, archive); err == nil && (held.Turn != wanted.Turn || held.History != wanted.History) {
		return errors.New("another ledger has taken the archive meanwhile")
	}
	return err
}
