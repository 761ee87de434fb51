package backup

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/shipping"
	"regioncheck/internal/ledger/store"
)

// A Shortfall is what a folder is known to lack of the verdicts that its ledger saved.
type Shortfall struct {
	// Unfinished says that its first run never finished.
	Unfinished bool
	// Faults are those that ended its fetch early.
	Faults []string
	// ArchiveHasMore says that the archive's backup has verdicts or changes that the folder lacks.
	ArchiveHasMore bool
	// UnreadArchive is the archive that the ledger records, if none was given to compare with.
	UnreadArchive store.ArchiveRecord
	// MissingPacks names those that it leaves to the archive, and that are not there.
	MissingPacks []string
	// Lacks is a coordinator's mark that the replicas lacked when they were copied, with no leader. Silent names the
	// coordinators that they had not heard, which may have had such a mark.
	Lacks  entry.Mark
	Silent []string
}

// ShortfallOf compares a backup with its archive. The lists tell which packs have expired since. Either may be nil.
func ShortfallOf(ctx context.Context, fs vfs.FS, dir string, archive pack.Archive, lists *store.Note) (Shortfall, error) {
	m, snap, err := readBackup(fs, dir)
	short := Shortfall{Unfinished: m.Source == FromNowhere, Faults: m.Faults, Lacks: m.Lacks, Silent: m.Silent}
	if err != nil {
		return short, err
	}
	if archive == nil {
		if m.Source != FromArchive && !short.Unfinished { // A restore of those says anyway that verdicts are missing.
			short.UnreadArchive, err = m.recordedArchive(ctx, fs, dir, snap)
		}
		return short, err
	}
	end, err := shipping.ReadEnd(ctx, archive)
	if err != nil {
		return short, err
	}
	removals, err := snap.Removals()
	if err != nil {
		return short, err
	}
	// After a force, the end can be an entry of the history before. A later entry of the archive's history then stands for it.
	inHistory := func(index uint64) bool { return entry.HistoryOf(snap.Term(index)) == end.History }
	hasEnd := end.Index == 0 || end.Index <= snap.Index && (inHistory(end.Index) || inHistory(snap.Index))
	parted := end.Mark.Index != 0 && end.Mark.Index <= snap.Index && end.PartedFrom(snap.Term(end.Mark.Index))
	if _, err := m.walk(ctx, fs, dir, snap, func(_, _ uint64) {}, func(e *raftpb.Entry) error {
		parted = parted || end.PartedAt(e)
		hasEnd = hasEnd || e.GetIndex() >= end.Index && position(e).History() == end.History
		made, err := removalsIn(e)
		removals = append(removals, made...)
		return err
	}); err != nil {
		return short, err
	}
	short.ArchiveHasMore = !hasEnd || parted && end.Index != 0
	if lists != nil {
		removals = append(removals, lists.Removals...)
	}
	missing, err := absentFrom(ctx, archive, leftToArchive(snap, packsIn(fs, dir), pack.NewRemovals(removals)))
	for _, info := range missing {
		short.MissingPacks = append(short.MissingPacks, info.Name())
	}
	slices.Sort(short.MissingPacks)
	return short, err
}

// recordedArchive returns the archive that the backup's ledger last had, if any.
func (m *manifest) recordedArchive(ctx context.Context, fs vfs.FS, dir string, snap *store.Snapshot) (store.ArchiveRecord, error) {
	record, err := snap.ArchiveRecord()
	if err != nil {
		return record, err
	}
	_, err = m.walk(ctx, fs, dir, snap, func(_, _ uint64) {}, func(e *raftpb.Entry) error {
		txn, err := txnIn(e)
		if err == nil {
			record, err = record.After(txn)
		}
		return err
	})
	return record, err
}
