package consensus

import (
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// A siege elects a suspended voter, which other simulations all but never do, and puts disks back under it. Its faults come in
// short spells. Each parts the replicas anew, holds back some kinds of message, and restarts some replicas.
type siege struct {
	*sim
	suspended, active []*machine
	// The victim's disk is put back most often, and struck says that it has just been. The unaware seldom hear of a restart.
	victim  *machine
	struck  bool
	unaware []*machine
	copies  map[*machine][]func()
}

// some returns each of the machines with a chance of one in so many.
func (s *sim) some(machines []*machine, oneIn int) []*machine {
	return slices.DeleteFunc(slices.Clone(machines), func(*machine) bool { return s.rand.IntN(oneIn) > 0 })
}

// holdBack keeps entries from the starved, and news of restarts from the unaware. It may keep all acknowledgements too.
// Only the first suspended voter's campaigns are heard.
func (g *siege) holdBack(starved, unaware []*machine, acknowledgements bool) {
	g.blocked = func(from, to string, sent Message) bool {
		switch kind := sent.raft.GetType(); {
		case !sent.kind.replicates():
			return slices.Contains(unaware, g.machine(to))
		case kind == raftpb.MsgPreVote:
			return from != g.suspended[0].name
		case kind == raftpb.MsgAppResp:
			return acknowledgements
		}
		return hasEntries(sent) && slices.Contains(starved, g.machine(to))
	}
}

// enthrone suspends a minority that still runs, and has one of those win the next election. The suspension may not be committed yet.
func (g *siege) enthrone() bool {
	leader := g.leader()
	others := slices.DeleteFunc(slices.Clone(g.machines), func(m *machine) bool { return m == leader })
	g.rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	count := len(others) / 2
	g.suspended, g.active = others[:count], slices.Concat(others[count:], []*machine{leader})
	var names []string
	for _, m := range g.suspended {
		names = append(names, m.name)
	}
	g.holdBack(nil, nil, g.rand.IntN(2) == 0)
	g.on(leader, func(n *Node) { _, _ = n.ProposeMembership(n.membership.Suspend(names)) })
	g.step()
	g.powerCut(leader)
	g.packets = nil
	g.holdBack(g.machines, nil, false)
	elected := g.until(100, func() bool { return g.leader() == g.suspended[0] })
	if g.rand.IntN(2) == 0 { // Everybody gets its first entry.
		g.holdBack(nil, nil, true)
		g.run(greetTicks)
	}
	return elected
}

// feed lets the leader reach the active voters, or most of them, and send its entries to some.
func (g *siege) feed() {
	starved, unaware := g.some(g.active, 2), g.unaware
	if g.rand.IntN(4) > 0 { // so that the leader must count on acknowledgements of different spells
		starved = slices.DeleteFunc(slices.Clone(g.active), func(m *machine) bool { return (m == g.victim) != g.struck })
	}
	if g.isolate(); g.struck && g.rand.IntN(4) > 0 {
		g.isolate(g.victim)
		unaware = g.some(g.suspended, 3)
	}
	g.holdBack(starved, unaware, false)
	g.load()
}

// unsettle restarts an active voter where the leader can hear it, and holds back what would let the leader commit.
func (g *siege) unsettle() {
	g.isolate()
	g.holdBack(g.active, g.unaware, true)
	for range 1 + g.rand.IntN(3) { // Each start takes a later generation.
		g.powerCut(g.victim)
		g.stepAndCheckQuorums()
	}
	g.load()
}

// ambush puts disks back behind the leader's back.
func (g *siege) ambush() {
	g.onlyAmong(g.active...)
	g.holdBack(nil, nil, false)
	g.packets, g.struck = nil, true
	for _, m := range g.active {
		if copies := g.copies[m]; len(copies) > 0 && g.mayForget(m) && (!slices.Contains(g.unaware, m) || g.rand.IntN(4) == 0) {
			copies[g.rand.IntN(1+g.rand.IntN(len(copies)))]()
		}
	}
	g.load()
}

func (g *siege) load() {
	for range 3 + g.rand.IntN(5) {
		if leader := g.leader(); leader != nil {
			g.propose(leader)
		}
		g.stepAndCheckQuorums()
	}
}

// spells plays a few, each of which is mostly followed by the next in the list.
func (g *siege) spells() {
	g.rand.Shuffle(len(g.active), func(i, j int) { g.active[i], g.active[j] = g.active[j], g.active[i] })
	g.victim, g.unaware, g.struck = g.active[0], g.active[1:min(2, 1+g.rand.IntN(4))], false
	spells := []func(){g.unsettle, g.feed, g.ambush, g.feed}
	for at, left := g.rand.IntN(4)/3, 8; left > 0 && g.suspended[0].node.Status().Leader; at, left = at+1, left-1 {
		for _, m := range g.active {
			if !m.forgetful {
				g.copies[m] = append(g.copies[m], g.copyOf(m))
			}
		}
		if g.rand.IntN(12) == 0 {
			at = g.rand.IntN(len(spells))
		}
		if at%len(spells) == 0 {
			g.struck = false
		}
		spells[at%len(spells)]()
	}
}

func besiege(seed uint64, replicas int) *sim {
	g := &siege{sim: newSim(seed, replicas, 0, suspending)}
	whole := func() bool {
		return len(g.membership.Suspended()) == 0 && g.leader() != nil && len(g.leader().node.pending) == 0
	}
	for range 10 {
		g.hears, g.blocked, g.copies = nil, nil, map[*machine][]func(){}
		if !g.serves(1000) || !g.until(resumesWithin, whole) || !g.serves(200) {
			g.violate("service did not return:%s", g.sim)
		}
		if g.violation != nil {
			break
		}
		if !g.enthrone() {
			continue
		}
		g.count("sieges")
		g.spells()
	}
	return g.sim
}

func TestRandomSiegesOfASuspendedLeader(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			eachSeed(t, *seeds/2, func(seed uint64) *sim {
				s := besiege(seed, replicas)
				if s.counts["sieges"] == 0 {
					s.violate("no suspended voter was elected")
				}
				return s
			})
		})
	}
}
