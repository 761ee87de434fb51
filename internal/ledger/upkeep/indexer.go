package upkeep

import (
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

// An indexer keeps the search index, while the replica leads. Its state is the store.Indexer that run owns.
type indexer struct {
	*host
	purger   *store.Purger
	scrubber *Scrubber
}

func (x *indexer) run() {
	indexer := store.Indexer{Purger: x.purger, Commit: x.commitOwn, Leading: func() error {
		if !x.ledger.Status().Leader {
			return errFollows
		}
		return nil
	}}
	ctx := pack.WithEffort(x.ctx, func() float64 { return indexEffort })
	x.chores.repeat(indexChore, func() error {
		for {
			more, err := indexer.Step(ctx)
			if errors.Is(err, errFollows) {
				return nil
			}
			if x.scrubber.NoteLoss(err); !more || err != nil {
				return err
			}
		}
	})
}

// commitOwn makes a change to the catalog that is tried again, here or by the next leader, if it fails.
func (x *indexer) commitOwn(txn entry.Txn) error {
	if err := x.ledger.Commit(txn); err != nil {
		return fmt.Errorf("%w: %w", store.ErrBehind, err)
	}
	return nil
}
