package node_test

import (
	"slices"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cli/install"
	"regioncheck/internal/cluster/credentials"
)

func TestAnEditedPlanIsAppliedAndStatusSaysWhichZonesCanBeLost(t *testing.T) {
	t.Parallel()
	c := start(t, 3, 2, 4)
	var plan install.Plan
	for _, node := range decoded[[]api.Node](c, "nodes", "list") {
		plan.Nodes = append(plan.Nodes, node.NodeSpec)
	}
	spec := func(name string) *api.NodeSpec {
		return &plan.Nodes[slices.IndexFunc(plan.Nodes, func(s api.NodeSpec) bool { return s.Name == name })]
	}
	apply := func(flags ...string) []string {
		text, err := json.Marshal(plan)
		require.NoError(t, err)
		return append([]string{"apply", c.Dir, "--plan", c.file(string(text))}, flags...)
	}
	require.Equal(t, "The cluster matches the plan.", c.must(apply()...))
	assert.Regexp(t, `\(none\) +c1, c2, l1, l2, l3 +no: 0 of 3 replicas`, c.must("status"))

	for name, zone := range map[string]string{"l1": "east", "l2": "east", "l3": "west", "c1": "east", "c2": "west"} {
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
	c.refused(3, "only --remove", apply()...)
	c.refused(3, "the ledger needs 2", apply("--remove")...)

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
