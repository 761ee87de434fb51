package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"regioncheck/internal/ledger/entry"
)

// Lasting changes stay in the index, so that a replica's memory does not grow with them.

const lastingPrefix = entry.LastingKind + "/"

// NoteAfter returns the removals and lasting changes that were made after a revision, and the revision that it has reached.
func (s *Store) NoteAfter(after uint64) (note *Note, upTo uint64, err error) {
	note, upTo = new(Note), s.Applied().Rev
	if note.Founding, err = s.Term(1); err != nil || upTo <= after {
		return note, after, err
	}
	note.Removals = s.removals.Between(after, upTo)
	err = s.eachLasting(after, upTo, func(l entry.Lasting) { note.Lasting = append(note.Lasting, l) })
	slices.SortStableFunc(note.Lasting, func(a, b entry.Lasting) int { return cmp.Compare(a.After, b.After) })
	return note, upTo, err
}

// eachLasting visits the lasting changes that were made after one revision and up to another.
func (s *Store) eachLasting(after, upTo uint64, visit func(entry.Lasting)) error {
	decode := func(e entry.Entry) error {
		if e.Rev > upTo {
			return nil
		}
		found, err := entry.LastingAmong(entry.KV{Key: e.Key, Value: e.Value})
		if err == nil {
			visit(found[0])
		}
		return err
	}
	if after == 0 { // By key, it passes over the rest of the catalog.
		return s.eachOfKind(entry.LastingKind, decode)
	}
	return scan(s.index, numberKey(tableRevision, after+1), []byte{tableRevision + 1}, func(it *pebble.Iterator) (err error) {
		for it.First(); it.Valid() && err == nil; it.Next() {
			if key := it.Key()[9:]; bytes.HasPrefix(key, []byte(lastingPrefix)) {
				err = decode(entry.Entry{Key: string(key), Value: it.Value()[1:], Rev: binary.BigEndian.Uint64(it.Key()[1:])})
			}
		}
		return err
	})
}

func (s *Store) eachOfKind(kind string, visit func(entry.Entry) error) error {
	for keys := (entry.Range{From: kind + "/", To: kind + "/" + entry.LastKey}); keys.From != ""; {
		page, err := s.Scan(keys)
		for _, e := range page.Entries {
			err = cmp.Or(err, visit(e))
		}
		if keys.From = page.Next; err != nil {
			return err
		}
	}
	return nil
}

// Lacks returns what a list has and the ledger does not, each once. A change that a restore has left out stays out.
func (s *Store) Lacks(list entry.List) (entry.List, error) {
	lacking := (&Note{List: entry.List{Removals: s.removals.Between(0, math.MaxUint64)}}).Lacks(list)
	var keys entry.Txn
	leftOut := map[string]bool{}
	for _, l := range lacking.Lasting {
		keys.If = append(keys.If, entry.Cond{Key: l.Key()})
		leftOut[l.ID] = leftOut[l.ID] || len(l.Writes) == 0
	}
	made, err := s.versions(keys)
	lacking.Lasting = slices.DeleteFunc(lacking.Lasting, func(l entry.Lasting) bool { return made[l.Key()].live || leftOut[l.ID] && len(l.Writes) > 0 })
	return lacking, err
}
