package catalog

import (
	"context"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

// An archiving Store is a running ledger, and not a backup that is being read.
type archiving interface{ AwaitArchive(context.Context) error }

var _ archiving = (*ledger.Client)(nil)

// AwaitArchive is the ledger client's.
func (c *Catalog) AwaitArchive(ctx context.Context) error {
	if store, running := c.store.(archiving); running {
		return store.AwaitArchive(ctx)
	}
	return nil
}

// OnAMinority reports whether a restored ledger has yet to be copied by enough replicas, so that its changes may be on one disk.
// If it reports false, a majority has every change that was made before the call.
func (c *Catalog) OnAMinority(ctx context.Context) (bool, error) {
	rows, err := c.store.Scan(ctx, ledger.Range{From: entry.SpreadingKey, To: entry.SpreadingKey + "\x00"})
	return len(rows.Entries) > 0, err
}
