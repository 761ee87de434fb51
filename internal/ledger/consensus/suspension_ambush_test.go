package consensus

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"regioncheck/internal/ledger/entry"
)

// An ambush aims its faults at suspensions and reinstatements, which other simulations seldom interrupt. Links fail between
// one message and the next, and whole machines go back to any earlier moment, credentials and all.
// It checks each recovery as it ends, and so need not wait for the further faults that would make a wrong one lose an entry.
type ambush struct {
	*sim
	down   map[[2]*machine]bool
	copies map[*machine][]func()
	// debts are what the runs that are still asking must learn.
	debts map[*Node]debt
	// struck is the last change of members that it has interrupted.
	struck entry.Position
}

// A debt is the last committed entry, and the last term with a leader, when a run began.
type debt struct {
	committed entry.Position
	term      uint64
}

// excuse cancels the debts of the runs that forgot nothing, as another replica loses its disk. With three replicas a round asks only
// once, so it may hear one peer before that has caught up, and the other after this loss. Such a run still has all that it promised.
func (a *ambush) excuse() {
	for _, m := range a.machines {
		if len(a.machines) < 5 && !m.forgetful {
			delete(a.debts, m.node)
		}
	}
}

func newAmbush(seed uint64, replicas int) *ambush {
	a := &ambush{
		sim:  newSim(seed, replicas, 0, Config{Suspending: suspending.Suspending, hasten: 4}),
		down: map[[2]*machine]bool{}, copies: map[*machine][]func(){}, debts: map[*Node]debt{},
	}
	a.serves(200)
	a.lateness = 0.2 * a.rand.Float64() * a.rand.Float64()
	a.hears = func(from, to *machine) bool {
		if to.node != nil && len(to.node.pending) > 0 && to.node.pending[0].At != a.struck && a.rand.IntN(2*replicas) == 0 {
			a.struck = to.node.pending[0].At
			a.part(to)
		}
		return !a.down[[2]*machine{from, to}]
	}
	return a
}

func (a *ambush) pick() *machine { return a.machines[a.rand.IntN(len(a.machines))] }

// part cuts a replica off, wholly or in one direction. Half of the time it mends every other link.
func (a *ambush) part(m *machine) {
	how := a.rand.IntN(4)
	if a.rand.IntN(2) == 0 {
		clear(a.down)
	}
	for _, other := range a.machines {
		a.down[[2]*machine{other, m}] = how != 0
		a.down[[2]*machine{m, other}] = how < 2
	}
}

// hide mends every link but those of the named replicas.
func (a *ambush) hide(names []string) {
	for _, from := range a.machines {
		for _, to := range a.machines {
			a.down[[2]*machine{from, to}] = slices.Contains(names, from.name) != slices.Contains(names, to.name)
		}
	}
}

func (a *ambush) restart(m *machine) {
	if copies := a.copies[m]; len(copies) > 0 && a.mayForget(m) {
		copies[len(copies)-1-a.rand.IntN(min(len(copies), 1<<a.rand.IntN(6)))]()
		a.excuse()
	} else {
		a.powerCut(m)
	}
	a.debts[m.node] = debt{committed: end(a.committed), term: slices.Max(slices.Collect(maps.Keys(a.leaders)))}
}

func (a *ambush) strike() {
	switch m := a.pick(); a.rand.IntN(40) {
	case 0:
		a.part(m)
	case 1:
		clear(a.down)
	case 2:
		if leader := a.leader(); leader != nil && a.rand.IntN(2) == 0 {
			m = leader
		}
		a.restart(m)
		if excused := m.node.known.Suspended(); len(excused) > 0 && a.rand.IntN(4) > 0 {
			a.hide(excused)
		}
	case 3, 4, 5, 6, 7, 8, 9, 10:
		if !m.forgetful {
			a.copies[m] = append(a.copies[m], a.copyOf(m))
		}
	}
}

func (a *ambush) checkRecoveries() {
	for _, m := range a.machines {
		owed, asking := a.debts[m.node]
		if !asking || !m.node.recovery.settled {
			continue
		}
		delete(a.debts, m.node)
		if r := m.node.recovery; r.floor.Behind(owed.committed) || r.spent < owed.term {
			a.violate("short recovery: %s learnt of %v and term %d, and not of %v", m.name, r.floor, r.spent, owed)
		}
	}
}

func playAmbush(seed uint64, replicas int) *sim {
	a := newAmbush(seed, replicas)
	for step := 0; step < 1000 && a.violation == nil; step++ {
		a.strike()
		a.propose(a.pick())
		a.read(a.pick())
		a.stepAndCheckQuorums()
		a.checkRecoveries()
	}
	a.hears, a.lateness = nil, 0
	if !a.serves(1000) {
		a.violate("service did not return:%s", a.sim)
	}
	return a.sim
}

func TestRandomAmbushesOfSuspensions(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			eachSeed(t, *seeds/2, func(seed uint64) *sim { return playAmbush(seed, replicas) })
		})
	}
}
