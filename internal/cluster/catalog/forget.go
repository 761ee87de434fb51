package catalog

import (
	"regioncheck/api"
	"regioncheck/internal/ledger"
)

// ForgetChanges takes a thing's name and values out of the record of its changes. Each keeps its number, time and maker.
func (tx *Tx) ForgetChanges(tenant string, kind api.ChangeKind, name string) error {
	return changes.Each(tx.ctx, tx.catalog, tenant+"/", tenant+"/"+ledger.LastKey, func(id string, change *api.Change) {
		if change.Kind == kind && change.Name == name {
			change.Name, change.Before, change.After = "", nil, nil
			changes.Put(tx, id, *change)
		}
	})
}
