package watch

import (
	"context"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

// Erased returns the name of the server that an erasure is of, if a recovery has brought its enrolments back. It returns
// none for a server that has been enrolled again since the erasure.
func (s *Service) Erased(ctx context.Context, tx *catalog.Tx, erasure *ledger.Removal) (name string, _ error) {
	var since bool
	look := func(_ string, each *server) {
		if each.Name != "" && entry.SubjectHash(erasure.Tenant, each.Name) == erasure.Subject {
			name, since = each.Name, since || each.SinceMs > erasure.AtMs
		}
	}
	for id, each := range servers.All(tx.Snapshot(), scoped(erasure.Tenant, "")) {
		look(id, each)
	}
	if err := formerServers.Each(ctx, s.Catalog, scoped(erasure.Tenant, ""), scoped(erasure.Tenant, ledger.LastKey), look); err != nil || since {
		return "", err
	}
	return name, nil
}
