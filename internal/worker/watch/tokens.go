package watch

import (
	"cmp"
	"path"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
)

// tokens are kept by tenant and the hash of their secret.
var tokens = catalog.NewKind[api.FleetToken]("fleettoken").WithQuota(catalog.Quota{What: "join tokens", Each: 1000, All: 20_000}).ListedAs(listRevokedTokens).
	Audited(api.ChangeJoinToken, func(id string, token *api.FleetToken) catalog.Shown {
		return catalog.Shown{Tenant: path.Dir(id), Name: token.ID, Value: token}
	})

// tokenExpiry takes an expired token's uses, so that no clock can bring it back.
var tokenExpiry = catalog.Expiry[api.FleetToken]{
	Kind: tokens,
	At: func(token *api.FleetToken) time.Time {
		if token.UsesLeft == 0 {
			return time.Time{}
		}
		return token.ExpiresAt
	},
	Mark: func(token *api.FleetToken) { token.UsesLeft = 0 },
}

const tokenPrefix = "rcf"

// works is false after a recovery, which may have lost some of the token's uses.
func (s *Service) works(snapshot *catalog.Snapshot, id string, token *api.FleetToken) bool {
	return token.UsesLeft > 0 && s.Ledger.NowMs() < token.ExpiresAt.UnixMilli() && !s.Catalog.RecoveredSince(tokens.RevisionOf(snapshot, id))
}

func (s *Service) postToken(r *web.Request) (any, error) {
	var wanted api.NewFleetToken
	if err := r.Decode(&wanted, api.MaxCheckBytes); err != nil {
		return nil, err
	}
	life := cmp.Or(wanted.LifeSeconds, int(api.DefaultFleetTokenLife.Seconds()))
	if wanted.Uses < 1 || wanted.Uses > api.MaxServers || life < 1 || life > int(api.MaxFleetTokenLife.Seconds()) {
		return nil, api.Refuse(api.CodeBadRequest, "a token has 1 to %d uses, and a life of at most %v", api.MaxServers, api.MaxFleetTokenLife)
	}
	secret := catalog.NewSecret(tokenPrefix)
	hash := catalog.HashSecret(secret)
	token := api.FleetToken{
		ID: hash[:catalog.IDDigits], Placement: wanted.Placement, UsesLeft: wanted.Uses, ExpiresAt: instant(s.Ledger.NowMs() + 1000*int64(life)),
	}
	return r.Change(func(tx *catalog.Tx) (any, error) {
		for id, old := range tokens.All(tx.Snapshot(), scoped(r.Tenant, "")) {
			if !s.works(tx.Snapshot(), id, old) {
				tokens.Delete(tx, id)
			}
		}
		if token.Placement != nil {
			if isLong(token.Placement.Labels) {
				return nil, api.Refuse(api.CodeBadRequest, "a token can give %d labels: enrol a server with more from a file", api.FewLabels)
			}
			if err := cmp.Or(checkPlacement(tx, r.Tenant, token.Placement), checkTokenLabels(tx.Snapshot(), r.Tenant, token.Placement.Labels)); err != nil {
				return nil, err
			}
		}
		tokens.Put(tx, scoped(r.Tenant, hash), token)
		created := token
		created.Secret = secret
		return created, nil
	})
}

func (s *Service) getTokens(r *web.Request) (any, error) {
	snapshot, err := s.Catalog.Sync(r.Context())
	if err != nil {
		return nil, err
	}
	var working []*api.FleetToken
	for id, token := range tokens.All(snapshot, scoped(r.Tenant, "")) {
		if s.works(snapshot, id, token) {
			working = append(working, token)
		}
	}
	return working, nil
}

func (s *Service) deleteToken(r *web.Request) (any, error) {
	return r.Change(func(tx *catalog.Tx) (any, error) {
		for id, token := range tokens.All(tx.Snapshot(), scoped(r.Tenant, "")) {
			if token.ID == r.PathValue("id") {
				tokens.Delete(tx, id)
				return token, nil
			}
		}
		return nil, api.Refuse(api.CodeNotFound, "there is no join token %.80q", r.PathValue("id"))
	})
}
