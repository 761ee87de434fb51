package consensus

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

func (s *sim) names(machines ...*machine) (names []string) {
	for _, m := range machines {
		if m.node != nil {
			names = append(names, m.name)
		}
	}
	return names
}

// order gives a replica an order, once the peers that are quick have answered it.
func (s *sim) order(m *machine, order entry.ForceOrder, now time.Time) (reply entry.ForceReply, err error) {
	s.on(m, (*Node).Canvass)
	s.deliver()
	s.deliver()
	err = errors.New("no answer")
	s.on(m, func(n *Node) {
		term, log, inDoubt := n.state.Term, m.disk.entries, n.verdictsInDoubt()
		if reply, err = n.Force(order, now); entry.HistoryOf(n.state.Term) != entry.HistoryOf(term) {
			if !inDoubt && slices.ContainsFunc(log[min(int(n.confirmed()), len(log)):], hasVerdicts) {
				s.violate("%s had no verdict in doubt, and its force leaves some unconfirmed", m.name)
			}
			s.operated = true
			s.count("forces")
		}
	})
	return reply, err
}

// forceAt plays a command that reaches one replica, once.
func (s *sim) forceAt(m *machine, now time.Time) error {
	order := entry.ForceOrder{With: s.names(s.machines...)}
	reply, err := s.order(m, order, now)
	if err != nil || reply.History == 0 {
		return err
	}
	order.Complete(reply)
	_, err = s.order(m, order, now)
	return err
}

func (s *sim) force(m *machine) {
	if !s.foreign(m) {
		_ = s.forceAt(m, s.clock()) // An operator may try at any time.
	}
}

// A teller is a coordinator, as far as a force has to do with one. It has returned all that its marks name.
type teller struct {
	name  string
	off   bool
	marks []entry.Mark
}

// A forceSim has coordinators that return verdicts, and an operator whose command can end at any step.
// No disk is lost and no coordinator is given up, so nothing that was returned may be missing.
type forceSim struct {
	*sim
	tellers []*teller
}

func newForceSim(seed uint64, replicas int, rules Config) *forceSim {
	rules.Enrolled = func() ([]string, error) { return []string{"c1", "c2"}, nil }
	f := &forceSim{sim: newSim(seed, replicas, 0, rules), tellers: []*teller{{name: "c1"}, {name: "c2"}}}
	f.keepDisks = true
	f.serves(400)
	for _, c := range f.tellers {
		f.check(c)
	}
	return f
}

// roles returns the replicas, with the leader first.
func (f *forceSim) roles() []*machine {
	leader := f.leader()
	return append([]*machine{leader}, slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return m == leader })...)
}

// pass lets time pass, in which the coordinators that run tell their marks.
func (f *forceSim) pass(steps int) {
	for range steps {
		for _, c := range f.tellers {
			if !c.off && f.now%4 == 0 {
				f.tell(c)
			}
		}
		f.step()
	}
}

func (f *forceSim) tell(c *teller) {
	for _, m := range f.machines {
		f.on(m, func(n *Node) {
			for _, mark := range c.marks {
				n.HearMark(mark)
			}
			n.NoteHeard(c.name, c.marks)
		})
	}
}

// check has a coordinator return a verdict, and stops time as soon as it has. It reports whether it could.
func (f *forceSim) check(c *teller) bool {
	leader := f.leader()
	if leader == nil || leader.frozen || c.off {
		return false
	}
	n, before := leader.node, leader.node.last
	save := entry.Command{Kind: entry.KindSave, TimeMs: f.clock().UnixMilli(), Payload: fmt.Append(nil, f.rand.Uint64())}
	f.on(leader, func(n *Node) { _, _ = n.Propose(save.Append(nil)) })
	mark := entry.Mark{Position: n.last, TimeMs: save.TimeMs}
	applied := func() bool {
		return f.leader() == leader && leader.node == n && n.applied >= mark.Index && n.holds(mark.Position)
	}
	if mark.Position == before || !f.until(10, applied) {
		return false
	}
	c.marks = append(c.marks, mark)
	return true
}

// prepare is the command's first step.
func (f *forceSim) prepare(reached ...*machine) (entry.ForceOrder, error) {
	order := entry.ForceOrder{With: f.names(reached...)}
	var replies []entry.ForceReply
	for _, name := range order.With {
		reply, err := f.order(f.machine(name), order, f.clock())
		if err != nil {
			return order, err
		}
		replies = append(replies, reply)
	}
	joined := entry.JoinForceReplies(replies)
	if len(joined.Unheard) > 0 || joined.History == 0 {
		return order, fmt.Errorf("nobody is stuck, or these are unheard: %v", joined.Unheard)
	}
	order.Complete(joined)
	return order, nil
}

// finish ends all faults. Service must return with no other force, and with all that was returned.
func (f *forceSim) finish() error {
	f.loss, f.lateness, f.blocked = 0, 0, nil
	f.revive()
	for _, c := range f.tellers {
		c.off = false
	}
	for tries := 0; !f.serves(20) && f.violation == nil; tries++ {
		for _, m := range f.machines {
			f.remedy(m)
		}
		if f.pass(100); tries == 30 {
			f.violate("service did not return:%s", f.sim)
		}
	}
	for _, c := range f.tellers {
		for _, mark := range c.marks {
			if int(mark.Index) > len(f.committed) || !mark.Names(f.committed[mark.Index-1].GetTerm(), f.committed[mark.Index-1].GetData()) {
				f.violate("the ledger lacks entry %d, which %s returned", mark.Index, c.name)
			}
		}
	}
	return f.violation
}

func (f *forceSim) restart(machines ...*machine) {
	for _, m := range machines {
		f.crash(m)
		f.start(m)
	}
}

// waiting returns three replicas, of which the first is dead, the second waits for it, and the third runs.
func waiting(rules Config) (*forceSim, []*machine) {
	f := newForceSim(1, 3, rules)
	m := f.roles()
	f.crash(m[0])
	f.restart(m[1])
	f.pass(50)
	return f, m
}

// halfForce has the second replica take an order, just as it is cut off.
func halfForce(t *testing.T, f *forceSim, m []*machine) {
	t.Helper()
	order, err := f.prepare(m[1:]...)
	require.NoError(t, err)
	_, err = f.order(m[1], order, f.clock())
	require.NoError(t, err)
	f.cutOff(m[1])
	f.pass(2)
	require.Equal(t, order.History, entry.HistoryOf(m[1].disk.state.Term))
}

func TestAForceCountsOnlyFreshAnswers(t *testing.T) {
	f, m := waiting(Config{})
	m[2].frozen = true
	require.ErrorIs(t, f.forceAt(m[1], f.clock()), errNoMajority)

	m[2].frozen = false
	order, err := f.prepare(m[1:]...)
	require.NoError(t, err)
	f.pass(canvassTicks + 1)
	_, err = m[1].node.Force(order, f.clock())
	require.ErrorIs(t, err, errNoMajority, "the answers have aged")
}

func TestAReplicaRefusesAForceWhileItsPeerHasALeader(t *testing.T) {
	f := newForceSim(1, 3, Config{})
	m := f.roles()
	f.blocked = func(from, to string, _ Message) bool { return from != m[2].name && to != m[2].name }
	f.restart(m[1])
	f.pass(50)
	require.ErrorContains(t, f.forceAt(m[1], f.clock()), m[2].name+" has a leader")
}

func TestAnOrderIsVoidOnceTheLogsHaveMovedOn(t *testing.T) {
	f, m := waiting(Config{})
	order, err := f.prepare(m[1:]...)
	require.NoError(t, err)
	f.start(m[0])
	require.True(t, f.serves(200))
	f.crash(m[0])
	f.restart(m[1])
	f.pass(100)
	_, err = f.order(m[1], order, f.clock())
	require.ErrorIs(t, err, errMovedOn)
}

func TestAForceThatReachedOnlyAMinorityIsDropped(t *testing.T) {
	for name, comeBack := range map[string]func(*forceSim, []*machine){
		"it restarts beside a leader": func(f *forceSim, m []*machine) { f.restart(m[1]) },
		"all restart":                 func(f *forceSim, m []*machine) { f.restart(m...) },
		"it wakes":                    func(_ *forceSim, m []*machine) { m[1].frozen = false },
		"its order lapses, and the others restart": func(f *forceSim, m []*machine) {
			m[1].frozen = false
			f.pass(orderTicks)
			f.restart(m[0], m[2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, m := waiting(Config{})
			history := entry.HistoryOf(m[2].term())
			halfForce(t, f, m)
			m[1].frozen = true
			f.start(m[0])
			m[0].node.settle(m[2].term(), m[2].node.last) // as if the round had closed
			f.pass(100)
			require.True(t, f.check(f.tellers[0]))
			comeBack(f, m)
			f.packets = nil
			require.NoError(t, f.finish())
			require.Equal(t, history, entry.HistoryOf(m[1].term()))
		})
	}
}

// unfinished leaves two replicas in a force's term, with a returned verdict that neither knows to be committed, and starts all three.
func unfinished(t *testing.T, rules Config) (*forceSim, []*machine) {
	t.Helper()
	rules.Attesting = unattested.Attesting
	f := newForceSim(1, 3, rules)
	m := f.roles()
	require.True(t, f.check(f.tellers[1]))
	f.tellers[1].off, f.operated = true, true
	for _, each := range m {
		f.crash(each)
	}
	term := entry.History(0).Next(f.clock(), f.rand).FirstTerm()
	m[1].disk.state.Term, m[2].disk.state.Term, f.packets = term, term, nil
	f.revive()
	return f, m
}

func TestAForcesTermAloneSetsNoVerdictAside(t *testing.T) {
	f, m := unfinished(t, Config{})
	f.pass(400)
	require.Nil(t, f.leader())
	require.True(t, slices.ContainsFunc(m, func(each *machine) bool { return strings.Contains(each.node.Problem(), "coordinator c2 has not shown") }))
	require.NoError(t, f.finish())

	f, _ = unfinished(t, Config{skipCrossingCheck: true})
	f.pass(400)
	require.ErrorContains(t, f.finish(), "which c2 returned")
}

func TestAForcesTermAloneGivesUpNothingThatWasReturned(t *testing.T) {
	f, m := unfinished(t, Config{})
	c := f.tellers[1]
	c.off, c.marks = false, append(c.marks, entry.Mark{Position: entry.Position{Term: m[0].node.last.Term, Index: m[0].node.last.Index + 1}})
	f.pass(400)
	require.Nil(t, f.leader())

	order, err := f.prepare(m...)
	require.NoError(t, err)
	for _, each := range m {
		_, err := f.order(each, order, f.clock())
		require.NoError(t, err)
	}
	f.pass(400)
	require.NotNil(t, f.leader(), "a second force is the way out")
}

func TestAForceNamesACoordinatorWhoseMarksDoNotReachTheTail(t *testing.T) {
	for name, forget := range map[string]func(returned entry.Mark) []entry.Mark{
		"it has only those of later terms": func(returned entry.Mark) []entry.Mark {
			return []entry.Mark{{Position: entry.Position{Term: returned.Term + 20, Index: returned.Index + 20}}}
		},
		"its first of the term is past the log": func(returned entry.Mark) []entry.Mark {
			return []entry.Mark{{Position: entry.Position{Term: returned.Term - 1, Index: 1}}, {Position: entry.Position{Term: returned.Term, Index: returned.Index + 1}}}
		},
	} {
		f := newForceSim(1, 3, unattested)
		m, c := f.roles(), f.tellers[1]
		f.crash(m[2])
		require.True(t, f.check(c))
		f.crash(m[0])
		f.restart(m[1:]...)
		c.marks, f.packets = forget(c.marks[len(c.marks)-1]), nil
		f.pass(50)
		_, err := f.prepare(m[1:]...)
		require.ErrorContains(t, err, "[c2]", name)
	}
}

// shutOut returns a forced ledger, whose first replica is stopped and has what the force lost.
func shutOut(t *testing.T) (*sim, []*machine) {
	t.Helper()
	s, m := serving(t, 3, Config{})
	s.crash(m[2])
	require.True(t, s.serves(200))
	s.crash(m[0])
	s.forget(m[1], &disk{})
	s.packets = nil
	s.start(m[2])
	s.run(50)
	s.force(m[1])
	s.force(m[2])
	require.True(t, s.serves(200))
	return s, m
}

func TestAMajorityRestartsBesideAReplicaThatIsShutOut(t *testing.T) {
	s, m := shutOut(t)
	s.crash(m[1])
	s.crash(m[2])
	s.revive()
	require.True(t, s.until(200, func() bool { return m[0].node.Status().Stop == Diverged }))
	s.crash(m[0])
	require.True(t, s.serves(200))
	require.NoError(t, s.violation)
}

func TestAReplicaThatIsShutOutCountsAsALostDisk(t *testing.T) {
	s, m := shutOut(t)
	s.crash(m[1])
	s.forget(m[2], &disk{})
	s.revive()
	s.run(200)
	require.Nil(t, s.leader())
	require.Equal(t, MajorityLost, m[1].node.Status().Stop)
}

// command plays a force that reaches most replicas that run, and may end before each has its order.
func (f *forceSim) command() {
	reached := slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return m.frozen || f.rand.IntN(10) == 0 })
	order, err := f.prepare(reached...)
	if err != nil {
		return
	}
	for _, i := range f.rand.Perm(len(order.With)) {
		if f.rand.IntN(4) == 0 {
			f.fault()
		}
		if f.rand.IntN(4) != 0 {
			_, _ = f.order(f.machine(order.With[i]), order, f.clock()) // The command goes on after a refusal.
		}
	}
	for range f.rand.IntN(3) {
		f.pass(f.rand.IntN(3))
		f.fault()
	}
}

// outlast pauses a replica just as it is forced. The others serve, and it wakes when their leader and a coordinator have died.
func (f *forceSim) outlast() {
	if f.leader() == nil {
		return
	}
	m, c := f.roles(), f.tellers[f.rand.IntN(len(f.tellers))]
	cut := f.names(m[:len(m)/2]...)
	f.blocked = func(from, to string, _ Message) bool { return slices.Contains(cut, from) != slices.Contains(cut, to) }
	forced := m[len(m)/2]
	f.restart(forced)
	f.pass(50)
	order, err := f.prepare(m[len(m)/2:]...)
	if err != nil {
		return
	}
	_, _ = f.order(forced, order, f.clock()) // The rest is played either way.
	f.work(forced)
	forced.frozen, f.blocked = true, nil
	f.pass(60)
	if f.check(c) {
		f.crash(f.leader())
		c.off = true
	}
	forced.frozen, f.packets = false, nil
	f.pass(f.rand.IntN(100))
}

func (f *forceSim) fault() {
	switch m := f.machines[f.rand.IntN(len(f.machines))]; f.rand.IntN(8) {
	case 0:
		f.tellers[f.rand.IntN(len(f.tellers))].off = true
	case 1, 2:
		f.tellers[0].off, f.tellers[1].off = false, false
	case 3:
		f.restart(m)
	default:
		f.injure()
	}
}

func simulateForces(seed uint64, replicas int, rules Config) *forceSim {
	f := newForceSim(seed, replicas, rules)
	f.loss, f.lateness = 0.05*f.rand.Float64(), 0.1*f.rand.Float64()
	for round := 0; round < 60 && f.violation == nil; round++ {
		f.check(f.tellers[f.rand.IntN(len(f.tellers))])
		f.fault()
		f.pass(f.rand.IntN(50))
		f.command()
		if f.rand.IntN(5) == 0 {
			f.outlast()
		}
	}
	return f
}

func TestRandomForcesLoseNothingThatWasReturned(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			var forces int
			for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
				f := simulateForces(seed, replicas, Config{})
				if err := f.finish(); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
				forces += f.counts["forces"]
			}
			require.Greater(t, forces, int(*seeds))
		})
	}
}

func TestWithoutTheWinnersCheckAForceLosesAVerdict(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		if err := simulateForces(seed, 3, Config{skipCrossingCheck: true}).finish(); err != nil && strings.Contains(err.Error(), "returned") {
			t.Logf("seed %d: %v", seed, err)
			require.NoError(t, simulateForces(seed, 3, Config{}).finish())
			return
		}
	}
	t.Fatal("the simulation is too gentle to find what the check prevents")
}

// Such a replica knows of commits that it has yet to write, and of no members. Reading one of those entries would stop it.
func TestAnEmptyReplicaWithASlowDiskCatchesUpAfterAForce(t *testing.T) {
	f := newForceSim(1, 3, Config{})
	m := f.roles()
	f.addLarge(m[0], 200)
	f.pass(10)
	f.crash(m[0])
	f.restart(m[1])
	f.forget(m[2], new(disk))
	f.pass(50)
	order, err := f.prepare(m[1:]...)
	require.NoError(t, err)
	for _, reached := range m[1:] {
		_, err = f.order(reached, order, f.clock())
		require.NoError(t, err)
	}
	f.blocked = func(_, to string, sent Message) bool {
		if to != m[2].name || !sent.Appends() {
			return false
		}
		if sent.raft.GetIndex() == 0 && len(sent.raft.GetEntries()) > 0 {
			m[2].slowness = 1000
		}
		return m[2].slowness > 0 && sent.raft.GetIndex() > 0 // only the first entries arrive
	}
	f.pass(100)
	require.NoError(t, f.violation)
	require.Greater(t, m[2].node.commit, m[2].node.readable(), f)
	f.blocked, m[2].slowness = nil, 0
	f.pass(200)
	require.True(t, f.serves(1000), f)
}
