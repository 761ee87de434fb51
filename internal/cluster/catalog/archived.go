package catalog

import (
	"context"

	"regioncheck/internal/ledger"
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
