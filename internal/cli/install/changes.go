package install

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/pki/identity"
)

// Changes are what it takes to make a running cluster match a plan.
type Changes struct {
	Add    []api.NodeSpec `json:"add"`
	Edit   []api.NodeSpec `json:"edit"`
	Remove []api.NodeSpec `json:"remove"`
	// Interrupted names the nodes that leave service, for good or until they are surveyed or restarted.
	Interrupted []string `json:"interrupted"`
}

// Compare returns the changes that a cluster with those nodes and that speed needs, or why it cannot match the plan.
func Compare(plan Plan, nodes []api.Node, speed float64) (c Changes, err error) {
	if plan.Speed = cmp.Or(plan.Speed, judge.DefaultSpeed); plan.Speed != speed {
		return c, fmt.Errorf("the plan's speed is %v km/ms and the cluster's is %v, which cannot be changed", plan.Speed, speed)
	}
	plan.Lab = true // The cluster has that speed already.
	if err := plan.check(); err != nil {
		return c, err
	}
	for _, node := range nodes {
		if !slices.ContainsFunc(plan.Nodes, func(spec api.NodeSpec) bool { return spec.Name == node.Name }) {
			c.Remove, c.Interrupted = append(c.Remove, node.NodeSpec), append(c.Interrupted, node.Name)
		}
	}
	for _, spec := range plan.Nodes {
		i := slices.IndexFunc(nodes, func(node api.Node) bool { return node.Name == spec.Name })
		if i < 0 {
			c.Add = append(c.Add, spec)
			continue
		}
		old := nodes[i].NodeSpec
		if err := enrol.CheckEdit(old, spec); err != nil {
			return c, err
		}
		if len(spec.Hosts) == 0 {
			spec.Hosts = nil
		}
		if !reflect.DeepEqual(old, spec) {
			c.Edit = append(c.Edit, spec)
		}
		moved := old.Position != spec.Position || old.ErrorKm != spec.ErrorKm || old.Address != spec.Address || old.WebSocket != spec.WebSocket
		if moved && spec.Role == string(identity.Verifier) {
			c.Interrupted = append(c.Interrupted, spec.Name)
		}
	}
	return c, nil
}
