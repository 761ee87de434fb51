package backup

import (
	"context"
	"errors"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
)

var errAnotherList = errors.New("the list of erasures is of another ledger than the backup")

// reapply makes the removals and lasting changes that the backup lacks, and counts them.
func (r *restorer) reapply(ctx context.Context, to Target, restored *Restored) error {
	noted := to.Removals
	if noted == nil {
		return nil
	}
	missing, err := r.store.Missing(noted)
	if errors.Is(err, store.ErrOtherLedger) {
		return errAnotherList
	} else if err != nil {
		return err
	}
	for i := range missing.Removals {
		if !missing.Removals[i].Expiry() {
			restored.Erasures++
		}
	}
	for _, l := range missing.Lasting {
		if len(l.Writes) > 0 {
			restored.Changes++
		}
	}
	unchecked, err := r.store.Lacks(entry.List{Removals: noted.Unchecked})
	if err != nil {
		return err
	}
	restored.Unchecked = unchecked.Len()
	if len(missing.Removals) > 0 && to.BeforeRemovals != nil {
		to.BeforeRemovals(ctx, &Content{r})
	}
	return r.store.Reapply(missing, func(txn entry.Txn) error {
		_, err := (&Content{r}).Txn(ctx, txn)
		return err
	})
}
