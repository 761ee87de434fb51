package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/shipping"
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

// entryOf returns an entry that a replica has applied, or nil if that is packed.
func entryOf(ctx context.Context, client *ledger.Client, m ledger.Member, index uint64) (found *raftpb.Entry, _ error) {
	if m.Packed >= index {
		return found, nil
	}
	run, err := client.Entries(ctx, m.Name, index)
	if err != nil {
		return nil, err
	}
	entries, err := readFrames(run.Frames)
	if len(entries) > 0 {
		found = entries[0]
	}
	return found, err
}

// partedFrom reports whether a replica has applied another entry than the one at the end of the archive's backup.
func partedFrom(ctx context.Context, client *ledger.Client, m ledger.Member, end shipping.End) (bool, error) {
	if e, err := entryOf(ctx, client, m, end.Mark.Index); e != nil || err != nil {
		return end.PartedAt(e), err
	}
	term, _, err := termOf(ctx, client, m, end.Mark.Index)
	return end.PartedFrom(term), err
}

// termOf returns the term of an entry that a replica has applied. If the entry is packed, it also returns the snapshot.
func termOf(ctx context.Context, client *ledger.Client, m ledger.Member, index uint64) (uint64, *store.Snapshot, error) {
	if e, err := entryOf(ctx, client, m, index); e != nil || err != nil {
		return e.GetTerm(), new(store.Snapshot), err
	}
	m.Packed = max(m.Packed, index) // It may have packed since it gave its status.
	snap, err := snapshotOf(ctx, client, m)
	if err != nil {
		return 0, nil, err
	}
	return snap.Term(index), snap, nil
}

// hasEnd reports whether a replica has applied an entry of the archive's history at or past its end. After a force, the end itself
// can be of the history before. Histories only grow along a log.
func hasEnd(ctx context.Context, client *ledger.Client, m ledger.Member, end shipping.End, applied uint64) (bool, error) {
	for low, high, at := end.Index, applied, end.Index; low <= high; at = low + (high-low)/2 {
		term, _, err := termOf(ctx, client, m, at)
		switch history := entry.HistoryOf(term); {
		case err != nil || history == end.History:
			return err == nil, err
		case end.History.Replaces(history):
			low = at + 1
		default:
			high = at - 1
		}
	}
	return false, nil
}

// ArchiveHasMore reports whether the archive's backup has verdicts or changes that the leader's ledger lacks. They are deleted
// some time after that ledger takes the archive over.
func ArchiveHasMore(ctx context.Context, client *ledger.Client, leader ledger.Member, archive pack.Archive) (bool, error) {
	end, err := shipping.ReadEnd(ctx, archive)
	if err != nil || end.Index == 0 {
		return false, err
	}
	if strings.Contains(leader.ArchiveProblem, store.ErrParted.Error()) {
		return true, nil
	}
	holder, err := pack.ReadHolder(ctx, archive)
	if err != nil && !errors.Is(err, pack.ErrDamagedHolder) {
		return false, err
	}
	applied, err := client.Applied(ctx) // only now, since this ledger may be the one that writes those
	if err != nil || end.Index > applied {
		return true, err
	}
	if has, err := hasEnd(ctx, client, leader, end, applied); err != nil || !has {
		return true, err
	}
	if end.Mark.Index != 0 && end.Mark.Index <= applied {
		if parted, err := partedFrom(ctx, client, leader, end); parted || err != nil {
			return true, err
		}
	}
	// A ledger that was started from older disks has the same history. Its leader may have yet to see that the two have parted.
	if leader.History != end.History || holder.Mark().History() != end.History || holder.Index == 0 {
		return false, nil
	} else if holder.Index > applied {
		return true, nil
	}
	term, _, err := termOf(ctx, client, leader, holder.Index)
	return term != holder.Term, err
}

// CheckOwner returns an archive's claim, unless the archive may be another cluster's than the leader's.
func CheckOwner(ctx context.Context, client *ledger.Client, leader ledger.Member, archive pack.Archive) (pack.Claim, error) {
	founding, snap, err := termOf(ctx, client, leader, 1)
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
	founding, _, err := termOf(ctx, client, leader, 1)
	if err != nil {
		return err
	}
	return Claim(ctx, archive, founding, leader)
}

// Claim is TakeArchive for a leader that is known to be of the archive's ledger. For a ledger that has never run, it needs only a History.
func Claim(ctx context.Context, archive pack.Archive, founding uint64, leader ledger.Member) error {
	held, err := pack.ReadClaim(ctx, archive)
	if err != nil {
		return err
	}
	if err := pack.EnsureHolder(ctx, archive, founding); err != nil {
		return err
	}
	// A ledger backs itself up in turn 1 before it has made any claim, and a claim can be lost.
	shipped, err := shipping.LastTurn(ctx, archive)
	if err != nil {
		return err
	}
	earlier, err := pack.ReadTakers(ctx, archive)
	if err != nil {
		return err
	}
	wanted := pack.Claim{Turn: max(held.Turn, shipped, 1) + 1, History: leader.History}
	for _, t := range earlier { // A command that was cut short may have left one with no claim.
		wanted.Turn = max(wanted.Turn, t.Turn+1)
	}
	if held.History == leader.History { // It goes on keeping out any replica that lacks a removal.
		wanted.Rev = min(held.Rev, leader.Purged)
	}
	if leader.Epoch != 0 {
		if err := (pack.Taker{Turn: wanted.Turn, Epoch: leader.Epoch, Mark: leader.Mark}).Put(ctx, archive); err != nil {
			return err
		}
	}
	before := held.Turn
	if held, err = wanted.Make(ctx, archive); err != nil {
		return err
	} else if held.Turn != wanted.Turn || held.History != wanted.History {
		return errors.New("another ledger has taken the archive meanwhile")
	}
	for _, t := range earlier {
		if t.Turn < before { // A replica may have just read the last claim, and must still find its taker.
			_ = t.Delete(ctx, archive) // One that is left has no force.
		}
	}
	return nil
}
