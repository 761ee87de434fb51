package consensus

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

var (
	seeds     = flag.Uint64("seeds", 40, "how many seeds each random simulation runs")
	firstSeed = flag.Uint64("first-seed", 0, "the first of them")
)

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		*seeds /= 3
	}
	m.Run()
}

// mayForget reports whether one more disk can be lost. The rule needs a majority
// of good disks in every membership whose replicas still run, and here none is ever
// shut out. The membership may also have shrunk to the founders' size unseen.
func (s *sim) mayForget(m *machine) bool {
	return len(s.memberships) > 0 && !slices.ContainsFunc(s.memberships, func(membership entry.Membership) bool {
		lost := 1
		for _, replica := range membership.Replicas {
			if other := s.machine(replica.Name); other.name != m.name && (other.forgetful || s.twin != nil && other.name == s.twin.name) {
				lost++
			}
		}
		return lost > (len(s.founders)-1)/2
	})
}

// injure plays one random fault, or repair.
func (s *sim) injure() {
	m := s.machines[s.rand.IntN(len(s.machines))]
	if leader := s.leader(); leader != nil && s.rand.IntN(3) == 0 {
		m = leader
	}
	switch s.rand.IntN(14) {
	case 0:
		s.crash(m)
		for _, other := range s.machines {
			s.on(other, func(n *Node) { n.Lost(m.name) })
		}
	case 1, 2:
		if !s.keepDisks && s.mayForget(m) {
			s.forget(m, []*disk{{}, m.old}[s.rand.IntN(2)])
		}
	case 3:
		if len(s.committed) > 1 && len(m.disk.beyond) == 0 { // until then the founder may found again, and this would be another ledger's disk
			m.old, m.oldProgress = m.disk.clone(), m.progress
		}
	case 4:
		m.frozen = true
	case 5, 6:
		sides := s.rand.Uint64()
		s.blocked = func(from, to string, _ Message) bool { return (sides>>(from[0]-'a')^sides>>(to[0]-'a'))&1 == 1 }
	case 7:
		links := s.rand.Uint64() & s.rand.Uint64()
		s.blocked = func(from, to string, _ Message) bool { return links>>((from[0]-'a')*8+to[0]-'a')&1 == 1 }
	case 8:
		s.on(m, func(n *Node) { n.HandOver() })
	case 9:
		if s.rand.IntN(4) == 0 {
			for _, each := range s.machines {
				s.crash(each)
			}
		}
	case 10:
		s.blocked = nil
	default:
		s.revive()
	}
}

func (s *sim) revive() {
	for _, m := range s.machines {
		if m.frozen = false; m.node == nil {
			s.start(m)
		}
	}
}

// changeMembership adds or removes a random machine, keeping at least as many voters as founders.
func (s *sim) changeMembership(leader *machine) {
	name := s.machines[s.rand.IntN(len(s.machines))].name
	s.on(leader, func(n *Node) {
		next := n.membership.With(entry.Replica{Name: name, Learner: true})
		if _, isMember := n.membership.Replica(name); isMember {
			next = n.membership.Without(name)
		}
		if len(next.Voters()) >= len(s.founders) && name != leader.name {
			_, _ = n.ProposeMembership(next)
		}
	})
}

// simulate plays a seed's faults under load, ends them, and expects service to return unaided.
func simulate(seed uint64, founders, spares int, rules Config, options ...func(*sim)) *sim {
	s := newSim(seed, founders, spares, rules, options...)
	s.loss, s.lateness = 0.2*s.rand.Float64()*s.rand.Float64(), 0.3*s.rand.Float64()
	gap := 2 + s.rand.IntN(20)
	for range 800 {
		if s.rand.IntN(gap) == 0 {
			s.injure()
		}
		if s.twins {
			s.meddleWithTwin()
		}
		for _, m := range s.machines {
			switch s.rand.IntN(6) {
			case 0:
				s.propose(m)
			case 1:
				s.read(m)
			}
		}
		if leader := s.leader(); leader != nil && spares > 0 && s.rand.IntN(15) == 0 {
			s.changeMembership(leader)
		}
		if s.step(); s.violation != nil {
			return s
		}
	}
	if s.loss, s.lateness, s.blocked = 0, 0, nil; s.twin != nil {
		s.endTwin()
	}
	s.revive()
	if !s.serves(1000) {
		s.violation = fmt.Errorf("service did not return:%s", s)
	}
	return s
}

func TestRandomFaults(t *testing.T) {
	for _, size := range [][2]int{{3, 0}, {5, 0}, {3, 2}, {5, 2}} {
		t.Run(fmt.Sprintf("%d replicas and %d spares", size[0], size[1]), func(t *testing.T) {
			t.Parallel()
			var committed, terms, fed int
			for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
				s := simulate(seed, size[0], size[1], Config{})
				if s.violation != nil {
					t.Errorf("seed %d: %v", seed, s.violation)
				}
				committed, terms, fed = committed+len(s.committed), terms+len(s.leaders), fed+s.counts["fed"]
			}
			t.Logf("%d entries committed under %d leaders, with %d appends through feeders", committed, terms, fed)
			require.Greater(t, fed, int(*seeds), "followers should feed each other")
			require.Greater(t, terms, 2*int(*seeds), "the faults should depose leaders")
		})
	}
}

func TestWithoutTheRuleAnEntryIsLost(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3000) {
				if err := simulate(seed, replicas, 0, Config{skipRecovery: true}).violation; err != nil && strings.Contains(err.Error(), "lost entry") {
					t.Logf("seed %d: %v", seed, err)
					require.NoError(t, simulate(seed, replicas, 0, Config{}).violation)
					return
				}
			}
			t.Fatal("the simulation is too gentle to find what the rule prevents")
		})
	}
}

func TestASeedAlwaysGivesTheSameRun(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		a, b := simulate(seed, 5, 2, Config{}), simulate(seed, 5, 2, Config{})
		require.Equal(t, a.leaders, b.leaders)
		require.Equal(t, a.delivered, b.delivered)
		require.Equal(t, a.rand.Uint64(), b.rand.Uint64())
	}
}

func (s *sim) String() string {
	var b strings.Builder
	for _, m := range s.machines {
		if n := m.node; n != nil {
			fmt.Fprintf(&b, "\n%s: %v, term %d, last %v, commit %d, membership %v, waiting for %v, spent %d, floor %v, cluster %d: %s",
				m.name, n.role, n.state.Term, n.last, n.commit, n.known, n.Waiting(), n.recovery.spent, n.recovery.floor, n.state.Cluster, n.Problem())
		}
	}
	return b.String()
}

// The founder tells its peers of the first entry, loses it before they have it, and founds again on a slow disk.
func TestPeersDoNotWaitForAFoundingThatWasLost(t *testing.T) {
	for seed := range uint64(20) {
		s := newSim(seed, 5, 0, Config{})
		founder := s.machine("a")
		s.blocked = func(_, _ string, m Message) bool { return m.kind == kindRaft }
		require.True(t, s.until(200, func() bool { return s.machine("b").node.known.Version > 0 }))
		s.crash(founder)
		founder.disk, founder.used, founder.slowness = &disk{}, false, 10
		s.packets, s.blocked, s.committed, s.membership, s.memberships = nil, nil, nil, entry.Membership{}, nil
		s.start(founder)
		require.True(t, s.serves(1000), "seed %d: %s", seed, s)
		require.NoError(t, s.violation)
	}
}
