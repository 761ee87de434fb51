package api

import "golang.org/x/mod/sumdb/tlog"

// MaxInclusions is the most verdicts that one request may ask proofs for.
const MaxInclusions = 500

// Checkpoint is the signed Merkle tree of a tenant's log, as in RFC 6962.
type Checkpoint struct {
	// Size counts the log's verdicts, from its first. It differs from Head.Seq once that has jumped.
	Size uint64    `json:"size"`
	Root tlog.Hash `json:"root"`
	// Note is the checkpoint as a signed note, in the form of c2sp.org/tlog-checkpoint.
	Note string `json:"note"`
	// VerifierKey is the signing key in the form that tools for signed notes take.
	VerifierKey string `json:"verifier_key"`
	// Head is of the tree's last verdict.
	Head Head `json:"head"`
}

// Frontier is what it takes to extend a tree: the hashes of its whole subtrees, from the left.
type Frontier struct {
	Size   uint64      `json:"size"`
	Hashes []tlog.Hash `json:"hashes"`
}

// Inclusion proves that a verdict is in the tree of some size.
type Inclusion struct {
	// Index counts the verdicts before it.
	Index uint64 `json:"index"`
	// PreviousChain is the chain's hash before it, in hexadecimal. With that, its record gives its leaf.
	PreviousChain string      `json:"previous_chain"`
	Hashes        []tlog.Hash `json:"hashes"`
}

// Consistency proves that the tree of one size begins with the tree of an old size.
type Consistency struct {
	Old    uint64      `json:"old"`
	Size   uint64      `json:"size"`
	Hashes []tlog.Hash `json:"hashes"`
}
