package search

import (
	"cmp"
	"context"
	"errors"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

// A State is how far a segment has come. Each has a marker, which is an object, and the latest that is there counts.
type State int

const (
	// Begun is marked before the first shard is written, so that a short listing finds every segment that may have one.
	Begun State = iota
	// Ready is marked after the last.
	Ready
	// Retired lets any replica delete the segment.
	Retired
)

const markerPrefix = "search-"

var markerSuffixes = []string{Begun: ".begun", Ready: ".ready", Retired: ".retired"}

// A Description is what a segment's first marker holds.
type Description struct {
	// History is that of the ledger that made it.
	History entry.History
	// It has never had an entry that is removed by an erasure up to the one revision, or by an expiry up to the other.
	ErasedRev, ExpiredRev uint64
	// Packs has the sums of those that it covers.
	Packs [][32]byte
}

// A Segment is the index of some packs. Once it is ready, only Forget changes its shards.
type Segment struct {
	// ID is random.
	ID string
	// Description is empty if it cannot be verified, and the segment is then never ready.
	Description
	// bits is how many of a key's first bits give its shard.
	bits uint64
	// entries is about how many it has.
	entries uint64
	secret  *Secret
}

func (s *Segment) markerName(state State) string { return markerPrefix + s.ID + markerSuffixes[state] }

func (s *Segment) mark(ctx context.Context, a pack.Archive, state State) error {
	var content []byte
	if state == Begun {
		content = codec.AppendUvarints(nil, s.bits, s.entries, uint64(s.History), s.ErasedRev, s.ExpiredRev)
		content = codec.AppendList(content, s.Packs, func(b []byte, sum [32]byte) []byte { return append(b, sum[:]...) })
	}
	return s.put(ctx, a, s.markerName(state), content)
}

func (s *Segment) put(ctx context.Context, a pack.Archive, name string, content []byte) error {
	return pack.PutObject(ctx, a, name, s.secret.seal(name, content))
}

func (s *Segment) readDescription(ctx context.Context, a pack.Archive) error {
	content, err := pack.ReadObject(ctx, a, s.markerName(Begun))
	if err == nil {
		content, err = s.secret.open(s.markerName(Begun), content)
	}
	if pack.Lost(err) {
		return nil
	} else if err != nil {
		return err
	}
	r := codec.NewReader(content)
	s.bits = r.Uvarint()
	s.entries = r.Uvarint()
	s.Description = Description{History: entry.History(r.Uvarint()), ErasedRev: r.Uvarint(), ExpiredRev: r.Uvarint()}
	s.Packs = codec.List(&r, func() (sum [32]byte) {
		r.Fill(sum[:])
		return sum
	})
	return r.Close()
}

// Retire takes the segment out of use for good.
func (s *Segment) Retire(ctx context.Context, a pack.Archive) error { return s.mark(ctx, a, Retired) }

// Tombstone is the one that Delete leaves.
func (s *Segment) Tombstone() pack.Tombstone { return pack.TombstoneFor(s.shardPrefix()) }

// Delete deletes every version of a retired segment's shards, and only then its markers. It leaves a tombstone.
func (s *Segment) Delete(ctx context.Context, a pack.Archive) error {
	if err := s.Tombstone().Put(ctx, a); err != nil {
		return err
	}
	if err := pack.DiscardAll(ctx, a, s.shardPrefix()); err != nil {
		return err
	}
	for _, state := range []State{Ready, Begun, Retired} {
		if err := a.Delete(ctx, s.markerName(state)); err != nil {
			return err
		}
	}
	if err := pack.DiscardAll(ctx, a, markerPrefix+s.ID+"."); !errors.Is(err, pack.ErrKept) { // A marker names nobody.
		return err
	}
	return nil
}

// DeleteAll deletes as many as it can of some retired segments.
func DeleteAll(ctx context.Context, a pack.Archive, retired []*Segment) error {
	const segmentsAtOnce = 4
	failures := make([]error, len(retired))
	parallel.AtMost(segmentsAtOnce, retired, func(i int, s **Segment) { failures[i] = (*s).Delete(ctx, a) })
	return cmp.Or(failures...)
}
