package entry

import "regioncheck/internal/protocol/tree"

// A Checkpoint is the end of a tenant's chain, and the Merkle tree that ends there.
type Checkpoint struct {
	Head Head
	Tree tree.Head
}

// A ProofQuery asks about a tenant's tree of some size.
type ProofQuery struct {
	Tenant string
	// Size may be 0 for an inclusion proof, which is then in the tree that ends with its verdict.
	Size uint64
	// Old, if not 0, asks for the proof that the tree begins with the one of that size.
	Old uint64
	// Seqs asks for these verdicts' inclusion proofs.
	Seqs []uint64
}

// Proofs answer a ProofQuery.
type Proofs struct {
	Consistency []tree.Hash
	// Inclusions are for the first of the verdicts: at least one, and as many as were quick to find.
	Inclusions []tree.Inclusion
}
