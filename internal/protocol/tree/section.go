package tree

import (
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"regioncheck/internal/base/codec"
)

// A tile is the subtree of 256 leaves. Hashes from its level up are kept, which takes a quarter of
// a byte for each verdict. Lower ones are computed from the leaves.
const (
	tileLevel = 8
	tileSize  = 1 << tileLevel
)

// State is where a tenant's tree ends. The zero value is the empty tree.
type State struct {
	Frontier
	Last Leaf
	// jumps has each leaf whose sequence number is not one more than the last.
	jumps []jump
}

type jump struct{ index, seq uint64 }

// Clone returns a state that can be extended without changing s.
func (s State) Clone() State { return State{s.Frontier.Clone(), s.Last, slices.Clip(s.jumps)} }

// lastJump returns the last jump that passes, or else the start of the log.
func (s State) lastJump(passes func(jump) bool) jump {
	for _, j := range slices.Backward(s.jumps) {
		if passes(j) {
			return j
		}
	}
	return jump{0, 1}
}

func (s State) seqAt(index uint64) uint64 {
	j := s.lastJump(func(j jump) bool { return j.index <= index })
	return j.seq + index - j.index
}

// IndexOf returns the index of the verdict with that sequence number.
func (s State) IndexOf(seq uint64) (index uint64, found bool) {
	j := s.lastJump(func(j jump) bool { return j.seq <= seq })
	index = j.index + seq - j.seq
	return index, index < s.Size && s.seqAt(index) == seq
}

// Append appends the state's encoding.
func (s State) Append(b []byte) []byte {
	b = AppendHashes(append(codec.AppendUvarints(b, s.Size, s.Last.Seq), s.Last.Chain[:]...), s.Hashes)
	return codec.AppendList(b, s.jumps, func(b []byte, j jump) []byte { return codec.AppendUvarints(b, j.index, j.seq) })
}

// ReadState reads what Append wrote.
func ReadState(r *codec.Reader) (s State) {
	s.Size, s.Last.Seq = r.Uvarint(), r.Uvarint()
	r.Fill(s.Last.Chain[:])
	s.Hashes = ReadHashes(r)
	s.jumps = codec.List(r, func() jump { return jump{r.Uvarint(), r.Uvarint()} })
	r.Require(s.Valid())
	return s
}

// AppendHashes appends a list of hashes.
func AppendHashes(b []byte, hashes []Hash) []byte {
	return codec.AppendList(b, hashes, func(b []byte, h Hash) []byte { return append(b, h[:]...) })
}

// ReadHashes reads what AppendHashes wrote.
func ReadHashes(r *codec.Reader) []Hash {
	return codec.List(r, func() (h Hash) {
		r.Fill(h[:])
		return h
	})
}

// A Section is what is kept of the tree for a run of verdicts. A proof for one of them needs nothing
// of the sections before, which can so be deleted.
type Section struct {
	Start, End State
	// kept has the subtrees from a tile up whose last leaf is in the section, in the order of tlog.StoredHashIndex.
	kept []Hash
}

// NewSection returns an empty section that follows a state.
func NewSection(start State) *Section { return &Section{Start: start, End: start.Clone()} }

// Add adds the log's next verdict.
func (s *Section) Add(leaf Leaf) {
	if leaf.Seq != s.End.Last.Seq+1 {
		s.End.jumps = append(s.End.jumps, jump{s.End.Size, leaf.Seq})
	}
	s.End.Last = leaf
	s.End.Add(leaf.Hash(), func(level int, hash Hash) {
		if level >= tileLevel {
			s.kept = append(s.kept, hash)
		}
	})
}

// keptBefore counts the hashes that are kept for so many leaves.
func keptBefore(size uint64) int64 { return tlog.StoredHashCount(int64(size >> tileLevel)) }

// From returns the part of the section after a state, which must not be before its start. The two
// share memory, so only one may be extended.
func (s *Section) From(start State) *Section {
	if start.Size >= s.End.Size {
		return NewSection(start)
	}
	return &Section{start, s.End.Clone(), s.kept[keptBefore(start.Size)-keptBefore(s.Start.Size):]}
}

func (s *Section) holds(index uint64) bool { return s.Start.Size <= index && index < s.End.Size }

const sectionVersion = 1

// Encode returns the section as a pack holds it.
func (s *Section) Encode() []byte {
	return AppendHashes(s.End.Append(s.Start.Append([]byte{sectionVersion})), s.kept)
}

// DecodeSection reads what Encode wrote.
func DecodeSection(b []byte) (*Section, error) {
	r := codec.NewReader(b)
	r.Require(r.Uvarint() == sectionVersion)
	s := &Section{ReadState(&r), ReadState(&r), ReadHashes(&r)}
	r.Require(int64(len(s.kept)) == keptBefore(s.End.Size)-keptBefore(s.Start.Size))
	return s, r.Close()
}
