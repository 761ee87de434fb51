package node_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client/operator"
	"regioncheck/internal/base/apitest"
)

func TestVerifiersJoinDrainAndRetire(t *testing.T) {
	t.Parallel()
	c := start(t, 1, 1, 5)

	c.must("status", "v1")
	c.refused(3, "wide would stop being surrounded", "status", "v1", "v2")
	c.refused(3, "wide would stop being surrounded", "verifiers", "drain", "v[12]")
	c.refused(3, "no coordinator would be ready", "status", "c1")
	c.refused(3, "the ledger needs 1", "status", "l1")
	c.refused(1, "no node", "status", "x*")
	c.refused(1, "not a verifier", "verifiers", "drain", "c1", "--force")
	_, err := operator.For(c.client(c.AdminKey)).Drain(t.Context(), false, "v1", "v2")
	apitest.RequireProblem(t, err, api.CodeConflict)

	c.must("verifiers", "drain", "v1")
	_, verdict := c.confirm()
	require.Zero(t, partOfV1(verdict))
	c.refused(3, "wide would stop", "verifiers", "drain", "v2")
	c.refused(4, "in flight", "verifiers", "retire", "v1", "--wait", "0")
	c.must("verifiers", "undrain", "v1")

	add := []string{"verifiers", "add", "v6", "--address", c.host() + ":17402", "--metro", "v6", "--position", "10.04,10", "--error-km", "10"}
	superseded, token := c.must(add...), c.must(add...)
	c.refused(1, "unknown, revoked, expired, used", "join", t.TempDir(), "--token-file", c.file(superseded))
	c.refused(1, "not empty", "join", c.Credentials("v1"), "--token-file", c.file(token))
	c.join("v6", "\uFEFF"+token+"\r\n")
	c.refused(1, "unknown, revoked, expired, used", "join", t.TempDir(), "--token-file", c.file(token))
	c.refused(1, "already", add...)
	c.awaitHealth()

	id, _ := c.credentialsOf("v1")
	c.stop("v1")
	c.await("verifiers", "retire", "v1")
	require.True(t, c.checkInFails(id))
	_, verdict = c.confirm()
	require.Zero(t, partOfV1(verdict))
	c.awaitHealth()
}

func TestReplicasAndCoordinatorsChangeUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, 3, 2, 5)
	finish := c.load()

	c.join("l4", c.must("replica", "add", "l4", "--address", c.host()+":17400"))
	c.awaitHealth()
	c.must("replica", "remove", "l1")
	c.stop("l1")
	c.awaitHealth()

	c.stop("l2")
	c.refused(3, "the ledger needs 2", "replica", "remove", "l3")
	require.NoError(t, os.RemoveAll(c.data("l2")))
	c.refused(1, "not a ledger node", "replica", "replace", "c1")
	c.join("l2", c.must("replica", "replace", "l2"))
	c.awaitHealth()
	require.Len(t, decoded[api.Status](c, "status").Replicas, 3)

	host := c.host()
	c.join("c3", c.must("coordinators", "add", "c3", "--address", host+":17443", "--node-address", host+":17401"))
	c.URLs = append(c.URLs, "https://"+host+":17443")
	c.awaitHealth()
	c.shared.Store(c.client(c.tenantKey))
	c.stop("c1")
	c.URLs = c.URLs[1:]
	c.must("coordinators", "remove", "c1")
	c.awaitHealth()
	finish()
}

func TestFounderWhoseDataIsGoneFoundsNothing(t *testing.T) {
	t.Parallel()
	c := start(t, 1, 1, 5)
	require.Eventually(t, func() bool {
		_, state := c.credentialsOf("l1")
		return !state.Founder
	}, patience, tick)
	c.stop("l1")
	require.NoError(t, os.RemoveAll(c.data("l1")))
	c.run("l1")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, stdout, _ := c.command("replica", "status", "--credentials", c.Credentials("l1"))
		assert.Contains(t, stdout, "restore a backup")
	}, patience, tick)
}
