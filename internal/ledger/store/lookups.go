package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/wire"
)

// Lookups finds verdicts by their challenges: the latest in the ring, and others in the index. Repeats come in crowds, so they
// share iterators, which cost far more to open than to move. It is for one goroutine, and must be closed soon.
type Lookups struct {
	store     *Store
	ids, runs reused
}

// A reused iterator shows the index as it was at its first scan.
type reused struct{ it *pebble.Iterator }

func (r *reused) scan(from pebble.Reader, lower, upper []byte, use func(*pebble.Iterator) error) (err error) {
	if r.it != nil {
		r.it.SetBounds(lower, upper)
	} else if r.it, err = from.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper}); err != nil {
		return err
	}
	if err = errors.Join(use(r.it), r.it.Error()); err != nil {
		r.close()
	}
	return err
}

func (r *reused) close() {
	if r.it != nil {
		_ = r.it.Close() // scan has returned any error
		r.it = nil
	}
}

// Lookups begins some.
func (s *Store) Lookups() Lookups { return Lookups{store: s} }

// Close ends them.
func (l *Lookups) Close() {
	l.ids.close()
	l.runs.close()
}

// Has reports whether the challenge has a verdict. It may miss one that is packed and has expired.
func (s *Store) Has(id wire.ChallengeID) (bool, error) {
	l := s.Lookups()
	defer l.Close()
	return l.Has(id)
}

// FindInLog returns the challenge's verdict, unless that is packed.
func (s *Store) FindInLog(id wire.ChallengeID) (saved entry.Saved, found bool, err error) {
	l := s.Lookups()
	defer l.Close()
	return l.FindInLog(id)
}

// Has is as the store's.
func (l *Lookups) Has(id wire.ChallengeID) (bool, error) {
	known := l.store.recall(id)
	if known.certain {
		return true, nil
	}
	_, found, err := l.findID(id, &known)
	return found, err
}

// recall leaves out the entry that is being applied, whose effects must appear all at once.
func (s *Store) recall(id wire.ChallengeID) recollection {
	known := s.recent.find(id)
	if known.certain && known.at.index > s.Applied().Index {
		return recollection{}
	}
	return known
}

func (l *Lookups) findID(id wire.ChallengeID, known *recollection) (at filing, found bool, err error) {
	if !known.maybe {
		return at, false, nil
	}
	s, slot, index := l.store, slotOf(id), known.probably
	search := func(it *pebble.Iterator) error {
		for valid := it.First(); valid && !found; valid = !found && it.Next() {
			_, name := splitIDsKey(it.Key())
			at, found = findIDRow(it.Value(), name, id)
		}
		return nil
	}
	if l.ids.it == nil {
		l.runs.close() // It must be no older than what finds the id.
	}
	if index != 0 {
		err = l.ids.scan(s.index, idsKey(nil, slot, index, ""), idsKey(nil, slot, index+1, ""), search)
	}
	if !found {
		l.Close() // They may be older than the verdict.
	}
	if !found && err == nil { // Or the slot is not in memory, or another id has the same digest.
		err = scanSlot(s.index.DB, slot, search)
	}
	return at, found, err
}

// FindInLog is as the store's.
func (l *Lookups) FindInLog(id wire.ChallengeID) (saved entry.Saved, found bool, err error) {
	s := l.store
	err = s.steadily(func(snap *Snapshot) error {
		saved, found = entry.Saved{}, false
		known := s.recall(id)
		if known.certain {
			saved, found, err = s.readLocated(&known.at, snap)
			return err
		}
		at, filed, err := l.findID(id, &known)
		if !filed || at.seq <= snap.heads[string(at.tenant)].seq {
			return err
		}
		return s.scanVerdictsBy(l.runs.scan, string(at.tenant), snap, func(c *cursor) error {
			if !c.seek(at.seq) || c.seq() != at.seq {
				return nil // It has just been packed.
			}
			v, _, err := c.verdict()
			if err == nil {
				saved, found = s.shown(v)
			}
			return err
		})
	})
	return saved, found, err
}

// readLocated returns a verdict as reads give it, unless it is packed or has expired.
func (s *Store) readLocated(l *located, snap *Snapshot) (saved entry.Saved, found bool, err error) {
	if l.index <= snap.Index {
		return saved, false, nil
	}
	encoded := make([]byte, l.size)
	if err := s.log.ReadAt(encoded, l.at.Data(int(l.offset))); err != nil {
		return saved, false, damaged(l.index, err)
	}
	v, _, err := l.verdict(encoded, "")
	if err != nil {
		return saved, false, err
	}
	saved, retained := s.shown(v)
	return saved, retained, nil
}
