package entry

import "regioncheck/internal/protocol/tree"

// A ProofQuery asks about a tenant's Merkle tree. It leaves zero what it does not ask for.
type ProofQuery struct {
	Tenant string
	// Frontier asks for the tree that ends with the verdict of that sequence number.
	Frontier uint64
	// Size is that of the tree which the proofs lead to.
	Size uint64
	// Old asks for the proof that the tree begins with the one of that size.
	Old uint64
	// Seqs asks for these verdicts' inclusion proofs.
	Seqs []uint64
}

// Proofs answer a ProofQuery.
type Proofs struct {
	Frontier    tree.Frontier
	Consistency []tree.Hash
	// Inclusions are for the first of the verdicts: at least one, and as many as were quick to find.
	Inclusions []tree.Inclusion
}
