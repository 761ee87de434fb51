package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cli/install"
	"regioncheck/internal/cluster/credentials"
)

// A draft is a plan that starts as the cluster is.
type draft struct {
	install.Plan
	c *cluster
}

func (c *cluster) draft() *draft {
	d := &draft{c: c}
	for _, node := range decoded[[]api.Node](c, "nodes", "list") {
		d.Nodes = append(d.Nodes, node.NodeSpec)
	}
	return d
}

func (d *draft) spec(name string) *api.NodeSpec {
	return &d.Nodes[slices.IndexFunc(d.Nodes, func(s api.NodeSpec) bool { return s.Name == name })]
}

func (d *draft) apply(flags ...string) []string {
	text, err := json.Marshal(d.Plan)
	require.NoError(d.c.t, err)
	return append([]string{"apply", d.c.Dir, "--plan", d.c.file(string(text))}, flags...)
}

// refused requires a dry run and a real one to be refused alike.
func (d *draft) refused(code int, why string, flags ...string) {
	d.c.t.Helper()
	before := d.c.draft().Nodes
	d.c.refused(code, why, append(d.apply(flags...), "--dry-run")...)
	d.c.refused(code, why, d.apply(flags...)...)
	require.Equal(d.c.t, before, d.c.draft().Nodes)
}

func TestAPlanIsJudgedByTheClusterThatItWouldLeave(t *testing.T) {
	simtest.Test(t, testAPlanIsJudgedByTheClusterThatItWouldLeave)
}

func testAPlanIsJudgedByTheClusterThatItWouldLeave(t *testing.T) {
	c := start(t, 1, 1, 4)
	plan := c.draft()
	plan.spec("v1").Metro = "v2"
	assert.Regexp(t, `^edit +verifier +v1 +metro from "v1" to "v2"$`, c.must(plan.apply("--dry-run")...))
	plan.spec("v3").Metro = "v2"
	plan.refused(3, "wide would stop being surrounded, since a check needs 4 verifiers in 3 metros and there would be 4 in 2")

	plan = c.draft()
	plan.spec("v1").Address = "[::1]:17402"
	plan.refused(1, "that of v1 is IPv6", "--force")

	plan = c.draft()
	successor := plan.spec("v1")
	successor.Name, successor.Address, successor.Position = "v5", c.host()+":17402", api.Point{Lat: 9, Lon: 10}
	plan.refused(3, "only --remove")
	plan.refused(3, "wide would stop being surrounded", "--remove")
	require.NoError(t, os.MkdirAll(filepath.Join(c.Credentials("v5"), "in-use"), 0o700))
	plan.refused(1, c.Credentials("v5"), "--remove", "--force")
}

func TestANodeThatIsReplacedStaysUntilTheNewOneWorks(t *testing.T) {
	simtest.Test(t, testANodeThatIsReplacedStaysUntilTheNewOneWorks)
}

func testANodeThatIsReplacedStaysUntilTheNewOneWorks(t *testing.T) {
	c := start(t, 3, 1, 4)
	plan := c.draft()
	for old, successor := range map[string]string{"l1": "l4", "v1": "v5"} {
		spec := plan.spec(old)
		_, port, _ := strings.Cut(spec.Address, ":")
		spec.Name, spec.Address = successor, c.host()+":"+port
	}
	assert.Regexp(t, `keep +ledger +l1 +until these work: l4, v5\nkeep +verifier +v1`, c.must(plan.apply("--remove", "--dry-run")...))
	c.refused(4, "start l4, v5, and then run this again to remove l1, v1", plan.apply("--remove")...)
	c.run("v5")
	c.await("status", "v1")
	c.stop("v1") // or its challenges would be waited out
	c.await("status", "v1")
	c.refused(4, "start l4, and then", plan.apply("--remove")...)
	assert.Contains(t, install.Names(c.draft().Nodes), "l1")

	c.run("l4")
	c.awaitHealth()
	assert.Regexp(t, `^remove +ledger +l1$`, c.must(plan.apply("--remove")...))
	assert.ElementsMatch(t, plan.Nodes, c.draft().Nodes)
}

func TestAnEditedPlanIsAppliedAndStatusSaysWhichZonesCanBeLost(t *testing.T) {
	simtest.Test(t, testAnEditedPlanIsAppliedAndStatusSaysWhichZonesCanBeLost)
}

func testAnEditedPlanIsAppliedAndStatusSaysWhichZonesCanBeLost(t *testing.T) {
	c := start(t, 3, 2, 4)
	plan := c.draft()
	spec, apply := plan.spec, plan.apply
	require.Equal(t, "The cluster matches the plan.", c.must(apply()...))
	assert.Regexp(t, `\(none\) +c1, c2, l1, l2, l3 +no: 0 of 3 replicas`, c.must("status"))

	for name, zone := range map[string]string{"l1": "east", "l2": "East", "l3": "west", "c1": "east", "c2": "west"} {
		spec(name).Zone = zone
	}
	spec("c1").Hosts, spec("v1").Metro = []string{"localhost"}, "renamed"
	extra := *spec("v2")
	extra.Name, extra.Address = "v5", c.host()+":17402"
	plan.Nodes = append(plan.Nodes, extra)
	for _, flags := range [][]string{{"--dry-run"}, nil} {
		changes := decoded[install.Changes](c, apply(flags...)...)
		assert.Equal(t, []api.NodeSpec{extra}, changes.Add)
		assert.Len(t, changes.Edit, 6)
	}
	require.Equal(t, "The cluster matches the plan.", c.must(apply()...))
	c.run("v5")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		id, state, err := credentials.Load(c.Credentials("c1"))
		require.NoError(t, err)
		assert.Equal(t, "east", state.Spec.Zone)
		assert.Contains(t, id.Certificate().DNSNames, "localhost")
		code, stdout, _ := c.command("status")
		assert.Zero(t, code)
		assert.Regexp(t, `east +c1, l1, l2 +no: 1 of 3 replicas would be working.*\nwest +c2, l3 +yes`, stdout)
	}, patience, tick)

	spec("l1").Address = c.host() + ":17400"
	c.refused(1, "keeps its addresses", apply()...)
	plan.Nodes = slices.DeleteFunc(plan.Nodes, func(s api.NodeSpec) bool { return s.Name == "l1" || s.Name == "l2" })
	plan.refused(3, "only --remove")
	plan.refused(3, "the ledger needs 2", "--remove")

	plan.Nodes = nil
	for _, node := range decoded[[]api.Node](c, "nodes", "list") {
		if node.Name != "v5" {
			plan.Nodes = append(plan.Nodes, node.NodeSpec)
		}
	}
	require.Len(t, plan.Nodes, 9)
	c.stop("v5")
	assert.Regexp(t, `^remove +verifier +v5$`, c.must(apply("--remove")...))
	require.Equal(t, "The cluster matches the plan.", c.must(apply()...))
}

func TestAPlanCannotRemoveEveryCoordinatorThatItIsSentTo(t *testing.T) {
	simtest.Test(t, testAPlanCannotRemoveEveryCoordinatorThatItIsSentTo)
}

func testAPlanCannotRemoveEveryCoordinatorThatItIsSentTo(t *testing.T) {
	c := start(t, 1, 2, 0)
	plan := c.draft()
	plan.Nodes = slices.DeleteFunc(plan.Nodes, func(s api.NodeSpec) bool { return s.Name == "c1" })
	plan.refused(1, "none can remove itself", "--remove", "--force", "--url", c.URLs[0])
	c.ousted = "c1"
	assert.Regexp(t, `^remove +coordinator +c1$`, c.must(plan.apply("--remove", "--force")...))
}

func TestAPlanCannotHaveMoreReplicasThanALedger(t *testing.T) {
	simtest.Test(t, testAPlanCannotHaveMoreReplicasThanALedger)
}

func testAPlanCannotHaveMoreReplicasThanALedger(t *testing.T) {
	c := start(t, 1, 1, 0)
	plan := c.draft()
	for i := 2; i <= 10; i++ {
		plan.Nodes = append(plan.Nodes, api.NodeSpec{Name: fmt.Sprint("l", i), Role: "ledger", Address: c.host() + ":17400"})
	}
	plan.refused(1, "at most 9 replicas", "--force")
	plan.Nodes = plan.Nodes[:len(plan.Nodes)-1]
	c.must(plan.apply()...)
	c.refused(1, "at most 9 replicas", "replica", "add", "l10", "--address", c.host()+":17400")
}

func TestAPlanCannotStrandANodeThatIsOff(t *testing.T) {
	simtest.Test(t, testAPlanCannotStrandANodeThatIsOff)
}

func testAPlanCannotStrandANodeThatIsOff(t *testing.T) {
	c := start(t, 1, 1, 5)
	plan, host := c.draft(), c.host()
	c.stop("v5")
	*plan.spec("c1") = api.NodeSpec{Name: "c2", Role: "coordinator", Address: host + ":17443", NodeAddress: host + ":17401"}
	c.URLs = append(c.URLs, "https://"+host+":17443")
	c.refused(4, "start c2", plan.apply("--remove")...)
	c.run("c2")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		code, _, stderr := c.command(plan.apply("--remove", "--dry-run")...)
		assert.Equal(t, 3, code)
		assert.Contains(t, stderr, "would know no working coordinator: v5")
	}, patience, time.Second)

	plan.spec("v5").ErrorKm++
	c.refused(3, "would know no working coordinator: v5", plan.apply("--remove", "--dry-run")...)
}

func TestAPlanThatGivesUpDeadVerifiersIsNotHeldUpByThem(t *testing.T) {
	simtest.Test(t, testAPlanThatGivesUpDeadVerifiersIsNotHeldUpByThem)
}

func testAPlanThatGivesUpDeadVerifiersIsNotHeldUpByThem(t *testing.T) {
	c := start(t, 1, 1, 5)
	c.stop("v4")
	c.stop("v5")
	require.Eventually(t, func() bool {
		_, stdout, _ := c.command("status")
		return strings.Contains(stdout, "3 of 5 verifiers are in service")
	}, patience, tick)
	c.await("verifiers", "drain", "v3", "--force")
	plan := c.draft()
	plan.spec("v1").ErrorKm = 11
	plan.Nodes = slices.DeleteFunc(plan.Nodes, func(spec api.NodeSpec) bool { return spec.Name == "v4" || spec.Name == "v5" })
	c.await(plan.apply("--remove", "--dry-run")...)
	c.await(plan.apply("--remove")...)
}

func TestAPlanMovesAVerifierAfterTheEditsThatMakeThatSafe(t *testing.T) {
	simtest.Test(t, testAPlanMovesAVerifierAfterTheEditsThatMakeThatSafe)
}

func testAPlanMovesAVerifierAfterTheEditsThatMakeThatSafe(t *testing.T) {
	c := start(t, 1, 1, 5)
	plan := c.draft()
	plan.spec("v3").Metro, plan.spec("v5").Metro = "v2", "v4"
	c.await(plan.apply()...)
	plan.spec("v1").ErrorKm, plan.spec("v3").Metro = 11, "v3"
	c.await(plan.apply("--dry-run")...)
	c.await(plan.apply()...)
}
