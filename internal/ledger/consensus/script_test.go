package consensus

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/squeeze"
)

// serving returns a cluster at work, with its leader first.
func serving(t *testing.T, replicas int, rules Config) (*sim, []*machine) {
	t.Helper()
	s := newSim(1, replicas, 0, rules)
	require.True(t, s.serves(200))
	s.run(5)
	leader := s.leader()
	return s, append([]*machine{leader}, slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == leader })...)
}

func (s *sim) cutOff(m *machine) {
	s.blocked = func(from, to string, _ Message) bool { return from == m.name || to == m.name }
}

func TestFoundingNeedsEveryFounder(t *testing.T) {
	s := newSim(1, 3, 0, Config{})
	s.crash(s.machine("c"))
	require.False(t, s.serves(200))
	require.Equal(t, []string{"c"}, s.machine("a").node.Waiting())
	require.ErrorContains(t, s.forceAt(s.machine("a"), s.clock()), "start all the founders")
	s.revive()
	require.True(t, s.serves(200))
}

func TestEmptyDiskWaitsForTheOnlyOtherCopy(t *testing.T) {
	for _, skip := range []bool{false, true} {
		s, m := serving(t, 3, Config{skipRecovery: skip})
		s.cutOff(m[2])
		s.propose(m[0])
		s.run(5)
		s.crash(m[0])
		s.forget(m[1], &disk{})
		s.packets, s.blocked = nil, nil
		if s.serves(200); skip {
			require.ErrorContains(t, s.violation, "lost entry")
			continue
		}
		require.Nil(t, s.leader())
		require.Equal(t, []string{m[0].name}, m[1].node.Waiting())
		s.revive()
		require.True(t, s.serves(200))
		require.NoError(t, s.violation)
	}
}

func TestForceEndsAStuckRecovery(t *testing.T) {
	s, m := serving(t, 3, Config{})
	s.crash(m[0])
	s.crash(m[1])
	s.forget(m[2], m[2].disk)
	s.run(50)
	require.ErrorContains(t, s.forceAt(m[2], s.clock()), "fewer than a majority")
	s.start(m[1])
	require.False(t, s.serves(200))
	for _, stuck := range m[1:] {
		s.force(stuck)
	}
	require.True(t, s.serves(200))
	s.revive()
	require.True(t, s.serves(200))
	require.NoError(t, s.violation)
}

func TestReplicaThatHoldsWhatAForceLostStaysOut(t *testing.T) {
	for _, lost := range []int{2, 30} {
		s, m := serving(t, 3, Config{})
		s.cutOff(m[2])
		for range lost {
			s.propose(m[0])
			s.run(1)
		}
		s.crash(m[0])
		s.forget(m[1], &disk{})
		s.packets, s.blocked = nil, nil
		s.run(50)
		s.force(m[1])
		require.True(t, s.serves(200))
		s.start(m[0])
		for range 50 {
			s.propose(s.leader())
			s.run(1)
		}
		require.NoError(t, s.violation)
		require.Equal(t, Diverged, m[0].node.Status().Stop)
		require.Less(t, m[0].node.last.Term, s.leader().node.last.Term)
	}
}

func TestPromotionIsAnnouncedAtOnce(t *testing.T) {
	s := newSim(1, 2, 1, Config{})
	require.True(t, s.serves(200))
	leader := s.leader()
	s.on(leader, func(n *Node) { _, _ = n.ProposeMembership(n.membership.With(entry.Replica{Name: "c", Learner: true})) })
	require.True(t, s.until(200, func() bool { return len(leader.node.membership.Voters()) == 3 }))
	s.crash(leader)
	require.True(t, s.serves(200))
}

func TestOneOfFiveRecoversWhileAnotherIsDead(t *testing.T) {
	s, m := serving(t, 5, Config{})
	term := m[0].node.state.Term
	s.crash(m[1])
	s.forget(m[2], &disk{})
	require.True(t, s.serves(200))
	require.NoError(t, s.violation)
	require.Equal(t, term, m[2].node.state.Term, "a recovery needs no election")
}

// A voter that forgets its vote can be vouched for by a majority that has not
// yet heard of the election. It then helps the old leader, while its vote elects a new one.
func TestForgottenVoteIsNotCounted(t *testing.T) {
	for _, skip := range []bool{false, true} {
		s, m := serving(t, 5, Config{skipRecount: skip})
		leader, candidate, forgetter, slow, loyal := m[0], m[1], m[2], m[3], m[4]
		for _, each := range m {
			for _, other := range m {
				s.on(each, func(n *Node) { n.ask(n.peer(other.name), 0) })
			}
		}
		s.run(1)
		// Only the candidate gets anywhere, and its request for a vote is slow to reach one voter.
		leader.frozen, loyal.frozen = true, true
		s.blocked = func(from, to string, m Message) bool {
			return m.raft.GetType() == raftpb.MsgPreVote && from != candidate.name || m.raft.GetType() == raftpb.MsgVote && to != forgetter.name
		}
		require.True(t, s.until(100, func() bool {
			return forgetter.disk.state.Vote == candidate.node.id && forgetter.disk.state.Term > leader.disk.state.Term
		}))
		s.run(1)

		s.blocked = func(from, to string, _ Message) bool {
			return from == candidate.name || to == candidate.name || from == leader.name && to == slow.name
		}
		candidate.frozen, leader.frozen, loyal.frozen = true, false, false
		s.crash(forgetter)
		forgetter.progress = Progress{} // Its note would remind it of the term.
		s.forget(forgetter, &disk{})
		require.True(t, s.until(100, func() bool { return !forgetter.forgetful }))
		s.run(2)

		// The slow voter votes at last, while the old leader commits without it.
		candidate.frozen = false
		side := func(name string) bool { return name == candidate.name || name == slow.name }
		s.blocked = func(from, to string, _ Message) bool { return side(from) != side(to) }
		s.propose(leader)
		s.run(5)
		s.crash(leader)
		s.blocked = nil
		require.True(t, s.serves(200))
		if skip {
			require.ErrorContains(t, s.violation, "lost entry")
		} else {
			require.NoError(t, s.violation)
		}
	}
}

func TestReplicaOfAnotherClusterIsIgnored(t *testing.T) {
	s, m := serving(t, 3, Config{})
	other := newSim(2, 3, 0, Config{})
	require.True(t, other.serves(200))
	s.excused = true
	s.forget(m[1], other.machine(m[1].name).disk)
	s.run(100)
	require.NoError(t, s.violation)
	require.Len(t, m[1].node.Waiting(), 2)
}

func TestLeaderWithAStuckDiskHandsOver(t *testing.T) {
	s, m := serving(t, 3, Config{})
	m[0].slowness = 1 << 30
	s.propose(m[0])
	require.True(t, s.until(2*stuckTicks, func() bool { return s.leader() != nil && s.leader() != m[0] }))
}

// uninformedHeir returns a leader, and a follower that holds a committed entry and does not know it.
func uninformedHeir(t *testing.T) (s *sim, m []*machine) {
	t.Helper()
	s, m = serving(t, 3, Config{})
	leader, heir := m[0], m[1]
	s.blocked = func(_, to string, sent Message) bool {
		return to == heir.name && sent.raft.GetType() == raftpb.MsgHeartbeat
	}
	s.propose(leader)
	require.True(t, s.until(20, func() bool { return s.mark.Index == leader.node.last.Index }))
	require.Less(t, heir.node.commit, s.mark.Index, "only a coordinator can tell it")
	return s, m
}

// A backup or a force waits only three seconds for marks, and the election after several that failed gets longer.
func TestACandidateThatIsLeftAloneSoonHearsAMark(t *testing.T) {
	s, m := uninformedHeir(t)
	heir := m[1]
	heir.node.election.failed = maxDoublings
	s.on(heir, func(n *Node) {
		n.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &m[0].node.id, Term: new(n.state.Term)})
		n.drain()
	})
	s.crash(m[0])
	s.crash(m[2])
	require.Equal(t, raft.StateCandidate, heir.node.role)
	require.True(t, s.until(int(2*time.Second/TickEvery), func() bool {
		s.tellMark(heir)
		return heir.node.commit == s.mark.Index
	}))
}

func TestAMarkDoesNotEndAnElection(t *testing.T) {
	s, m := uninformedHeir(t)
	leader, heir := m[0], m[1]
	term := leader.node.state.Term
	s.on(leader, func(n *Node) { require.True(t, n.HandOverTo(heir.name)) })
	require.True(t, s.until(200, func() bool {
		s.tellMark(heir)
		return s.leader() == heir
	}))
	require.Equal(t, term+1, heir.node.state.Term)
}

func TestAFarVotersLeaseDoesNotHoldUpAnElection(t *testing.T) {
	s, m := serving(t, 3, Config{})
	m[2].node.SetNetwork(time.Second, nil)
	s.cutOff(m[0])
	require.True(t, s.until(mostLease, func() bool { return s.leader() == m[1] }))
}

func TestOneVoterThatCannotHearTheLeaderDoesNotUnseatIt(t *testing.T) {
	s, m := serving(t, 3, Config{})
	s.blocked = func(from, to string, _ Message) bool { return from == m[0].name && to == m[1].name }
	s.run(200)
	require.Len(t, s.leaders, 1)
}

func TestSlowDisksStillElectAndKeepALeader(t *testing.T) {
	s, m := serving(t, 3, Config{})
	s.crash(m[0])
	m[1].slowness, m[2].slowness = 61, 53
	require.True(t, s.serves(2000))
	leaders := len(s.leaders)
	for range 5 {
		require.True(t, s.serves(2000))
	}
	require.Len(t, s.leaders, leaders)
	require.NoError(t, s.violation)
}

func TestAShortAppendCannotStandForAnyNumberOfBytes(t *testing.T) {
	const part, kept, recalled = 1 << 10, 1, 2
	data := binary.AppendUvarint(binary.AppendUvarint(nil, squeeze.MostBytes/2), part<<2+kept)
	data = slices.Concat(data, make([]byte, part), bytes.Repeat([]byte{recalled}, squeeze.MostBytes/2/part-1))
	for entries, fits := range map[int]bool{2: true, 3: false} {
		m := Message{kind: kindRaft, raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: slices.Repeat([]*raftpb.Entry{{Data: data}}, entries)}}
		encoded, err := m.Append(nil)
		require.NoError(t, err)
		encoded[0] |= squeezed
		_, err = Decode(encoded)
		require.Equal(t, fits, err == nil, entries)
	}
}

func FuzzDecode(f *testing.F) {
	s := newSim(1, 5, 0, Config{})
	s.blocked = func(_, _ string, m Message) bool {
		encoded, err := m.Append(nil)
		require.NoError(f, err)
		short, err := m.Encode(version.Newest)
		require.NoError(f, err)
		decoded, err := Decode(short)
		require.NoError(f, err)
		for _, e := range decoded.raft.GetEntries() {
			if len(e.GetData()) == 0 {
				e.Data = nil
			}
		}
		require.True(f, !m.Appends() || proto.Equal(m.raft, decoded.raft), "%v is not %v", decoded.raft, m.raft)
		earlier, err := m.Encode(version.V3)
		require.NoError(f, err)
		require.Equal(f, encoded, earlier, "release 0.7.0 must read it")
		if s.delivered%32 == 1 {
			f.Add(short)
		}
		require.Equal(f, m.standing, decoded.standing)
		require.Equal(f, m.order, decoded.order)
		if s.delivered%32 == 0 {
			f.Add(encoded)
		}
		return false
	}
	s.serves(200)
	s.carried(s.leader(), 2*openingTicks)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		m, err := Decode(encoded)
		if err != nil {
			return
		}
		again, err := m.Append(nil)
		require.NoError(t, err)
		_, err = Decode(again)
		require.NoError(t, err)
	})
}

// The disk's commit index lags, and Raft gives a sole voter's to a read at once.
func TestSoleVoterServesNoStaleReadAfterARestart(t *testing.T) {
	s, m := serving(t, 1, Config{})
	s.crash(m[0])
	s.start(m[0])
	var answered bool
	for range 100 {
		s.on(m[0], (*Node).Tick)
		if len(m[0].writes) > 0 {
			w := m[0].writes[0]
			m[0].writes = m[0].writes[1:]
			s.write(m[0], w)
			s.on(m[0], func(n *Node) { n.Done(w.Receipt) })
		}
		s.read(m[0])
		answered = m[0].node.Read(make([]byte, 8)) == nil
	}
	require.NoError(t, s.violation)
	require.True(t, answered)
}

// With a vote it would count as a lost disk, and one more could stop the ledger.
func TestLearnerThatIsStillRecoveringGetsNoVote(t *testing.T) {
	s := newSim(1, 3, 1, Config{})
	require.True(t, s.serves(200))
	leader, learner := s.leader(), s.machine("d")
	for range 40 {
		s.propose(leader)
		s.run(1)
	}
	s.blocked = func(_, to string, m Message) bool {
		return to == learner.name && len(m.raft.GetEntries()) > 0 && m.raft.GetIndex() > 0
	}
	s.on(leader, func(n *Node) {
		_, _ = n.ProposeMembership(n.membership.With(entry.Replica{Name: learner.name, Learner: true}))
	})
	s.run(200)
	require.NotEmpty(t, learner.disk.entries)
	require.True(t, learner.node.Status().Recovering)
	require.Len(t, s.membership.Voters(), 3)
	s.blocked = nil
	require.True(t, s.until(200, func() bool { return len(s.membership.Voters()) == 4 }))
}

// Else damage to its disk would lose entries unseen, since a replica takes the other of two voters to have them all.
func TestASoleVoterCommitsNothingAloneAfterAPromotion(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		s := newSim(1, 1, 1, Config{})
		a, b := s.machines[0], s.machines[1]
		require.True(t, s.serves(200))
		for a.node.membership.Version < 2 {
			s.grow(a)
			s.step()
		}
		require.True(t, s.until(200, func() bool { return a.node.peer(b.name).whole && a.node.ticks%quorumTicks == quorumTicks-1 }))
		s.cutOff(b)
		if !restarts { // Raft hands out no more to apply until this is done.
			s.on(a, func(n *Node) { _, _ = n.Propose(make([]byte, maxApplyBytes)) })
		}
		s.on(a, (*Node).Tick)
		promotion := a.node.membershipIndex
		require.Greater(t, promotion, a.node.commit)
		for s.propose(a); len(a.writes) > 0; a.writes = a.writes[1:] {
			if s.write(a, a.writes[0]); !restarts {
				s.on(a, func(n *Node) { n.Done(a.writes[0].Receipt) })
			}
		}
		if restarts {
			s.crash(a)
			s.start(a)
		}
		s.run(100)
		require.Len(t, s.committed, int(promotion))
		s.blocked = nil
		require.True(t, s.serves(200))
		require.NoError(t, s.violation)
	}
}

func TestAProposersBufferCanBeUsedAgain(t *testing.T) {
	s, m := serving(t, 3, Config{})
	buffer := entry.Command{Kind: entry.KindSave, Payload: []byte("first")}.Append(nil)
	proposed := slices.Clone(buffer)
	s.on(m[0], func(n *Node) { _, _ = n.Propose(buffer) })
	clear(buffer)
	s.run(5)
	require.Equal(t, proposed, s.committed[len(s.committed)-1].GetData())
}
