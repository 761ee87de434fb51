package search

import (
	"context"
	"crypto/rand"
	"math/bits"
	"slices"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/spare"
)

const (
	// shardEntries is the most that a shard has on average. It then takes about 150 KB.
	shardEntries = 20_000
	// fanIn segments of a size are merged into one, until that has fullPacks. Ten years then have 360 full segments.
	// Larger ones would make lookups cheaper, but a purge waits for a merge, and an expiry writes a segment again.
	fanIn     = 4
	fullPacks = 1024
)

// NewSegment returns one that has yet to be written, with Build or Merge. If that fails, it must be retired.
func (s *Secret) NewSegment(d Description) *Segment {
	return &Segment{ID: rand.Text(), Description: d, secret: s}
}

func (s *Segment) begin(ctx context.Context, a pack.Archive, entries uint64) error {
	s.entries = entries
	s.bits = uint64(bits.Len64(entries / shardEntries))
	return s.mark(ctx, a, Begun)
}

// writeShards writes so many from the first on, with those of the entries that belong in them.
func (s *Segment) writeShards(ctx context.Context, a pack.Archive, first, count uint64, atOnce int, lists [][]Entry) error {
	shards := make([][]Entry, count)
	for i, list := range lists {
		for _, e := range list {
			if n := s.shardOf(e.Key) - first; n < count {
				shards[n] = append(shards[n], e)
			}
		}
		lists[i] = nil
	}
	return parallel.Try(atOnce, shards, func(n int, entries *[]Entry) error {
		var content []byte
		if err := spare.Do(ctx, func() {
			slices.SortFunc(*entries, compareEntries)
			content = encodeEntries(slices.Compact(*entries))
		}); err != nil {
			return err
		}
		return s.put(ctx, a, s.shardName(first+uint64(n)), content)
	})
}

// Build writes the segment, given the entries of each of its packs. It uses up the lists.
func (s *Segment) Build(ctx context.Context, a pack.Archive, lists [][]Entry) error {
	var count uint64
	for _, list := range lists {
		count += uint64(len(list))
	}
	if err := s.begin(ctx, a, count); err != nil {
		return err
	}
	if err := s.writeShards(ctx, a, 0, 1<<s.bits, requestsAtOnce, lists); err != nil {
		return err
	}
	return s.mark(ctx, a, Ready)
}

// A DamagedError names a segment that has a shard missing or altered.
type DamagedError struct {
	Segment *Segment
	Err     error
}

func (e *DamagedError) Error() string { return "the search index is damaged: " + e.Err.Error() }

// Blame turns the error of a lost shard into a *DamagedError, and returns any other as it is.
func (s *Segment) Blame(err error) error {
	if pack.Lost(err) {
		return &DamagedError{s, err}
	}
	return err
}

// Merge writes the segment, given for each of its packs the segment to take the entries from.
// It goes through the keys in ranges, so it holds only a few shards at a time.
func (s *Segment) Merge(ctx context.Context, a pack.Archive, sources map[[32]byte]*Segment) error {
	// from has the number here of each pack that a segment gives, by its number there.
	from := map[*Segment]map[uint32]uint32{}
	var entries, finest uint64
	for n, sum := range s.Packs {
		old := sources[sum]
		if from[old] == nil {
			from[old] = map[uint32]uint32{}
		}
		from[old][uint32(slices.Index(old.Packs, sum))] = uint32(n)
		entries += old.entries / uint64(len(old.Packs))
		finest = max(finest, old.bits)
	}
	if err := s.begin(ctx, a, entries); err != nil {
		return err
	}
	rangeBits := min(finest, s.bits)
	if err := parallel.Try(requestsAtOnce, make([]struct{}, 1<<rangeBits), func(i int, _ *struct{}) error {
		least := Key(i) << (64 - rangeBits)
		most := least | ^Key(0)>>rangeBits
		var lists [][]Entry
		for old, numbers := range from {
			for n := old.shardOf(least); n <= old.shardOf(most); n++ {
				list, _, err := old.readShard(ctx, a, n)
				if err != nil {
					return old.Blame(err)
				}
				lists = append(lists, renumber(list, numbers))
			}
		}
		return s.writeShards(ctx, a, s.shardOf(least), 1<<(s.bits-rangeBits), 1, lists)
	}); err != nil {
		return err
	}
	return s.mark(ctx, a, Ready)
}

// renumber gives entries the numbers that their packs have in another segment, and drops those that have none.
func renumber(entries []Entry, numbers map[uint32]uint32) []Entry {
	kept := entries[:0]
	for _, e := range entries {
		if number, covered := numbers[e.Pack]; covered {
			kept = append(kept, Entry{e.Key, Place{number, e.Block}})
		}
	}
	return kept
}

// Mergeable returns segments that are due to be merged, if any.
func (v *View) Mergeable() []*Segment {
	tiers := map[int][]*Segment{}
	for _, s := range v.Segments[Ready] {
		tier := 0
		for size := len(s.Packs); size >= fanIn; size /= fanIn {
			tier++
		}
		tiers[tier] = append(tiers[tier], s)
		if len(tiers[tier]) == fanIn && len(s.Packs) < fullPacks {
			return tiers[tier]
		}
	}
	return nil
}
