package backup

import (
	"context"
	"errors"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
)

var errAnotherList = errors.New("the list of erasures is of another ledger than the backup")

// reapply makes the removals and lasting changes that the backup lacks, and counts them.
func (r *restorer) reapply(noted *store.Note, restored *Restored) error {
	if noted == nil {
		return nil
	}
	owed, err := r.store.Owed(noted)
	if errors.Is(err, store.ErrOtherLedger) {
		return errAnotherList
	} else if err != nil {
		return err
	}
	for i := range owed.Removals {
		if !owed.Removals[i].Expiry() {
			restored.Erasures++
		}
	}
	for _, l := range owed.Lasting {
		if len(l.Writes) > 0 {
			restored.Changes++
		}
	}
	unchecked, err := r.store.Lacks(entry.List{Removals: noted.Unchecked})
	if err != nil {
		return err
	}
	restored.Unchecked = unchecked.Len()
	return r.store.Repay(owed, func(txn entry.Txn) error {
		_, err := (&Content{r}).Txn(context.Background(), txn)
		return err
	})
}
