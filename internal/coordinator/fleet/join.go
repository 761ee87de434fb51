package fleet

import (
	"context"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/gather"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
)

// A change costs time for every server that the tenant has, so agents that join together share one.
const (
	joinPace  = 200 * time.Millisecond
	joinBatch = 500
	joinWait  = 8 * time.Second
)

var errBadToken = api.Refuse(api.CodeUnauthorized, "the join token is unknown, revoked, expired, used up or another tenant's")

func tokenIDOf(join *api.FleetJoin) string {
	return scoped(join.Tenant, catalog.HashSecret(strings.TrimSpace(join.Token)))
}

func (s *Service) postJoin(r *web.Request) (any, error) {
	var join api.FleetJoin
	if err := r.Decode(&join, api.MaxCheckBytes); err != nil {
		return nil, err
	}
	if join.Key == "" {
		return nil, api.Refuse(api.CodeBadKey, "key is missing")
	}
	// Strangers are turned away before they can queue.
	if _, known, err := tokens.Find(r.Context(), s.Catalog, tokenIDOf(&join)); err != nil {
		return nil, err
	} else if !known {
		return nil, errBadToken
	}
	return s.joins.Do(r.Context(), &join)
}

// joinAll answers each join as if it came alone.
func (s *Service) joinAll(joins []*api.FleetJoin) []gather.Result[api.Server] {
	ctx, cancel := context.WithTimeout(context.Background(), joinWait)
	defer cancel()
	results, byTenant := make([]gather.Result[api.Server], len(joins)), map[string][]int{}
	for i, join := range joins {
		byTenant[join.Tenant] = append(byTenant[join.Tenant], i)
	}
	for tenant, places := range byTenant {
		err := s.change(ctx, tenant, func(c *change) error {
			d := newDoor(c)
			for _, i := range places {
				results[i].Value, results[i].Err = d.admit(joins[i])
			}
			for id, token := range d.used {
				tokens.Put(c.Tx, id, token)
			}
			return nil
		})
		for _, i := range places {
			if err != nil {
				results[i].Err = err
			}
		}
	}
	return results
}

// door admits joins to a change. It refuses by itself any that would spoil the change for the rest.
type door struct {
	*change
	keys map[string]bool
	used map[string]api.FleetToken
}

func newDoor(c *change) *door {
	d := &door{change: c, keys: make(map[string]bool, len(c.all)), used: map[string]api.FleetToken{}}
	for _, s := range c.all {
		d.keys[s.Key] = true
	}
	return d
}

func (d *door) admit(join *api.FleetJoin) (none api.Server, err error) {
	id := tokenIDOf(join)
	token, known := d.used[id]
	if !known {
		token, known = tokens.Read(d.Tx, id)
	}
	wanted, old := api.Server{Name: join.Name, Key: join.Key}, d.all[join.Name]
	switch {
	case known && old != nil && old.Key == join.Key:
		return old.Server, nil
	case !known || !works(&token, d.nowMs):
		return none, errBadToken
	case old != nil && old.Key != "":
		return none, api.Refuse(api.CodeConflict, "the server %s has another key: if it was rebuilt, remove it first", old.Name)
	case d.keys[join.Key]:
		return none, api.Refuse(api.CodeConflict, "another server has the same key: if this one was cloned, delete its key file")
	case old != nil && token.Placement != nil && (token.Placement.Site != old.Site || token.Placement.Region != old.Region):
		return none, api.Refuse(api.CodeForbidden, "the server %s is listed at another site than the join token's", old.Name)
	case old != nil:
		wanted.Placement = old.Placement
	case token.Placement == nil:
		return none, api.Refuse(api.CodeForbidden, "the join token admits only listed servers, and %.80q is not one", join.Name)
	case len(d.all) >= api.MaxServers:
		return none, api.Refuse(api.CodeTooLarge, "a tenant can have %d servers", api.MaxServers)
	default:
		wanted.Placement = *token.Placement
	}
	if _, err := d.put(wanted); err != nil {
		return none, err
	}
	token.UsesLeft--
	d.used[id], d.keys[join.Key] = token, true
	return d.all[join.Name].Server, nil
}
