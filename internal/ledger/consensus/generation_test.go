package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// This file adds a twin to the simulation: a second machine that runs a copy of a replica's disk under its name.

// startTwin starts a copy of a replica. Each sender reaches one of the two, as s.reachTwin says.
func (s *sim) startTwin(m *machine, d *disk) {
	s.twin = &machine{name: m.name, disk: d.clone(), view: m.view, progress: m.progress, used: m.used, old: &disk{}}
	s.machines = append(s.machines, s.twin)
	s.start(s.twin)
	s.count("twins")
}

// endTwin stops both copies, and starts one of their disks again.
func (s *sim) endTwin() {
	twin, m := s.twin, s.machine(s.twin.name)
	s.crash(twin)
	s.crash(m)
	s.twin, s.hears, s.machines = nil, nil, s.machines[:len(s.machines)-1]
	if m.used = m.used || twin.used; twin.view.After(m.view) {
		m.view = twin.view
	}
	s.forget(m, []*disk{m.disk, twin.disk}[s.rand.IntN(2)])
}

func (s *sim) noteGeneration(m *machine) {
	if g := m.node.generations[m.name]; m.node.recovery.settled && g.After(s.recovered[m.name]) {
		s.recovered[m.name] = g
	}
}

func (s *sim) receiver(p *packet) *machine {
	if s.twin != nil && p.to == s.twin.name && s.reachTwin>>(p.from[0]-'a')&1 == 1 {
		return s.twin
	}
	return s.machine(p.to)
}

// meddleWithTwin starts a twin, changes who reaches it, or ends it. It must end once no other replica remembers
// or has noted which copy is the later, since nothing then tells them apart.
func (s *sim) meddleWithTwin() {
	if s.twin == nil {
		if m := s.machines[s.rand.IntN(len(s.machines))]; s.rand.IntN(10) == 0 && len(s.committed) > 1 && s.mayForget(m) {
			s.reachTwin, m.frozen = ^uint64(0), m.node != nil
			s.startTwin(m, m.disk)
		}
		return
	}
	remembered := s.rules.skipGenerations || slices.ContainsFunc(s.machines, func(m *machine) bool {
		known := m.progress.generations
		if m.node != nil {
			known = m.node.generations
		}
		return m.name != s.twin.name && !s.recovered[s.twin.name].After(known[s.twin.name])
	})
	switch draw := s.rand.IntN(300); {
	case draw == 0 || !remembered:
		s.endTwin()
	case draw < 4:
		s.reachTwin, s.hears = []uint64{0, ^uint64(0), s.rand.Uint64()}[s.rand.IntN(3)], nil
	case draw < 10:
		s.revive()
		s.partTwins(s.rand.Uint64())
	}
}

// partTwins splits the network. The replicas whose bits are set are with the twin, and the rest with its original.
func (s *sim) partTwins(bits uint64) {
	withTwin := func(m *machine) bool { return m == s.twin || m.name != s.twin.name && bits>>(m.name[0]-'a')&1 == 1 }
	s.reachTwin, s.blocked = bits, nil
	s.hears = func(from, to *machine) bool { return withTwin(from) == withTwin(to) }
}

func withTwins(s *sim) { s.twins = true }

func TestRandomTwins(t *testing.T) {
	for _, size := range [][2]int{{3, 0}, {5, 0}, {3, 2}} {
		t.Run(fmt.Sprintf("%d replicas and %d spares", size[0], size[1]), func(t *testing.T) {
			t.Parallel()
			var twins int
			for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
				s := simulate(seed, size[0], size[1], Config{}, withTwins)
				if s.violation != nil {
					t.Errorf("seed %d: %v", seed, s.violation)
				}
				twins += s.counts["twins"]
			}
			require.Greater(t, twins, int(*seeds))
		})
	}
}

func TestWithoutGenerationsATwinLosesAnEntry(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		if err := simulate(seed, 3, 0, Config{skipGenerations: true}, withTwins).violation; err != nil {
			t.Logf("seed %d: %v", seed, err)
			require.NoError(t, simulate(seed, 3, 0, Config{}, withTwins).violation)
			return
		}
	}
	t.Fatal("the simulation is too gentle to find what generations prevent")
}

// The leader is paused and copied, the copy serves, and then each of the two is left with one peer.
func TestACopyDoesNotVoteBesideItsOriginal(t *testing.T) {
	for _, skip := range []bool{false, true} {
		s, m := serving(t, 3, Config{skipGenerations: skip})
		m[0].frozen, s.reachTwin = true, ^uint64(0)
		s.startTwin(m[0], m[0].disk)
		s.run(100)
		m[0].frozen = false
		s.partTwins(1 << (m[1].name[0] - 'a'))
		s.until(300, func() bool {
			for _, each := range s.machines {
				s.propose(each)
			}
			return s.violation != nil
		})
		require.Equal(t, skip, s.violation != nil, s.violation)
	}
}

// Of five replicas, one need not have answered the copy. It must still stop counting the original.
func TestANewerRunIsLearnedFromOthers(t *testing.T) {
	s, m := serving(t, 5, Config{})
	original, aside := m[1], m[2]
	s.reachTwin = ^uint64(0) &^ (1 << (aside.name[0] - 'a'))
	s.hears = func(from, to *machine) bool {
		return (from != original || to == aside) && (from != s.twin || to != aside) && to != original
	}
	token := original.node.peer(aside.name).got
	s.startTwin(original, original.disk)
	s.run(20)
	require.True(t, s.twin.node.caughtUp())
	require.NotZero(t, token)
	require.NotEqual(t, token, aside.node.peer(original.name).gave)
}
