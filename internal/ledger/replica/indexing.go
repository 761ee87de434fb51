package replica

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

// indexEffort is the part of a core that reading one pack for the index takes. It gives way to all other work.
const indexEffort = 0.5

// errFollows ends the indexer's step in a replica that has no such duty.
var errFollows = errors.New("this replica does not lead")

// indexLoop keeps the search index, while the replica leads.
func (e *engine) indexLoop() {
	indexer := store.Indexer{Purger: e.purger, Commit: e.commitOwn, Leading: func() error {
		if !e.currentStatus().Leader {
			return errFollows
		}
		return nil
	}}
	ctx := pack.WithEffort(e.ctx, func() float64 { return indexEffort })
	e.repeat(indexChore, func() error {
		for {
			more, err := indexer.Step(ctx)
			if errors.Is(err, errFollows) {
				return nil
			}
			if e.noteLoss(err); !more || err != nil {
				return err
			}
		}
	})
}

// commitOwn makes a change to the catalog that is tried again, here or by the next leader, if it fails.
func (e *engine) commitOwn(txn entry.Txn) error {
	var id entry.TxnID
	rand.Read(id[:])
	if outcome, err := e.propose(entry.KindTxn, txn.Append(nil, id)); cmp.Or(err, outcome.Err) != nil {
		return fmt.Errorf("%w: %w", store.ErrBehind, cmp.Or(err, outcome.Err))
	}
	return nil
}

func (e *engine) unindexedPacks() int {
	if !e.currentStatus().Leader {
		return 0
	}
	return e.store.Unindexed()
}
