package consensus

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The manual allows a round trip of 250 ms, and writes of 1.5 s.
const farthest, slowest = 5, 60

// sluggish gives a simulation far replicas, slow disks or both. No replica is told of either, as none knows at its start.
func sluggish(seed uint64) func(*sim) {
	return func(s *sim) {
		r := rand.New(rand.NewPCG(seed, 3))
		if seed%3 != 0 {
			s.distance = 1 + r.IntN(farthest)
		}
		if seed%3 != 1 {
			s.slowness = 1 + r.IntN(slowest>>r.IntN(4))
		}
	}
}

// The leader has written more than its followers, so each of those is behind its floor until somebody is elected.
func TestARestartOfAllElectsALeaderHoweverLongThatTakes(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
				s := newSim(seed, replicas, 0, Config{})
				require.True(t, s.serves(1000))
				leader := s.leader()
				s.cutOff(leader)
				s.propose(leader)
				s.step()
				for _, m := range s.machines {
					s.crash(m)
				}
				sluggish(seed)(s)
				s.packets, s.blocked = nil, nil
				for _, i := range s.rand.Perm(replicas) {
					s.start(s.machines[i])
					s.run(s.rand.IntN(8))
				}
				limit := 200 + 60*s.distance + 30*s.slowness
				require.True(t, s.commits(limit), "seed %d, distance %d, slowness %d:%s", seed, s.distance, s.slowness, s)
				require.NoError(t, s.violation, "seed %d", seed)
			}
		})
	}
}

func TestRandomFaultsOnSlowDisksAndLongRoutes(t *testing.T) {
	for _, size := range [][2]int{{3, 0}, {5, 0}, {3, 2}} {
		t.Run(fmt.Sprintf("%d replicas and %d spares", size[0], size[1]), func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
				if s := simulate(seed, size[0], size[1], Config{}, sluggish(seed)); s.violation != nil {
					t.Errorf("seed %d, distance %d, slowness %d: %v", seed, s.distance, s.slowness, s.violation)
				}
			}
		})
	}
}

// No replica has measured the slow writes yet, and the leader's happen to end later than its followers'.
func TestDisksThatAllTurnSlowAtOnceCostNoElection(t *testing.T) {
	const sync = 12
	for late := range 2 * sync {
		s, m := serving(t, 3, Config{})
		leader, term := m[0], m[0].term()
		load := func(steps int) {
			for range steps {
				s.propose(leader)
				s.step()
			}
		}
		load(2*newTicks + late)
		s.slowness, leader.slowness = sync, 2*sync
		load(2 * newTicks)
		require.Equal(t, term, leader.term(), "%d ticks late:%s", late, s)
	}
}

// A new leader commits nothing until its followers have caught up, which takes them several writes. Each is stalled for most of
// those, while the other still vouches for it from before.
func TestALeaderThatReachesAllItsSlowFollowersDoesNotResign(t *testing.T) {
	for play := range 14 {
		slowness, firstLost := 30+3*(play/2), play%2 == 1
		s, m := serving(t, 3, Config{})
		s.cutOff(m[0])
		for range 600 {
			s.propose(m[0])
		}
		s.step()
		s.powerCut(m...)
		s.packets, s.blocked, s.distance, s.slowness = nil, nil, 3, slowness
		require.True(t, s.until(1000, func() bool { return s.leader() != nil }))
		term := s.leader().term()
		if firstLost { // Its streams then begin again, after a probe.
			s.packets = slices.DeleteFunc(s.packets, func(p *packet) bool { return p.message.Appends() })
		}
		require.True(t, s.commits(2000), "writes of %d ticks:%s", slowness, s)
		require.Equal(t, term, m[0].term(), "writes of %d ticks", slowness)
	}
}

// A write that begins a segment or changes the catalog takes several syncs, at every replica at once.
func TestALongWriteOnSlowDisksCostsNoElection(t *testing.T) {
	const sync = 12
	for _, replicas := range []int{3, 5} {
		for late := range sync {
			s, m := serving(t, replicas, Config{})
			leader, term := m[0], m[0].term()
			for _, each := range m {
				each.node.SetWriteTime(sync * TickEvery)
			}
			load := func(steps int) {
				for range steps {
					s.propose(leader)
					s.step()
				}
			}
			s.slowness = sync
			load(2*newTicks + late)
			s.slowness = math.MaxInt
			load((longWrite - 1) * sync)
			s.slowness = sync
			load(2 * newTicks)
			require.Equal(t, term, leader.term(), "%d replicas:%s", replicas, s)
			require.Empty(t, leader.node.membership.Suspended())
		}
	}
}
