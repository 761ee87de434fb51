package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// rollBack plays faults under load, and puts back or empties any number of data folders. The ledger may stop, but must lose nothing.
func rollBack(seed uint64, replicas int, without safeguard) *sim {
	s := newSim(seed, replicas, 0, Config{})
	s.without, s.keepDisks, s.keepProgress = without, true, true
	s.loss, s.lateness = 0.1*s.rand.Float64()*s.rand.Float64(), 0.2*s.rand.Float64()
	for step := 0; step < 600 && s.violation == nil; step++ {
		switch some := s.rand.Uint64() | s.rand.Uint64(); s.rand.IntN(60) {
		case 0, 1, 2:
			s.injure()
		case 3, 4:
			for _, m := range s.machines {
				if len(s.committed) > 1 {
					m.old = m.disk.clone()
				}
			}
		case 5:
			for i, m := range s.machines {
				if some>>i&1 == 1 && len(m.old.entries) > 0 {
					s.forget(m, []*disk{{}, m.old, m.old, m.old}[s.rand.IntN(4)])
				}
			}
		}
		for _, m := range s.machines {
			if s.rand.IntN(6) == 0 {
				s.propose(m)
			}
			if m.node != nil && m.node.Status().Stop == MajorityLost {
				s.count("stops")
			}
		}
		s.step()
	}
	return s
}

func TestRandomRollbacks(t *testing.T) {
	for _, replicas := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			var stops int
			var unguarded error
			for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
				s := rollBack(seed, replicas, nothing)
				require.NoError(t, s.violation, "seed %d", seed)
				if stops += s.counts["stops"]; unguarded == nil {
					unguarded = rollBack(seed, replicas, progress).violation
				}
			}
			require.Positive(t, stops)
			require.ErrorContains(t, unguarded, "lost entry", "the simulation is too gentle to find what the note prevents")
		})
	}
}

// Whole machines go back, so entries are lost. The next leader must know that they may be, since that makes the numbers jump.
func TestRandomUnnoticedRollbacksAreDoubted(t *testing.T) {
	var losses int
	for seed := *firstSeed; seed < *firstSeed+3**seeds; seed++ {
		s, machines := serving(t, []int{1, 3, 5}[seed%3], Config{})
		s.rand, s.keepProgress = rand.New(rand.NewPCG(seed, 0)), true
		copies, notes := map[*machine]*disk{}, map[*machine]Progress{}
		for _, m := range machines {
			copies[m], notes[m] = m.disk.clone(), m.progress
		}
		if len(machines) > 1 {
			s.cutOff(machines[s.rand.IntN(len(machines))])
		}
		for range 1 + s.rand.IntN(100) {
			s.propose(machines[s.rand.IntN(len(machines))])
			s.step()
		}
		require.NoError(t, s.violation, "seed %d", seed)
		returned := s.mark.Position

		holders := slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return !m.node.holds(returned) })
		for _, m := range holders {
			s.crash(m)
			m.disk, m.progress = copies[m], notes[m]
		}
		for _, i := range s.rand.Perm(len(holders)) {
			s.run(s.rand.IntN(30))
			if s.start(holders[i]); s.rand.IntN(2) == 0 {
				s.blocked = nil
			}
		}
		s.blocked = nil
		s.run(400)
		if leader := s.leader(); leader != nil && !leader.node.holds(returned) {
			losses++
			require.True(t, leader.node.MayHaveLost(), "seed %d: %s", seed, s)
		}
	}
	require.Greater(t, losses, int(*seeds))
}

func TestAnOldDataFolderForgetsNoTerm(t *testing.T) {
	s, m := serving(t, 3, Config{})
	old := m[1].disk.clone()
	s.cutOff(m[1])
	s.on(m[1], func(n *Node) {
		n.raiseTerm(n.state.Term + 1)
		n.drain()
	})
	s.run(2)
	s.keepProgress = true
	s.forget(m[1], old)
	require.Equal(t, old.state.Term+1, m[1].term())
}

// withOneBehind returns a cluster whose last replica is cut off, and lacks the entries since the others' old disks.
func withOneBehind(t *testing.T) (*sim, []*machine) {
	t.Helper()
	s, m := serving(t, 3, Config{})
	s.keepProgress = true
	s.cutOff(m[2])
	for _, each := range m {
		each.old, each.oldProgress = each.disk.clone(), each.progress
	}
	for range 40 {
		s.propose(m[0])
		s.step()
	}
	s.run(5)
	s.packets = nil
	return s, m
}

func requireStop(t *testing.T, s *sim, m *machine) {
	t.Helper()
	s.packets, s.blocked = nil, nil
	require.False(t, s.serves(200))
	require.NoError(t, s.violation)
	require.Equal(t, MajorityLost, m.node.Status().Stop)
}

func TestAnEmptyAndAnOldDiskAreALostMajority(t *testing.T) {
	s, m := withOneBehind(t)
	newer := m[1].disk
	s.forget(m[0], &disk{})
	s.forget(m[1], m[1].old)
	requireStop(t, s, m[1])
	s.forget(m[1], newer)
	require.True(t, s.serves(200))
	require.NoError(t, s.violation)
}

func TestAHalfCopiedLogStillCountsAsLost(t *testing.T) {
	s, m := withOneBehind(t)
	s.crash(m[1])
	m[1].disk, m[1].progress, s.blocked = &disk{}, Progress{}, func(_, to string, message Message) bool {
		return len(message.raft.GetEntries()) > 0 && (to == m[2].name || message.raft.GetIndex() > 0)
	}
	s.start(m[1])
	require.True(t, s.until(200, func() bool { return len(m[1].disk.entries) > 0 }))
	require.Less(t, len(m[1].disk.entries), len(s.committed))
	s.forget(m[1], m[1].disk)
	s.forget(m[0], &disk{})
	requireStop(t, s, m[1])
}

func TestALeadersWholeLogOutweighsItsFollowersNotes(t *testing.T) {
	s, m := serving(t, 3, Config{})
	s.keepProgress, m[0].slowness = true, 1<<30
	old := []*disk{m[1].disk.clone(), m[2].disk.clone()}
	for range 5 {
		s.propose(m[0])
		s.step()
	}
	require.Greater(t, len(m[1].disk.entries), len(m[0].disk.entries))
	m[0].writes, m[0].slowness, s.packets = nil, 0, nil
	s.forget(m[0], m[0].disk)
	s.forget(m[1], old[0])
	s.forget(m[2], old[1])
	require.True(t, s.serves(200))
	require.NoError(t, s.violation)
}

func TestALeaderKnowsWhenAMajorityHasStartedAfresh(t *testing.T) {
	for restarted := 1; restarted <= 2; restarted++ {
		for first := range 3 {
			s, m := serving(t, 3, Config{})
			for i := range restarted {
				each := m[(first+i)%3]
				s.forget(each, each.disk)
			}
			s.run(100)
			require.Equal(t, restarted == 2, s.leader().node.MayHaveLost())
			require.True(t, s.serves(200))
			require.False(t, s.leader().node.MayHaveLost())
		}
	}
}

func TestAForceKeepsWhatAMajorityHolds(t *testing.T) {
	s, m := serving(t, 3, unattested)
	s.propose(m[0])
	s.run(5)
	returned := s.mark
	for _, each := range m {
		s.crash(each)
	}
	s.start(m[1])
	s.start(m[2])
	s.run(50)
	require.Less(t, m[1].node.commit, returned.Index)
	s.force(m[1])
	s.force(m[2])
	require.True(t, s.serves(200))
	require.NoError(t, s.violation)
	require.Equal(t, returned.Term, s.committed[returned.Index-1].GetTerm())
}

func TestPeersThatRestartStillRefuseTheOlderCopy(t *testing.T) {
	for _, without := range []safeguard{nothing, progress} {
		s, m := serving(t, 3, Config{})
		m[0].frozen, s.reachTwin, s.without = true, ^uint64(0), without
		s.startTwin(m[0], m[0].disk)
		s.run(100)
		for _, peer := range m[1:] {
			s.crash(peer)
			s.start(peer)
		}
		m[0].frozen, s.packets = false, nil
		s.partTwins(0)
		s.run(100)
		s.partTwins(1 << (m[1].name[0] - 'a'))
		s.until(300, func() bool {
			for _, each := range s.machines {
				s.propose(each)
			}
			return s.violation != nil
		})
		require.Equal(t, without == progress, s.violation != nil, s.violation)
	}
}

func TestARestartBesideADeadReplicaWaitsIfNoCoordinatorPromises(t *testing.T) {
	s, m := serving(t, 3, Config{})
	s.crash(m[2])
	s.crash(m[1])
	s.start(m[1])
	require.False(t, s.serves(200), "nothing proves that its disk was not put back")
}

// A process that opens its folder again vouches for the log, unless the disk was put back under it.
func TestFoldersThatAreOpenedAgainAreDoubtedOnlyIfTheyWentBack(t *testing.T) {
	for _, wentBack := range []bool{false, true} {
		s, m := serving(t, 3, Config{})
		old, noted := []*disk{m[0].disk.clone(), m[1].disk.clone()}, []Progress{m[0].progress, m[1].progress}
		require.True(t, s.serves(200))
		s.run(20)
		for i, each := range m[:2] {
			each.earlier = each.node.End(each.progress)
			if s.crash(each); wentBack {
				each.disk, each.progress = old[i], noted[i]
			}
			s.start(each)
		}
		s.run(100)
		require.Equal(t, wentBack, s.leader().node.MayHaveLost())
	}
}

func TestADoubtOutlastsOpeningTheFoldersAgain(t *testing.T) {
	s, m := serving(t, 3, Config{})
	for _, each := range m {
		s.forget(each, each.disk)
	}
	s.run(100)
	for _, each := range m {
		each.earlier = each.node.End(each.progress)
		s.crash(each)
	}
	for _, each := range m {
		s.start(each)
	}
	s.run(100)
	require.True(t, s.leader().node.MayHaveLost())
}

// A replica that recovers during an election doubts that very term. The winner must neither miss that, nor leave it for the next leader.
func TestALeaderWhoseOwnTermIsDoubtedIsElectedAgain(t *testing.T) {
	s, m := serving(t, 3, Config{})
	doubted := m[0].term()
	m[1].node.suspicion.doubted = doubted
	s.run(100)
	require.Greater(t, s.leader().term(), doubted)
	require.True(t, s.leader().node.MayHaveLost())
	require.True(t, s.serves(200))
	for _, each := range m {
		require.Zero(t, each.node.suspicion.doubt())
	}
}
