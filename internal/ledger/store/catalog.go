package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
)

// changesBytes is the size after which a page of changes ends with its revision.
const changesBytes = 4 << 20

// The catalog keeps the name of a deleted key, unless a Txn with a removal deletes it again. Its deletion is then
// listed under forgotten, and a copy that has not seen it must be made anew.
const forgotten = ""

func catalogKey(key string) []byte { return append([]byte{tableKey}, key...) }

func revisionKey(rev uint64, key string) []byte { return append(numberKey(tableRevision, rev), key...) }

// A keyVersion is the revision that last put or deleted a key.
type keyVersion struct {
	rev  uint64
	live bool
}

// versions reads every key that a Txn names. Verdicts wait meanwhile, and one iterator that only goes forward is
// several times as quick as a Get for each.
func (s *Store) versions(txn entry.Txn) (map[string]keyVersion, error) {
	keys := slices.Clone(txn.Delete)
	for _, cond := range txn.If {
		keys = append(keys, cond.Key)
	}
	for _, kv := range txn.Put {
		keys = append(keys, kv.Key)
	}
	slices.Sort(keys)
	found := make(map[string]keyVersion, len(keys))
	return found, scan(s.index, []byte{tableKey}, []byte{tableKey + 1}, func(it *pebble.Iterator) (err error) {
		for _, key := range keys {
			if wanted := catalogKey(key); it.SeekGE(wanted) && bytes.Equal(it.Key(), wanted) {
				r := codec.NewReader(it.Value())
				found[key], err = keyVersion{r.Uint64(), r.Bool()}, r.Close()
			}
			if err = errors.Join(err, it.Error()); err != nil {
				break // the next seek would clear the iterator's
			}
		}
		return err
	})
}

func (s *Store) applyTxn(batch *pebble.Batch, next *Applied, payload []byte) (Outcome, error) {
	txn, id, err := entry.DecodeTxn(payload)
	if err != nil {
		return Outcome{}, err
	}
	var outcome Outcome
	txnKey := append([]byte{tableTxn}, id[:]...)
	repeated, err := get(s.index, txnKey, func(value []byte) error {
		outcome.Rev = lastNumber(value)
		return nil
	})
	if err != nil {
		return Outcome{}, err
	}
	if !repeated {
		if outcome.Rev, err = s.change(batch, next, txn); err != nil {
			return Outcome{}, err
		}
		// A refusal is kept too: a late copy must not succeed after the caller was told no.
		rev := appendNumber(nil, outcome.Rev)
		set(batch, txnKey, rev)
		s.applier.sum.addTxn(txnKey, rev)
	}
	if outcome.Rev == 0 {
		outcome.Err = entry.ErrConflict
	}
	return outcome, nil
}

// change returns the Txn's revision, or 0 if a condition does not hold.
func (s *Store) change(batch *pebble.Batch, next *Applied, txn entry.Txn) (uint64, error) {
	before, err := s.versions(txn)
	if err != nil {
		return 0, err
	}
	for _, cond := range txn.If {
		was := before[cond.Key]
		if !was.live {
			was.rev = 0
		}
		if was.rev != cond.Rev {
			return 0, nil
		}
	}
	if txn.Writes(entry.GivenUpKey) {
		next.Rev = max(next.Rev, entry.FloorAt(next.TimeMs))
	}
	next.Rev++
	removals, err := txn.Removals(next.Rev)
	if err != nil {
		return 0, err
	}
	s.removals.Add(removals...)
	for i := range removals {
		err = errors.Join(err, s.removeSetAside(batch, &removals[i]))
	}
	write := func(key string, live bool, value []byte) (err error) {
		old, wasLive := before[key].rev, before[key].live
		if old != 0 {
			err = batch.Delete(revisionKey(old, key), nil)
		}
		if len(removals) > 0 && !live && !wasLive {
			if old != 0 {
				s.index.forgot.Store(next.Rev)
				set(batch, revisionKey(old, forgotten), codec.AppendBool(nil, false))
			}
			return errors.Join(err, batch.Delete(catalogKey(key), nil))
		}
		set(batch, catalogKey(key), codec.AppendBool(appendNumber(nil, next.Rev), live))
		set(batch, revisionKey(next.Rev, key), append(codec.AppendBool(nil, live), value...))
		return err
	}
	for _, kv := range txn.Put {
		err = errors.Join(err, write(kv.Key, true, kv.Value))
		switch kv.Key {
		case entry.LastRevocationKey:
			next.revokedRev = next.Rev
		case entry.JudgedFromKey:
			next.judgedFrom = entry.JudgedFrom(kv.Value)
		}
	}
	for _, key := range txn.Delete {
		err = errors.Join(err, write(key, false, nil))
	}
	return next.Rev, err
}

// Changes returns a page of what the catalog gained after a revision. If there
// is more, the next page continues from this one's Rev, and overrides it.
// A page that is Full has no entries: they are for Scan to find.
func (s *Store) Changes(after uint64, skip []string) (page entry.Changes, more bool, err error) {
	// One iterator is one moment, so the revision is read through it too.
	err = scan(s.index, nil, []byte{tableRevision + 1}, func(it *pebble.Iterator) error {
		var applied Applied
		if it.SeekGE([]byte{tableApplied}) {
			applied, err = decodeApplied(it.Value())
		}
		if err := errors.Join(err, it.Error()); err != nil {
			return err // the next seek would clear the iterator's
		}
		// A copy from before a restore may hold changes that the ledger has lost.
		if after == 0 || after > applied.Rev || after < applied.floor() {
			page = entry.Changes{Rev: applied.Rev, Full: true}
			return nil
		}
		size := 0
		for it.SeekGE(numberKey(tableRevision, after+1)); it.Valid(); it.Next() {
			rev, key, value := binary.BigEndian.Uint64(it.Key()[1:]), string(it.Key()[9:]), it.Value()
			if more = rev != page.Rev && size > changesBytes; more {
				return nil
			}
			if key == forgotten || key == entry.GivenUpKey {
				page = entry.Changes{Rev: applied.Rev, Full: true}
				return nil
			}
			page.Rev, size = rev, size+len(key)+len(value)
			if _, skip := skipped(key, skip); skip {
				continue
			}
			if value[0] == 1 {
				page.Put = append(page.Put, entry.Entry{Key: key, Value: bytes.Clone(value[1:]), Rev: rev})
			} else {
				page.Deleted = append(page.Deleted, key)
			}
		}
		page.Rev = applied.Rev
		return nil
	})
	return page, more, err
}
