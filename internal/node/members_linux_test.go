package node_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client/operator"
	"regioncheck/internal/base/apitest"
	"regioncheck/internal/base/simtest"
)

func TestVerifiersJoinDrainAndRetire(t *testing.T) {
	simtest.Test(t, testVerifiersJoinDrainAndRetire)
}

func testVerifiersJoinDrainAndRetire(t *testing.T) {
	c := start(t, 1, 1, 5)

	c.must("status", "v1")
	c.refused(3, "wide would stop being surrounded", "status", "v1", "v2")
	c.refused(3, "wide would stop being surrounded", "verifiers", "drain", "v[12]")
	c.refused(3, "no coordinator would be ready", "status", "c1")
	c.refused(3, "the ledger needs 1", "status", "l1")
	c.refused(1, "no node", "status", "x*")
	c.refused(1, "not a verifier", "verifiers", "drain", "c1", "--force")
	err := settledCall(func() error {
		_, err := operator.For(c.client(c.AdminKey)).Drain(t.Context(), false, "v1", "v2")
		return err
	})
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
	simtest.Test(t, testReplicasAndCoordinatorsChangeUnderLoad)
}

func testReplicasAndCoordinatorsChangeUnderLoad(t *testing.T) {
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
	simtest.Test(t, testFounderWhoseDataIsGoneFoundsNothing)
}

func testFounderWhoseDataIsGoneFoundsNothing(t *testing.T) {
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

func TestACoordinatorThatWasOffFindsALedgerWithNoneOfItsReplicas(t *testing.T) {
	simtest.Test(t, testACoordinatorThatWasOffFindsALedgerWithNoneOfItsReplicas)
}

func testACoordinatorThatWasOffFindsALedgerWithNoneOfItsReplicas(t *testing.T) {
	c := start(t, 1, 2, 0)
	c.stop("c2")
	both := c.URLs
	c.URLs = both[:1]
	c.join("l2", c.must("replica", "add", "l2", "--address", c.host()+":17400"))
	service := operator.For(c.client(c.AdminKey))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		status, err := service.Status(c.t.Context())
		require.NoError(t, err)
		require.Len(t, status.Replicas, 2)
		assert.Empty(t, status.Replicas[0].Problem+status.Replicas[1].Problem)
	}, patience, tick)
	c.await("replica", "remove", "l1", "--force")
	c.stop("l1")

	c.run("c2")
	c.URLs = both
	c.awaitHealth()
	c.await("region", "list", "--url", both[1]) // The worker serves this.
}

func TestACoordinatorStaysWhileANodeThatIsOffKnowsNoOther(t *testing.T) {
	simtest.Test(t, testACoordinatorStaysWhileANodeThatIsOffKnowsNoOther)
}

func testACoordinatorStaysWhileANodeThatIsOffKnowsNoOther(t *testing.T) {
	c := start(t, 1, 1, 1)
	c.stop("v1")
	c.stop("c1") // It forgets what it has heard.
	c.run("c1")
	host := c.host()
	c.await("tenants", "list")
	c.join("c2", c.must("coordinators", "add", "c2", "--address", host+":17443", "--node-address", host+":17401"))
	c.URLs, c.ousted = []string{"https://" + host + ":17443"}, "c1"
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, _, stderr := c.command("coordinators", "remove", "c1", "--wait", "0s")
		assert.Contains(t, stderr, "which are off, would know no working coordinator: v1.")
	}, patience, tick)

	c.run("v1")
	c.await("coordinators", "remove", "c1")
}
