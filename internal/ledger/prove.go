package ledger

import (
	"context"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

type (
	// A ProofQuery asks about a tenant's Merkle tree.
	ProofQuery = entry.ProofQuery
	// Proofs answer a ProofQuery.
	Proofs = entry.Proofs
)

// Prove is a linearizable read of a tenant's Merkle tree. Its one definite error is tree.ErrUnprovable.
func (c *Client) Prove(ctx context.Context, q ProofQuery) (Proofs, error) {
	reply, err := c.call(ctx, rpc.KindProve, rpc.EncodeProofQuery(q))
	if err != nil {
		return Proofs{}, err
	}
	return rpc.DecodeProofs(reply)
}
