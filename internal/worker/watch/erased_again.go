package watch

import (
	"cmp"
	"context"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/worker/removal"
)

func (s *server) keySince() removal.Moment {
	return removal.Moment{In: s.KeyHistory, AtMs: s.keySinceMs()}
}

const errRemovedFirst = catalog.UnfinishedError("the server is being removed first")

// Erased returns the name of the server that an erasure is of, if a recovery has brought its enrolments back. It returns
// none for a server that has been enrolled again since the erasure. One that is still enrolled is only removed this time,
// because the recovery may have left its removal out.
func (s *Service) Erased(ctx context.Context, tx *catalog.Tx, erasure *ledger.Removal) (name string, _ error) {
	var since bool
	look := func(_ string, each *server) {
		if each.Name != "" && entry.SubjectHash(erasure.Tenant, each.Name) == erasure.Subject {
			name, since = each.Name, since || !removal.Takes(tx.Snapshot(), erasure, each.keySince())
		}
	}
	for id, each := range servers.All(tx.Snapshot(), scoped(erasure.Tenant, "")) {
		look(id, each)
	}
	if err := s.index(ctx, erasure.Tenant); err != nil {
		return "", err
	}
	if err := formerByName.Each(ctx, s.Catalog, erasure.Tenant, erasure.Subject, look); err != nil || since {
		return "", err
	}
	if _, enrolled := servers.Get(tx.Snapshot(), scoped(erasure.Tenant, name)); !enrolled {
		return name, nil
	}
	c, err := s.newChange(ctx, tx, erasure.Tenant)
	if err != nil {
		return "", err
	}
	c.set(name, nil)
	return "", cmp.Or[error](c.finish(), errRemovedFirst)
}
