package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/client/operator"
	"regioncheck/internal/base/apitest"
	"regioncheck/internal/base/simtest"
)

func (c *cluster) activeKey(kind api.KeyKind) string {
	keys := decoded[api.Keyring](c, "keys", "list").Keys
	return keys[slices.IndexFunc(keys, func(k api.Key) bool { return k.Kind == kind && k.State == api.KeyActive })].ID
}

func TestSharedKeysRotateUnderLoad(t *testing.T) { simtest.Test(t, testSharedKeysRotateUnderLoad) }

func testSharedKeysRotateUnderLoad(t *testing.T) {
	c := start(t, 1, 2, 5)
	oldSealing, oldSigning := c.activeKey(api.KeySealing), c.activeKey(api.KeySigning)
	submission, early := c.confirm()
	finish := c.load()

	c.must("keys", "rotate", "sealing")
	c.refused(4, "in flight", "keys", "revoke", oldSealing, "--wait", "0")
	c.refused(1, "in use", "keys", "revoke", oldSigning, "--force")

	stranger := filepath.Join(t.TempDir(), "new-audit.key")
	newAuditKey := c.must("keygen", stranger)
	c.refused(1, "not this cluster's audit key", "keys", "rotate", "signing", "--audit-key", stranger)
	c.refused(4, "tenants may hold a copy", "keys", "rotate", "signing", "--audit-key", c.AuditKeyFile, "--wait", "0")
	c.must("keys", "rotate", "signing", "--audit-key", c.AuditKeyFile, "--force")
	require.NotEqual(t, oldSigning, c.activeKey(api.KeySigning))
	finish()

	again, err := c.shared.Load().Submit(t.Context(), submission)
	require.NoError(t, err)
	require.Equal(t, early.Finding, again.Finding, "a token under the retired sealing key")

	c.must("keys", "endorse", stranger)
	require.Eventually(t, func() bool { return c.allPublish(func(k api.JWKS) bool { return k.AuditKey == newAuditKey }) }, patience, tick)
	c.must("verify", c.export(), "--key", newAuditKey, "--kept", c.file(early.Token))

	c.must("keys", "revoke", oldSealing, "--force")
	c.refused(1, "would stop verifying", "keys", "revoke", oldSigning)
	c.must("keys", "revoke", oldSigning, "--force")
	require.Eventually(t, func() bool { return c.allPublish(func(k api.JWKS) bool { return len(k.Keys) == 1 }) }, patience, tick)
	_, err = c.shared.Load().SubmitOnce(t.Context(), submission)
	apitest.RequireProblem(t, err, api.CodeBadToken)
	export := c.export()
	c.must("verify", export, "--key", newAuditKey)
	c.refused(3, "", "verify", export, "--key", newAuditKey, "--kept", c.file(early.Token))
}

// allPublish reports whether every coordinator's published keys are as wanted.
func (c *cluster) allPublish(wanted func(api.JWKS) bool) bool {
	return !slices.ContainsFunc(c.URLs, func(url string) bool {
		service, err := client.New(client.Config{URLs: []string{url}, RootCAs: c.Roots})
		if err != nil {
			return true
		}
		defer service.Close()
		keys, err := service.Keys(c.t.Context())
		return err != nil || !wanted(keys)
	})
}

func TestAuthorityRotatesUnderLoad(t *testing.T) { simtest.Test(t, testAuthorityRotatesUnderLoad) }

func testAuthorityRotatesUnderLoad(t *testing.T) {
	c := start(t, 3, 2, 5)
	old := c.activeKey(api.KeyAuthority)
	stale, _ := c.credentialsOf("v1")
	finish := c.load()

	c.refused(1, "keys stage authority", "keys", "rotate", "authority")
	c.must("keys", "stage", "authority")
	require.NoError(t, os.WriteFile(c.CAFile, []byte(c.must("keys", "ca")), 0o600))
	c.shared.Store(c.client(c.tenantKey))
	c.must("keys", "rotate", "authority")
	c.must("keys", "revoke", old)
	for _, n := range decoded[[]api.Node](c, "nodes", "list") {
		require.NotEqual(t, old, n.Authority, n.Name)
	}
	require.NoError(t, stale.Trust(t.TempDir(), c.trusted("c1")))
	require.Eventually(t, func() bool { return len(c.trusted("l1")) == 1 && c.checkInFails(stale) }, patience, tick)
	c.awaitHealth()
	finish()

	// What they saved is enough to start from.
	for _, name := range []string{"v1", "c1", "l1"} {
		c.stop(name)
		c.run(name)
	}
	c.awaitHealth()
}

func TestForceLeavesOnlyADownVerifierBehind(t *testing.T) {
	t.Parallel()
	c := start(t, 3, 1, 5)
	c.stop("v5")
	c.stop("l3")
	c.must("keys", "stage", "authority")
	require.NoError(t, os.WriteFile(c.CAFile, []byte(c.must("keys", "ca")), 0o600))
	require.Eventually(t, func() bool {
		_, _, stderr := c.command("keys", "rotate", "authority", "--force", "--wait", "0")
		return strings.Contains(stderr, "waiting for l3 to trust")
	}, patience, tick)

	c.run("l3")
	c.must("keys", "rotate", "authority", "--force")
	c.join("v5", c.must("nodes", "replace", "v5"))
	c.awaitHealth()
}

func TestNodesRotateTheirOwnKeysUnderLoad(t *testing.T) {
	simtest.Test(t, testNodesRotateTheirOwnKeysUnderLoad)
}

func testNodesRotateTheirOwnKeysUnderLoad(t *testing.T) {
	c := start(t, 3, 2, 5)
	stale, before := c.credentialsOf("v1")
	finish := c.load()

	// The verifier takes longest, so the others do not wait their turn.
	for _, name := range []string{"l1", "c1"} {
		require.NoError(t, settledCall(func() error { return operator.For(c.client(c.AdminKey)).RotateNode(t.Context(), name) }))
	}
	c.must("nodes", "rotate", "v1")
	for _, n := range decoded[[]api.Node](c, "nodes", "list") {
		require.False(t, n.Rotating, n.Name)
	}
	_, after := c.credentialsOf("v1")
	require.NotEqual(t, before.Secrets, after.Secrets)
	require.True(t, c.checkInFails(stale))
	c.awaitHealth()

	for _, verdict := range finish() {
		for _, m := range verdict.Evidence.Measurements {
			require.NotContains(t, []api.Discard{api.DiscardBadSignature, api.DiscardRestarted, api.DiscardRevoked}, m.Reason)
		}
	}
	c.stop("c1")
	c.run("c1")
	c.awaitHealth()
}
