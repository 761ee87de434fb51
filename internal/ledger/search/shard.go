package search

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger/pack"
)

// A Place is a block of one of a segment's packs.
type Place struct{ Pack, Block uint32 }

// An Entry says that a block has a verdict with a key.
type Entry struct {
	Key Key
	Place
}

func compareEntries(a, b Entry) int {
	if a.Key != b.Key {
		return cmp.Compare(a.Key, b.Key)
	}
	return cmp.Or(cmp.Compare(a.Pack, b.Pack), cmp.Compare(a.Block, b.Block))
}

// encodeEntries takes them in order. Each has the step from the last key, the pack, which is also a step if the key is the same, and the block.
func encodeEntries(entries []Entry) []byte {
	var last Entry
	return codec.AppendList(nil, entries, func(b []byte, e Entry) []byte {
		if e.Key != last.Key {
			last.Pack = 0
		}
		b = codec.AppendUvarints(b, uint64(e.Key-last.Key), uint64(e.Pack-last.Pack), uint64(e.Block))
		last = e
		return b
	})
}

func decodeEntries(b []byte) ([]Entry, error) {
	var e Entry
	r := codec.NewReader(b)
	entries := codec.List(&r, func() Entry {
		if step := r.Uvarint(); step > 0 {
			e = Entry{Key: e.Key + Key(step)}
		}
		e.Pack += uint32(r.Uvarint())
		e.Block = uint32(r.Uvarint())
		return e
	})
	return entries, r.Close()
}

func (s *Segment) shardPrefix() string { return "shard-" + s.ID + "-" }

func (s *Segment) shardName(n uint64) string { return fmt.Sprint(s.shardPrefix(), n, pack.ShardSuffix) }

func (s *Segment) shardOf(key Key) uint64 { return uint64(key) >> (64 - s.bits) }

func (s *Segment) readShard(ctx context.Context, a pack.Archive, n uint64) (entries []Entry, object []byte, err error) {
	name := s.shardName(n)
	if object, err = pack.ReadObject(ctx, a, name); err != nil {
		return nil, nil, err
	}
	content, err := s.secret.open(name, object)
	if err == nil {
		entries, err = decodeEntries(content)
	}
	return entries, object, err
}

// eachShard visits those that the keys are in.
func (s *Segment) eachShard(keys []Key, visit func(n uint64, keys []Key) error) error {
	byShard := map[uint64][]Key{}
	for _, key := range keys {
		byShard[s.shardOf(key)] = append(byShard[s.shardOf(key)], key)
	}
	return parallel.Try(requestsAtOnce, slices.Collect(maps.Keys(byShard)), func(_ int, n *uint64) error { return visit(*n, byShard[*n]) })
}

// Find returns the entries of some keys. If pack.Lost is true of its error, the segment is damaged or has been retired.
func (s *Segment) Find(ctx context.Context, a pack.Archive, keys ...Key) (found []Entry, _ error) {
	var mu sync.Mutex
	err := s.eachShard(keys, func(n uint64, keys []Key) error {
		entries, _, err := s.readShard(ctx, a, n)
		entries = slices.DeleteFunc(entries, func(e Entry) bool { return !slices.Contains(keys, e.Key) })
		mu.Lock()
		defer mu.Unlock()
		found = append(found, entries...)
		return err
	})
	return found, err
}

// Forget takes entries out of the shards of some keys, and deletes every earlier version of those shards.
func (s *Segment) Forget(ctx context.Context, a pack.Archive, keys []Key, going map[Entry]bool) error {
	return s.eachShard(keys, func(n uint64, _ []Key) error {
		name := s.shardName(n)
		for done := len(going) == 0; !done; {
			entries, object, err := s.readShard(ctx, a, n)
			if err != nil {
				return err
			}
			kept := slices.DeleteFunc(entries, func(e Entry) bool { return going[e] })
			if len(kept) == len(entries) {
				break
			}
			if done, err = pack.SwapObject(ctx, a, name, object, s.secret.seal(name, encodeEntries(kept))); err != nil {
				return err
			}
		}
		return pack.DeleteEarlier(ctx, a, name)
	})
}
