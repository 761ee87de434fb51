package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"regioncheck/internal/ledger/entry"
)

// Recovery assumes that a replica's earlier runs have ended. But a machine can be copied while it is paused, and
// then two runs speak for one name. So each run takes a generation that is later than any that its peers know for its
// name, and a replica refuses every run but the latest that it has heard of. The peers whose answers let a run
// recover have therefore all dropped the run before it, and that one is left without a majority.
//
// A replica notes a peer's generation in its Progress before it answers that peer, and every message that is not
// Raft's lists the generations that its sender knows. So a replica that has lost that note learns them
// again as it recovers, and a candidate learns them from its recount before it counts a copy's vote.

func (n *Node) setGeneration(name string, g entry.Generation) {
	n.generations = n.generations.With(entry.Generations{name: g})
	n.progress.due = true
}

// answer answers a peer's ask, once no start of this replica can forget that peer's generation.
func (n *Node) answer(p *peer, nonce uint64) {
	switch {
	case n.progress.noted.generations[p.name] == n.generations[p.name]:
		n.tell(p, Message{kind: kindAnswer, nonce: nonce, token: p.gave})
	case !slices.Contains(p.unanswered, nonce):
		p.unanswered = append(p.unanswered, nonce)
	}
}

func (n *Node) answerWaiting() {
	for _, replica := range n.known.Replicas {
		p := n.peer(replica.Name)
		nonces := p.unanswered
		p.unanswered = nil
		for _, nonce := range nonces {
			if !n.recovery.diverged {
				n.answer(p, nonce)
			}
		}
	}
}

// hearGenerations learns the sender's generations, and reports whether its message is to be taken.
func (n *Node) hearGenerations(p *peer, m Message) bool {
	if n.cfg.skipGenerations || n.cfg.skipRecovery {
		return true
	}
	if !n.learnGenerations(m.generations) || m.generations[p.name] != n.generations[p.name] {
		return false
	}
	p.knows = m.generations
	p.uninformed = !p.knows.Covers(n.mustKnow)
	return true
}

// learnGenerations drops every run that is earlier than the given ones. It returns false if this run is still among those.
func (n *Node) learnGenerations(heard entry.Generations) bool {
	for _, name := range slices.Sorted(maps.Keys(heard)) {
		switch g := heard[name]; {
		case !g.After(n.generations[name]):
		case name != n.cfg.Name:
			n.setGeneration(name, g)
			n.dropRun(n.peer(name))
			n.peer(name).knows = nil
		case n.recovery.settled:
			n.out.Superseded = true
			return false
		case n.ticks < n.outbidAt:
			return false // two copies that are both recovering must not keep their peers busy
		default:
			n.outbidAt = n.ticks + askTicks*2
			n.setGeneration(name, entry.Generation{Number: g.Number + 1, Draw: n.fresh()})
			n.beginRound()
		}
	}
	return true
}

// requireGenerations holds back Raft's messages to each peer until it has dropped all the runs that this replica has.
// It is called for each new term. So whoever has a term or an entry from after a recovery refuses the earlier runs too.
func (n *Node) requireGenerations() {
	if n.cfg.skipRecount || n.cfg.skipRecovery || n.cfg.skipGenerations {
		return
	}
	n.mustKnow = n.generations
	for _, p := range n.peers {
		p.uninformed = !p.knows.Covers(n.mustKnow)
	}
}

// dropRun stops counting all that a peer's last run has said, and withdraws its token.
func (n *Node) dropRun(p *peer) {
	p.run, p.gave, p.got, p.unanswered, p.end = 0, 0, 0, nil, logEnd{}
	p.noted, p.askedToNote = entry.Position{}, entry.Position{}
	p.route.reported = 0
	delete(n.recovery.answers, p.name)
	delete(n.recovery.earlier, p.name)
	delete(n.election.votes, p.name)
	if n.role == raft.StateLeader {
		n.forgetProgress(p.name)
	}
}
