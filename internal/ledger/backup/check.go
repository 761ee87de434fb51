package backup

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

// Checked describes a backup that is good.
type Checked struct {
	Entries uint64 `json:"entries"`
	// Unread counts the packs that it leaves to an archive, if that was not given.
	Unread int `json:"unread_packs,omitzero"`
	// Source says whether it is known to have had all that the ledger had answered.
	Source Source `json:"source,omitzero"`
	// Faults are those that ended its fetch early.
	Faults []string `json:"faults,omitempty"`
}

// Check reads a whole backup against its checksums, and the packs that it needs of the archive, unless that is nil.
func Check(ctx context.Context, fs vfs.FS, dir string, archive pack.Archive, progress Progress) (Checked, error) {
	return CheckShare(ctx, fs, dir, archive, Share{}, progress, progress)
}

// CheckShare is Check for only some of the packs.
func CheckShare(ctx context.Context, fs vfs.FS, dir string, archive pack.Archive, share Share, ofEntries, ofPacks Progress) (checked Checked, err error) {
	err = readUnheld(fs, dir, func() error {
		m, snap, err := readBackup(fs, dir)
		if err != nil {
			return err
		}
		var held, archived []pack.Info
		if err := eachPack(fs, dir, snap, func(info *pack.Info) error {
			held = append(held, *info)
			return packsIn(fs, dir).Use(ctx, info, func(*pack.Reader) error { return nil }) // A restore takes no other copy.
		}); err != nil {
			return err
		}
		if checked, archived, err = m.checkLog(ctx, fs, dir, snap, ofEntries); err != nil {
			return err
		}
		if archive == nil {
			checked.Unread = len(archived)
			archived = nil
		}
		folder := packsIn(fs, dir)
		folder.Archive = archive
		return share.check(ctx, folder, share.of(append(held, archived...)), ofPacks)
	})
	return checked, err
}

// checkLog also returns the packs that a restore needs of the archive.
func (m *manifest) checkLog(ctx context.Context, fs vfs.FS, dir string, snap *store.Snapshot, progress Progress) (Checked, []pack.Info, error) {
	checked := Checked{Entries: snap.Index, Source: m.Source, Faults: m.Faults}
	if _, err := ListsIn(fs, dir); err != nil {
		return checked, nil, err
	}
	removals, err := snap.Removals()
	if err != nil {
		return checked, nil, err
	}
	unconfirmed, err := m.walk(ctx, fs, dir, snap, progress, func(e *raftpb.Entry) error {
		checked.Entries++
		made, err := removalsIn(e)
		removals = append(removals, made...)
		return err
	})
	checked.Entries += uint64(len(unconfirmed))
	return checked, leftToArchive(snap, packsIn(fs, dir), pack.NewRemovals(removals)), err
}

// walk visits every committed entry after the snapshot, and returns the unconfirmed ones that follow. It fails
// if there are fewer than the manifest says, and changes nothing.
func (m *manifest) walk(ctx context.Context, fs vfs.FS, dir string, snap *store.Snapshot, progress Progress, visit func(*raftpb.Entry) error) ([]*raftpb.Entry, error) {
	if m.Entries == 0 {
		return nil, fmt.Errorf("the backup in %s is empty", dir)
	}
	log := disklog.Open(fs, fs.PathJoin(dir, logDir), 0)
	defer log.Close()
	good, last := snap.Index, snap.Last()
	_, err := log.Scan(snap.Start, func(e *raftpb.Entry, _ uint64, _ disklog.Place) error {
		if good++; e.GetIndex() != good {
			return fmt.Errorf("the backup is damaged: entry %d is where %d should be", e.GetIndex(), good)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		last = position(e)
		progress(min(good, m.Entries), m.Entries)
		return visit(e)
	})
	if err != nil {
		return nil, err
	} else if good < m.Entries {
		return nil, fmt.Errorf("the backup is damaged or cut short: it has %d good entries of %d", good, m.Entries)
	}
	return readUnconfirmed(fs, dir, last)
}
