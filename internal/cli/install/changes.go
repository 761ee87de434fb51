package install

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"reflect"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/pki/identity"
)

// Changes are what it takes to make a running cluster match a plan.
type Changes struct {
	Add    []api.NodeSpec `json:"add"`
	Edit   []api.NodeSpec `json:"edit"`
	Remove []api.NodeSpec `json:"remove"`
	// Fields says what changes in each node of Edit, by the node's name.
	Fields map[string][]Field `json:"fields"`
	// Interrupted names the nodes that leave service, for good or until they are surveyed or restarted.
	Interrupted []string `json:"interrupted"`
	// Later are the nodes that the plan leaves out, and that stay until those in Awaited work.
	Later   []api.NodeSpec `json:"later"`
	Awaited []api.NodeSpec `json:"awaited"`

	planned []api.NodeSpec
	working map[string]bool
	// rejoins names those of Add that the cluster has admitted already.
	rejoins []string
}

// A Field is one difference in a node's description. Its name is the plan's.
type Field struct {
	Name string `json:"name"`
	From any    `json:"from"`
	To   any    `json:"to"`
}

// Compare returns the changes that a cluster with those nodes and that status needs, or why it cannot match the plan.
func Compare(plan Plan, nodes []api.Node, status api.Status) (c Changes, err error) {
	if plan.Speed = cmp.Or(plan.Speed, judge.DefaultSpeed); plan.Speed != status.Speed {
		return c, fmt.Errorf("the plan's speed is %v km/ms and the cluster's is %v, which cannot be changed", plan.Speed, status.Speed)
	}
	plan.Lab = true // The cluster has that speed already.
	if err := plan.check(); err != nil {
		return c, err
	}
	c.Fields, c.planned, c.working = map[string][]Field{}, plan.Nodes, working(status)
	for _, node := range nodes {
		if !slices.ContainsFunc(plan.Nodes, func(spec api.NodeSpec) bool { return spec.Name == node.Name }) {
			c.Remove, c.Interrupted = append(c.Remove, node.NodeSpec), append(c.Interrupted, node.Name)
		}
	}
	// Coordinators go last, since their removal waits for every node that is left.
	last := map[string]int{string(identity.Coordinator): 1}
	slices.SortStableFunc(c.Remove, func(a, b api.NodeSpec) int { return cmp.Compare(last[a.Role], last[b.Role]) })
	for _, spec := range plan.Nodes {
		i := slices.IndexFunc(nodes, func(node api.Node) bool { return node.Name == spec.Name })
		if i < 0 {
			c.Add = append(c.Add, spec)
		} else if err := c.compare(nodes[i].NodeSpec, spec); err != nil {
			return c, err
		}
	}
	// Each is let in while the cluster still has the nodes as they were.
	for _, spec := range slices.Concat(c.Add, c.Edit) {
		for _, node := range nodes {
			if err := enrol.CheckApart(spec, node.NodeSpec); err != nil {
				return c, err
			}
		}
	}
	if added := replicasIn(c.Add); added > 0 {
		return c, enrol.CheckReplicas(len(status.Replicas) + added)
	}
	return c, nil
}

// Resume adds again the nodes whose join in this installation was saved, and did not finish. One that has joined elsewhere stays.
// It refuses a plan with any other replica that the ledger lacks, since only its machine can mend that.
func (c *Changes) Resume(plan Plan, nodes []api.Node, status api.Status, in *Installation) error {
	for _, spec := range plan.Nodes {
		name := spec.Name
		switch i := slices.IndexFunc(nodes, func(n api.Node) bool { return n.Name == name }); {
		case i < 0 && !credentials.IsJoining(in.Credentials(name)):
			if err := credentials.Vacant(in.Credentials(name)); err != nil {
				return err
			}
		case i >= 0 && !c.working[name] && credentials.IsJoiningWith(in.Credentials(name), nodes[i].JoinKey):
			c.Add, c.rejoins = append(c.Add, spec), append(c.rejoins, name)
		case slices.ContainsFunc(status.Replicas, func(r api.ReplicaStatus) bool { return r.Name == name && r.Outside }):
			return fmt.Errorf("the replica %s is not in the ledger: run 'regioncheck replica replace %[1]s' and join it again", name)
		}
	}
	return nil
}

// CheckAsked refuses to remove the coordinators at all of these URLs, since the last would have to remove itself.
// Any other URL may be a load balancer's.
func (c *Changes) CheckAsked(urls []string) error {
	for _, text := range urls {
		asked, err := url.Parse(text)
		if err != nil {
			return err
		}
		host, port := asked.Hostname(), cmp.Or(asked.Port(), "443")
		at := func(spec api.NodeSpec) bool {
			_, own, _ := net.SplitHostPort(spec.Address)
			return spec.Role == string(identity.Coordinator) && (spec.Address == net.JoinHostPort(host, port) || own == port && slices.Contains(spec.Hosts, host))
		}
		if !slices.ContainsFunc(c.Remove, at) || slices.ContainsFunc(c.planned, at) {
			return nil
		}
	}
	return errors.New("the plan removes every coordinator in --url or $REGIONCHECK_URL, and none can remove itself: name one that stays")
}

// Invitation returns that of one of Add.
func (c *Changes) Invitation(spec api.NodeSpec) api.Invitation {
	return api.Invitation{Node: spec, Replace: slices.Contains(c.rejoins, spec.Name)}
}

// Split parts the changes that take a working node out of service from the rest.
func (c *Changes) Split(specs []api.NodeSpec) (rest, interrupting []api.NodeSpec) {
	for _, spec := range specs {
		if c.working[spec.Name] && slices.Contains(c.Interrupted, spec.Name) {
			interrupting = append(interrupting, spec)
		} else {
			rest = append(rest, spec)
		}
	}
	return rest, interrupting
}

func working(status api.Status) map[string]bool {
	names := map[string]bool{}
	for _, r := range status.Replicas {
		names[r.Name] = r.Problem == ""
	}
	for _, c := range status.Coordinators {
		names[c.Name] = c.Ready
	}
	for _, v := range status.Verifiers {
		names[v.Name] = v.InService
	}
	return names
}

func (c *Changes) compare(old, spec api.NodeSpec) error {
	if fields := differences(old, spec); len(fields) > 0 {
		c.Edit, c.Fields[spec.Name] = append(c.Edit, spec), fields
	}
	moved := old.Position != spec.Position || old.ErrorKm != spec.ErrorKm || old.Address != spec.Address || old.WebSocket != spec.WebSocket
	if moved && spec.Role == string(identity.Verifier) {
		c.Interrupted = append(c.Interrupted, spec.Name)
	}
	return enrol.CheckEdit(old, spec)
}

func differences(old, spec api.NodeSpec) (fields []Field) {
	if len(old.Hosts)+len(spec.Hosts) == 0 {
		old.Hosts, spec.Hosts = nil, nil
	}
	for field, from := range reflect.ValueOf(old).Fields() {
		if to := reflect.ValueOf(spec).FieldByIndex(field.Index).Interface(); !reflect.DeepEqual(from.Interface(), to) {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			fields = append(fields, Field{name, from.Interface(), to})
		}
	}
	return fields
}
