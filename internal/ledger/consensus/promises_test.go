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

// A simCoordinator keeps the rules of the client's barrier.
type simCoordinator struct {
	name           string
	raised, passed uint64
	mark           entry.Position
	list           entry.Coordinators
	ticket         uint64
	fence          entry.Fence
	run            uint64
	away           bool
	// reaches, if set, says which machines are on its side of a partition.
	reaches func(*machine) bool
}

// A service is a sim with coordinators. Its promise is that no returned entry is lost: one that was only committed may be.
type service struct {
	*sim
	coordinators []*simCoordinator
	noBarrier    bool
	lateCheckIns bool
	// attentive keeps coordinators from going away, so that proofs are frequent. Spares then join and leave too.
	attentive bool
	replyLag  int
	// events are the messages on their way between coordinators and replicas, by the step at which they arrive.
	events map[int][]func()
	// replies wait for a leader to apply its entry.
	replies  map[awaitedEntry]func()
	returned []*raftpb.Entry
	tickets  int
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
	s.excused = true
	for _, spare := range s.machines[replicas:] { // so that its lost disk counts against the bound
		s.memberships[0] = s.memberships[0].With(entry.Replica{Name: spare.name})
	}
	s.onApply = func(m *machine, e *raftpb.Entry) {
		if reply := s.replies[awaitedEntry{m.node, entry.Position{Term: e.GetTerm(), Index: e.GetIndex()}}]; reply != nil {
			reply()
		}
	}
	for _, name := range []string{"x", "y", "z"} {
		s.coordinators = append(s.coordinators, &simCoordinator{name: name, raised: 1, run: 1})
	}
	require.True(t, s.returns(100))
	s.play(10) // until followers know that the first list is committed
	return s
}

func (s *service) post(c *simCoordinator, arrive func()) { s.postAfter(0, c, arrive) }

func (s *service) postAfter(steps int, c *simCoordinator, arrive func()) {
	due := s.now + 1 + steps
	if s.rand.Float64() < s.lateness {
		due += s.rand.IntN(1 << s.rand.IntN(9))
	}
	if !c.away && s.rand.Float64() >= s.loss {
		s.events[due] = append(s.events[due], arrive)
	}
}

// save is also a check-in while the barrier is up, and lowers it. Otherwise it may overtake the check-ins, but brings a mark.
func (s *service) save(c *simCoordinator, m *machine) {
	raised, checkIn := c.raised, entry.CheckIn{Name: c.name, Number: c.run, Kept: c.mark, Ticket: c.ticket, Fence: c.fence}
	if c.passed != raised {
		checkIn.Barrier = raised
	}
	overtakes := checkIn.Barrier == 0 && s.lateCheckIns
	s.post(c, func() {
		s.on(m, func(n *Node) {
			if overtakes && !n.holds(checkIn.Kept) || !overtakes && n.HearCheckIn(checkIn) != nil {
				return
			}
			n.KeepList(int64(s.now), []string{"x", "y", "z"})
			at, _ := n.Propose(entry.Command{Kind: entry.KindSave, TimeMs: s.rand.Int64()}.Append(nil))
			s.replies[awaitedEntry{n, at}] = func() {
				log, list := slices.Clip(m.disk.entries[:at.Index]), n.Coordinators()
				s.postAfter(s.replyLag, c, func() { s.hearReply(c, raised, log, list) })
			}
		})
	})
}

func (s *service) hearReply(c *simCoordinator, raised uint64, log []*raftpb.Entry, list entry.Coordinators) {
	if raised != c.raised && !s.noBarrier {
		return
	}
	if c.passed, c.mark = raised, later(c.mark, end(log)); c.list.At.Behind(list.At) {
		c.list = list
	}
	if list.Exists() && !c.list.Serves(c.name, c.run, list.At) {
		return
	}
	if common := min(len(log), len(s.returned)); common > 0 && !same(log[common-1], s.returned[common-1]) {
		s.violate("lost entry: %s returned %v from a log that lacks what was returned before", c.name, end(log))
	}
	if len(log) > len(s.returned) {
		s.returned = log
	}
}

func (s *service) offer(c *simCoordinator, m *machine, promise entry.Promise) {
	s.post(c, func() {
		s.on(m, func(n *Node) {
			if plea := n.HearPromise(c.name, promise); plea.Nonce != 0 {
				s.post(c, func() { s.offer(c, m, s.promise(c, plea)) })
			}
		})
	})
}

func (s *service) promise(c *simCoordinator, plea entry.Plea) entry.Promise {
	if c.raised++; plea.Ticket > c.ticket {
		c.ticket = plea.Ticket
		s.tickets++
	}
	c.fence = c.fence.With(plea.Fence)
	return entry.Promise{Nonce: plea.Nonce, Ticket: c.ticket, Run: c.run, Mark: later(c.mark, c.list.At), Listed: c.list.Runs(), Fence: c.fence}
}

func (s *service) restart(c *simCoordinator) {
	c.raised++
	c.run = s.rand.Uint64() | 1
}

// replaceCoordinators sends them all away, and starts one that the list has never had.
func (s *service) replaceCoordinators() *simCoordinator {
	for _, c := range s.coordinators {
		c.away = true
	}
	s.play(5)
	newcomer := &simCoordinator{name: "w", raised: 1, run: 1}
	s.coordinators = append(s.coordinators, newcomer)
	return newcomer
}

func (s *service) serve() {
	for _, arrive := range s.events[s.now] {
		arrive()
	}
	delete(s.events, s.now)
	for _, c := range s.coordinators {
		for _, m := range s.machines {
			switch {
			case m.node == nil || s.rand.IntN(4) > 0 || c.reaches != nil && !c.reaches(m):
			case m.node.Status().Leader:
				s.save(c, m)
			case !m.node.Status().Led:
				s.offer(c, m, entry.Promise{Run: c.run, Ticket: c.ticket})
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
		return !slices.ContainsFunc(s.coordinators, func(c *simCoordinator) bool {
			return !c.away && (c.mark.Index < goal || !c.list.Serves(c.name, c.run, c.list.At))
		})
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
func (s *service) betray(leader *machine, steps int) *machine {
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
	return traitor
}

// emptyShutOut does what an operator must for a replica that applied entries which nobody was given, and which an old disk lost.
func (s *service) emptyShutOut() {
	latest := s.returned
	for _, m := range s.machines { // The rest may have gone on with entries that nobody has been given either.
		if committed := m.disk.entries[:m.disk.commit]; end(latest).Behind(end(committed)) {
			latest = committed
		}
	}
	for _, m := range s.machines {
		if m.node == nil || !s.mayForget(m) {
			continue
		}
		if at := min(int(m.node.applied), len(latest)); at > 0 && !same(m.disk.entries[at-1], latest[at-1]) {
			s.forget(m, &disk{})
		}
	}
}

func (s *service) suffer() error {
	s.loss, s.lateness = 0.1*s.rand.Float64()*s.rand.Float64(), 0.3*s.rand.Float64()
	for range 30 {
		switch c, leader := s.coordinators[s.rand.IntN(3)], s.leader(); s.rand.IntN(8) {
		case 0, 1:
			if !s.attentive {
				c.away = !c.away
			} else if leader != nil {
				s.changeMembership(leader)
			}
		case 2:
			s.restart(c)
		case 3, 4:
			if leader != nil {
				s.replyLag = 40 * s.rand.IntN(2)
				s.betray(leader, 1<<s.rand.IntN(5))
				s.replyLag = 0
			}
		case 5:
			s.blocked, c.away = nil, false
			s.revive()
		default:
			s.injure()
		}
		s.play(1 << s.rand.IntN(8))
		s.emptyShutOut()
	}
	s.loss, s.lateness, s.blocked = 0, 0, nil
	for _, c := range s.coordinators {
		c.away = false
	}
	s.revive()
	if s.emptyShutOut(); !s.returns(1000) {
		s.violate("service did not return:%s", s.sim)
	}
	return s.violation
}

func TestNoReturnedEntryIsLostWhenMajoritiesGoOnByPromises(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			for _, run := range []struct {
				spares    int
				attentive bool
			}{{0, false}, {0, true}, {1, true}} {
				// Each kind of run must reach a proof. That is rare if coordinators go away, so it can take more seeds.
				var tickets int
				for i := uint64(0); i < *seeds/4 || tickets == 0 && i < 20; i++ {
					s := newServiceWithSpares(t, *firstSeed+i, replicas, run.spares, Config{})
					s.attentive = run.attentive
					if err := s.suffer(); err != nil {
						t.Errorf("seed %d with %+v: %v", *firstSeed+i, run, err)
					}
					tickets += s.tickets
				}
				t.Logf("coordinators kept %d tickets with %+v", tickets, run)
				require.Positive(t, tickets, "%+v", run)
			}
		})
	}
}

func TestWithoutMarksOrTheBarrierAReturnedEntryIsLost(t *testing.T) {
	t.Parallel()
	for _, without := range []string{"", "marks", "barrier"} {
		for _, late := range []bool{false, true} {
			s := newService(t, 1, 3, Config{skipMarks: without == "marks"})
			if s.noBarrier = without == "barrier"; late {
				s.replyLag = 80
			}
			s.betray(s.leader(), 20)
			s.replyLag = 0
			require.Equal(t, late || without == "marks", s.returns(200), "without %s, late %v: %s", without, late, s.sim)
			s.play(80)
			require.Equal(t, late && without == "barrier" || !late && without == "marks", s.violation != nil, "without %s: %v", without, s.violation)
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

func TestARestartNeedsEveryEnrolledCoordinator(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		s := newService(t, 1, replicas, Config{})
		m := s.restartBesideTheDead(160)
		require.True(t, s.returns(80), "%s", s.sim)
		require.Zero(t, m.node.doubted, "open challenges are kept")

		s = newService(t, 1, replicas, Config{})
		s.coordinators[2].away = true
		m = s.restartBesideTheDead(160)
		require.False(t, s.returns(500))
		lacking, _ := m.node.Unproven()
		require.Equal(t, []string{"z"}, lacking)
		s.coordinators[2].away = false
		require.True(t, s.returns(80))
	}
}

func TestANewCoordinatorServesOnlyOnceNoRecoveryCanMissIt(t *testing.T) {
	t.Parallel()
	for _, skip := range []bool{false, true} {
		s := newService(t, 1, 3, Config{skipVouching: skip})
		newcomer := s.replaceCoordinators()
		s.betray(s.leader(), 60)
		for _, c := range s.coordinators {
			c.away = c == newcomer
		}
		require.True(t, s.returns(200))
		require.Equal(t, skip, s.violation != nil, "%v", s.violation)
	}
}

func TestARestartedCoordinatorProvesNothing(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 3, Config{})
	m := s.restartBesideTheDead(10)
	s.restart(s.coordinators[0])
	require.False(t, s.returns(200))
	lacking, _ := m.node.Unproven()
	require.Empty(t, lacking, "starting a coordinator would not help")
	s.revive()
	require.True(t, s.returns(200))
}

func TestACoordinatorThatRestartedBesideADeadReplicaCanPromise(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 3, Config{})
	m := s.restartBesideTheDead(10)
	require.True(t, s.returns(80))
	for _, c := range s.coordinators {
		s.restart(c)
	}
	s.play(2 * presentTicks)
	s.crash(m)
	s.start(m)
	require.True(t, s.returns(80))
}

func TestACoordinatorThatReturnsServesWhileAReplicaAndAllOthersAreDead(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 3, Config{})
	s.crash(s.machine(s.followers(s.leader())))
	s.coordinators[2].away = true
	s.play(600)
	for _, c := range s.coordinators {
		c.away = !c.away
	}
	s.restart(s.coordinators[2])
	require.True(t, s.returns(200))
}

func TestAMajorityThatRestartsKeepsTheEpochOnlyOnTheWordOfEveryRunningCoordinator(t *testing.T) {
	t.Parallel()
	for fault, injure := range map[string]func(*simCoordinator){
		"none":      func(*simCoordinator) {},
		"away":      func(c *simCoordinator) { c.away = true },
		"restarted": func(c *simCoordinator) { c.raised, c.run = c.raised+1, 3 },
	} {
		s := newService(t, 1, 3, Config{})
		for _, m := range s.machines[:2] {
			s.crash(m)
			s.start(m)
		}
		injure(s.coordinators[0])
		require.True(t, s.returns(200))
		require.Equal(t, fault != "none", s.leader().node.doubted != 0, fault)
	}
}

func TestMembersChangeAgainOnlyOnceACoordinatorHasAMarkOfTheLastChange(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 5, Config{})
	leader := s.leader()
	names := s.followers(leader)
	remove := func(name string) (err error) {
		s.on(leader, func(n *Node) { _, err = n.ProposeMembership(n.membership.Without(name)) })
		return err
	}
	require.NoError(t, remove(names[:1]))
	s.run(20)
	require.Error(t, remove(names[1:2]))
	require.True(t, s.returns(100))
	require.NoError(t, remove(names[1:2]))
}

func TestATicketIsPastOneThatOnlyCoordinatorsRemember(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 3, Config{})
	earlier := s.leader().node.state.Term + 3*ticketStride
	s.coordinators[1].ticket = earlier
	m := s.restartBesideTheDead(10)
	require.True(t, s.returns(200))
	require.GreaterOrEqual(t, m.node.recovery.spent, earlier+ticketStride)
	for _, c := range s.coordinators {
		require.Equal(t, m.node.recovery.spent, c.ticket)
	}
}

// The model found this: b has acknowledged that z is joining, and lost that, by the time that c does.
func TestAcknowledgementsOfDifferentMomentsAdmitNoCoordinator(t *testing.T) {
	t.Parallel()
	for _, restarted := range []bool{true, false} {
		s := newService(t, 1, 3, Config{})
		z, leader := s.replaceCoordinators(), s.leader()
		if restarted {
			s.cutOff(s.betray(leader, 20).name)
		} else { // With no new run to hear of, the leader still counts what b acknowledged.
			names := s.followers(leader)
			b := s.machine(names)
			old, noted := b.disk.clone(), b.progress
			s.cutOff(names[1:])
			s.play(20)
			require.Contains(t, z.list.Runs(), entry.RunOf(z.name, z.run), "b has acknowledged it")
			s.crash(b)
			b.disk, b.progress, b.forgetful = old, noted, true
			s.blocked = nil
		}
		s.play(100)
		require.Contains(t, z.list.Runs(), entry.RunOf(z.name, z.run))
		require.False(t, z.list.Serves(z.name, z.run, z.list.At))
		s.blocked = nil
		s.revive()
		require.True(t, s.returns(100), "with every voter there, it needs no other coordinator")
	}
}

func TestAnEmptiedReplicaMakesNoMajority(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 3, Config{})
	s.forget(s.restartBesideTheDead(10), &disk{})
	require.False(t, s.returns(200))
}
