package store

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

// A recovery joins the lists of all histories, and takes the highest revision for the last word. That is wrong of a history which
// the operator has given up, such as a recovery that was started before the old disks came back: its revisions are higher than any
// that the ledger will reach, and it has revoked the ledger's own replicas.

// RetireAbandoned follows Keep. Once in each turn of the claim, it renames the lists of the histories that this ledger does not come
// from. First, salvage takes their revocations and erasures.
func (a *ListArchiver) RetireAbandoned(ctx context.Context, salvage func(_ context.Context, founding uint64, abandoned entry.History) error) error {
	if a.retiredIn == a.turn {
		return nil
	}
	s := a.Purger.store
	founding, err := s.Term(1)
	if err != nil {
		return err
	}
	abandoned, err := s.abandonedLists(ctx, founding)
	if err != nil {
		return err
	}
	for history, names := range abandoned {
		// This is the fence: nothing that was listed is a later holder's.
		if _, err := a.Purger.CheckClaim(ctx); err != nil {
			return err
		}
		if err := salvage(ctx, founding, history); err != nil {
			return err
		}
		for _, name := range names {
			if err := retire(ctx, s.opts.Archive, name); err != nil {
				return fmt.Errorf("retire the list of %v: %w", history, err)
			}
		}
	}
	a.retiredIn = a.turn
	return nil
}

// RetireList is for a list that a clone has written. The ledger writes its own again once it has the archive.
func RetireList(ctx context.Context, archive pack.Archive, founding uint64, history entry.History) error {
	names, err := archive.List(ctx, historyPrefix(founding, history))
	if err != nil {
		return fmt.Errorf("list the archive: %w", err)
	}
	return parallel.Try(listReadsAtOnce, names, func(_ int, name *string) error { return retire(ctx, archive, *name) })
}

// retire gives an object a name that no recovery reads. It may be the only record of a change that could not be taken.
func retire(ctx context.Context, archive pack.Archive, name string) error {
	object, size, err := archive.Open(ctx, name)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(io.NewSectionReader(object, 0, size))
	if err != nil {
		return err
	}
	if err := archive.Put(ctx, "retired-"+name, bytes.NewReader(content), size); err != nil {
		return err
	}
	return archive.Delete(ctx, name)
}

// abandonedLists returns the names of their objects, by history.
func (s *Store) abandonedLists(ctx context.Context, founding uint64) (map[entry.History][]string, error) {
	prefix := fmt.Sprintf(listPrefix, founding)
	names, err := s.opts.Archive.List(ctx, prefix)
	if err != nil {
		return nil, fmt.Errorf("list the archive: %w", err)
	}
	lists := map[entry.History][]string{}
	for _, name := range names {
		var history entry.History
		if _, err := fmt.Sscanf(name, prefix+"%d-", &history); err == nil {
			lists[history] = append(lists[history], name)
		}
	}
	for history := range lists {
		if ancestor, err := s.comesFrom(history); err != nil {
			return nil, err
		} else if ancestor {
			delete(lists, history)
		}
	}
	return lists, nil
}

// comesFrom reports whether an applied entry is of that history. Histories only rise along the log.
func (s *Store) comesFrom(history entry.History) (bool, error) {
	for low, high := uint64(1), s.Applied().Index; low <= high; {
		middle := low + (high-low)/2
		term, err := s.Term(middle)
		switch found := entry.HistoryOf(term); {
		case err != nil:
			return false, err
		case found == history:
			return true, nil
		case found < history:
			low = middle + 1
		default:
			high = middle - 1
		}
	}
	return false, nil
}
