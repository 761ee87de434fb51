package fleet

import (
	"context"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
)

// Forget deletes the past enrolments and changes of a subject that is being erased. One that is still enrolled would only be checked again.
// The change names the subject only if it was a server, whose name is in the log already.
func (s *Service) Forget(ctx context.Context, tx *catalog.Tx, tenant, subject string) error {
	fleets.Read(tx, tenant)
	if _, enrolled := servers.Get(tx.Snapshot(), scoped(tenant, subject)); enrolled {
		return api.Refuse(api.CodeConflict, "that subject is a watched server: remove it with 'regioncheck fleet remove' first")
	}
	var found bool
	err := formerServers.Each(ctx, s.Catalog, scoped(tenant, ""), scoped(tenant, ledger.LastKey), func(id string, former *server) {
		if former.Name == subject {
			formerServers.Delete(tx, id)
			found = true
		}
	})
	if err != nil || !found {
		return err
	}
	servers.Delete(tx, scoped(tenant, subject)) // With an erasure, this makes the ledger forget that there was such a key.
	return tx.ForgetChanges(tenant, api.ChangeServer, subject)
}
