package verdict

import (
	"regioncheck/api"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/protocol/tree"
)

// Checkpoint returns the signed end of a tenant's log, with the tree that ends there.
func Checkpoint(tenant string, head ledger.Head, end tree.Frontier, keys *keyring.Ring) (*api.Checkpoint, error) {
	signed, err := Head(tenant, head, keys)
	if err != nil {
		return nil, err
	}
	_, signer := keys.Signer()
	c := tree.Checkpoint{Origin: tree.Origin(keys.Cluster(), tenant), Head: end.Head()}
	note, verifierKey, err := c.Sign(signer)
	return &api.Checkpoint{Size: c.Size, Root: c.Root, Note: note, VerifierKey: verifierKey, Head: *signed}, err
}
