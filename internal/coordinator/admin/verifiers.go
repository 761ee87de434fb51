package admin

import (
	"cmp"
	"context"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/pki/identity"
)

func describeListing(id string, listing *catalog.Listing) api.ListingRecord {
	return api.ListingRecord{ID: id, Listing: listing.Listing, CreatedAt: listing.Created, RevokedAt: listing.Revoked}
}

func (s *service) listings(r *web.Request) (any, error) {
	snapshot, err := s.Catalog.Sync(r.Context())
	if err != nil {
		return nil, err
	}
	var listings []api.ListingRecord
	for id, listing := range catalog.Listings.All(snapshot, "") {
		listings = append(listings, describeListing(id, listing))
	}
	return listings, nil
}

func (s *service) drain(r *web.Request) (any, error) {
	impact, err := s.impactOf(r)
	if err != nil {
		return nil, err
	}
	if len(impact.Unsurrounded) > 0 && !forced(r) {
		return nil, refuseImpact(impact)
	}
	return impact, s.setDraining(r.Context(), impact.Nodes, true)
}

func (s *service) undrain(r *web.Request) (any, error) {
	snapshot, err := s.Catalog.Sync(r.Context())
	if err != nil {
		return nil, err
	}
	names, err := namedNodes(r, snapshot)
	if err != nil {
		return nil, err
	}
	return names, s.setDraining(r.Context(), names, false)
}

func (s *service) setDraining(ctx context.Context, names []string, draining bool) error {
	return s.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		for _, name := range names {
			verifier, ok := catalog.Verifiers.Read(tx, name)
			if !ok {
				return api.Refuse(api.CodeBadRequest, "%s is not a verifier", name)
			}
			if verifier.Draining == draining {
				continue
			}
			verifier.Draining = draining
			catalog.Verifiers.Put(tx, name, verifier)
			node, _ := enrol.Nodes.Read(tx, name)
			node.DrainedAt = now()
			enrol.Nodes.Put(tx, name, node)
		}
		return nil
	})
}

// resurvey puts a verifier back on probation, which is the only way out of being set aside.
func (s *service) resurvey(r *web.Request) (any, error) {
	name := r.PathValue("name")
	return done{}, s.Catalog.Update(r.Context(), func(tx *catalog.Tx) error {
		verifier, ok := catalog.Verifiers.Read(tx, name)
		if !ok {
			return api.Refuse(api.CodeNotFound, "there is no verifier %.80q", name)
		}
		if verifier.Standing == catalog.Active {
			return api.Refuse(api.CodeConflict, "%s is not set aside", name)
		}
		verifier.Standing, verifier.Note = catalog.Probation, ""
		catalog.Verifiers.Put(tx, name, verifier)
		return nil
	})
}

// revokeVerifier also works on one that has been retired, whose listings are all that is left.
func (s *service) revokeVerifier(r *web.Request) (any, error) {
	name := r.PathValue("name")
	var revoked []api.ListingRecord
	err := s.Catalog.Update(r.Context(), func(tx *catalog.Tx) error {
		revoked = nil
		for id, found := range catalog.Listings.All(tx.Snapshot(), "") {
			if found.Verifier == name {
				listing, _ := catalog.Listings.Read(tx, id)
				listing.Revoked = cmp.Or(listing.Revoked, now())
				catalog.Listings.Put(tx, id, listing)
				revoked = append(revoked, describeListing(id, &listing))
			}
		}
		if revoked == nil {
			return api.Refuse(api.CodeNotFound, "there has been no verifier %.80q", name)
		}
		if node, _ := enrol.Read(tx, name); node.Role() == identity.Verifier {
			return s.Registry.Remove(tx, node)
		}
		return nil
	})
	return revoked, err
}
