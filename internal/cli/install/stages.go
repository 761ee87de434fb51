package install

import (
	"slices"

	"regioncheck/api"
	"regioncheck/internal/pki/identity"
)

// Judge puts off the removals that must wait for other nodes to work. It returns the impact of what is left to do now or,
// if that is safe, of the cluster that the whole plan would leave.
func (c *Changes) Judge(plan Plan, impactOf func(api.Proposal) (api.Impact, error)) (api.Impact, error) {
	// Until its successor works, the cluster would be one failure nearer to stopping.
	for _, role := range []identity.Role{identity.Ledger, identity.Coordinator} {
		c.await(role, slices.DeleteFunc(slices.Clone(plan.Nodes), func(spec api.NodeSpec) bool { return c.working[spec.Name] }))
	}
	if len(c.Edit)+len(c.Remove)+len(c.Later) == 0 {
		return api.Impact{Safe: true}, nil
	}
	impact, err := impactOf(c.now())
	if err == nil && !impact.Safe && c.await(identity.Verifier, c.Add) {
		impact, err = impactOf(c.now())
	}
	if err != nil || !impact.Safe || len(c.Later) == 0 && !c.mayStrandAnEditedNode() {
		return impact, err
	}
	return impactOf(c.end())
}

// mayStrandAnEditedNode reports whether a coordinator goes while a node is interrupted by its edit. The service takes all
// that a proposal stops for removed, so only the plan's end shows whether that node is stranded.
func (c *Changes) mayStrandAnEditedNode() bool {
	return len(c.Interrupted) > len(c.Remove) &&
		slices.ContainsFunc(c.Remove, func(spec api.NodeSpec) bool { return spec.Role == string(identity.Coordinator) })
}

// await puts off the removal of a role's working nodes, if some of the idle have that role. It reports whether it did.
func (c *Changes) await(role identity.Role, idle []api.NodeSpec) bool {
	idle = slices.DeleteFunc(slices.Clone(idle), func(spec api.NodeSpec) bool { return spec.Role != string(role) })
	before := len(c.Later)
	c.Remove = slices.DeleteFunc(c.Remove, func(spec api.NodeSpec) bool {
		if len(idle) == 0 || spec.Role != string(role) || !c.working[spec.Name] {
			return false
		}
		c.Later = append(c.Later, spec)
		c.Interrupted = slices.DeleteFunc(c.Interrupted, func(name string) bool { return name == spec.Name })
		return true
	})
	if len(c.Later) > before {
		c.Awaited = append(c.Awaited, idle...)
	}
	return len(c.Later) > before
}

// now is the cluster just after the changes, when no new node has started.
func (c *Changes) now() api.Proposal {
	return api.Proposal{
		Stop: c.Interrupted, InTurn: severalReplicas(c.Remove),
		Run: slices.DeleteFunc(slices.Clone(c.Edit), func(spec api.NodeSpec) bool { return !c.working[spec.Name] }),
	}
}

// end is the cluster once the awaited nodes work, and the rest have been removed.
func (c *Changes) end() api.Proposal {
	gone := slices.Concat(c.Remove, c.Later)
	return api.Proposal{Stop: Names(gone), InTurn: severalReplicas(gone), Run: append(c.now().Run, c.Awaited...)}
}

// severalReplicas reports whether their order matters. A coordinator that has yet to be upgraded refuses Proposal.InTurn.
func severalReplicas(specs []api.NodeSpec) bool { return replicasIn(specs) > 1 }

func replicasIn(specs []api.NodeSpec) int {
	return len(slices.DeleteFunc(slices.Clone(specs), func(spec api.NodeSpec) bool { return spec.Role != string(identity.Ledger) }))
}

// Names returns the nodes' names.
func Names(specs []api.NodeSpec) (names []string) {
	for _, spec := range specs {
		names = append(names, spec.Name)
	}
	return names
}
