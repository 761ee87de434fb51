package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A doubt of the term that began the first epoch would begin a second, whose numbers jump.
func TestAFoundersLateRoundDoesNotEndTheFirstEpoch(t *testing.T) {
	t.Parallel()
	s := newSim(1, 3, 0, Config{})
	late := s.machine("c").node
	// It hears of the ledger, and has b's answer from before b caught up. The founder's answer waits.
	s.blocked = func(from, to string, m Message) bool {
		_, answered := late.recovery.answers["b"]
		return from == "a" && m.kind == kindAnswer && (to == "c" || late.state.Cluster == 0 || !answered) ||
			from == "b" && to == "c" && late.state.Cluster != 0 && answered
	}
	require.True(t, s.until(200, func() bool { return s.leader() != nil }))
	leader := s.leader()
	term := leader.term()
	s.propose(leader)
	require.True(t, s.until(20, func() bool { return leader.node.suspicion.commandTerm == term }))
	require.False(t, late.recovery.settled)

	s.packets = nil
	s.blocked = func(from, to string, _ Message) bool { return from == "b" && to == "c" }
	require.True(t, s.until(100, func() bool { return late.recovery.settled }))
	s.blocked = nil
	s.run(50)
	require.False(t, s.leader().node.MayHaveLost())
	require.Equal(t, term, s.leader().term())
	require.NoError(t, s.violation)
}

func TestRandomFoundingsAreNotDoubted(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		s := newSim(seed, []int{3, 5}[seed%2], 0, Config{})
		s.lateness = 0.3
		require.True(t, s.serves(3000), "seed %d", seed)
		require.NoError(t, s.violation, "seed %d", seed)
		for _, m := range s.machines {
			require.Zero(t, m.node.suspicion.doubted, "seed %d", seed)
		}
	}
}

// Their disks and credentials are those of founders that have never run, and the third has kept running since the founding.
func TestMachinesPutBackToBeforeTheFoundingAreDoubted(t *testing.T) {
	t.Parallel()
	for _, survivor := range []string{"a", "b", "c"} {
		s, machines := serving(t, 3, Config{})
		s.cutOff(s.machine(survivor))
		for range 100 {
			for _, m := range machines {
				s.propose(m)
			}
			s.step()
		}
		lost := end(s.committed)
		for _, m := range machines {
			if m.name != survivor {
				s.crash(m)
				*m = machine{name: m.name, disk: &disk{}, old: &disk{}}
				s.start(m)
			}
		}
		s.packets, s.blocked = nil, nil
		for range 400 {
			s.step()
		}
		leader := s.leader().node
		require.False(t, leader.holds(lost), survivor)
		require.True(t, leader.MayHaveLost(), survivor)
	}
}

func TestARestartDuringTheFoundingKeepsTheFirstNumbers(t *testing.T) {
	s := newSim(1, 3, 0, Config{})
	b, c := s.machine("b"), s.machine("c")
	s.blocked = func(_, to string, m Message) bool { return to == c.name && m.kind == kindAnswer }
	require.True(t, s.until(200, func() bool { return s.leader() != nil }))
	leader := s.leader()
	s.propose(leader)
	require.True(t, s.until(20, func() bool { return leader.node.suspicion.commandTerm == leader.term() }))
	s.crash(b)
	s.start(b)
	s.run(100)
	s.packets, s.blocked = nil, nil
	s.run(100)
	require.NotNil(t, s.leader())
	require.False(t, s.leader().node.MayHaveLost())
}

func TestRandomRestartsOfAllButOneVoterExpireOpenChallenges(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		s := newService(t, seed, 5, Config{})
		restarted := s.machines[1:]
		for _, m := range restarted {
			s.crash(m)
		}
		s.play(20)
		for _, m := range restarted {
			s.start(m)
		}
		require.True(t, s.returns(300), "seed %d", seed)
		require.NotZero(t, s.leader().node.suspicion.doubted, "seed %d", seed)
		require.NoError(t, s.violation, "seed %d", seed)
	}
}
