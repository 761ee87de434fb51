package backup

import (
	"context"
	"fmt"
	"slices"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

// With no leader, length does not show which log is the latest: the longer may end in entries that the others went on without.
// The term of the last applied entry does. It is read from the log, since a replica's status has only its current term.

// logEnds has the last entry that each replica has applied.
type logEnds map[string]entry.Position

func (t *taker) endOf(ctx context.Context, m ledger.Member) (entry.Position, error) {
	term, _, err := termOf(ctx, t.client, m, m.Applied)
	if err != nil {
		err = fmt.Errorf("cannot compare entry %d of %s with the other copies, so try again, or stop that replica to do without it: %w", m.Applied, m.Name, err)
	}
	return entry.Position{Term: term, Index: m.Applied}, err
}

// endsOf reads the ends of the replicas that share their history with another.
func (t *taker) endsOf(ctx context.Context, members []ledger.Member) (_ logEnds, err error) {
	ends := logEnds{}
	for _, m := range members {
		shares := func(other ledger.Member) bool {
			return other.Name != m.Name && other.Applied > 0 && other.History == m.History
		}
		if m.Applied > 0 && slices.ContainsFunc(members, shares) {
			if ends[m.Name], err = t.endOf(ctx, m); err != nil {
				return nil, err
			}
		}
	}
	return ends, nil
}

// checkLatest refuses a source if another replica has applied later entries. One that is shut out counts: of two survivors
// that conflict, the one that restarts shuts itself out, whichever is right.
func (ends logEnds) checkLatest(source ledger.Member, members []ledger.Member) error {
	for _, m := range members {
		if m.History == source.History && ends[source.Name].Behind(ends[m.Name]) {
			return fmt.Errorf("%[1]s has applied later entries than %[2]s, and they may be returned verdicts: erase nothing, stop %[2]s, "+
				"and back up again, with --shut-out if %[1]s is shut out. But if %[1]s went on from an old disk, stop %[1]s instead", m.Name, source.Name)
		}
	}
	return nil
}

// checkAhead refuses a backup that is longer than its source's log, but ends in an earlier term.
func (t *taker) checkAhead(ctx context.Context) error {
	end, err := t.endOf(ctx, t.front)
	if err == nil && end.Term > t.last.Term {
		return errAnotherLedger
	}
	return err
}
