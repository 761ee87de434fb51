package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

// This file plays twins, forces and changes of members that leave a bare majority with an old or copied disk.

// copyReplica starts a twin of a follower, and splits the network so that each copy has a bare majority. The leader is with the original.
func (s *service) copyReplica(leader *machine) (withTwin, withOriginal func(*machine) bool) {
	names := s.followers(leader)
	original, beside := s.machine(names), names[1:1+len(names)/2]
	var bits uint64
	for _, name := range beside {
		bits |= 1 << (name - 'a')
	}
	s.startTwin(original, original.disk)
	return s.sidesOf(bits)
}

// sidesOf parts the twins, and returns the two sides.
func (s *service) sidesOf(bits uint64) (withTwin, withOriginal func(*machine) bool) {
	s.partTwins(bits)
	withTwin = func(m *machine) bool { return s.hears(m, s.twin) }
	return withTwin, func(m *machine) bool { return !withTwin(m) }
}

func (s *service) moveAll(side func(*machine) bool) {
	for _, c := range s.coordinators {
		c.reaches = side
	}
}

// awaitRecovery plays until the machine's round has closed, and no longer.
func (s *service) awaitRecovery(m *machine, limit int) bool {
	return s.until(limit, func() bool {
		s.serve()
		return m.node.recovery.settled
	})
}

// sufferTwins moves coordinators and replicas to and fro between the two copies of a replica.
func (s *service) sufferTwins() error {
	s.loss, s.lateness = 0.1*s.rand.Float64()*s.rand.Float64(), 0.2*s.rand.Float64()
	withTwin, withOriginal := s.copyReplica(s.leader())
	s.moveAll(withTwin)
	s.awaitRecovery(s.twin, 1<<(4+s.rand.IntN(4)))
	for range 6 {
		for _, c := range s.coordinators {
			c.reaches = []func(*machine) bool{withTwin, withOriginal, nil}[s.rand.IntN(3)]
		}
		if s.rand.IntN(3) == 0 {
			withTwin, withOriginal = s.sidesOf(s.rand.Uint64())
		}
		s.play(1 << s.rand.IntN(8))
	}
	return s.violation
}

func TestRandomTwinsBesideABareMajority(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
				s := newService(t, seed, replicas, Config{})
				if err := s.sufferTwins(); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

func TestWithoutGenerationsATwinBesideABareMajorityLosesAnEntry(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		if err := newService(t, seed, 3, Config{skipGenerations: true}).sufferTwins(); err != nil {
			require.NoError(t, newService(t, seed, 3, Config{}).sufferTwins())
			return
		}
	}
	t.Fatal("the simulation is too gentle to find what generations prevent")
}

// The simulation has no verifiers, and so stands for those that have forgotten a mark, or were never given one.
func TestATwinDoesNotServeBesideACopyOfACoordinator(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 3, Config{})
	copied := *s.coordinators[2]
	withTwin, withOriginal := s.copyReplica(s.leader())
	s.moveAll(withTwin)
	copied.reaches = withOriginal
	s.coordinators = append(s.coordinators, &copied)
	before := len(s.returned)
	s.play(300)
	require.NoError(t, s.violation)
	require.False(t, s.twin.node.recovery.settled)
	require.Greater(t, len(s.returned), before+20, "the originals go on")
}

// The new history is served by a coordinator that the old one has not heard for long.
func TestAHistoryThatAForceReplacedDoesNotGoOn(t *testing.T) {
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

func TestAPromotionThatAnOldDiskHasLostIsKept(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		s := newServiceWithSpares(t, seed, 3, 1, Config{})
		require.False(t, s.awaitRecovery(s.overlookPromotion(t), 100))
		s.lateness = 0.3 * s.rand.Float64()
		s.play(s.rand.IntN(1 << s.rand.IntN(7)))
		s.revive()
		s.play(100)
		s.lateness = 0
		require.True(t, s.returns(1000), "seed %d: %s", seed, s.sim)
		require.Contains(t, s.leader().node.membership.Voters(), "d")
		require.NoError(t, s.violation, "seed %d", seed)
	}
}

// Release 0.7.0 could give that promotion up. The spare's data folder has since been emptied, and its credentials have the view.
func TestAViewThatTheLogHasGoneOnWithoutDoesNotStopTheLedger(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 3, Config{})
	leader := s.leader()
	view := leader.node.known
	view.Membership = view.With(entry.Replica{Name: "d"})
	view.At = entry.Position{Term: leader.node.state.Term, Index: leader.node.last.Index + 1000}
	s.on(leader, func(n *Node) { n.HandOver() })
	s.play(40)
	require.Greater(t, s.leader().node.state.Term, view.At.Term)
	s.crash(leader)
	leader.view = view
	s.start(leader)
	require.True(t, s.serves(300), "%s", s.sim)
	require.NoError(t, s.violation)
}

func TestAForceThatWasDroppedLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 3, Config{})
	absent := s.leader()
	names := s.followers(absent)
	forced, other, history := s.machine(names), s.machine(names[1:]), absent.view.History
	s.crash(absent)
	s.crash(forced)
	s.start(forced)
	s.play(100)
	old, noted, view := other.disk.clone(), other.progress, other.view
	require.NoError(t, s.forceAt(forced, s.clock()))
	require.True(t, s.until(200, func() bool { return entry.HistoryOf(other.disk.state.Term).Replaces(history) }))
	s.crash(forced)
	s.crash(other)
	other.disk, other.progress, other.view = old, noted, view
	s.packets, s.events = nil, map[int][]func(){}
	s.revive()
	require.True(t, s.returns(500), "%s", s.sim)
	require.Equal(t, history, s.leader().view.History, "the force is dropped")

	for _, m := range s.machines {
		s.crash(m)
		s.start(m)
		require.True(t, s.returns(300), "%s", s.sim)
		require.True(t, s.serves(300), "%s", s.sim)
	}
	require.NoError(t, s.violation)
}
