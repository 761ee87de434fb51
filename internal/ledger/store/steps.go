package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
)

// A snapshot holds the state at its cut, which the index has long left behind. So the index notes
// what each entry did, and packing takes the last snapshot through those steps.

// roundBytes bounds the changes to the catalog that packing holds in memory.
const roundBytes = 16 << 20

// catalogTables are the tables that a snapshot holds whole.
var catalogTables = []byte{tableKey, tableRevision, tableTxn}

// A step is a row of tableEntry.
type step struct {
	at   disklog.Place
	term uint64
	// commandMs is the time of the entry's command, if it has one.
	command   bool
	commandMs int64
	// These are as in Applied, after the entry.
	timeMs   int64
	logBytes uint64
}

func stepOf(e *raftpb.Entry) step {
	command, err := entry.DecodeCommand(e.GetData())
	return step{term: e.GetTerm(), command: err == nil && e.GetType() == raftpb.EntryNormal, commandMs: command.TimeMs}
}

func (st *step) append(b []byte) []byte {
	b = codec.AppendUvarints(appendPlace(b, st.at), st.term, uint64(st.commandMs), uint64(st.timeMs), st.logBytes)
	return codec.AppendBool(b, st.command)
}

func decodeStep(b []byte) (step, error) {
	r := codec.NewReader(b)
	st := step{at: readPlace(&r), term: r.Uvarint(), commandMs: int64(r.Uvarint()), timeMs: int64(r.Uvarint()), logBytes: r.Uvarint(), command: r.Bool()}
	return st, r.Close()
}

// appendLasting encodes the state without what every save changes.
func (a *Applied) appendLasting(b []byte) []byte {
	rest := *a
	rest.Index, rest.TimeMs, rest.Verdicts, rest.logBytes, rest.at = 0, 0, 0, 0, disklog.Place{}
	return rest.append(b)
}

// noteStep adds to the batch of an entry what it has done. Only one that does more than save verdicts gets a row of tableChange.
func (s *Store) noteStep(batch *pebble.Batch, e *raftpb.Entry, next *Applied, saves bool) error {
	var rows []byte
	for ops := batch.Reader(); !saves; {
		kind, key, value, more, err := ops.Next()
		if err != nil {
			return err
		} else if !more {
			break
		}
		if slices.Contains(catalogTables, key[0]) {
			rows = codec.AppendBool(appendRow(rows, key, value), kind == pebble.InternalKeyKindSet)
		}
	}
	state := next.appendLasting(s.applier.encoded[:0])
	if s.applier.encoded = s.Applied().appendLasting(state); len(rows) > 0 || !bytes.Equal(state, s.applier.encoded[len(state):]) {
		set(batch, numberKey(tableChange, next.Index), append(codec.AppendBytes(nil, state), rows...))
	}
	st := stepOf(e)
	st.at, st.timeMs, st.logBytes = next.at, next.TimeMs, next.logBytes
	set(batch, numberKey(tableEntry, next.Index), st.append(s.applier.encoded[:0]))
	return nil
}

// stepToCut takes all of a snapshot but its verdicts to the next cut, if that is before upTo.
func (s *Store) stepToCut(ctx context.Context, snap *Snapshot, upTo uint64) (cut bool, err error) {
	before := *snap
	err = scan(s.index, numberKey(tableEntry, snap.Index+1), numberKey(tableEntry, max(upTo, snap.Index+1)), func(steps *pebble.Iterator) error {
		return scan(s.index, numberKey(tableChange, snap.Index+1), []byte{tableChange + 1}, func(changes *pebble.Iterator) error {
			changes.First()
			for steps.First(); steps.Valid() && !cut && ctx.Err() == nil; steps.Next() {
				index := lastNumber(steps.Key())
				st, err := decodeStep(steps.Value())
				if err == nil && changes.Valid() && lastNumber(changes.Key()) == index {
					r := codec.NewReader(changes.Value())
					snap.Applied, err = decodeApplied(r.Bytes())
					changes.Next()
				}
				if err != nil {
					return fmt.Errorf("the index's row of entry %d: %w", index, err)
				}
				snap.Index, snap.TimeMs, snap.Verdicts, snap.logBytes = index, st.timeMs, before.Verdicts, st.logBytes
				snap.noteTerm(index, st)
				if cut = s.cutDue(&before, snap.Rev, snap.TimeMs, 0); cut {
					snap.noteRemovalCut(snap.TimeMs)
				}
				cut = cut || snap.logBytes-before.logBytes >= s.opts.packBytes()
			}
			return context.Cause(ctx)
		})
	})
	if err != nil || !cut {
		return false, err
	}
	return true, s.packCatalog(ctx, snap, before.Index)
}

// packCatalog gives a snapshot the changes to the catalog of the entries after an index.
func (s *Store) packCatalog(ctx context.Context, snap *Snapshot, after uint64) error {
	return scan(s.index, numberKey(tableChange, after+1), numberKey(tableChange, snap.Index+1), func(it *pebble.Iterator) error {
		for it.First(); it.Valid(); {
			changes := rowChanges{}
			for size := 0; it.Valid() && size < roundBytes; it.Next() {
				size += len(it.Value())
				if err := changes.add(bytes.Clone(it.Value())); err != nil {
					return err
				}
			}
			if err := cmp.Or(context.Cause(ctx), snap.changeCatalog(changes, partsIn(s.opts.FS, s.opts.Dir))); err != nil {
				return err
			}
		}
		return nil
	})
}

// add takes a row of tableChange.
func (changes rowChanges) add(row []byte) (err error) {
	r := codec.NewReader(row)
	r.Bytes()
	for rest := r.Rest(); len(rest) > 0 && err == nil; err = r.Close() {
		r = codec.NewReader(rest)
		key, value := string(r.Bytes()), r.Bytes()
		if !r.Bool() {
			value = nil
		}
		changes[key], rest = value, r.Rest()
	}
	return errors.Join(err, r.Close())
}

func (snap *Snapshot) noteTerm(index uint64, st step) {
	if n := len(snap.terms); n == 0 || snap.terms[n-1].term != st.term {
		snap.terms = append(snap.terms, termRun{term: st.term, first: index, leastMs: math.MaxInt64})
	}
	if run := &snap.terms[len(snap.terms)-1]; st.command {
		run.leastMs, run.mostMs = min(run.leastMs, st.commandMs), max(run.mostMs, st.commandMs)
	}
}
