package consensus

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
)

// Recovery assumes that a replica's earlier runs have ended. But a machine can be copied while it is paused, and
// then two runs speak for one name. So each run takes a generation that is later than any that its peers know for its
// name, and a replica refuses every run but the latest that it has heard of. The peers whose answers let a run
// recover have therefore all dropped the run before it, and that one is left without a majority.
//
// Every message that is not Raft's lists the generations that its sender knows. So a replica that starts learns them
// again as it recovers, and a candidate learns them from its recount before it counts a copy's vote.

// A generation orders the runs of one replica. The random draw breaks a tie between two runs that choose the same number.
type generation struct{ number, draw uint64 }

func (g generation) after(other generation) bool {
	return cmp.Or(cmp.Compare(g.number, other.number), cmp.Compare(g.draw, other.draw)) > 0
}

// generations has the latest that is known of each name. Messages share it, so it is replaced and never changed.
type generations map[string]generation

func (n *Node) setGeneration(name string, g generation) {
	next := generations{}
	maps.Copy(next, n.generations)
	next[name], n.generations = g, next
}

// hearGenerations learns the sender's generations, and reports whether its message is to be taken.
func (n *Node) hearGenerations(p *peer, m Message) bool {
	if n.cfg.skipGenerations || n.cfg.skipRecovery {
		return true
	}
	for _, name := range slices.Sorted(maps.Keys(m.generations)) {
		switch g := m.generations[name]; {
		case !g.after(n.generations[name]):
		case name != n.cfg.Name:
			n.setGeneration(name, g)
			n.dropRun(n.peer(name))
		case n.recovery.settled:
			n.out.Superseded = true
			return false
		case n.ticks < n.outbidAt:
			return false // two copies that are both recovering must not keep their peers busy
		default:
			n.outbidAt = n.ticks + askTicks*2
			n.setGeneration(name, generation{g.number + 1, n.fresh()})
			n.beginRound()
		}
	}
	return m.generations[p.name] == n.generations[p.name]
}

// dropRun stops counting all that a peer's last run has said, and withdraws its token.
func (n *Node) dropRun(p *peer) {
	p.run, p.gave, p.got, p.route.orders = 0, 0, 0, nil
	delete(n.recovery.answers, p.name)
	delete(n.election.votes, p.name)
	if n.role == raft.StateLeader {
		n.forgetProgress(p.name)
	}
}
