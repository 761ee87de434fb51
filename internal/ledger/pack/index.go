package pack

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/wire"
)

// An index maps 28 bits of a hash to the blocks that may hold what was hashed. It is a sorted
// list of those bits with a block's number below them, cut into pages by the hash, and stored
// as differences. A lookup reads one page, and a needless block about once in a thousand times.
type index []uint64

const (
	hashBits = 28
	// pageEntries is how many verdicts there are to a page.
	pageEntries = 4096
)

func shorten(sum [32]byte) uint64 { return binary.BigEndian.Uint64(sum[:]) >> (64 - hashBits) }

func idHash(id wire.ChallengeID) uint64 { return shorten(sha256.Sum256(id[:])) }

func subjectHash(tenant, subject string) uint64 {
	return shorten(entry.SubjectHash(tenant, subject))
}

func pageOf(hash uint64, pages int) int { return int(hash * uint64(pages) >> hashBits) }

func (x index) pages(count int) [][]byte {
	slices.Sort(x)
	pages, last := make([][]byte, count), make([]uint64, count)
	for _, e := range slices.Compact(x) {
		hash := e >> 32
		p := pageOf(hash, count)
		pages[p], last[p] = codec.AppendUvarints(pages[p], hash-last[p], uint64(uint32(e))), hash
	}
	return pages
}

// indexes are those of the blocks that have been added.
type indexes struct{ ids, subjects index }

func (x *indexes) add(block int, verdicts []Verdict) {
	for _, v := range verdicts {
		x.ids = append(x.ids, idHash(v.ID)<<32|uint64(block))
		x.subjects = append(x.subjects, subjectHash(v.Tenant, v.Subject)<<32|uint64(block))
	}
}

func (x *indexes) join(other indexes) {
	x.ids, x.subjects = append(x.ids, other.ids...), append(x.subjects, other.subjects...)
}

// pages returns those of the ids, and then as many of the subjects.
func (x *indexes) pages() [][]byte {
	count := len(x.ids)/pageEntries + 1
	return append(x.ids.pages(count), x.subjects.pages(count)...)
}

// has is for an index that is sorted.
func (x index) has(e uint64) bool {
	_, found := slices.BinarySearch(x, e)
	return found
}

func decodePage(page []byte, blocks int) (entries index, _ error) {
	for hash := uint64(0); len(page) > 0; {
		step, n := binary.Uvarint(page)
		block, m := binary.Uvarint(page[max(n, 0):])
		if hash += step; n <= 0 || m <= 0 || block >= uint64(blocks) || hash>>hashBits != 0 {
			return nil, ErrAltered
		}
		page, entries = page[n+m:], append(entries, hash<<32|block)
	}
	return entries, nil
}

// lookUp returns, in order, the blocks that a page gives for the hashes that are wanted.
func lookUp(page []byte, wanted func(hash uint64) bool, blocks int) (found []int, _ error) {
	entries, err := decodePage(page, blocks)
	for _, e := range entries {
		if wanted(e >> 32) {
			found = append(found, int(uint32(e)))
		}
	}
	return found, err
}
