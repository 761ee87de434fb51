package consensus

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"regioncheck/internal/base/codec"
)

// Recovery assumes that a replica's earlier runs have ended. But a machine can be copied while it is paused, and
// then two runs speak for one name. So each run takes a generation that is later than any that its peers know for its
// name, and a replica refuses every run but the latest that it has heard of. The peers whose answers let a run
// recover have therefore all dropped the run before it, and that one is left without a majority.
//
// A replica notes a peer's generation in its Progress before it answers that peer, and every message that is not
// Raft's lists the generations that its sender knows. So a replica that has lost that note learns them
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
	next[name], n.generations, n.progress.due = g, next, true
}

func (gs generations) append(b []byte) []byte {
	return codec.AppendList(b, slices.Sorted(maps.Keys(gs)), func(b []byte, name string) []byte {
		return codec.AppendUvarints(codec.AppendBytes(b, name), gs[name].number, gs[name].draw)
	})
}

func readGenerations(r *codec.Reader) generations {
	gs := generations{}
	names := codec.List(r, func() string {
		name := string(r.Bytes())
		gs[name] = generation{r.Uvarint(), r.Uvarint()}
		return name
	})
	r.Require(len(names) == len(gs) && slices.IsSorted(names))
	return gs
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
	p.run, p.gave, p.got, p.route.orders, p.unanswered = 0, 0, 0, nil, nil
	delete(n.recovery.answers, p.name)
	delete(n.recovery.earlier, p.name)
	delete(n.election.votes, p.name)
	if n.role == raft.StateLeader {
		n.forgetProgress(p.name)
		n.listing.again = 0
	}
}
