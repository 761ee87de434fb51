package backup

import (
	"context"
	"errors"
	"slices"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
)

// reapplyBatch keeps a Txn far below its limit.
const reapplyBatch = 1000

// reapply makes the removals that the backup lacks, and counts the erasures among them.
func (r *restorer) reapply(noted *store.Note) (erasures int, err error) {
	if noted == nil {
		return 0, nil
	}
	own, err := r.store.Note()
	if err != nil {
		return 0, err
	} else if own.Founding != noted.Founding {
		return 0, errors.New("the list of erasures is of another ledger than the backup")
	}
	for batch := range slices.Chunk(own.Lacks(noted), reapplyBatch) {
		var txn entry.Txn
		for _, removal := range batch {
			head, err := r.store.Head(removal.Tenant)
			if !removal.Expiry() {
				erasures++
			} else if removal.UpTo > head.Seq { // The chain goes on from the backup's end.
				removal.UpTo, removal.Chain = head.Seq, head.Chain
			}
			kv, failure := removal.KV()
			if txn.Put, err = append(txn.Put, kv), errors.Join(err, failure); err != nil {
				return 0, err
			}
		}
		if _, err := (&Content{r}).Txn(context.Background(), txn); err != nil {
			return 0, err
		}
	}
	return erasures, nil
}
