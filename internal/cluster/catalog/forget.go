package catalog

import (
	"cmp"
	"context"

	"regioncheck/api"
	"regioncheck/internal/ledger"
)

var changesByServer = changes.IndexedBy(func(change *api.Change) string {
	if change.Kind != api.ChangeServer {
		return ""
	}
	return change.Name
})

// ChangeCount is how many changes of a tenant's have been recorded.
func (s *Snapshot) ChangeCount(tenant string) uint64 {
	count, _ := changeCounts.Get(s, tenant+"/")
	return *cmp.Or(count, new(uint64))
}

// IndexChanges does the work of ForgetChanges that grows with a tenant's history. If it fails, the next call goes on from there.
func (c *Catalog) IndexChanges(ctx context.Context, tenant string) error {
	return changesByServer.Extend(ctx, c, tenant, tenant+"/"+ledger.LastKey)
}

// ForgetChanges takes a server's name and values out of the record of its changes. Each keeps its number, time and maker.
func (tx *Tx) ForgetChanges(tenant, server string) error {
	_, err := changesByServer.Erase(tx, tenant, server, func(change *api.Change) api.Change {
		change.Name, change.Before, change.After = "", nil, nil
		return *change
	})
	return err
}
