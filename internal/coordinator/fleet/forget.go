package fleet

import (
	"context"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
)

// Forget deletes the past enrolments and changes of a subject that is being erased. One that is still enrolled would only be checked again.
func (s *Service) Forget(ctx context.Context, tx *catalog.Tx, tenant, subject string) error {
	if catalog.CheckName("", subject) != nil {
		return nil //nolint:nilerr // no server ever had that name
	}
	if _, enrolled := servers.Read(tx, scoped(tenant, subject)); enrolled {
		return api.Refuse(api.CodeConflict, "that subject is a watched server: remove it with 'regioncheck fleet remove' first")
	}
	servers.Delete(tx, scoped(tenant, subject)) // With an erasure, this makes the ledger forget that there was such a key.
	if err := tx.ForgetChanges(tenant, api.ChangeServer, subject); err != nil {
		return err
	}
	return formerServers.Each(ctx, s.Catalog, scoped(tenant, ""), scoped(tenant, ledger.LastKey), func(id string, former *server) {
		if former.Name == subject {
			formerServers.Delete(tx, id)
		}
	})
}
