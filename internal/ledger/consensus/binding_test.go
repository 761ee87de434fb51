package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

// This file plays twins, forces and changes of members beside the coordinators' proof.

// copyReplica starts a twin of a follower, and splits the network so that each copy has a bare majority. The leader is with the original.
func (s *service) copyReplica(leader *machine) (withTwin, withOriginal func(*machine) bool) {
	names := s.followers(leader)
	original, beside := s.machine(names), names[1:1+len(names)/2]
	var bits uint64
	for _, name := range beside {
		bits |= 1 << (name - 'a')
	}
	s.startTwin(original, original.disk)
	s.partTwins(bits)
	twin := s.twin
	withTwin = func(m *machine) bool { return m == twin || strings.Contains(beside, m.name) }
	return withTwin, func(m *machine) bool { return !withTwin(m) }
}

func (s *service) moveAll(side func(*machine) bool) {
	for _, c := range s.coordinators {
		c.reaches = side
	}
}

// awaitProof plays until the machine's round has closed, and no longer.
func (s *service) awaitProof(m *machine, limit int) bool {
	return s.until(limit, func() bool {
		s.serve()
		return m.node.recovery.settled
	})
}

// sufferTwins moves coordinators to and fro between the two copies of a replica.
func (s *service) sufferTwins() error {
	s.loss, s.lateness = 0.1*s.rand.Float64()*s.rand.Float64(), 0.2*s.rand.Float64()
	withTwin, withOriginal := s.copyReplica(s.leader())
	s.moveAll(withTwin)
	s.awaitProof(s.twin, 1<<(4+s.rand.IntN(4)))
	for range 6 {
		for _, c := range s.coordinators {
			c.reaches = []func(*machine) bool{withTwin, withOriginal, nil}[s.rand.IntN(3)]
		}
		if s.rand.IntN(3) == 0 {
			s.restart(s.coordinators[s.rand.IntN(3)])
		}
		s.lateCheckIns = s.rand.IntN(2) == 0
		s.play(1 << s.rand.IntN(8))
	}
	return s.violation
}

func TestRandomTwinsBesideAProof(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			var tickets int
			for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
				s := newService(t, seed, replicas, Config{})
				if err := s.sufferTwins(); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
				tickets += s.tickets
			}
			require.Positive(t, tickets)
		})
	}
}

func TestWithoutTheFenceATwinLosesAReturnedEntry(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		if err := newService(t, seed, 3, Config{skipFence: true}).sufferTwins(); err != nil {
			require.NoError(t, newService(t, seed, 3, Config{}).sufferTwins())
			return
		}
	}
	t.Fatal("the simulation is too gentle to find what the fence prevents")
}

// The model found this. The absent voter would have the coordinators' marks, and could still elect with the original.
func TestNoEntryReachesAVoterThatHasNotHeardOfTheCopy(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 3, Config{})
	absent := s.leader()
	withTwin, _ := s.copyReplica(absent)
	s.moveAll(withTwin)
	require.True(t, s.returns(200))
	s.on(s.twin, func(n *Node) { n.HandOver() })
	s.play(40)
	leader, parted := s.leader(), s.hears
	s.hears = func(from, to *machine) bool {
		return parted(from, to) || from == leader && to == absent || from == absent && to == leader
	}
	s.blocked = func(from, to string, m Message) bool {
		return from == leader.name && to == absent.name && !m.kind.replicates()
	}
	s.play(40)
	require.NotSame(t, s.twin, leader, "only a session from before the copy needs no greeting")
	require.Less(t, absent.node.last.Term, s.twin.node.recovery.spent)
	require.Less(t, absent.node.state.Term, s.twin.node.recovery.spent)
}

func TestACopyOfACoordinatorCannotPromiseForTheOriginal(t *testing.T) {
	t.Parallel()
	for _, served := range []int{0, 100} { // steps for which both copies serve before the partition
		s := newService(t, 1, 3, Config{})
		original := s.coordinators[2]
		copied := *original
		s.restart(&copied)
		s.coordinators = append(s.coordinators, &copied)
		s.play(served)
		withTwin, withOriginal := s.copyReplica(s.leader())
		s.moveAll(withTwin)
		original.reaches = withOriginal
		before := len(s.returned)
		s.play(300)
		require.NoError(t, s.violation)
		require.False(t, s.twin.node.recovery.settled)
		require.Greater(t, len(s.returned), before+20, "the originals go on")
	}
}

// The new history is served by a coordinator that the old one has not heard for long.
func TestAHistoryThatAForceReplacedGetsNoProof(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 3, Config{})
	x, y, z := s.coordinators[0], s.coordinators[1], s.coordinators[2]
	z.away = true
	s.play(600)
	names := s.followers(s.leader())
	forced, missed := s.machine(names), s.machine(names[1:])
	old, noted, view := forced.disk.clone(), forced.progress, forced.view
	x.away, y.away, z.away = true, true, false
	s.cutOff(missed.name)
	s.crash(forced)
	s.start(forced)
	s.play(100)
	require.NoError(t, s.forceAt(forced, s.clock()))
	require.True(t, s.returns(300))

	s.crash(forced)
	forced.disk, forced.progress, forced.view = old, noted, view
	s.cutOff(names)
	s.packets = nil
	s.start(forced)
	x.away, y.away, z.away = false, false, true
	s.moveAll(func(m *machine) bool { return m == forced || m == missed })
	s.play(300)
	require.NoError(t, s.violation)
	require.False(t, forced.node.recovery.settled)
}

// overlookPromotion has a bare majority give a spare its vote unseen by any coordinator, and puts one of them back beside the rest.
func (s *service) overlookPromotion(t *testing.T) (putBack *machine) {
	t.Helper()
	leader, spare := s.leader(), s.machine("d")
	names := strings.ReplaceAll(s.followers(leader), spare.name, "")
	putBack = s.machine(names)
	s.crash(spare)
	s.on(leader, func(n *Node) {
		_, err := n.ProposeMembership(n.membership.With(entry.Replica{Name: spare.name, Learner: true}))
		require.NoError(t, err)
	})
	require.True(t, s.returns(100))
	s.moveAll(func(*machine) bool { return false })
	s.play(5)
	s.hears = func(from, to *machine) bool { return from.name != names[1:] && to.name != names[1:] }
	old, noted, view := putBack.disk.clone(), putBack.progress, putBack.view
	s.start(spare)
	require.True(t, s.until(200, func() bool { return slices.Contains(spare.node.membership.Voters(), spare.name) }))
	for _, m := range []*machine{leader, spare, putBack} {
		s.crash(m)
	}
	putBack.disk, putBack.progress, putBack.view = old, noted, view
	s.packets, s.hears = nil, nil
	s.moveAll(nil)
	s.start(putBack)
	return putBack
}

func TestAPromotionThatAProofGaveUpDoesNotStopTheLedger(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		s := newServiceWithSpares(t, seed, 3, 1, Config{})
		require.True(t, s.awaitProof(s.overlookPromotion(t), 100))
		s.lateness = 0.3 * s.rand.Float64()
		s.play(s.rand.IntN(1 << s.rand.IntN(7)))
		s.revive()
		s.play(100)
		s.lateness = 0
		require.True(t, s.returns(1000), "seed %d: %s", seed, s.sim)
		require.NoError(t, s.violation, "seed %d", seed)
	}
}

func TestARestartDuringAPromotionBesideADeadReplicaResumes(t *testing.T) {
	t.Parallel()
	s := newServiceWithSpares(t, 1, 3, 1, Config{})
	leader := s.leader()
	names := strings.ReplaceAll(s.followers(leader), "d", "")
	s.crash(s.machine(names[1:]))
	s.on(leader, func(n *Node) {
		_, err := n.ProposeMembership(n.membership.With(entry.Replica{Name: "d", Learner: true}))
		require.NoError(t, err)
	})
	added := leader.node.membershipIndex
	s.blocked = func(_, to string, _ Message) bool { return to == names[:1] && leader.node.membershipIndex > added }
	require.True(t, s.until(200, func() bool {
		s.serve()
		return leader.node.membershipIndex > added
	}))
	s.crash(s.machine(names))
	s.play(100)
	s.blocked = nil
	s.start(s.machine(names))
	require.True(t, s.returns(300), "%s", s.sim)
	require.NoError(t, s.violation)
}

// The old list counts only if an earlier proof may have given up the entry that took the run off.
func TestARunThatOnlyAnOldListNamesIsNotAwaited(t *testing.T) {
	t.Parallel()
	for _, earlierProof := range []bool{false, true} {
		s := newService(t, 1, 3, Config{})
		cutOff := s.coordinators[0]
		cutOff.away = true
		s.play(5)
		s.restart(s.coordinators[1])
		m := s.restartBesideTheDead(3 * presentTicks)
		cutOff.away = false
		if earlierProof {
			cutOff.ticket = m.node.state.Term + ticketStride
		}
		require.Equal(t, !earlierProof, s.returns(200))
	}
}
