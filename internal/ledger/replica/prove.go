package replica

import (
	"errors"
	"fmt"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/store"
)

func (e *engine) prove(c *call, request []byte) ([]byte, error) {
	q, err := rpc.DecodeProofQuery(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", entry.ErrInvalid, err)
	}
	if err = e.linearize(); err == nil {
		err = c.holdPage(lane{tenant: q.Tenant})
	}
	if err != nil {
		return nil, err
	}
	c.throttled = lane{tenant: q.Tenant}
	proofs, err := e.readsFor(c, q.Tenant).Prove(q)
	if e.upkeep.Scrubber.NoteLoss(err); errors.Is(err, store.ErrTreeBehind) {
		err = fmt.Errorf("%w: %w", rpc.ErrElsewhere, err)
	}
	return rpc.EncodeProofs(proofs), err
}
