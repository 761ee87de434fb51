package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger"
)

// partEvery spaces the parts of a change, so that most verdicts find the ledger free.
const partEvery = 20 * time.Millisecond

// Tx is one attempt at a change. It does not see its own writes.
type Tx struct {
	ctx      context.Context
	catalog  *Catalog
	snapshot *Snapshot
	guards   []ledger.Cond
	parts    []ledger.Txn
	cut      bool
	decisive *int   // the part after which the rest is sure to be saved, if that is not the last
	atLast   func() // adds to the last part, just before that is saved
	resumed  bool
	admitted bool
	scale    int // of the allowance
	by       api.Actor
	noted    []noted
	toList   toList
	err      error
}

// Snapshot is what the change starts from. Only entries taken with Read are guarded.
func (tx *Tx) Snapshot() *Snapshot { return tx.snapshot }

// Now is the catalog's.
func (tx *Tx) Now() time.Time { return tx.catalog.Now() }

// Cut ends a part of a change that would hold up the saving of verdicts if it were one entry of
// the log. Parts are saved in order and may be the last, so each must leave the catalog sound.
func (tx *Tx) Cut() { tx.cut = true }

// Decide says that once the current part is saved, the rest will be, if need be by another coordinator.
func (tx *Tx) Decide() {
	tx.part()
	tx.decisive = new(len(tx.parts) - 1)
}

// Exempt keeps quotas and allowances from refusing the change.
func (tx *Tx) Exempt() { tx.admitted = true }

// Resumed reports whether an earlier attempt saved some of its parts.
func (tx *Tx) Resumed() bool { return tx.resumed }

// Resume says that the change is the rest of one whose first parts are saved. No quota or allowance refuses it again.
func (tx *Tx) Resume() { tx.resumed, tx.admitted = true, true }

// Writes reports whether the change has put or deleted anything.
func (tx *Tx) Writes() bool { return len(tx.parts) > 0 }

func (tx *Tx) part() *ledger.Txn {
	if len(tx.parts) == 0 || tx.cut {
		tx.parts, tx.cut = append(tx.parts, ledger.Txn{}), false
	}
	return &tx.parts[len(tx.parts)-1]
}

// Update runs change against the current catalog and saves what it put and deleted, all or
// nothing unless it is Cut. If an entry that it read through tx changes first, it runs again.
// On success the snapshot shows the result.
func (c *Catalog) Update(ctx context.Context, change func(tx *Tx) error) error {
	return c.UpdateFor(ctx, "", change)
}

// UpdateFor is Update at the expense of a tenant's allowance. The empty tenant has no limit.
func (c *Catalog) UpdateFor(ctx context.Context, tenant string, change func(tx *Tx) error) error {
	for resumed := false; ; {
		snapshot, err := c.Sync(ctx)
		if err != nil {
			return err
		}
		tx := &Tx{ctx: ctx, catalog: c, snapshot: snapshot, resumed: resumed, toList: toList{rules: map[string]runner{}}}
		// What a change made of a failed read means nothing.
		if err := change(tx); tx.err != nil {
			return tx.err
		} else if err != nil || !tx.Writes() {
			return err
		}
		if err := cmp.Or(tx.checkQuotas(), tx.recordLasting(), tx.recordChanges()); err != nil {
			return err
		}
		err = tx.save(tenant)
		if resumed = tx.resumed; errors.Is(err, ledger.ErrConflict) {
			continue
		}
		if err == nil {
			_, err = c.Sync(ctx)
		}
		return err
	}
}

func (tx *Tx) save(tenant string) error {
	allowance := tx.catalog.allowance(tenant)
	allowance.scale = max(1, tx.scale)
	if err := allowance.check(tx.parts); err != nil && !tx.admitted {
		return err
	}
	// A long change may read one entry for each of its items, and every part carries all the guards.
	slices.SortFunc(tx.guards, func(a, b ledger.Cond) int { return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Rev, b.Rev)) })
	tx.guards = slices.Compact(tx.guards)
	var next time.Time
	for i := range tx.parts {
		if err := sleep.Until(tx.ctx, next); err != nil {
			return fmt.Errorf("change the catalog: %w", err)
		}
		next = time.Now().Add(partEvery)
		if i == len(tx.parts)-1 && tx.atLast != nil {
			tx.atLast()
		}
		part := tx.parts[i]
		part.If = tx.guards
		allowance.spend(part)
		rev, err := tx.catalog.store.Txn(tx.ctx, part)
		if err != nil {
			return fmt.Errorf("change the catalog: %w", err)
		}
		if tx.resumed = true; len(tx.parts) > 1 {
			tx.moveGuards(part, rev)
		}
	}
	return nil
}

// moveGuards makes the following parts depend on what one has written.
func (tx *Tx) moveGuards(part ledger.Txn, rev uint64) {
	for i, guard := range tx.guards {
		if slices.Contains(part.Delete, guard.Key) {
			tx.guards[i].Rev = 0
		} else if slices.ContainsFunc(part.Put, func(kv ledger.KV) bool { return kv.Key == guard.Key }) {
			tx.guards[i].Rev = rev
		}
	}
}
