package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// One winner of a force set an entry aside and stopped. The next knew that entry to be committed, and has begun the force's history.
func TestATailThatALaterWinnerOfTheSameForceReplacesIsNoConflict(t *testing.T) {
	s, m := serving(t, 3, Config{})
	earlier := entry.History(0).Next(s.clock(), s.rand)
	force := earlier.Next(s.clock(), s.rand)
	kept := entry.Position{Term: earlier.FirstTerm(), Index: m[1].node.last.Index + 1}
	s.crash(m[1])
	d := m[1].disk
	d.state.Term = force.FirstTerm()
	d.entries = append(d.entries, SetAside([]*raftpb.Entry{{Index: &kept.Index}}, d.state.Term)...)
	s.start(m[1])

	n := m[1].node
	greeting := Message{
		kind: kindAsk, run: 1, view: entry.View{History: earlier, Membership: n.membership}, generations: n.generations,
		standing: standing{leader: true, term: force.FirstTerm() + 1, final: fingerprint{Position: kept}},
	}
	n.Receive(m[0].name, greeting)
	require.NotEmpty(t, n.conflicting(), "until the force has committed, it may be the older one, on a clock that was ahead")
	greeting.view.History = force
	n.Receive(m[0].name, greeting)
	require.NotEqual(t, Diverged, n.Status().Stop)
}

// Damage has since cost the best log its commit index, and the force went on without the last suspension.
func TestTheBestLogOfAForceAppliesItsOwnPromotion(t *testing.T) {
	s := newSim(1, 1, 2, suspending)
	require.True(t, s.serves(200))
	founder, best, other := s.machines[0], s.machines[1], s.machines[2]
	for count, m := range []*machine{best, other} {
		s.change(t, founder, founder.node.membership.With(entry.Replica{Name: m.name, Learner: true}))
		require.True(t, s.until(200, func() bool { return len(founder.node.membership.Voters()) == count+2 }))
		require.True(t, s.serves(200))
	}
	s.run(5)
	s.isolate(other)
	require.True(t, s.commits(10))
	s.isolate(best, other)
	known := founder.node.known
	known.Membership = known.Suspend([]string{other.name})
	known.At = entry.Position{Term: founder.term(), Index: founder.node.last.Index + 1}

	term := entry.History(0).Next(s.clock(), s.rand).FirstTerm()
	for _, m := range s.machines {
		s.crash(m)
		m.disk.state.Term, m.view = term, known
	}
	founder.disk, founder.progress = other.disk.clone(), other.progress
	best.disk.commit, best.progress, best.noted, s.operated, s.packets = 2, Progress{}, entry.Position{}, true, nil
	s.isolate()
	s.revive()
	require.True(t, s.until(resumesWithin, func() bool { return s.leader() == best }), "%s", s)
	require.True(t, s.serves(200))
	require.NoError(t, s.violation)
}

// The order names the replica that is cut off, since the operator reaches it. A replica that has not restarted is in no recovery,
// but waits for it all the same.
func TestAForceGoesOnWithoutTheReplicaThatStatusNames(t *testing.T) {
	force := func(restarted bool) error {
		s, m := serving(t, 3, suspending)
		survivor, suspended, unheard := m[0], m[1], m[2]
		s.crash(suspended)
		require.True(t, s.until(2*suspendedWithin, func() bool { return s.membership.Suspends(suspended.name) }))
		s.run(20)
		s.cutOff(unheard)
		s.start(suspended)
		if restarted {
			s.powerCut(survivor)
		}
		require.False(t, s.commits(200))
		require.Equal(t, []string{unheard.name}, survivor.node.Waiting())
		return s.forceAt(survivor, s.clock())
	}
	require.NoError(t, force(true))
	require.NoError(t, force(false))
}

func TestAForceNamesAReplicaWhoseAppliedEntriesItGivesUp(t *testing.T) {
	s, m := serving(t, 3, Config{})
	emptied, behind, ahead := m[0], m[1], m[2]
	overruled := func() []string {
		var replies []entry.ForceReply
		for _, each := range []*machine{behind, ahead} {
			reply, err := s.order(each, entry.ForceOrder{With: s.names(s.machines...)}, s.clock())
			require.NoError(t, err)
			replies = append(replies, reply)
		}
		return entry.JoinForceReplies(replies).Overruled
	}
	s.crash(behind)
	require.True(t, s.commits(50))
	s.run(10)
	s.crash(emptied)
	s.powerCut(behind, ahead)
	s.packets = nil
	s.run(50)
	require.Empty(t, overruled(), "the best log has all")

	// A force without the replica that is ahead writes its first entry, and commits nothing.
	s.crash(ahead)
	s.forget(emptied, &disk{})
	s.blocked = func(_, _ string, sent Message) bool { return hasEntries(sent) }
	s.run(50)
	s.force(emptied)
	s.force(behind)
	founded := end(ahead.disk.entries).History()
	require.True(t, s.until(200, func() bool { return end(behind.disk.entries).History() != founded }))
	s.crash(emptied)
	s.powerCut(behind, ahead)
	s.packets = nil
	s.run(50)
	require.Equal(t, []string{ahead.name}, overruled())
}
