package consensus

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/placement"
)

// zoned returns five replicas at work: the leader and one more in a first zone, two in a second, and one far from both.
func zoned(t *testing.T) (*sim, []*machine) {
	t.Helper()
	s, m := serving(t, 5, Config{})
	m[0].node.SetDistances(s.distancesOf(m, [3][3]int{{1, 20, 62}, {20, 1, 45}, {62, 45, 1}}))
	s.run(openingTicks + steadyTicks)
	return s, m
}

// distancesOf takes the round trips between those zones, in ms.
func (s *sim) distancesOf(m []*machine, apart [3][3]int) placement.Distances {
	zones := []int{0, 0, 1, 1, 2}
	measured := map[string]placement.Replica{}
	for i, from := range m {
		trips := placement.RoundTrips{}
		for j, to := range m {
			trips[to.name] = time.Duration(apart[zones[i]][zones[j]]+j) * time.Millisecond
		}
		measured[from.name] = placement.Replica{RoundTrips: trips}
	}
	distances := placement.Distances{}
	distances.Note(s.clock(), measured)
	return distances
}

// carried proposes an entry at each step, and counts by sender and receiver the entries that are sent meanwhile.
func (s *sim) carried(leader *machine, steps int) map[string]int {
	counts, blocked := map[string]int{}, s.blocked
	s.blocked = func(from, to string, m Message) bool {
		if blocked != nil && blocked(from, to, m) {
			return true
		}
		if entries := len(m.raft.GetEntries()); entries > 0 {
			counts[from+to] += entries
		}
		return false
	}
	for range steps {
		s.propose(leader)
		s.step()
	}
	s.blocked = blocked
	return counts
}

func TestTheLeaderSendsOnlyToTheNearestMajority(t *testing.T) {
	s, m := zoned(t)
	require.Equal(t, map[string]int{
		m[0].name + m[1].name: 50, m[0].name + m[2].name: 50, m[1].name + m[3].name: 50, m[2].name + m[4].name: 50,
	}, s.carried(m[0], 50))
	require.True(t, s.serves(10))
	require.NoError(t, s.violation)
}

func TestAFrozenFeederStopsNoCommit(t *testing.T) {
	for _, feeder := range []int{1, 2} {
		s, m := zoned(t)
		m[feeder].frozen = true
		for range 30 {
			before := m[0].node.last.Index
			s.carried(m[0], 1)
			require.GreaterOrEqual(t, m[0].node.commit, before)
		}
		for _, each := range m {
			require.True(t, each.frozen || each.node.last.Index+1 >= m[0].node.last.Index, "%s has not been given another feeder", each.name)
		}
	}
}

func TestTheLeaderFallsBackWhenBothFeedersFail(t *testing.T) {
	s, m := zoned(t)
	m[1].frozen, m[2].frozen = true, true
	before := m[0].node.last.Index
	s.carried(m[0], 2*heartbeatTicks+6)
	require.Greater(t, m[0].node.commit, before)
}

func TestTheLeaderFeedsAFollowerThatNoFeederReaches(t *testing.T) {
	s, m := zoned(t)
	s.blocked = func(from, to string, _ Message) bool { return to == m[4].name && from != m[0].name }
	s.carried(m[0], slowTicks+30)
	require.Equal(t, m[0].node.last, m[4].node.last)
}

func TestAReplicaCatchesUpFromAFollower(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		s, m := serving(t, replicas, Config{})
		s.crash(m[1])
		s.carried(m[0], 300)
		s.start(m[1])
		counts := s.carried(m[0], 60)
		require.GreaterOrEqual(t, m[1].node.last.Index+1, m[0].node.last.Index)
		require.Zero(t, counts[m[0].name+m[1].name])
	}
}

// watchedLog notes the first entry that a node has read in its own turns.
type watchedLog struct {
	Log
	first *uint64
}

func (l watchedLog) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if hi > lo+1 { // Greetings compare single entries.
		*l.first = min(*l.first, lo)
	}
	return l.Log.Entries(lo, hi, maxSize)
}

func TestNoTurnReadsOldEntries(t *testing.T) {
	for _, unfed := range []bool{false, true} {
		first := uint64(math.MaxUint64)
		s := newSim(1, 3, 0, Config{Unfed: func() bool { return unfed }}, func(s *sim) {
			s.watch = func(log Log) Log { return watchedLog{log, &first} }
		})
		require.True(t, s.serves(200))
		leader := s.leader()
		absent := s.machines[(slices.Index(s.machines, leader)+1)%3]
		s.crash(absent)
		s.carried(leader, 300)
		s.run(heartbeatTicks)
		old := leader.node.applied
		s.watch = nil // It reads its own entries to apply them.
		s.start(absent)
		first = math.MaxUint64
		require.True(t, s.until(100, func() bool { return absent.node.last == leader.node.last }))
		require.Greater(t, first, old)
		require.Positive(t, s.counts["backlogs"])
	}
}

func TestCatchingUpIsPacedWhileEntriesAreAdded(t *testing.T) {
	const size, backlog = 16 << 10, 1000
	s, m := serving(t, 3, Config{})
	s.crash(m[1])
	add := func() {
		s.on(m[0], func(n *Node) {
			_, _ = n.Propose(entry.Command{Kind: entry.KindSave, Payload: make([]byte, size)}.Append(nil))
		})
		s.step()
	}
	for range backlog {
		add()
	}
	s.start(m[1])
	allowed, allowance := fedBytes, float64(size/leastCatchUpPart)
	for range 80 {
		add()
		allowance *= faster
		allowed += size + int(allowance)
		require.LessOrEqual(t, int(m[1].node.last.Index)*size, allowed)
	}
	require.Equal(t, m[0].node.last, m[1].node.last)
}

func TestARefusalCountsOnlyOnceAFollowerHasStoppedTakingAppends(t *testing.T) {
	s, m := zoned(t)
	s.carried(m[0], 5)
	leader := m[0].node
	sendsAgain := func() bool {
		_, _ = leader.Propose([]byte("lost"))
		leader.Output()
		leader.Receive(m[1].name, Message{token: leader.peer(m[1].name).gave, raft: &raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: &m[1].node.id, To: &leader.id, Term: new(leader.state.Term), Reject: new(true), Index: new(leader.last.Index),
		}})
		return len(leader.Output().Messages) > 0
	}
	require.False(t, sendsAgain())
	for range takingTicks {
		leader.Tick()
	}
	require.True(t, sendsAgain())
}

func TestASnapshotIsOfferedFromAFollowerFirst(t *testing.T) {
	s, m := serving(t, 3, Config{})
	s.crash(m[1])
	s.carried(m[0], 50)
	m[0].disk.packed = 40
	s.start(m[1])
	require.True(t, s.until(50, func() bool { return m[1].transfer != nil }))
	require.Equal(t, m[2].name, m[1].transfer.offer.Feeder)
}

func TestAFeederPassesOnOnlyTheLeadersEntries(t *testing.T) {
	s, m := zoned(t)
	s.carried(m[0], 5)
	leader, feeder, own := m[0].node, m[1].node, m[1].disk.entries[len(m[1].disk.entries)-1]
	passed := func(term uint64, last *raftpb.Entry) bool {
		feeder.source = source{} // as after a start
		feeder.Receive(m[0].name, Message{
			kind: kindOrder, token: leader.peer(m[1].name).got, order: order{serial: 1, match: own.GetIndex() - 2, haste: prompt, last: fingerprintOf(last)},
			raft: &raftpb.Message{To: new(entry.RaftID(m[3].name)), Term: &term},
		})
		out := feeder.Output()
		return len(out.Messages)+len(out.Backlogs) > 0
	}
	term := own.GetTerm()
	require.True(t, passed(term, own))
	require.False(t, passed(term-1, own), "an earlier leader's order")
	require.False(t, passed(term, &raftpb.Entry{Term: new(term + 1), Index: own.Index, Data: own.GetData()}), "another term")
	require.False(t, passed(term, &raftpb.Entry{Term: own.Term, Index: own.Index, Data: []byte("other")}), "a term used again after a rollback")
	require.False(t, passed(term, &raftpb.Entry{Term: own.Term, Index: new(own.GetIndex() + 1)}), "beyond its log")
}

func TestAFeederPassesOnOnlyTheEntriesOfAnEarlierReleasesLeader(t *testing.T) {
	s, m := zoned(t)
	s.carried(m[0], 5)
	leader, feeder, own := m[0].node, m[1].node, m[1].disk.entries[len(m[1].disk.entries)-1]
	passed := func(last *raftpb.Entry) bool {
		feeder.Receive(m[0].name, Message{
			kind: kindOrderOnce, token: leader.peer(m[1].name).got, order: order{last: fingerprintOf(last)},
			raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: &leader.id, To: new(entry.RaftID(m[3].name)), Index: new(own.GetIndex() - 2)},
		})
		return len(feeder.Output().Messages) > 0
	}
	require.True(t, passed(own))
	require.False(t, passed(&raftpb.Entry{Term: new(own.GetTerm() + 1), Index: own.Index, Data: own.GetData()}), "another term")
	require.False(t, passed(&raftpb.Entry{Term: own.Term, Index: own.Index, Data: []byte("other")}), "a term used again after a rollback")
	require.False(t, passed(&raftpb.Entry{Term: own.Term, Index: new(own.GetIndex() + 1)}), "beyond its log")
}

func TestAFeederDoesNotReadWhatAWriteIsAboutToReplace(t *testing.T) {
	at := func(term, index uint64) []*raftpb.Entry { return []*raftpb.Entry{{Term: &term, Index: &index}} }
	var u unwritten
	u.add(at(1, 5), 4)
	first := Receipt{last: entry.Position{Term: 1, Index: 5}, rewrites: u.rewrites}
	u.add(at(2, 5), 5)
	u.add(at(1, 5), 5)
	u.done(first)
	require.Equal(t, at(1, 5), u.entries, "the disk is about to hold the entry of term 2")
}

func TestCatchingUpGivesWayWhileTheFeedersLinkHasAQueue(t *testing.T) {
	const size, backlog = 16 << 10, 200
	congested := true
	s, m := serving(t, 3, Config{Congested: func(string) bool { return congested }})
	s.crash(m[1])
	add := func(count int) (behind int) {
		for range count {
			s.on(m[0], func(n *Node) {
				_, _ = n.Propose(entry.Command{Kind: entry.KindSave, Payload: make([]byte, size)}.Append(nil))
			})
			s.step()
		}
		if m[1].node == nil {
			return 0
		}
		return int(m[0].node.last.Index - m[1].node.last.Index)
	}
	add(backlog)
	s.start(m[1])
	before := add(20)
	require.InEpsilon(t, 160/leastCatchUpPart, before-add(160), 0.3, "it keeps its small share")
	congested = false
	require.LessOrEqual(t, add(60), 1)
}

// After a force the leader may have other entries than a follower has committed, and its probes are empty.
func TestAFollowerAcknowledgesOnlyWhatItHasCompared(t *testing.T) {
	s, m := serving(t, 3, Config{})
	s.carried(m[0], 10)
	s.run(2 * heartbeatTicks)
	leader, follower, log := m[0].node, m[1].node, m[1].disk.entries
	end, term := follower.commit, leader.state.Term
	acknowledged := func(after uint64, entries ...*raftpb.Entry) (index uint64) {
		follower.Receive(m[0].name, Message{token: leader.peer(m[1].name).got, raft: &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: &leader.id, To: &follower.id, Term: &term, Index: &after, LogTerm: &term, Entries: entries,
		}})
		for _, w := range follower.Output().Writes {
			follower.Done(w.Receipt)
		}
		for _, answer := range follower.Output().Messages {
			index = answer.raft.GetIndex()
		}
		return index
	}
	require.Equal(t, end-4, acknowledged(end-4))
	require.Equal(t, end-2, acknowledged(end-4, log[end-4:end-2]...))
	require.Equal(t, end+1, acknowledged(end-1, log[end-1], &raftpb.Entry{Term: &term, Index: new(end + 1)}), "a new route repeats some entries")
	follower.applied = end - 3
	require.Zero(t, acknowledged(end-1, &raftpb.Entry{Term: new(term - 1), Index: &end}), "it has yet to apply its own")
}
