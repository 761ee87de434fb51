package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	iofs "io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
)

// Without a leader, a backup also takes the entries that are not known to be committed, since their
// verdicts may have been returned. They may also have been replaced, so a restore sets them aside. They
// are kept apart from the log: as frames, after an empty one that names the entry that they follow.
const unconfirmedFile = "unconfirmed"

func position(e *raftpb.Entry) entry.Position {
	return entry.Position{Term: e.GetTerm(), Index: e.GetIndex()}
}

func readFrames(b []byte) (entries []*raftpb.Entry, err error) {
	for frames := bytes.NewReader(b); frames.Len() > 0; {
		e, _, err := disklog.ReadFrame(frames)
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// readUnconfirmed returns the unconfirmed entries that follow a log's last.
func readUnconfirmed(fs vfs.FS, dir string, last entry.Position) ([]*raftpb.Entry, error) {
	content, err := disklog.ReadFile(fs, fs.PathJoin(dir, unconfirmedFile))
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	entries, err := readFrames(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", fs.PathJoin(dir, unconfirmedFile), err)
	}
	for i, e := range entries {
		if position(e) == last {
			return entries[i+1:], nil
		}
	}
	return nil, nil
}

// walkConfirmed is walk, but returns the entries that are in doubt with the unconfirmed ones.
func (m *manifest) walkConfirmed(ctx context.Context, fs vfs.FS, dir string, snap *store.Snapshot, progress Progress, visit func(*raftpb.Entry) error) ([]*raftpb.Entry, error) {
	var doubted []*raftpb.Entry
	unconfirmed, err := m.walk(ctx, fs, dir, snap, progress, func(e *raftpb.Entry) error {
		if m.DoubtedAfter == 0 || e.GetIndex() <= m.DoubtedAfter {
			return visit(e)
		}
		doubted = append(doubted, e)
		return nil
	})
	return append(doubted, unconfirmed...), err
}

// Unheard names the coordinators that may have returned verdicts which a restore of the backup would set aside.
func Unheard(fs vfs.FS, dir string) ([]string, error) {
	m, err := readManifest(fs, dir)
	return m.Unheard, err
}

// takeUnconfirmed keeps the most up to date continuation of the backup that it has, or that any source has.
func (t *taker) takeUnconfirmed(ctx context.Context) error {
	var best []*raftpb.Entry
	if !t.Complete {
		best, _ = readUnconfirmed(t.fs, t.dir, t.last) // a damaged file is replaced
		for _, name := range t.sources {
			entries, err := t.fetchUnconfirmed(ctx, name)
			if err != nil {
				return fmt.Errorf("fetch the last entries of %s: %w", name, err)
			}
			if len(entries) > 0 && (len(best) == 0 || !position(entries[len(entries)-1]).Behind(position(best[len(best)-1]))) {
				best, t.manifest.Unheard = entries, t.unheard[name]
			}
		}
	}
	if countSaves(best) == 0 {
		t.manifest.Unheard = nil
	}
	if t.Complete {
		t.manifest.DoubtedAfter = 0
	}
	t.Unheard = t.manifest.Unheard
	if err := t.manifest.write(t.fs, t.dir); err != nil {
		return err
	}
	path := t.fs.PathJoin(t.dir, unconfirmedFile)
	t.Unconfirmed = countSaves(best)
	if t.manifest.DoubtedAfter > 0 {
		doubted, err := t.countDoubted(ctx)
		if err != nil {
			return err
		}
		t.Unconfirmed += doubted
	}
	if t.Entries += uint64(len(best)); len(best) == 0 {
		return t.fs.RemoveAll(path)
	}
	frames := disklog.AppendFrame(nil, &raftpb.Entry{Term: &t.last.Term, Index: &t.last.Index}, 0)
	for _, e := range best {
		frames = disklog.AppendFrame(frames, e, 0)
	}
	return disklog.WriteFile(t.fs, path, frames)
}

// proofLeap is the least step between two terms by which release 0.7.0 showed that a majority had gone on without a replica.
const proofLeap = 512

// dropDoubtAt comes before the backup's end moves to an entry of the given term. A log that has made the leap is the one that went on.
func (t *taker) dropDoubtAt(term uint64) {
	if term >= t.last.Term+proofLeap {
		t.manifest.DoubtedAfter = 0
	}
}

// countDoubted counts the log's verdicts that a restore would set aside.
func (t *taker) countDoubted(ctx context.Context) (count int, err error) {
	_, err = t.log.Scan(t.snapshot.Start, func(e *raftpb.Entry, _ uint64, _ disklog.Place) error {
		if e.GetIndex() > t.manifest.DoubtedAfter {
			count += countSaves([]*raftpb.Entry{e})
		}
		return ctx.Err()
	})
	return count, err
}

func (t *taker) fetchUnconfirmed(ctx context.Context, name string) (all []*raftpb.Entry, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for after := t.last; ; after = position(all[len(all)-1]) {
		run, err := t.client.EntriesAfter(ctx, name, after)
		if err != nil {
			return nil, err
		}
		entries, err := readFrames(run.Frames)
		if len(entries) == 0 {
			return all, err
		}
		all = append(all, entries...)
	}
}
