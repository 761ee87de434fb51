package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
)

// ErrBeyondRepair means that a data folder lacks what its log starts from, so no copy of an entry can mend it.
var ErrBeyondRepair = errors.New("the data folder is beyond repair")

// beyondRepair marks damage to the snapshot, or to where the log starts.
func beyondRepair(err error) error {
	if errors.Is(err, disklog.ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrBeyondRepair, err)
	}
	return err
}

const damagedPrefix = "damaged-"

func asidePrefix(history entry.History) string { return fmt.Sprintf("%s%d-", damagedPrefix, history) }

// purgedFile holds a version (1), the revision of the last removal whose data has left the folder, and a checksum.
// It is apart from the snapshot, so that it can still be read among files that were moved aside.
const purgedFile = "purged"

func encodePurged(rev uint64) []byte {
	content := binary.BigEndian.AppendUint64([]byte{1}, rev)
	return binary.BigEndian.AppendUint32(content, disklog.Checksum(content))
}

// purgedIn returns the revision in a folder's purgedFile, or 0 if that is missing or damaged.
func purgedIn(disk vfs.FS, dir string) uint64 {
	content, err := disklog.ReadFile(disk, disk.PathJoin(dir, purgedFile))
	if err == nil && len(content) == len(encodePurged(0)) {
		if rev := binary.BigEndian.Uint64(content[1:]); bytes.Equal(content, encodePurged(rev)) {
			return rev
		}
	}
	return 0
}

// notePurged records a whole pass over a snapshot, unless files have come from a peer meanwhile.
func (p *pass) notePurged() error {
	passed := p.snap
	if purgedIn(p.opts.FS, p.opts.Dir) == p.rev || p.done.Load() != passed || p.snapshots.fetched.Load() > passed.Index {
		return nil
	}
	return disklog.WriteFile(p.opts.FS, p.opts.path(purgedFile), encodePurged(p.rev))
}

// ForgetPurged comes before packs are copied from a peer, which may not have purged them.
func (p *Purger) ForgetPurged() error { return forgetPurged(p.opts) }

func forgetPurged(opts *Options) error {
	return errors.Join(opts.FS.RemoveAll(opts.path(purgedFile)), disklog.SyncDir(opts.FS, opts.Dir))
}

// MoveAside empties a data folder that is not open into a new folder within it, and returns that. If it is
// cut short, what is left is empty or still beyond repair.
func MoveAside(disk vfs.FS, dir string, history entry.History) (string, error) {
	aside := disk.PathJoin(dir, fmt.Sprint(asidePrefix(history), time.Now().UnixNano(), ".aside"))
	err := disklog.MakeDir(disk, aside)
	for _, name := range []string{purgedFile, "log", PacksDir, partsDir, stateFile, SnapshotFile, "index"} {
		if _, missing := disk.Stat(disk.PathJoin(dir, name)); err == nil && missing == nil {
			err = errors.Join(disk.Rename(disk.PathJoin(dir, name), disk.PathJoin(aside, name)), disklog.SyncDir(disk, aside), disklog.SyncDir(disk, dir))
		}
	}
	return aside, err
}

// DropAside deletes what MoveAside kept of a history. The store must have caught up with that same history, since
// a later one may have lost entries that only those files have.
func (s *Store) DropAside(history entry.History) error {
	return dropAside(s.opts.FS, s.opts.Dir, history)
}

func dropAside(disk vfs.FS, dir string, history entry.History) error {
	names, err := disk.List(dir)
	for _, name := range names {
		if strings.HasPrefix(name, asidePrefix(history)) {
			err = errors.Join(err, disk.RemoveAll(disk.PathJoin(dir, name)), disklog.SyncDir(disk, dir))
		}
	}
	return err
}

// OnlyOf reports whether the data folder is known to have nothing that was left by another history.
func (s *Store) OnlyOf(history entry.History) bool {
	names, err := s.opts.FS.List(s.opts.Dir)
	ofAnother := func(name string) bool {
		return strings.HasPrefix(name, damagedPrefix) && !strings.HasPrefix(name, asidePrefix(history))
	}
	applied := s.Applied()
	return err == nil && !slices.ContainsFunc(names, ofAnother) && (applied.Index == 0 || applied.History == history)
}

// HoldsNothing reports whether the data folder is known to have no entry, pack or row, not even in a damaged or half-copied file.
func (s *Store) HoldsNothing() bool {
	if last, _ := s.LastIndex(); last > 0 || s.gap != nil { // It never fails.
		return false
	}
	for _, folder := range []string{PacksDir, partsDir, copiesDir} {
		if names, err := s.opts.FS.List(s.path(folder)); len(names) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false
		}
	}
	names, err := s.opts.FS.List(s.opts.Dir)
	movedAside := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, damagedPrefix) })
	segments, unlisted := s.log.Aside()
	return errors.Join(err, unlisted) == nil && !movedAside && len(segments) == 0
}

// Empty deletes what a data folder that is not open has of a history.
func Empty(disk vfs.FS, dir string, history entry.History) error {
	if _, err := MoveAside(disk, dir, history); err != nil {
		return err
	}
	return errors.Join(disk.RemoveAll(disk.PathJoin(dir, copiesDir)), dropAside(disk, dir, history))
}

// purgeAside takes removed data out of the damaged files. Until the replica has caught up, the ledger may still
// want what a salvager drops, so the purge waits.
func (p *pass) purgeAside(ctx context.Context) error {
	snap := p.snap
	names, err := p.opts.FS.List(p.opts.Dir)
	names = slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, damagedPrefix) || !strings.HasSuffix(name, ".aside") || purgedIn(p.opts.FS, p.opts.path(name)) >= p.rev
	})
	segments, unlisted := p.log.Aside()
	if snap.Purged >= p.rev { // They were in the log when that was purged.
		segments = nil
	}
	if err = errors.Join(err, unlisted); err != nil || len(names)+len(segments) == 0 {
		return err
	} else if _, sure := p.Fence.standing(); !sure {
		return ErrBehind
	}
	p.opts.Log.Warn("purging damaged files that were moved aside; they keep only sound verdicts that are not erased or expired", "names", slices.Concat(names, segments))
	for _, name := range names {
		if err := p.newSalvager(name).folder(ctx, p.opts.path(name)); err != nil {
			return fmt.Errorf("purge %s: %w", name, err)
		}
		if err := disklog.WriteFile(p.opts.FS, p.opts.FS.PathJoin(p.opts.path(name), purgedFile), encodePurged(p.rev)); err != nil {
			return err
		}
	}
	salvager := p.newSalvager("log")
	for _, name := range slices.Sorted(slices.Values(segments)) {
		if err := salvager.segment(ctx, p.opts.FS.PathJoin(p.opts.path("log"), name)); err != nil {
			return fmt.Errorf("purge %s: %w", name, err)
		}
	}
	return nil
}
