package cluster

// This file does what an operator does through the admin API.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/client/operator"
	"regioncheck/internal/base/parallel"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// joinsAtOnce bounds the invitations or joins that one lab has open.
const joinsAtOnce = 32

// SetUp waits for the coordinators, adds tenants and the world's regions, and invites the verifiers. It returns an
// API key with every scope for each tenant, and a join token for each verifier.
func (c *Cluster) SetUp(ctx context.Context, in *Installation, tenants, regions []string, listings []Listing) (keys, tokens map[string]string, err error) {
	if err := c.Await(ctx, func(ctx context.Context) error { return in.serving(ctx, 0) }); err != nil {
		return nil, nil, fmt.Errorf("waiting for the coordinators: %w", err)
	}
	admin, err := in.Client(in.AdminKey)
	if err != nil {
		return nil, nil, err
	}
	defer admin.Close()
	var steps errgroup.Group
	steps.Go(func() (err error) { keys, err = addTenants(ctx, operator.For(admin), tenants); return err })
	steps.Go(func() (err error) {
		tokens, err = invite(ctx, operator.For(admin), c.config.Layout, listings)
		return err
	})
	for _, id := range regions {
		steps.Go(func() error { return addRegion(ctx, admin, id) })
	}
	err = steps.Wait()
	return keys, tokens, err
}

func addTenants(ctx context.Context, admin *operator.Client, tenants []string) (map[string]string, error) {
	const atOnce = 8
	var mu sync.Mutex
	keys := map[string]string{}
	err := parallel.Try(atOnce, tenants, func(i int, _ *string) error {
		tenant := tenants[i]
		if _, err := admin.PutTenant(ctx, tenant, api.TenantSettings{}); err != nil {
			return fmt.Errorf("adding the tenant %s: %w", tenant, err)
		}
		scopes := []api.Scope{api.ScopeCheck, api.ScopeAudit, api.ScopeRegions, api.ScopeFleet}
		key, err := admin.CreateAPIKey(ctx, api.NewAPIKey{Tenant: tenant, Scopes: scopes, Label: "lab"})
		if err != nil {
			return fmt.Errorf("making a key for %s: %w", tenant, err)
		}
		mu.Lock()
		defer mu.Unlock()
		keys[tenant] = key.Secret
		return nil
	})
	return keys, err
}

// NewKeyClient returns a client with a new API key of a tenant, which is held to any regions. The caller must close it.
func (in *Installation) NewKeyClient(ctx context.Context, tenant string, scopes []api.Scope, regions ...string) (*client.Client, error) {
	admin, err := in.Client(in.AdminKey)
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	key, err := operator.For(admin).CreateAPIKey(ctx, api.NewAPIKey{Tenant: tenant, Scopes: scopes, Regions: regions, Label: "lab"})
	if err != nil {
		return nil, err
	}
	return in.Client(key.Secret)
}

func addRegion(ctx context.Context, admin *client.Client, id string) error {
	geoJSON, err := world.GeoJSON(id)
	if err == nil {
		_, err = admin.PutRegion(ctx, id, geoJSON, api.RegionOptions{})
	}
	if err != nil {
		return fmt.Errorf("uploading the region %s: %w", id, err)
	}
	return nil
}

func invite(ctx context.Context, admin *operator.Client, layout Layout, listings []Listing) (map[string]string, error) {
	var mu sync.Mutex
	tokens := map[string]string{}
	var invitations errgroup.Group
	invitations.SetLimit(joinsAtOnce)
	for _, listing := range listings {
		invitations.Go(func() error {
			n, _ := layout.Find(listing.ID)
			token, err := admin.Invite(ctx, api.Invitation{Node: n.spec(listing)})
			if err != nil {
				return fmt.Errorf("inviting %s: %w", n.Name, err)
			}
			mu.Lock()
			defer mu.Unlock()
			tokens[n.Name] = token.Token
			return nil
		})
	}
	return tokens, invitations.Wait()
}

// Join enrols the verifiers here, and starts them.
func (c *Cluster) Join(ctx context.Context, in *Installation, tokens map[string]string) error {
	if err := c.Enrol(ctx, in, tokens); err != nil {
		return err
	}
	return c.each(scenario.Verifier, (*member).start)
}

// Enrol trades the tokens of the verifiers here for their credentials, unless they have some.
func (c *Cluster) Enrol(ctx context.Context, in *Installation, tokens map[string]string) error {
	if err := (Files{"ca.pem": in.CA}).Write(c.config.Dir); err != nil {
		return err
	}
	how := []string{"--token-file", "-", "--url", strings.Join(in.URLs, ","), "--ca", filepath.Join(c.config.Dir, "ca.pem")}
	var joins errgroup.Group
	joins.SetLimit(joinsAtOnce)
	for _, m := range c.members {
		if _, missing := os.Stat(m.credentialsDir()); m.Role == scenario.Verifier && missing != nil {
			joins.Go(func() error {
				args := append([]string{"join", m.credentialsDir()}, how...)
				if _, err := runProgram(ctx, c.config.Program, []byte(tokens[m.Name]), args...); err != nil {
					return fmt.Errorf("joining %s: %w", m.Name, err)
				}
				return nil
			})
		}
	}
	return joins.Wait()
}

// AwaitServing waits until every coordinator is ready and hears every verifier.
func (c *Cluster) AwaitServing(ctx context.Context, in *Installation) error {
	verifiers := len(c.config.Layout.Of(scenario.Verifier))
	return c.Await(ctx, func(ctx context.Context) error { return in.serving(ctx, verifiers) })
}

// serving is nil if every coordinator answers and, if there should be any verifiers, is ready and hears them.
func (in *Installation) serving(ctx context.Context, verifiers int) error {
	for _, url := range in.URLs {
		status, err := in.status(ctx, url)
		if err != nil {
			return err
		}
		up := 0
		for _, v := range status.Verifiers {
			if v.Up {
				up++
			}
		}
		if up < verifiers || verifiers > 0 && !status.Ready {
			return fmt.Errorf("%s hears %d of %d verifiers, and says that ready is %t", status.Coordinator, up, verifiers, status.Ready)
		}
	}
	return nil
}

// Leader names the replica that leads the ledger.
func (in *Installation) Leader(ctx context.Context) (string, error) {
	status, err := in.status(ctx)
	for _, r := range status.Replicas {
		if r.Leader {
			return r.Name, nil
		}
	}
	return "", errors.Join(errors.New("no replica is known to lead"), err)
}

// status asks one of those coordinators, or any.
func (in *Installation) status(ctx context.Context, urls ...string) (api.Status, error) {
	admin, err := in.Client(in.AdminKey, urls...)
	if err != nil {
		return api.Status{}, err
	}
	defer admin.Close()
	return operator.For(admin).Status(ctx)
}
