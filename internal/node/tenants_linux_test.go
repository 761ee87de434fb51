package node_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/protocol/record"
)

func TestAPIKeysAreScopedAndRevocable(t *testing.T) {
	simtest.Test(t, testAPIKeysAreScopedAndRevocable)
}

func testAPIKeysAreScopedAndRevocable(t *testing.T) {
	c := start(t, 1, 1, 4)

	c.refused(1, "no other", "api-keys", "create", "--tenant", tenant, "--scope", "admin")
	c.refused(1, "no other", "api-keys", "create", "--scope", "check")
	c.refused(1, "no tenant", "api-keys", "create", "--tenant", "nobody", "--scope", "check")
	c.refused(1, "letters, digits", "tenants", "add", "a/b")
	c.refused(1, "no tenant", "tenants", "set", "nobody", "--retention-days", "30")
	c.refused(1, "already a tenant "+tenant, "tenants", "add", strings.ToUpper(tenant))

	monitor := c.must("api-keys", "create", "--scope", "monitor")
	c.await("status", "--api-key", monitor)
	for _, key := range []string{monitor, c.tenantKey} {
		for _, command := range []string{
			"tenants add x", "api-keys list", "api-keys create --scope admin", "keys stage sealing", "verifiers drain v1 --force",
			"verifiers revoke v1", "replica add l9 --address 127.0.0.1:1",
		} {
			c.refused(1, "forbidden", append(strings.Fields(command), "--api-key", key)...)
		}
	}
	c.refused(1, "forbidden", "status", "--api-key", c.tenantKey)
	c.refused(1, "forbidden", "region", "list", "--api-key", monitor, "--tenant", tenant)

	require.NotContains(t, c.must("api-keys", "list", "--json"), c.tenantKey)
	c.must("api-keys", "revoke", catalog.HashSecret(c.tenantKey)[:12])
	c.refused(1, "revoked", "region", "list", "--api-key", c.tenantKey)

	first := catalog.HashSecret(c.AdminKey)[:12]
	c.refused(1, "no API key", "api-keys", "revoke", first[:1])
	c.refused(1, "last admin key", "api-keys", "revoke", first)
	second := c.must("api-keys", "create", "--scope", "admin")
	c.must("api-keys", "revoke", first)

	// A founding coordinator does not plant its seed a second time.
	c.stop("c1")
	c.run("c1")
	c.await("status", "--api-key", second)
	c.refused(1, "revoked", "status")
	_, state := c.credentialsOf("c1")
	require.Nil(t, state.Seed)
}

func TestRegionsAreVersionedAndPrivate(t *testing.T) {
	simtest.Test(t, testRegionsAreVersionedAndPrivate)
}

func testRegionsAreVersionedAndPrivate(t *testing.T) {
	c := start(t, 1, 1, 5)
	c.must("tenants", "add", "cobalt")
	other := c.must("api-keys", "create", "--tenant", "cobalt", "--scope", "regions")
	shared := decoded[api.Region](c, "region", "versions", "wide")
	inFlight, err := c.measure(t.Context())
	require.NoError(t, err)

	smaller := c.file(strings.ReplaceAll(wide, "70", "69"))
	own := decoded[api.Region](c, "region", "upload", "wide", smaller, "--api-key", c.tenantKey)
	require.Equal(t, tenant, own.Tenant)
	require.Equal(t, own, decoded[api.Region](c, "region", "upload", "wide", smaller, "--api-key", c.tenantKey), "the same shape is no new version")
	moved := decoded[api.Region](c, "region", "upload", "wide", smaller, "--centre", "10.01,10", "--api-key", c.tenantKey)
	require.Len(t, moved.Versions, 2)
	require.Equal(t, moved, decoded[api.Region](c, "region", "versions", "wide", "--api-key", c.tenantKey))

	verdict, err := c.shared.Load().Submit(t.Context(), inFlight)
	require.NoError(t, err)
	require.Equal(t, shared.Versions[0].Hash, regionHashOf(t, verdict))
	_, verdict = c.confirm()
	require.Equal(t, moved.Versions[1].Hash, regionHashOf(t, verdict))

	require.Contains(t, c.must("region", "fetch", own.Versions[0].Hash, "--contains", "69.5,0", "--api-key", c.tenantKey), "outside")
	c.refused(1, "not_found", "region", "fetch", own.Versions[0].Hash, "--api-key", other)
	require.Equal(t, []api.Region{shared}, decoded[[]api.Region](c, "region", "list", "--api-key", other))
	c.refused(1, "already a region wide", "region", "upload", "WIDE", smaller, "--api-key", other)
	c.refused(1, "bad_region", "region", "upload", "broken", c.file(`{"type":"Point","coordinates":[1,2]}`))
	c.refused(1, "unknown_region", "region", "versions", "broken")

	aside := c.file(`{"type":"Polygon","coordinates":[[[40,40],[41,40],[41,41],[40,40]]]}`)
	c.refused(3, "no challenge would be issued", "region", "upload", "wide", aside, "--try", "--api-key", c.tenantKey)
	require.Regexp(t, `centre +- +10.0000,10.0000`, c.must("region", "upload", "unused", smaller, "--try", "--api-key", c.tenantKey))
	c.refused(1, "unknown_region", "region", "withdraw", "wide", shared.Versions[0].Hash, "--api-key", other)
	for i, left := range []string{own.Versions[0].Hash, shared.Versions[0].Hash} {
		c.must("region", "withdraw", "wide", moved.Versions[1-i].Hash, "--api-key", c.tenantKey)
		_, verdict = c.confirm()
		require.Equal(t, left, regionHashOf(t, verdict))
	}
	c.must("region", "fetch", own.Versions[0].Hash, "--api-key", c.tenantKey)
}

func regionHashOf(t *testing.T, verdict *api.Verdict) string {
	t.Helper()
	rec, err := record.Decode(verdict.Evidence.Record)
	require.NoError(t, err)
	return catalog.ShapeID(rec.Challenge.RegionHash)
}
