package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

// An archive has a copy of the ledger's list, as objects in the form of a NoteFile. Each holds what one history listed
// after one revision and up to another, so none is ever changed, and their union is the list.
const (
	// listPrefix has a version, and the ledger's founding term.
	listPrefix = "list-1-%020d-"
	// listName goes on with the history, the last revision, and the revision before the first.
	listName = "%s%020d-%020d"
	// listPieces is how many objects are written before one takes the place of them all.
	listPieces = 1000
)

func historyPrefix(founding uint64, history entry.History) string {
	return fmt.Sprintf(listPrefix+"%020d-", founding, uint64(history))
}

// A ListArchiver keeps the copy up to date. It is for the leader, and for one goroutine.
type ListArchiver struct {
	Purger *Purger

	// prefix is that of the history whose list the archive has up to keptRev, in so many pieces of this archiver's.
	prefix  string
	keptRev uint64
	pieces  int
}

// Keep adds what the ledger has listed since the last call. Only the ledger that holds the archive may, since a
// rehearsal's changes must never be applied to the real one.
func (a *ListArchiver) Keep(ctx context.Context) error {
	s := a.Purger.store
	founding, err := s.Term(1)
	if err != nil {
		return err
	}
	prefix, after := historyPrefix(founding, s.Applied().History), a.keptRev
	if prefix != a.prefix || a.pieces >= listPieces {
		after = 0
	}
	note, upTo, err := s.NoteAfter(after)
	if err == nil && note.Len() > 0 {
		err = a.put(ctx, note, prefix, after, upTo)
	}
	if err == nil {
		a.prefix, a.keptRev = prefix, upTo
	}
	return err
}

func (a *ListArchiver) put(ctx context.Context, note *Note, prefix string, after, upTo uint64) error {
	archive, name := a.Purger.store.opts.Archive, fmt.Sprintf(listName, prefix, upTo, after)
	content, err := note.lines()
	if err != nil {
		return err
	}
	if _, err := a.Purger.CheckClaim(ctx); err != nil {
		return err
	}
	if err := archive.Put(ctx, name, bytes.NewReader(content), int64(len(content))); err != nil {
		return fmt.Errorf("put the list of erasures in the archive: %w", err)
	}
	a.pieces++
	if after > 0 {
		return nil
	}
	a.pieces = 1
	names, _ := archive.List(ctx, prefix) // A piece that is left does no harm.
	for _, earlier := range names {
		if earlier < name {
			_ = archive.Delete(ctx, earlier)
		}
	}
	return nil
}

// HasArchivedList reports whether an archive has the list of one history of a ledger.
func HasArchivedList(ctx context.Context, archive pack.Archive, founding uint64, history entry.History) (bool, error) {
	names, err := archive.List(ctx, historyPrefix(founding, history))
	return len(names) > 0, err
}

// ReadArchivedList returns what an archive lists of a ledger, in all of its histories. It also names the objects that are
// damaged, which are left out.
func ReadArchivedList(ctx context.Context, archive pack.Archive, founding uint64) (_ *Note, damaged []string, _ error) {
	names, err := archive.List(ctx, fmt.Sprintf(listPrefix, founding))
	if err != nil {
		return nil, nil, fmt.Errorf("list the archive: %w", err)
	}
	reader := noteReader{all: Note{Founding: founding}}
	for _, name := range slices.Sorted(slices.Values(names)) {
		var content []byte
		object, size, err := archive.Open(ctx, name)
		if errors.Is(err, fs.ErrNotExist) { // A whole list has taken its place.
			return nil, nil, fmt.Errorf("%s has just left the archive: try again", name)
		} else if err == nil {
			content, err = io.ReadAll(io.NewSectionReader(object, 0, size))
		}
		if err != nil {
			return nil, nil, fmt.Errorf("read %s in the archive: %w", name, err)
		}
		if line := new(noteLine); line.decode(content) && line.Sum != "" && line.Founding == founding {
			reader.add(name, line)
		} else {
			damaged = append(damaged, name)
		}
	}
	return reader.union(), damaged, nil
}
