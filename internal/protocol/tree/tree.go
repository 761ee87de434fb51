// Package tree is the Merkle tree of a tenant's log, as in RFC 6962, and its signed checkpoints.
//
// A verdict's index counts the verdicts before it. Unlike its sequence number, it never jumps.
package tree

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// MaxSize bounds a tree. Package tlog loops for ever on sizes near 2^63.
const MaxSize = 1 << 53

// leafVersion is the first byte of a leaf.
const leafVersion = 1

// Hash is that of a leaf or a subtree. In JSON it is base64.
type Hash = tlog.Hash

// A Leaf is a verdict's place in the log. The chain's hash covers the verdict's time and body, so
// a leaf outlives the body, and a verdict's token states all of it.
type Leaf struct {
	Seq   uint64
	Chain [32]byte
}

// Hash returns the leaf's hash.
func (l Leaf) Hash() Hash {
	data := append(make([]byte, 0, 1+8+len(l.Chain)), leafVersion)
	return tlog.RecordHash(append(binary.BigEndian.AppendUint64(data, l.Seq), l.Chain[:]...))
}

// A Frontier is all that it takes to extend a tree: the hashes of its whole subtrees, from the
// left. There is one for each bit of Size. The zero value is the empty tree.
type Frontier struct {
	Size   uint64 `json:"size"`
	Hashes []Hash `json:"hashes"`
}

// Valid reports whether it has as many hashes as its size needs.
func (f Frontier) Valid() bool { return f.Size < MaxSize && len(f.Hashes) == bits.OnesCount64(f.Size) }

// Clone returns a frontier that can be extended without changing f.
func (f Frontier) Clone() Frontier { return Frontier{f.Size, slices.Clone(f.Hashes)} }

// Add adds a leaf's hash. If made is not nil, it is told of each subtree that this completes, the leaf first.
func (f *Frontier) Add(hash Hash, made func(level int, hash Hash)) {
	for level := 0; ; level++ {
		if made != nil {
			made(level, hash)
		}
		if f.Size>>level&1 == 0 {
			break
		}
		last := len(f.Hashes) - 1
		hash, f.Hashes = tlog.NodeHash(f.Hashes[last], hash), f.Hashes[:last]
	}
	f.Size, f.Hashes = f.Size+1, append(f.Hashes, hash)
}

// subtree returns the hash of the nth subtree of a level, if that is one of the frontier's.
func (f Frontier) subtree(level int, n uint64) (Hash, bool) {
	if n&1 != 0 || n+1 != f.Size>>level {
		return Hash{}, false
	}
	return f.Hashes[bits.OnesCount64(n)], true
}

// Head returns the tree's size and hash.
func (f Frontier) Head() Head {
	// It asks for the frontier's subtrees, in order, and so cannot fail.
	root, _ := tlog.TreeHash(int64(f.Size), tlog.HashReaderFunc(func([]int64) ([]Hash, error) { return f.Hashes, nil }))
	return Head{f.Size, root}
}

// A Head is a tree's size and hash.
type Head struct {
	Size uint64
	Root Hash
}

// Includes reports whether the proof puts the leaf at that index of the tree.
func (h Head) Includes(leaf Leaf, index uint64, proof []Hash) bool {
	return index < h.Size && h.Size <= MaxSize && tlog.CheckRecord(proof, int64(h.Size), h.Root, int64(index), leaf.Hash()) == nil
}

// Extends reports whether the proof shows that the tree begins with the old one.
func (h Head) Extends(old Head, proof []Hash) bool {
	if old.Size == 0 {
		return old == Frontier{}.Head()
	}
	return old.Size <= h.Size && h.Size <= MaxSize && tlog.CheckTree(proof, int64(h.Size), h.Root, int64(old.Size), old.Root) == nil
}

// ErrUnprovable means that the log lacks what a proof was asked for: it has not come so far, or no longer goes so far back.
var ErrUnprovable = errors.New("the log has no such verdict or size")
