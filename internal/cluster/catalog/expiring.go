package catalog

import (
	"context"
	"slices"
	"time"

	"regioncheck/internal/base/sleep"
)

// A secret that is refused only by its date would work again if the clocks went back. So its end is also written down.

const (
	expireEvery   = time.Second
	expireTimeout = 10 * time.Second
	expireAtOnce  = 500
)

// An Expiry ends the entries of a kind whose time has come.
type Expiry[T any] struct {
	Kind Kind[T]
	// At returns when an entry expires, or zero if it never does or has been ended.
	At func(*T) time.Time
	// Mark ends an entry that is to stay. If it is nil, the entry is deleted.
	Mark func(*T)
}

// Keep does that until ctx ends.
func (e Expiry[T]) Keep(ctx context.Context, c *Catalog) {
	for sleep.For(ctx, expireEvery) == nil {
		if len(e.due(c.Snapshot(), c.Now())) == 0 {
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, expireTimeout)
		_ = c.Update(attempt, e.end) // It is tried again, and the secret is refused by its date meanwhile.
		cancel()
	}
}

func (e Expiry[T]) end(tx *Tx) error {
	for _, id := range e.due(tx.snapshot, tx.Now()) {
		value, _ := e.Kind.Read(tx, id)
		if e.Mark == nil {
			e.Kind.Unlisted().Delete(tx, id)
			continue
		}
		e.Mark(&value)
		e.Kind.Unlisted().Put(tx, id, value)
	}
	return nil
}

// due returns some that have expired by the ledger's clock and by this machine's, since one clock ends nothing for good.
func (e Expiry[T]) due(s *Snapshot, ledgerNow time.Time) (ids []string) {
	now := slices.MinFunc([]time.Time{ledgerNow, time.Now()}, time.Time.Compare)
	for id, value := range e.Kind.All(s, "") {
		if at := e.At(value); !at.IsZero() && !now.Before(at) {
			ids = append(ids, id)
		}
	}
	return ids[:min(len(ids), expireAtOnce)]
}
