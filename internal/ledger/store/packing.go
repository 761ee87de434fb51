package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/protocol/tree"
)

const (
	// DefaultWindow is how many bytes of the log are kept before any is packed.
	DefaultWindow = 2 << 30
	// mostPacked is how many bytes of the log go into one pack.
	mostPacked = 256 << 20
)

func (o *Options) window() uint64 { return cmp.Or(o.Window, DefaultWindow) }

func (o *Options) packBytes() uint64 { return min(o.window()/4, mostPacked) }

// Windows returns how many times the window fits in the log.
func (s *Store) Windows() uint64 {
	packed := s.Snapshot().logBytes
	return (s.Applied().logBytes - packed) / s.opts.window()
}

// Pack moves the oldest entries before upTo out of the log, if that is longer than the window or
// holds removed data, and reports whether it did. Where it cuts and what it writes follow from the log alone, so
// replicas make the same packs. Pack, Tidy, Fetch and Adopt must not run at once.
func (s *Store) Pack(ctx context.Context, upTo uint64) (bool, error) {
	packed := s.Snapshot()
	if now := s.Applied(); now.logBytes-packed.logBytes < s.opts.window()+s.opts.packBytes() && !s.cutDue(packed, now.TimeMs, followerLagMs) {
		return false, nil
	}
	snap, err := s.wholeSnapshot()
	if err != nil {
		return false, err
	}
	if cut, err := s.replay(ctx, snap, upTo); err != nil || !cut {
		return false, err
	}
	if err := s.packVerdicts(ctx, snap); err != nil {
		return false, err
	}
	return true, s.advance(snap)
}

// wholeSnapshot returns a copy of the snapshot, with the parts that are not in memory.
func (s *Store) wholeSnapshot() (*Snapshot, error) {
	snap, err := ReadSnapshot(s.opts.FS, s.opts.Dir)
	if err == nil && snap.Index != s.Snapshot().Index {
		return nil, errors.New("the snapshot on disk has changed")
	}
	return snap, err
}

// replay takes all of a snapshot but its verdicts to the next cut, if that is before upTo. The
// index has moved on since, so the entries are applied again, to one in memory.
func (s *Store) replay(ctx context.Context, snap *Snapshot, upTo uint64) (cut bool, err error) {
	again := &Store{applier: applier{skipSaves: true}, pace: rate.NewLimiter(rate.Inf, 0)}
	if again.index, err = pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, Logger: pebbleLogger{s.opts.Log}}); err != nil {
		return false, err
	}
	defer again.index.Close()
	if err := snap.fill(again.index); err != nil {
		return false, err
	}
	again.applied.Store(new(snap.Applied))
	for again.Applied().logBytes-snap.logBytes < s.opts.packBytes() {
		next := again.Applied().Index + 1
		if next >= upTo {
			return false, nil
		}
		entries, err := s.Entries(next, next+1, 0)
		if err = errors.Join(err, context.Cause(ctx)); err != nil {
			return false, err
		}
		if _, err := again.Apply(entries[0]); err != nil {
			return false, err
		}
		if snap.noteTerm(entries[0]); again.cutDue(snap, again.Applied().TimeMs, 0) {
			snap.noteRemovalCut(again.Applied().TimeMs)
			break
		}
	}
	snap.Applied, snap.catalog = *again.Applied(), nil
	for _, table := range catalogTables {
		err = errors.Join(err, scan(again.index, []byte{table}, []byte{table + 1}, func(it *pebble.Iterator) error {
			for it.First(); it.Valid(); it.Next() {
				snap.catalog = append(snap.catalog, entry.KV{Key: string(it.Key()), Value: bytes.Clone(it.Value())})
			}
			return nil
		}))
	}
	return true, err
}

func (snap *Snapshot) noteTerm(e *raftpb.Entry) {
	if n := len(snap.terms); n == 0 || snap.terms[n-1].term != e.GetTerm() {
		snap.terms = append(snap.terms, termRun{term: e.GetTerm(), first: e.GetIndex(), leastMs: math.MaxInt64})
	}
	if command, err := entry.DecodeCommand(e.GetData()); err == nil && e.GetType() == raftpb.EntryNormal {
		run := &snap.terms[len(snap.terms)-1]
		run.leastMs, run.mostMs = min(run.leastMs, command.TimeMs), max(run.mostMs, command.TimeMs)
	}
}

// tenants lists those that have verdicts in the index.
func (s *Store) tenants() (names []string, err error) {
	err = scan(s.index, []byte{tableVerdict}, []byte{tableVerdict + 1}, func(it *pebble.Iterator) error {
		for valid := it.First(); valid; valid = it.SeekGE(verdictKey(nil, names[len(names)-1], math.MaxUint64)) {
			key := codec.NewReader(it.Key()[1:])
			names = append(names, string(key.Bytes()))
		}
		return nil
	})
	return names, err
}

var errNoVerdicts = errors.New("there is nothing to pack")

// packVerdicts gives a snapshot the verdicts that it lacks. The pack is read back against the
// chain, and a verdict that was left out would break that.
func (s *Store) packVerdicts(ctx context.Context, snap *Snapshot) error {
	tenants, err := s.tenants()
	if err != nil {
		return err
	}
	snap.open = slices.DeleteFunc(snap.open, func(c openChallenge) bool { return c.expiresMs < snap.TimeMs })
	info, err := s.packs.Save(ctx, func(to io.Writer) (pack.Info, error) {
		w, before := pack.NewWriter(to), snap.Verdicts
		for _, tenant := range tenants {
			if err := s.packTenant(ctx, snap, tenant, w); err != nil {
				return pack.Info{}, err
			}
		}
		if snap.Verdicts == before {
			return pack.Info{}, errNoVerdicts
		}
		return w.Close()
	})
	if errors.Is(err, errNoVerdicts) {
		return nil
	}
	snap.Packs = append(snap.Packs, info)
	return err
}

func (s *Store) packTenant(ctx context.Context, snap *Snapshot, tenant string, w *pack.Writer) error {
	section := tree.NewSection(snap.trees[tenant])
	err := s.scanVerdicts(tenant, snap, func(it *pebble.Iterator) error {
		for it.First(); it.Valid() && ctx.Err() == nil; it.Next() {
			if v, err := decodeRow(it.Value()); err != nil || v.index > snap.Index {
				return err
			}
			saved, p, err := s.verdict(it.Key(), it.Value())
			if err != nil {
				return err
			}
			if err := w.Add(pack.Verdict{Saved: saved, Subject: p.Subject}, snap.heads[tenant].chain); err != nil {
				return err
			}
			section.Add(tree.Leaf{Seq: saved.Seq, Chain: saved.Chain})
			if snap.heads[tenant], snap.Verdicts = (head{saved.Seq, saved.Chain}), snap.Verdicts+1; p.ExpiresMs >= snap.TimeMs {
				snap.open = append(snap.open, openChallenge{p.ID, p.ExpiresMs})
			}
		}
		return context.Cause(ctx)
	})
	if section.End.Size > section.Start.Size {
		snap.trees[tenant] = section.End
		w.SetTree(tenant, section.Encode())
	}
	return err
}
