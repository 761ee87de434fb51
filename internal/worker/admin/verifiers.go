package admin

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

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
	lease, err := leaseOf(r)
	if err != nil {
		return nil, err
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
		return impact, enrol.Drain(tx, impact.Nodes, lease)
	})
}

// leaseOf returns how long a drain is to last, or 0 if it has no end.
func leaseOf(r *web.Request) (time.Duration, error) {
	seconds, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("lease_seconds"), "0"), 10, 31)
	if err != nil {
		return 0, api.Refuse(api.CodeBadRequest, "lease_seconds must be a whole number from 0 to %d", math.MaxInt32)
	}
	return time.Duration(seconds) * time.Second, nil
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
		return names, enrol.Undrain(tx, names, r.URL.Query().Get("only_leases") == "true")
	})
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
