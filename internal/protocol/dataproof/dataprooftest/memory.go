// Package dataprooftest holds made-up data in memory, for tests and for the lab's provers.
package dataprooftest

import (
	"math/rand/v2"
	"slices"

	"regioncheck/internal/protocol/dataproof"
)

// Memory is a prover.Data with its whole tree at hand. It is safe for concurrent use.
type Memory struct {
	dataproof.Commitment
	blocks []dataproof.Block
	levels [][]dataproof.Hash
}

// New returns so many random blocks, which are the same for the same seed.
func New(seed byte, blocks int) *Memory {
	m := &Memory{blocks: make([]dataproof.Block, blocks)}
	random, level := rand.NewChaCha8([32]byte{seed}), make([]dataproof.Hash, blocks)
	for i := range m.blocks {
		_, _ = random.Read(m.blocks[i][:]) // never fails
		level[i] = dataproof.Leaf(&m.blocks[i])
	}
	for ; len(level) > 1; level = dataproof.Fold(level) {
		m.levels = append(m.levels, slices.Clone(level))
	}
	m.Commitment = dataproof.Commitment{Root: level[0], Blocks: uint64(blocks)}
	return m
}

// Read copies the blocks with those numbers.
func (m *Memory) Read(numbers []uint64, into []dataproof.Block) error {
	for i, number := range numbers {
		into[i] = m.blocks[number]
	}
	return nil
}

// AppendOpening appends a block and its path.
func (m *Memory) AppendOpening(b []byte, number uint64) ([]byte, error) {
	b = append(b, m.blocks[number][:]...)
	for height, position := range m.Siblings(number) {
		b = append(b, m.levels[height][position][:]...)
	}
	return b, nil
}
