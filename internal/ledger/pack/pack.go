// Package pack is the format of verdicts that are no longer recent: a file of compressed blocks,
// with an index by challenge and one by subject. internal/ledger/README.md has the layout.
//
// A pack is named by a hash of what it holds, and all that is read is checked against that name. So
// a pack may come from a peer or an object store, and replicas that pack the same verdicts agree on it.
package pack

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"slices"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/wire"
)

// A pack ends with its directory's length (4) and checksum (4), and magic.
const (
	magic        = "rcpack\x00\x02" // the last byte is the format's version
	magicV1      = "rcpack\x00\x01"
	trailerBytes = 8 + len(magic)
	// maxPart is more than any block, page or directory takes.
	maxPart = 64 << 20
)

// ErrAltered means that a pack does not hold what its name stands for.
var ErrAltered = errors.New("it is damaged or altered")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Span describes consecutive verdicts of one tenant.
type Span struct {
	Tenant          string
	First, Last     uint64
	LeastMs, MostMs int64
}

func (s *Span) extend(by Span) {
	s.Last, s.LeastMs, s.MostMs = by.Last, min(s.LeastMs, by.LeastMs), max(s.MostMs, by.MostMs)
}

func appendSpan(b []byte, s Span) []byte {
	return codec.AppendUvarints(codec.AppendBytes(b, s.Tenant), s.First, s.Last, uint64(s.LeastMs), uint64(s.MostMs))
}

func readSpan(r *codec.Reader) Span {
	return Span{Tenant: string(r.Bytes()), First: r.Uvarint(), Last: r.Uvarint(), LeastMs: int64(r.Uvarint()), MostMs: int64(r.Uvarint())}
}

// Info is what must be kept of a pack to tell whether it is worth reading, and to check it.
type Info struct {
	Sum [32]byte
	// Bytes is its size when it was made.
	Bytes uint64
	// Spans has one for each tenant. If Member is set they are its whole group's, in the order of their names.
	Spans  []Span
	Member *Member
	// The challenges were issued between these times.
	FirstIssuedMs, LastIssuedMs uint64
}

func issued(id wire.ChallengeID) uint64 { return uint64(id.IssuedMs()) }

// Name is that of the pack's file, and of its object in an archive.
func (info *Info) Name() string { return hex.EncodeToString(info.Sum[:]) + ".pack" }

// MayHold reports whether the pack could have the challenge's verdict.
func (info *Info) MayHold(id wire.ChallengeID) bool {
	return info.FirstIssuedMs <= issued(id) && issued(id) <= info.LastIssuedMs
}

// AppendInfos appends an encoding of a list of packs. A member has no spans of its own, and the first of a group has the group's.
func AppendInfos(b []byte, packs []Info) []byte {
	var previous Info
	return codec.AppendList(b, packs, func(b []byte, info Info) []byte {
		spans := info.Spans
		if sameGroup(&previous, &info) {
			spans = nil
		}
		previous = info
		b = codec.AppendUvarints(append(b, info.Sum[:]...), info.Bytes, info.FirstIssuedMs, info.LastIssuedMs)
		if m := info.Member; m != nil {
			b = codec.AppendUvarints(b, 0, uint64(m.History), m.Verdicts, uint64(m.LeastMs), uint64(m.MostMs), m.numbers)
		}
		return codec.AppendList(b, spans, appendSpan)
	})
}

// ReadInfos reads what AppendInfos wrote.
func ReadInfos(r *codec.Reader) []Info {
	names := map[string]string{} // so that each is in memory once
	spans := func() []Span {
		return slices.Clone(codec.List(r, func() Span { // A clone has no room to spare.
			s := readSpan(r)
			if name, known := names[s.Tenant]; known {
				s.Tenant = name
			} else {
				names[s.Tenant] = s.Tenant
			}
			return s
		}))
	}
	var shared []Span
	return codec.List(r, func() (info Info) {
		r.Fill(info.Sum[:])
		info.Bytes, info.FirstIssuedMs, info.LastIssuedMs = r.Uvarint(), r.Uvarint(), r.Uvarint()
		info.Spans = spans()
		if len(info.Spans) > 0 {
			return info
		}
		info.Member = &Member{entry.History(r.Uvarint()), r.Uvarint(), int64(r.Uvarint()), int64(r.Uvarint()), r.Uvarint()}
		if begun := spans(); len(begun) > 0 {
			shared = begun
		}
		r.Require(len(shared) > 0)
		info.Spans = shared
		return info
	})
}

// A Block is the least that can be read of a pack.
type Block struct {
	Span
	count int
	// The chain's hashes before its first verdict and after its last. The others are computed.
	before, chain [32]byte
	// names is the hash of the ids and subjects, which the chain does not cover. It may cover commitments too: see owner.go.
	names [32]byte
}

// A part is where a block or a page of an index is.
type part struct {
	offset, size uint64
	sum          uint32
}

// A directory lists a pack's parts: the blocks, the pages of ids, as many pages of subjects, and the trees.
type directory struct {
	blocks []Block
	// idPages has the hash of each, so that nobody can hide a verdict from a lookup.
	idPages [][32]byte
	trees   []treeSum
	parts   []part
}

// content encodes what does not depend on how the pack is compressed. Its hash names the pack.
func (d *directory) content() []byte {
	b := codec.AppendList(nil, d.blocks, func(b []byte, block Block) []byte {
		b = binary.AppendUvarint(appendSpan(b, block.Span), uint64(block.count))
		return append(append(append(b, block.before[:]...), block.chain[:]...), block.names[:]...)
	})
	b = codec.AppendList(b, d.idPages, func(b []byte, sum [32]byte) []byte { return append(b, sum[:]...) })
	return codec.AppendList(b, d.trees, appendTreeSum)
}

func (d *directory) encode() []byte {
	return codec.AppendList(codec.AppendBytes(nil, d.content()), d.parts, func(b []byte, p part) []byte {
		return codec.AppendUvarints(b, p.size, uint64(p.sum))
	})
}

func (d *directory) partCount() int { return len(d.blocks) + 2*len(d.idPages) + len(d.trees) }

func appendTrailer(dir []byte, magic string) []byte {
	return append(binary.BigEndian.AppendUint64(dir, uint64(len(dir))<<32|uint64(crc32.Checksum(dir, castagnoli))), magic...)
}

// decodeDirectory also reads a head, which has no list of parts.
func decodeDirectory(b []byte, sum [32]byte, head bool) (d directory, err error) {
	r := codec.NewReader(b)
	content := r.Bytes()
	if sha256.Sum256(content) != sum {
		return d, ErrAltered
	}
	var offset uint64
	if !head {
		d.parts = codec.List(&r, func() part {
			p := part{offset: offset, size: r.Uvarint(), sum: uint32(r.Uvarint())}
			offset += p.size
			r.Require(p.size <= maxPart)
			return p
		})
	}
	c := codec.NewReader(content)
	d.blocks = codec.List(&c, func() Block {
		block := Block{Span: readSpan(&c), count: int(c.Uvarint())}
		c.Fill(block.before[:])
		c.Fill(block.chain[:])
		c.Fill(block.names[:])
		return block
	})
	d.idPages = codec.List(&c, func() (sum [32]byte) {
		c.Fill(sum[:])
		return sum
	})
	d.trees = codec.List(&c, func() treeSum { return readTreeSum(&c) })
	if r.Close() != nil || c.Close() != nil || !head && len(d.parts) != d.partCount() {
		return d, ErrAltered
	}
	return d, nil
}
