package store

import (
	"context"
	"fmt"
	"io/fs"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/pki/identity"
)

// SnapshotAndFile returns the snapshot on disk, and the content of its file.
func (s *Store) SnapshotAndFile() (*Snapshot, []byte, error) {
	content, err := disklog.ReadFile(s.opts.FS, s.path(SnapshotFile))
	if err != nil {
		return nil, nil, err
	}
	snap, err := decodeSnapshot(content, SourceAt(s.opts.FS, s.opts.Dir))
	return snap, content, err
}

// TimeAt returns the ledger's time after an entry that is applied and not packed. There is none before the first epoch.
func (s *Store) TimeAt(index uint64) (timeMs int64, known bool) {
	found, err := get(s.index, numberKey(tableEntry, index), func(value []byte) error {
		st, err := decodeStep(value)
		timeMs = st.timeMs
		return err
	})
	return timeMs, found && err == nil && timeMs > 0
}

// RowFiles names the files that the snapshot needs, other than its packs.
func (snap *Snapshot) RowFiles() (names []string) {
	for _, sum := range snap.partSums() {
		names = append(names, sum.name())
	}
	return names
}

// ReadRows returns one of RowFiles, once it has been checked against its name.
func (snap *Snapshot) ReadRows(name string) ([]byte, error) {
	for _, sum := range snap.partSums() {
		if sum.name() == name {
			return snap.readPart(sum)
		}
	}
	return nil, fs.ErrNotExist
}

// UnverifiedChanges returns the lasting changes that an archive's lists claim, whoever signed them and whichever ledger they name.
// They are by the history that lists them. It does without the holder, which a recovery must be able to lose.
func UnverifiedChanges(ctx context.Context, archive pack.Archive) (map[entry.History][]entry.Lasting, error) {
	names, err := archive.List(ctx, anyListPrefix)
	if err != nil {
		return nil, fmt.Errorf("list the archive: %w", err)
	}
	changes := map[entry.History][]entry.Lasting{}
	read := map[uint64]bool{}
	for _, name := range names {
		var founding uint64
		if _, err := fmt.Sscanf(name, listPrefix, &founding); err != nil || read[founding] {
			continue
		}
		read[founding] = true
		objects, err := readListObjects(ctx, archive, fmt.Sprintf(listPrefix, founding), founding, identity.Signers{})
		if err != nil {
			return nil, err
		}
		for _, o := range objects {
			var history entry.History
			if _, err := fmt.Sscanf(o.name, fmt.Sprintf(listPrefix, founding)+"%d-", &history); err == nil && o.line != nil {
				changes[history] = append(changes[history], o.line.Lasting...)
			}
		}
	}
	return changes, nil
}
