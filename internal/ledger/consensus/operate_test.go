package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// This file adds to the simulation what an operator or a disk can do. The nodes, Force and Restore
// are the real ones. The log's frames, a backup, the catalog's revision and a client are modelled.

// A safeguard is one that a run can go without, to show that the simulation finds what it prevents.
type safeguard int

const (
	nothing safeguard = iota
	rememberedView
	conflictCheck
	revisionFloor
	repair
	restoredHistory
	marks
	setAsideByForce
	setAsideByRestore
	progress
	copies
)

type operations struct {
	without safeguard
	// keepDisks leaves the loss of disks to meddle.
	keepDisks bool
	operated  bool          // a force or a restore has been made
	history   entry.History // of the end of committed
	cluster   uint64        // of the last restore
	revision  uint64
	// rolledBack is set once a ledger that a restore has replaced has lost a disk or a part of one.
	rolledBack bool
	// lostDisks names the replicas whose disks went back or were emptied while they were of such a ledger.
	lostDisks []string
	// revisions has the entry that made each, in any history.
	revisions map[uint64]*raftpb.Entry
	// signed has the save that each history has applied at each index, which is what numbers its verdicts.
	signed map[entry.Position]*raftpb.Entry
	// mark is the latest that a coordinator has been given.
	mark   entry.Mark
	counts map[string]int
}

func (s *sim) count(event string) {
	if s.counts == nil {
		s.counts = map[string]int{}
	}
	s.counts[event]++
}

func (s *sim) clock() time.Time { return time.UnixMilli(18e11).Add(time.Duration(s.now) * TickEvery) }

func (s *sim) foreign(m *machine) bool { return s.cluster != 0 && m.disk.state.Cluster != s.cluster }

// forcing reports whether a force has yet to commit anything.
func (s *sim) forcing() bool {
	return slices.ContainsFunc(s.machines, func(m *machine) bool {
		return !s.foreign(m) && entry.HistoryOf(max(m.disk.state.Term, m.term())).Replaces(s.history)
	})
}

func (m *machine) term() uint64 {
	if m.node == nil {
		return 0
	}
	return m.node.state.Term
}

func (s *sim) current(m *machine) bool {
	return !s.foreign(m) && !s.history.Replaces(entry.HistoryOf(m.term())) && !s.forcing()
}

// ofTheLedger reports whether an applied entry must agree with what is committed. The first that
// a force commits begins the ledger anew, from that replica's log.
func (s *sim) ofTheLedger(m *machine, e *raftpb.Entry) bool {
	history, before := entry.HistoryOf(e.GetTerm()), m.disk.entries[:e.GetIndex()-1]
	switch {
	case len(s.committed) == 1 && e.GetIndex() == 1 && s.cluster == 0: // the founder may have founded again
		s.begin(0, nil)
		clear(s.revisions)
		return true
	case s.foreign(m):
		if leader := s.leader(); leader != nil && m.node != nil && m.node.Status().Leader && m.term() > leader.term() {
			s.violate("replaced ledger: clients prefer %s, which commits, to the restored %s", m.name, leader.name)
		}
		return false
	case history.Replaces(s.history):
		if len(before) < len(s.committed) {
			s.count("forces that lost entries")
		}
		s.begin(history, before)
		return true
	case s.history.Replaces(history):
		return false // it is checked with the first entry of the ledger's history that follows it
	}
	// What a force keeps may differ from what a silent replica committed.
	return !s.forcing() || len(before) <= len(s.committed) && slices.EqualFunc(before, s.committed[:len(before)], same) &&
		(len(before) == len(s.committed) || same(e, s.committed[len(before)]))
}

func (s *sim) begin(history entry.History, log []*raftpb.Entry) {
	s.history, s.committed, s.membership, s.revision = history, slices.Clone(log), entry.Membership{}, 0
	for _, e := range log {
		s.membership, s.revision = s.membership.After(e), s.nextRevision(e)
	}
	for _, m := range s.machines {
		m.checked = 0
	}
}

// nextRevision takes every command for a change to the catalog.
func (s *sim) nextRevision(e *raftpb.Entry) uint64 {
	if s.without == revisionFloor {
		return s.revision + 1
	}
	return max(s.revision, entry.HistoryOf(e.GetTerm()).Floor()) + 1
}

func (s *sim) noteRevision(e *raftpb.Entry) {
	if s.revisions == nil {
		s.revisions = map[uint64]*raftpb.Entry{}
	}
	s.revision = s.nextRevision(e)
	if first := s.revisions[s.revision]; first != nil && !same(first, e) && !s.forcing() && s.without != restoredHistory {
		s.violate("revision %d is used again", s.revision)
	}
	s.revisions[s.revision] = e
}

func (s *sim) noteLostDisk(m *machine) {
	if !slices.Contains(s.lostDisks, m.name) {
		s.lostDisks = append(s.lostDisks, m.name)
	}
}

// checkSigned finds a second verdict, or a number that is used again, on any replica and in any history.
func (s *sim) checkSigned(m *machine, e *raftpb.Entry) {
	command, err := entry.DecodeCommand(e.GetData())
	if err != nil || e.GetType() != raftpb.EntryNormal || entry.IsUnconfirmed(e.GetData()) {
		return
	}
	if s.foreign(m) && s.rolledBack && 2*len(s.lostDisks) >= len(m.disk.membershipAt(e.GetIndex()).Voters()) {
		return // Lost disks are limited only in the new ledger, and nothing protects one whose majority has gone back.
	}
	if s.signed == nil {
		s.signed = map[entry.Position]*raftpb.Entry{}
	}
	place := entry.Position{Term: uint64(entry.HistoryOf(e.GetTerm())), Index: e.GetIndex()}
	if first := s.signed[place]; first != nil && !same(first, e) && s.operated && !s.excused && s.without != restoredHistory {
		s.violate("second verdict: %s applied another entry at index %d of the same history", m.name, e.GetIndex())
	}
	s.signed[place] = e
	if mark := (entry.Mark{Position: entry.Position{Term: e.GetTerm(), Index: e.GetIndex()}, TimeMs: command.TimeMs}); !s.foreign(m) && s.mark.Compare(mark) < 0 {
		s.mark = mark
	}
}

func (d *disk) membershipAt(index uint64) (membership entry.Membership) {
	for _, e := range d.entries[:index] {
		membership = membership.After(e)
	}
	return membership
}

// checkSetAside finds a recovery that drops a verdict or a change to the catalog, such as an erasure, from the end of its own log.
func (s *sim) checkSetAside(m *machine, written []*raftpb.Entry) {
	first := written[0]
	if m.node == nil || !entry.IsUnconfirmed(first.GetData()) || first.GetTerm() != m.node.election.term || m.disk.state.Vote != m.node.id {
		return
	}
	s.count("ends of logs set aside")
	for i, was := range m.disk.entries[first.GetIndex()-1:] {
		if len(was.GetData()) > 0 && was.GetType() == raftpb.EntryNormal && (i >= len(written) || !slices.Equal(written[i].GetData()[1:], was.GetData()[1:])) {
			s.violate("%s dropped entry %d in setting it aside", m.name, was.GetIndex())
		}
	}
}

// tellMark has a coordinator tell a replica its mark, unless none is running.
func (s *sim) tellMark(m *machine) {
	if s.without != marks && !s.foreign(m) {
		s.on(m, func(n *Node) {
			n.HearMark(s.mark)
			if at := s.mark.Position; n.hasTakenMarks() && n.applied < at.Index && n.holds(at) &&
				s.mark.Names(at.Term, m.disk.entries[at.Index-1].GetData()) {
				s.violate("%s counts a coordinator as heard, and has not applied entry %d of its mark", m.name, at.Index)
			}
		})
	}
}

func (d *disk) Wanted() (uint64, entry.Position) {
	return d.beyond[0].GetIndex(), entry.Position{Term: d.beyond[0].GetTerm(), Index: d.beyond[0].GetIndex()}
}

func (d *disk) Fits(entries []*raftpb.Entry) bool { return same(entries[0], d.beyond[0]) }

func (d *disk) Beyond(from uint64, to entry.Position) []*raftpb.Entry {
	for _, e := range d.beyond {
		if e.GetIndex() == from && e.GetTerm() == to.Term && !slices.Contains(d.damaged, from) {
			return []*raftpb.Entry{e}
		}
	}
	return nil
}

func (d *disk) fill(entries []*raftpb.Entry) {
	d.damaged = slices.DeleteFunc(d.damaged, func(index uint64) bool { return index == entries[0].GetIndex() })
	for len(d.beyond) > 0 && !slices.Contains(d.damaged, d.beyond[0].GetIndex()) {
		d.entries, d.beyond = append(slices.Clip(d.entries), d.beyond[0]), d.beyond[1:]
	}
}

// flip damages one of a replica's last entries, or any, unless another has damage there.
func (s *sim) flip(m *machine) {
	s.crash(m)
	d := m.disk
	index := uint64(len(d.entries) - s.rand.IntN(min(len(d.entries), 1<<s.rand.IntN(9))+1))
	if index <= d.packed || slices.ContainsFunc(s.machines, func(other *machine) bool {
		return other.forgetful || slices.Contains(other.disk.damaged, index)
	}) {
		return
	}
	s.count("flipped bits")
	d.beyond, d.damaged = slices.Concat(d.entries[index-1:], d.beyond), append(d.damaged, index)
	if d.entries, d.commit = d.entries[:index-1], min(d.commit, index-1); s.without == repair {
		d.beyond, d.damaged = nil, nil
	}
}

// restore stops every replica, and makes a ledger on one machine from a backup of another, which is started alone for that.
// The rest keep their disks, and may come back.
func (s *sim) restore(from, to *machine, coordinatorRuns bool) {
	for _, m := range s.machines {
		s.crash(m)
	}
	log, known := slices.Clone(from.disk.entries), from.disk.commit
	if coordinatorRuns && from.name != "" {
		s.start(from)
		s.tellMark(from)
		log, known = slices.Clone(from.disk.entries), from.node.commit // The start may have finished a write.
		if at := s.mark.Position; known < at.Index && from.node.holds(at) && same(log[at.Index-1], s.signed[entry.Position{Term: uint64(at.History()), Index: at.Index}]) &&
			!entry.HistoryOf(from.term()).Replaces(at.History()) {
			s.violate("backup: it lacks entry %d, which a coordinator was given and is on the disk of %s", at.Index, from.name)
		}
		s.crash(from)
	}
	if known == 0 {
		return
	}
	state := Restore(max(end(log).History(), to.view.History), s.clock(), s.rand)
	if s.without == restoredHistory {
		state.Term, to.view, to.progress = end(log).Term+1, entry.View{}, Progress{}
	}
	if s.without != setAsideByRestore {
		log = append(log[:known], SetAside(log[known:], state.Term)...)
	}
	s.begin(0, log)
	first := entry.Membership{Version: s.membership.Version + 1, Replicas: []entry.Replica{{Name: to.name}}}.Entry(state.Term, uint64(len(log)+1))
	to.disk = &disk{state: state, entries: append(log, first), commit: first.GetIndex()}
	s.begin(entry.HistoryOf(state.Term), to.disk.entries)
	s.cluster, s.operated, s.now = state.Cluster, true, s.now+1
	for _, m := range s.machines {
		if m.forgetful {
			s.noteLostDisk(m)
		}
		s.rolledBack, m.forgetful = s.rolledBack || m.forgetful, false
	}
	s.count("restores")
	s.start(to)
}

// mayLoseDisk allows one lost disk at a time, among three voters or more.
func (s *sim) mayLoseDisk() bool {
	return len(s.membership.Voters()) >= 3 && !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.forgetful || len(m.disk.beyond) > 0 })
}

// meddle plays one random act of an operator or a disk.
func (s *sim) meddle() {
	pick := func() *machine { return s.machines[s.rand.IntN(len(s.machines))] }
	switch m := pick(); s.rand.IntN(13) {
	case 0, 1:
		if s.mayLoseDisk() {
			s.crash(pick())
			s.forget(m, []*disk{{}, m.old}[s.rand.IntN(2)])
		}
	case 2, 3, 4:
		for _, each := range s.machines {
			s.force(each)
		}
	case 5:
		s.flip(m)
		s.flip(pick())
		s.revive()
	case 6:
		if s.rand.IntN(4) == 0 && !s.foreign(m) {
			s.restore(m, pick(), s.rand.IntN(2) == 0)
		}
	case 7:
		if len(s.committed) > 1 && len(m.disk.beyond) == 0 {
			m.old, m.oldProgress = m.disk.clone(), m.progress
		}
	case 8:
		s.strand(m, pick())
	case 9: // the first voter returns alone, with the start of its log
		if first := s.machines[0]; s.mayLoseDisk() && len(first.disk.entries) > 0 {
			kept := 1 + s.rand.IntN(min(len(first.disk.entries), 8))
			s.cutOff(first)
			s.forget(first, &disk{state: first.disk.state, entries: first.disk.entries[:kept], commit: min(uint64(kept), first.disk.commit)})
		}
	case 10:
		s.outlive(m)
	default:
		s.remedy(m)
	}
}

// strand cuts one replica off for a while. Then the leader dies, another disk is lost, and the rest are forced.
func (s *sim) strand(behind, emptied *machine) {
	leader := s.leader()
	if leader == nil || leader == behind || leader == emptied {
		return
	}
	s.cutOff(behind)
	for range s.rand.IntN(20) {
		s.propose(leader)
		s.step()
	}
	if s.crash(leader); s.mayLoseDisk() {
		s.forget(emptied, &disk{})
	}
	s.packets, s.blocked = nil, nil
	s.run(aloneTicks)
	for _, m := range s.machines {
		s.force(m)
	}
}

// outlive cuts the leader off with entries that nobody else has, and lets the others go on.
// Then one disk is lost, the next leader dies, and the old one is forced or restored.
func (s *sim) outlive(emptied *machine) {
	old := s.leader()
	if old == nil || old == emptied {
		return
	}
	s.cutOff(old)
	for range 1 + s.rand.IntN(8) {
		s.propose(old)
		s.step()
	}
	s.crash(old)
	for range 60 {
		if next := s.leader(); next != nil {
			s.propose(next)
		}
		s.step()
	}
	if next := s.leader(); next != nil && next != emptied {
		s.crash(next)
	}
	if s.packets, s.blocked = nil, nil; s.rand.IntN(3) == 0 && !s.foreign(old) {
		s.restore(old, old, true)
		return
	}
	if s.mayLoseDisk() {
		s.forget(emptied, &disk{})
	}
	s.start(old)
	s.run(aloneTicks)
	for _, m := range s.machines {
		s.force(m)
	}
}

// remedy empties a member's data folder if that is what it, or its log, tells the operator to do.
func (s *sim) remedy(m *machine) {
	if _, isMember := s.membership.Replica(m.name); m.node == nil || !isMember || len(m.disk.entries)+len(m.disk.beyond) == 0 {
		return
	}
	if m.node.Status().Stop == Diverged || s.foreign(m) {
		s.count("replicas shut out")
		s.forget(m, &disk{})
	}
}

// checkShutOut finds a replica that has stopped for good, though no operator has given up anything that it holds.
func (s *sim) checkShutOut(m *machine) {
	// A returner can win a term after a force and lose the next, so the end of its log does not show what it has applied.
	givenUp := slices.ContainsFunc(m.disk.entries[:min(int(m.node.applied), len(m.disk.entries), len(s.committed))], func(e *raftpb.Entry) bool {
		return s.history.Replaces(entry.HistoryOf(e.GetTerm())) && !same(e, s.committed[e.GetIndex()-1])
	})
	if !s.operated || s.current(m) && !s.history.Replaces(end(m.disk.entries).History()) && !givenUp {
		s.violate("lost entry: %s is of the ledger's history, and is told to give up its data", m.name)
	}
}

// tellOfLeaders does what announcements do.
func (s *sim) tellOfLeaders() {
	for _, leader := range s.machines {
		if leader.node == nil || leader.frozen || !leader.node.Status().Leader {
			continue
		}
		for _, m := range s.machines {
			s.on(m, func(n *Node) {
				if _, isMember := n.known.Replica(leader.name); isMember && m != leader && (s.blocked == nil || !s.blocked(leader.name, m.name, Message{})) {
					n.HearOfLeader(leader.node.state.Cluster, leader.term())
				}
			})
		}
	}
}

// checkFollowers finds a follower that the leader counts for an entry of which it has another.
func (s *sim) checkFollowers(leader *machine) {
	for _, m := range s.machines {
		if m.node == nil || m.term() != leader.term() || leader.node.peer(m.name).run != m.node.run {
			continue
		}
		match := int(leader.node.raft.Status().Progress[m.node.id].Match)
		if match > 0 && match <= min(len(m.disk.entries), len(leader.disk.entries)) && !same(m.disk.entries[match-1], leader.disk.entries[match-1]) {
			s.violate("let in: %s counts for entry %d, of which it has another", m.name, match)
		}
	}
}

// grow adds a replica, or removes one of four voters.
func (s *sim) grow(leader *machine) {
	m := s.machines[s.rand.IntN(len(s.machines))]
	s.on(leader, func(n *Node) {
		if _, isMember := n.membership.Replica(m.name); !isMember {
			_, _ = n.ProposeMembership(n.membership.With(entry.Replica{Name: m.name, Learner: true}))
		} else if len(n.membership.Voters()) > 3 && m != leader {
			_, _ = n.ProposeMembership(n.membership.Without(m.name))
		}
	})
}

// operate plays a seed's faults and operations under load, and ends them. Service must then
// return with no more than what the replicas' messages ask for.
func operate(seed uint64, founders, spares int, without safeguard, options ...func(*sim)) *sim {
	s := newSim(seed, founders, spares, Config{skipConflicts: without == conflictCheck, skipSetAside: without == setAsideByForce}, options...)
	s.without, s.keepDisks = without, true
	s.loss, s.lateness = 0.1*s.rand.Float64()*s.rand.Float64(), 0.2*s.rand.Float64()
	gap := 10 + s.rand.IntN(30)
	for step := 0; step < 1200 && s.violation == nil; step++ {
		switch s.rand.IntN(gap) {
		case 0:
			s.injure()
		case 1:
			s.meddle()
		}
		for _, m := range s.machines {
			switch s.rand.IntN(6) {
			case 0:
				s.propose(m)
			case 1:
				s.read(m)
			case 2:
				if step/200%2 == 0 {
					s.tellMark(m)
				}
			}
		}
		if leader := s.leader(); leader != nil {
			if s.checkFollowers(leader); s.rand.IntN(15) == 0 {
				s.grow(leader)
			}
		}
		s.tellOfLeaders()
		s.step()
	}
	s.loss, s.lateness, s.blocked = 0, 0, nil
	for tries := 0; s.violation == nil && without != conflictCheck; tries++ { // without it, Raft probes for ever
		// At the interval at which orders lapse, it could look each time just when a replica has reopened, and states no problem.
		if s.revive(); s.serves(orderTicks - 10) {
			break
		}
		s.tellOfLeaders()
		if tries == 6 {
			s.violate("service did not return:%s", s)
		}
		for _, m := range s.machines {
			s.heed(m, tries)
		}
	}
	return s
}

// heed does as a replica says, and tries the remedies that may lose something last.
func (s *sim) heed(m *machine, tries int) {
	if s.remedy(m); m.node == nil || tries < 2 {
		return
	}
	if _, isMember := s.membership.Replica(m.name); !isMember {
		return
	}
	switch stop := m.node.Status().Stop; {
	case stop == Conflicting && s.history.Replaces(end(m.disk.entries).History()):
		s.forget(m, &disk{})
	case stop != Running && tries == 4:
		s.count("restores that were called for")
		s.restore(&machine{disk: &disk{entries: s.committed, commit: uint64(len(s.committed))}}, m, false)
	case stop == Damaged || len(m.node.Waiting()) > 0 && len(s.membership.Voters()) == 2:
		s.force(m)
	}
}

var layouts = [][2]int{{1, 2}, {3, 0}, {3, 2}, {1, 4}}

func TestRandomOperations(t *testing.T) {
	for _, size := range layouts {
		t.Run(fmt.Sprintf("%d founders and %d spares", size[0], size[1]), func(t *testing.T) {
			t.Parallel()
			counts := map[string]int{}
			events := []string{"forces", "restores", "flipped bits", "replicas shut out", "ends of logs set aside"}
			unseen := func(event string) bool { return counts[event] == 0 }
			// A few seeds can miss an event by chance, so it plays on for that, up to the 20 of a full run.
			for seed := *firstSeed; seed < *firstSeed+*seeds/2 || seed < *firstSeed+20 && slices.ContainsFunc(events, unseen); seed++ {
				s := operate(seed, size[0], size[1], nothing)
				if s.violation != nil {
					t.Errorf("seed %d: %v", seed, s.violation)
				}
				for event, count := range s.counts {
					counts[event] += count
				}
			}
			t.Log(counts)
			for _, event := range events {
				require.Positive(t, counts[event], event)
			}
		})
	}
}

// This seed once left a replica with entries that a force had given up, and an operator who never saw it say so.
func TestOperationsWithManyForcesInARowEndInService(t *testing.T) {
	require.NoError(t, operate(920050, 1, 2, nothing).violation)
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		without          safeguard
		founders, spares int
		want             string
	}{
		"one replica of three leads alone":   {rememberedView, 1, 2, "lost entry"},
		"a returner is let in after a force": {conflictCheck, 3, 0, "let in"},
		"revisions are used again":           {revisionFloor, 3, 0, "revision"},
		"damage is taken for a torn write":   {repair, 3, 0, "lost entry"},
		"clients follow a replaced ledger":   {restoredHistory, 3, 2, "replaced ledger"},
		"a backup omits the last entry":      {marks, 3, 0, "backup"},
		"a force commits an old tail":        {setAsideByForce, 3, 0, "second verdict"},
		"a restore commits an old tail":      {setAsideByRestore, 3, 0, "second verdict"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(150) {
				if err := operate(seed, c.founders, c.spares, c.without).violation; err != nil && strings.Contains(err.Error(), c.want) {
					t.Logf("seed %d: %v", seed, err)
					require.NoError(t, operate(seed, c.founders, c.spares, nothing).violation)
					return
				}
			}
			t.Fatal("the simulation is too gentle to find what the safeguard prevents")
		})
	}
}
