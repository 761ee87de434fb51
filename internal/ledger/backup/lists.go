package backup

import (
	"context"
	"errors"
	iofs "io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

// A log that a leader has confirmed holds every erasure and revocation that was answered before it was copied. Any other may be
// behind its replica's list, so such a backup also copies the lists of the replicas that answer.

// A Source says what a backup's last run was copied from. Releases before 0.6.0 kept none.
type Source string

// The sources.
const (
	// FromLeader is a ledger whose leader confirmed that the backup had all that it had answered.
	FromLeader Source = "leader"
	// FromSurvivors are replicas with no leader, which the operator said are all that is left.
	FromSurvivors Source = "survivors"
	// FromUnknown are replicas with no leader in reach. Others may have gone on without them.
	FromUnknown Source = "unknown"
	// FromNowhere is a folder whose first run has not finished.
	FromNowhere Source = "nowhere"
	// FromArchive is the backup that the replicas keep in their archive, which is always a little behind.
	FromArchive Source = "archive"
)

// takeLists adds to the backup's NoteFile. A replica whose list cannot be had is left out, so that a recovery asks for it.
func (t *taker) takeLists(ctx context.Context) error {
	all, err := ListsIn(t.fs, t.dir)
	if err != nil { // A damaged copy is replaced.
		all = nil
	}
	var heard []string
	for _, name := range t.answering {
		asking, cancel := context.WithTimeout(ctx, listTimeout)
		founding, list, err := t.client.ListOf(asking, name)
		cancel()
		if err != nil || founding == 0 {
			continue
		}
		if all == nil {
			all = &store.Note{Founding: founding}
		}
		if all.Join(&store.Note{Founding: founding, List: list}) == nil {
			heard = append(heard, name)
		}
	}
	if all == nil {
		return ctx.Err()
	}
	all.Replicas = heard
	return all.Write(t.fs, t.fs.PathJoin(t.dir, store.NoteFile))
}

// ListsIn returns the lists that a backup has copied, or nil.
func ListsIn(fs vfs.FS, dir string) (*store.Note, error) {
	lists, err := store.ReadNote(fs, fs.PathJoin(dir, store.NoteFile))
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, nil //nolint:nilnil // most backups need none
	}
	return lists, err
}

// ArchivedList returns the list that an archive has of a backup's ledger, and describes what is wrong with it.
func ArchivedList(ctx context.Context, fs vfs.FS, dir string, archive pack.Archive, trust store.ListTrust) (_ *store.Note, faults []string, _ error) {
	founding, err := foundingIn(ctx, fs, dir)
	if err != nil {
		return nil, nil, err
	}
	list, faults, err := store.ReadArchivedList(ctx, archive, founding, trust)
	if err != nil || list.Len()+len(faults) > 0 {
		return list, faults, err
	}
	// A wrong address must not pass for an empty list.
	holder, err := pack.ReadHolder(ctx, archive)
	if err == nil && holder.Founding != founding {
		err = errors.New("the backup's ledger has not used that archive: check the address")
	}
	return list, nil, err
}

func foundingIn(ctx context.Context, fs vfs.FS, dir string) (term uint64, _ error) {
	m, snap, err := readBackup(fs, dir)
	if err != nil {
		return 0, err
	}
	if snap.Index > 0 {
		return snap.Term(1), nil
	}
	_, err = m.walk(ctx, fs, dir, snap, func(_, _ uint64) {}, func(e *raftpb.Entry) error {
		term = e.GetTerm()
		return errFound
	})
	if errors.Is(err, errFound) {
		return term, nil
	}
	return 0, err
}
