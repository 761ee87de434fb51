package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/pack"
)

// A store may acknowledge a put, and answer its reading back, from memory that a power cut empties. So a pack's file stays after
// its upload until the store has had time to sync, and goes only if the object can then still be read back. Meanwhile it is
// in the folder like any other: reads use it, peers can fetch it, and every pass purges it.
//
// Nothing about the wait is on disk. After a start the file counts as one that has been put back, so its wait begins again.

// A keptFile is that of a pack which has been uploaded. It is never changed.
type keptFile struct {
	info  pack.Info
	until time.Time
}

func (s *Snapshots) keeps(info *pack.Info) bool {
	_, kept := s.kept.Load(info.Sum)
	return kept
}

// oldestKept returns the file whose wait ends first, or nil, and the size of all that are kept.
func (s *Snapshots) oldestKept() (oldest *keptFile, bytes uint64) {
	for _, stored := range s.kept.Range {
		file, _ := stored.(*keptFile)
		bytes += file.info.Bytes
		if oldest == nil || file.until.Before(oldest.until) {
			oldest = file
		}
	}
	return oldest, bytes
}

// deleteFile leaves alone a pack that does not count as archived, as after a peer's snapshot has been taken.
func (s *Snapshots) deleteFile(info *pack.Info) error {
	s.kept.Delete(info.Sum)
	if snap := s.latest(); slices.ContainsFunc(snap.Packs[snap.Archived:], func(p pack.Info) bool { return p.Sum == info.Sum }) {
		return nil
	}
	return errors.Join(s.opts.FS.RemoveAll(s.packs.Path(info)), disklog.SyncDir(s.opts.FS, s.packs.Dir))
}

// FileDamaged ends the wait of a pack's file, if it is kept, since it stands between reads and the object.
func (p *Purger) FileDamaged(info *pack.Info) {
	if file, kept := p.snapshots.kept.Load(info.Sum); kept {
		p.snapshots.kept.CompareAndSwap(info.Sum, file, &keptFile{info: *info})
	}
}

// Release ends the wait of one kept file, and returns its pack, or nil if none is due. The oldest goes early while those files
// take more than the room that is left. So they never take over half of the room that the log and new packs would have had.
// If the archive cannot be read they stay, since that is how a power cut looks.
func (p *Purger) Release(ctx context.Context, room uint64) (*pack.Info, error) {
	file, bytes := p.snapshots.oldestKept()
	if file == nil || time.Now().Before(file.until) && bytes <= room {
		return nil, nil //nolint:nilnil // nothing is due
	}
	return &file.info, p.onPack(ctx, &file.info, func(ctx context.Context, j job) error { return j.release(ctx, file) })
}

func (j job) release(ctx context.Context, file *keptFile) error {
	info := &file.info
	var err error
	if !j.expired(*info) && j.packs.Has(info) {
		err = j.packs.ReadBack(ctx, info, j.since(0))
	}
	if pack.NeedsUpload(err) {
		if pack.Lost(err) {
			j.opts.Log.Warn("the archive has lost a pack that it had acknowledged; sending it again", "error", err)
		}
		j.snapshots.kept.Delete(info.Sum) // Unarchived now returns it.
		return nil
	} else if err != nil {
		return fmt.Errorf("read %s back: %w", info.Name(), err)
	}
	return j.locked(func() error {
		if now, _ := j.snapshots.kept.Load(info.Sum); now != file { // It has been uploaded or replaced meanwhile.
			return nil
		}
		j.clean.Delete(info.Sum)
		return j.snapshots.deleteFile(info)
	})
}
