package replica

import (
	"fmt"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

func (e *engine) txn(_ *call, request []byte) ([]byte, error) {
	// What cannot be applied must never reach the log.
	txn, _, err := entry.DecodeTxn(request)
	if err != nil {
		return nil, err
	}
	list, err := txn.List()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", entry.ErrInvalid, err)
	}
	if txn.Writes(entry.VersionKey) || txn.Writes(entry.GivenUpKey) {
		return nil, fmt.Errorf("%w: only the ledger writes the cluster version and the list of coordinators", entry.ErrInvalid)
	}
	outcome, err := e.proposeCovering(request, list.Removals)
	if err != nil {
		return nil, err
	}
	if txn.AwaitsList() { // or a restore could undo an erasure or a revocation that had been answered
		if err := e.upkeep.Tombstones.Record(); err != nil {
			return nil, fmt.Errorf("%w: note the erasures: %w", rpc.ErrElsewhere, err)
		}
	}
	return rpc.EncodeNumber(outcome.Rev), outcome.Err
}

func (e *engine) changes(c *call, request []byte) ([]byte, error) {
	q, err := rpc.DecodeChangesRequest(request)
	if err != nil {
		return nil, entry.ErrInvalid
	}
	var page entry.Changes
	var more bool
	err = e.poll(c, changesLane, q.Wait, e.store.NextChange, func() (_ bool, err error) {
		page, more, err = e.store.Changes(q.After, q.Skip)
		return page.Rev != q.After, e.failed(err)
	})
	return rpc.EncodeChanges(page, more), err
}

func (e *engine) scan(c *call, request []byte) ([]byte, error) {
	r, err := rpc.DecodeRange(request)
	if err != nil {
		return nil, entry.ErrInvalid
	}
	if err := e.linearize(); err != nil {
		return nil, err
	}
	if err := c.holdPage(scanLane); err != nil {
		return nil, err
	}
	page, err := e.store.Scan(r)
	return rpc.EncodeRows(page), e.failed(err)
}
