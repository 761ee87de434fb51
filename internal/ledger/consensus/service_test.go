package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// A simCoordinator returns what leaders commit for it.
type simCoordinator struct {
	name string
	mark entry.Position
	away bool
	// reaches, if set, says which machines are on its side of a partition.
	reaches func(*machine) bool
}

// A service is a sim with coordinators. Besides the sim's own checks, each log that is returned must extend the last.
type service struct {
	*sim
	coordinators []*simCoordinator
	replyLag     int
	// events are the messages on their way between coordinators and replicas, by the step at which they arrive.
	events map[int][]func()
	// replies wait for a leader to apply its entry.
	replies  map[awaitedEntry]func()
	returned []*raftpb.Entry
}

type awaitedEntry struct {
	by *Node
	at entry.Position
}

func newService(t *testing.T, seed uint64, replicas int, rules Config) *service {
	t.Helper()
	return newServiceWithSpares(t, seed, replicas, 0, rules)
}

func newServiceWithSpares(t *testing.T, seed uint64, replicas, spares int, rules Config) *service {
	t.Helper()
	s := &service{sim: newSim(seed, replicas, spares, rules), events: map[int][]func(){}, replies: map[awaitedEntry]func(){}}
	require.True(t, s.serves(1000))
	for _, spare := range s.machines[replicas:] { // so that its lost disk counts against the bound
		s.memberships[0] = s.memberships[0].With(entry.Replica{Name: spare.name})
	}
	s.afterApply = func(m *machine, e *raftpb.Entry) {
		if reply := s.replies[awaitedEntry{m.node, entry.Position{Term: e.GetTerm(), Index: e.GetIndex()}}]; reply != nil {
			reply()
		}
	}
	for _, name := range []string{"x", "y", "z"} {
		s.coordinators = append(s.coordinators, &simCoordinator{name: name})
	}
	require.True(t, s.returns(100))
	return s
}

func (s *service) postAfter(steps int, c *simCoordinator, arrive func()) {
	due := s.now + 1 + steps
	if s.rand.Float64() < s.lateness {
		due += s.rand.IntN(1 << s.rand.IntN(9))
	}
	if !c.away && s.rand.Float64() >= s.loss {
		s.events[due] = append(s.events[due], arrive)
	}
}

func (s *service) save(c *simCoordinator, m *machine) {
	s.postAfter(0, c, func() {
		s.on(m, func(n *Node) {
			at, _ := n.Propose(entry.Command{Kind: entry.KindSave, TimeMs: s.rand.Int64()}.Append(nil))
			s.replies[awaitedEntry{n, at}] = func() {
				log := slices.Clip(m.disk.entries[:at.Index])
				s.postAfter(s.replyLag, c, func() { s.hearReply(c, log) })
			}
		})
	})
}

func (s *service) hearReply(c *simCoordinator, log []*raftpb.Entry) {
	c.mark = later(c.mark, end(log))
	if common := min(len(log), len(s.returned)); common > 0 && !same(log[common-1], s.returned[common-1]) {
		s.violate("lost entry: %s returned %v from a log that lacks what was returned before", c.name, end(log))
	}
	if len(log) > len(s.returned) {
		s.returned = log
	}
}

func (s *service) serve() {
	for _, arrive := range s.events[s.now] {
		arrive()
	}
	delete(s.events, s.now)
	for _, c := range s.coordinators {
		for _, m := range s.machines {
			if m.node != nil && s.rand.IntN(4) == 0 && (c.reaches == nil || c.reaches(m)) && m.node.Status().Leader {
				s.save(c, m)
			}
		}
	}
}

func (s *service) play(steps int) {
	for range steps {
		s.serve()
		s.step()
	}
}

// returns reports whether every coordinator that is not away comes to return a new entry.
func (s *service) returns(limit int) bool {
	goal := uint64(len(s.returned)) + 20
	return s.until(limit, func() bool {
		s.serve()
		return !slices.ContainsFunc(s.coordinators, func(c *simCoordinator) bool { return !c.away && c.mark.Index < goal })
	})
}

func (s *service) cutOff(names string) {
	s.blocked = func(from, to string, _ Message) bool {
		return strings.Contains(names, from) != strings.Contains(names, to)
	}
}

// followers returns their names in a random order.
func (s *service) followers(leader *machine) (names string) {
	for _, i := range s.rand.Perm(len(s.machines)) {
		if s.machines[i] != leader {
			names += s.machines[i].name
		}
	}
	return names
}

// betray commits on a bare majority, and then puts one of those back beside the rest.
func (s *service) betray(leader *machine, steps int) {
	names := s.followers(leader)
	traitor, behind := s.machine(names), names[1:1+len(names)/2]
	traitor.old, traitor.oldProgress = traitor.disk.clone(), traitor.progress
	s.cutOff(behind)
	if s.play(steps); s.mayForget(traitor) {
		s.crash(traitor)
		traitor.progress = traitor.oldProgress
		s.forget(traitor, traitor.old)
		s.cutOff(behind + traitor.name)
		s.play(3) // The leader applies the last that it could commit.
	}
}

func (s *service) suffer(spares bool) error {
	s.loss, s.lateness = 0.1*s.rand.Float64()*s.rand.Float64(), 0.3*s.rand.Float64()
	for range 30 {
		switch c, leader := s.coordinators[s.rand.IntN(3)], s.leader(); s.rand.IntN(7) {
		case 0, 1:
			if !spares {
				c.away = !c.away
			} else if leader != nil {
				s.changeMembership(leader)
			}
		case 2, 3:
			if leader != nil {
				s.replyLag = 40 * s.rand.IntN(2)
				s.betray(leader, 1<<s.rand.IntN(5))
				s.replyLag = 0
			}
		case 4:
			s.blocked, c.away = nil, false
			s.revive()
		default:
			s.injure()
		}
		s.play(1 << s.rand.IntN(8))
	}
	s.loss, s.lateness, s.blocked = 0, 0, nil
	for _, c := range s.coordinators {
		c.away = false
	}
	s.revive()
	if !s.returns(1000) {
		s.violate("service did not return:%s", s.sim)
	}
	return s.violation
}

func TestRandomOldDisksBesideTheReplicasThatMissedACommit(t *testing.T) {
	for _, size := range [][2]int{{3, 0}, {5, 0}, {3, 1}, {5, 1}} {
		t.Run(fmt.Sprintf("%d replicas and %d spares", size[0], size[1]), func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
				if err := newServiceWithSpares(t, seed, size[0], size[1], Config{}).suffer(size[1] > 0); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

func TestAnOldDiskWaitsThoughNoCoordinatorHasHeardOfWhatItLost(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		for _, skip := range []bool{false, true} {
			s := newService(t, 1, replicas, Config{skipRecovery: skip})
			s.replyLag = 80
			s.betray(s.leader(), 20)
			s.replyLag = 0
			s.play(200)
			require.Equal(t, skip, s.violation != nil, "%d replicas: %v", replicas, s.violation)
			if !skip {
				require.False(t, s.returns(200))
				s.blocked = nil
				require.True(t, s.returns(200))
				require.NoError(t, s.violation)
			}
		}
	}
}

// restartBesideTheDead kills a minority for some steps, and then restarts another follower.
func (s *service) restartBesideTheDead(steps int) *machine {
	names := s.followers(s.leader())
	for i := range len(names) / 2 {
		s.crash(s.machine(names[i+1:]))
	}
	s.play(steps)
	m := s.machine(names)
	s.crash(m)
	s.start(m)
	return m
}

func TestWhenAMajorityStopsAtOnceTheRestWaitForEveryVoter(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		s := newService(t, 1, replicas, Config{})
		m := s.restartBesideTheDead(0)
		require.False(t, s.returns(500))
		require.Len(t, m.node.Waiting(), replicas/2)
		s.revive()
		require.True(t, s.returns(200))
		require.NotZero(t, s.leader().node.suspicion.doubted, "open challenges expire")
		require.NoError(t, s.violation)
	}
}

func TestAnEmptiedReplicaMakesNoMajority(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 3, Config{})
	s.forget(s.restartBesideTheDead(0), &disk{})
	require.False(t, s.returns(200))
}
