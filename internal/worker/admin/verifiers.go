package admin

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/web"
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
	if forced(r) && !r.Allows(api.ScopeAdmin) {
		return nil, api.Refuse(api.CodeForbidden, "only an admin key can force a drain")
	}
	return r.Change(func(tx *catalog.Tx) (any, error) {
		takeTurn(tx)
		view, impact, err := s.impactOfNamed(r)
		if err != nil {
			return nil, err
		}
		if !forced(r) {
			if err := cmp.Or(checkShares(r, view, impact), s.checkCoverage(r.Context(), view, impact)); err != nil {
				return nil, err
			}
		}
		return impact, setDraining(tx, impact.Nodes, true)
	})
}

// checkShares refuses a drain that costs a region much of its area, unless the caller has weighed the shares itself,
// and has missed no other drain.
func checkShares(r *web.Request, v *view, impact api.Impact) error {
	without, weighed := r.URL.Query()["weighed_without"]
	if !weighed && len(impact.Drops) > 0 {
		return refuseImpact(impact)
	} else if !weighed {
		return nil
	}
	known := slices.Concat(strings.Split(without[0], ","), impact.Nodes)
	for _, verifier := range v.Verifiers {
		if verifier.Draining && !slices.Contains(known, verifier.Name) {
			return api.Refuse(api.CodeConflict, "%s was drained meanwhile, so nothing was changed: try again", verifier.Name)
		}
	}
	return nil
}

func (s *service) undrain(r *web.Request) (any, error) {
	return r.Change(func(tx *catalog.Tx) (any, error) {
		names, err := namedNodes(r, tx.Snapshot())
		if err != nil {
			return nil, err
		}
		return names, setDraining(tx, names, false)
	})
}

func setDraining(tx *catalog.Tx, names []string, draining bool) error {
	for _, name := range names {
		verifier, ok := catalog.Verifiers.Read(tx, name)
		if !ok {
			return api.Refuse(api.CodeBadRequest, "%s is not a verifier", name)
		}
		if verifier.Draining == draining {
			continue
		}
		verifier.Draining = draining
		tx.Describe("drained or undrained the verifiers %s", strings.Join(names, ", "))
		catalog.Verifiers.Put(tx, name, verifier)
		node, _ := enrol.Nodes.Read(tx, name)
		node.DrainedAt = tx.Now()
		enrol.Nodes.Put(tx, name, node)
	}
	return nil
}

// resurvey puts a verifier back on probation, which is the only way out of being set aside.
func (s *service) resurvey(r *web.Request) (any, error) {
	name := r.PathValue("name")
	return r.Change(func(tx *catalog.Tx) (any, error) {
		verifier, ok := catalog.Verifiers.Read(tx, name)
		if !ok {
			return nil, api.Refuse(api.CodeNotFound, "there is no verifier %.80q", name)
		}
		if verifier.Standing == catalog.Active {
			return nil, api.Refuse(api.CodeConflict, "%s is not set aside", name)
		}
		verifier.Standing, verifier.Note = catalog.Probation, ""
		catalog.ForgetDisputes(tx, name) // The operator has moved the machine, so its earlier round trips say nothing.
		tx.Describe("put the verifier %s back on probation", name)
		catalog.Verifiers.Put(tx, name, verifier)
		return done{}, nil
	})
}

func (s *service) revokeVerifier(r *web.Request) (any, error) {
	return r.Change(func(tx *catalog.Tx) (any, error) {
		listings, err := s.Registry.RevokeVerifier(tx, r.PathValue("name"))
		var revoked []api.ListingRecord
		for _, id := range slices.Sorted(maps.Keys(listings)) {
			revoked = append(revoked, describeListing(id, new(listings[id])))
		}
		return revoked, err
	})
}
