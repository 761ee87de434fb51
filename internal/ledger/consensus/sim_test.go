package consensus

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
)

// disk is what a simulated replica has made durable.
type disk struct {
	state   State
	entries []*raftpb.Entry
	commit  uint64
	packed  uint64 // the last entry that has left the log
	// beyond is the log from its first damaged entry on, and damaged has the indexes of all such.
	beyond  []*raftpb.Entry
	damaged []uint64
}

func (d *disk) clone() *disk {
	return &disk{d.state, slices.Clone(d.entries), d.commit, d.packed, slices.Clone(d.beyond), slices.Clone(d.damaged)}
}

func (d *disk) FirstIndex() (uint64, error) { return d.packed + 1, nil }

func (d *disk) LastIndex() (uint64, error) { return uint64(len(d.entries)), nil }

func (d *disk) Term(index uint64) (uint64, error) {
	if index == 0 {
		return 0, nil
	}
	if index > uint64(len(d.entries)) {
		panic("read an entry that is not written, which stops a real replica")
	}
	return d.entries[index-1].GetTerm(), nil
}

// Entries returns few at a time, so that catching up takes long enough to be interrupted.
func (d *disk) Entries(lo, hi, _ uint64) ([]*raftpb.Entry, error) {
	if lo <= d.packed {
		return nil, raft.ErrCompacted
	}
	return slices.Clone(d.entries[lo-1 : min(hi-1, lo+7)]), nil
}

func (s *sim) write(m *machine, w Write) {
	d, noted := m.disk, m.noteOf(w)
	if d.state, m.view, m.progress = w.State, w.View, noted; w.Abandon {
		if d.beyond, d.damaged, m.forgetful = nil, nil, true; s.foreign(m) {
			s.noteLostDisk(m)
		}
	}
	if w.Install != nil {
		s.install(m, w.Install.Snapshot.(snapshot))
	}
	if len(w.Entries) > 0 {
		s.checkSetAside(m, w.Entries)
		d.entries = append(slices.Clip(d.entries[:w.Entries[0].GetIndex()-1]), w.Entries...)
		d.commit = max(d.commit, min(w.Commit, uint64(len(d.entries))))
	}
}

type machine struct {
	name          string
	disk          *disk
	old           *disk          // a copy from some earlier moment
	node          *Node          // nil while it is down
	view          entry.View     // kept with its credentials
	progress      Progress       // and so is this
	oldProgress   Progress       // from the same moment as old
	checked       uint64         // how much of its log is known to be the ledger's
	noted, toNote entry.Position // its note of a commit, and one that is being written
	writes        []Write
	applies       []Apply
	backlogs      []*Backlog
	transfer      *transfer
	resume        *Install
	earlier       *Earlier
	// forgetful is set from the loss of a disk until the replica has caught up.
	forgetful bool
	frozen    bool
	used      bool // it has applied an entry, which its credentials remember
	// The disk finishes its writes only at every slowness-th step, if that is set.
	slowness int
	// While stuck is set it applies nothing.
	stuck bool
}

type packet struct {
	from, to string
	sender   *machine
	message  Message
	due      int
}

// A sim runs real Nodes over a simulated network and disks, one step a tick.
type sim struct {
	rand      *rand.Rand
	rules     Config
	founders  []entry.Replica
	machines  []*machine
	packets   []*packet
	now       int
	delivered int

	loss, lateness float64
	// distance is how many steps every packet takes at least, and slowness is the least of every machine.
	distance, slowness int
	// packEvery, if set, is about how many steps a replica takes to trim its log.
	packEvery int
	// blocked, if set, holds back packets until it lets them go, or they are lost.
	blocked func(from, to string, m Message) bool
	// hears, if set, loses the packets between some machines, and can tell a twin from its original.
	hears func(from, to *machine) bool

	// mixesRoutes has leaders take the load for light or heavy, and at times use no feeders.
	mixesRoutes bool
	// watch, if set, stands between each node that starts and its log.
	watch func(Log) Log

	// onApply, if set, takes the place of the check that no committed entry is lost.
	onApply func(*machine, *raftpb.Entry)
	// afterApply, if set, follows that check.
	afterApply func(*machine, *raftpb.Entry)

	// keepProgress spares the notes when disks are lost.
	keepProgress bool

	twins     bool
	twin      *machine
	reachTwin uint64                      // a bit for each sender
	recovered map[string]entry.Generation // the latest that has, by name

	committed   []*raftpb.Entry
	membership  entry.Membership // at the end of committed
	memberships []entry.Membership
	leaders     map[uint64]string
	reads       []entry.Position // the end of what was committed when each was asked for
	excused     bool             // a disk is known to hold other entries than the ledger
	violation   error
	operations
}

func newSim(seed uint64, founders, spares int, rules Config, options ...func(*sim)) *sim {
	s := &sim{rand: rand.New(rand.NewPCG(seed, 1)), rules: rules, leaders: map[uint64]string{}, recovered: map[string]entry.Generation{}}
	s.mixesRoutes = seed > 0 && seed%2 == 0
	for _, option := range options {
		option(s)
	}
	for i := range founders + spares {
		m := &machine{name: string(rune('a' + i)), disk: &disk{}, old: &disk{}}
		if s.machines = append(s.machines, m); i < founders {
			s.founders = append(s.founders, entry.Replica{Name: m.name})
		}
	}
	for _, m := range s.machines {
		s.start(m)
	}
	return s
}

func (s *sim) machine(name string) *machine { return s.machines[name[0]-'a'] }

func (s *sim) violate(format string, v ...any) {
	if s.violation == nil {
		s.violation = fmt.Errorf("step %d: "+format, append([]any{s.now}, v...)...)
	}
}

func (s *sim) start(m *machine) {
	s.finishWrite(m)
	cfg := s.rules
	m.checked, cfg.Resume, m.resume = 0, m.resume, nil
	cfg.Earlier, m.earlier = m.earlier, nil
	if cfg.Attesting == nil {
		cfg.Attesting = func() bool { return true }
	}
	cfg.Name, cfg.Log, cfg.State, cfg.Applied = m.name, m.disk, m.disk.state, m.disk.commit
	if s.mixesRoutes { // Each run decides for itself, which also plays every change between them.
		cfg.heavyBytes, cfg.Unfed = (s.now+len(m.disk.entries))%2, func() bool { return s.now%512 > 460 }
		cfg.Queued = func(peer string) int { // Now and then a link takes nothing for a few steps.
			return mostWindow * int(codec.Flag((s.now+7*int(peer[0]))%64 < 3, 1))
		}
	}
	if s.watch != nil {
		cfg.Log = s.watch(cfg.Log)
	}
	cfg.Rand, cfg.Logger = rand.New(rand.NewPCG(s.rand.Uint64(), 2)), slog.New(slog.DiscardHandler)
	if s.rand.IntN(2) == 0 { // Otherwise its clock is far behind.
		cfg.Started = time.UnixMilli(int64(s.now))
	}
	if slices.Contains(s.founders, entry.Replica{Name: m.name}) {
		cfg.Members, cfg.Founder = s.founders, !m.used
	}
	for _, e := range m.disk.entries[:cfg.Applied] {
		if cfg.Membership = cfg.Membership.After(e); !s.excused {
			s.checkApplied(m, e) // a start applies what its log shows to be committed
		}
	}
	if s.without != rememberedView {
		cfg.Remembered = m.view
	}
	if s.without != progress && s.without != repair { // The note would show what a torn write lacks.
		cfg.Progress, cfg.Noted = m.progress, m.noted
	}
	if len(m.disk.beyond) > 0 {
		cfg.Gap = m.disk
	}
	var err error
	if m.node, err = New(cfg); err != nil {
		s.violate("%s cannot start: %w", m.name, err)
	}
}

// crash loses all of the unfinished writes but a random few of the first.
func (s *sim) crash(m *machine) {
	for i, w := range m.writes[:s.rand.IntN(len(m.writes)+1)] {
		if (s.now+i)%3 == 1 && s.tear(m, w) {
			break
		}
		noted := m.progress.Before(m.writes[i : i+1])
		if s.write(m, w); w.Install != nil {
			break
		}
		if (s.now+i)%3 == 0 { // It ends between the log and the note.
			m.progress = noted
			break
		}
	}
	if m.toNote.Index > 0 && s.now%2 == 0 {
		m.noted = m.toNote
	}
	m.node, m.writes, m.applies, m.backlogs, m.frozen, m.toNote = nil, nil, nil, nil, false, entry.Position{}
}

// forget restarts a replica on another disk.
func (s *sim) forget(m *machine, d *disk) {
	s.crash(m)
	wasForeign := s.foreign(m)
	if m.disk, m.forgetful = d.clone(), true; s.now%2 == 0 && !s.keepProgress { // The note is as old as the disk.
		if m.progress, m.noted = (Progress{}), (entry.Position{}); d == m.old {
			m.progress = m.oldProgress
		}
	}
	if wasForeign || s.foreign(m) && len(d.entries) > 0 {
		s.noteLostDisk(m)
	}
	s.rolledBack = s.rolledBack || s.foreign(m) && len(d.entries) > 0
	s.start(m)
}

// on runs f on a replica that is running, and carries out the output.
func (s *sim) on(m *machine, f func(*Node)) {
	if m.node == nil || m.frozen {
		return
	}
	defer func() {
		if p := recover(); p != nil {
			// Raft panics at some effects of a forgotten log. The process would be restarted.
			if !s.rules.skipRecovery && s.without == nothing {
				s.violate("%s panicked: %v", m.name, p)
			}
			s.crash(m)
		}
	}()
	f(m.node)
	out := m.node.Output()
	m.writes, m.applies = append(m.writes, out.Writes...), append(m.applies, out.Applies...)
	m.backlogs, m.toNote = append(m.backlogs, out.Backlogs...), cmp.Or(out.Note, m.toNote)
	s.sendAll(m, out.Messages)
	for _, read := range out.Reads {
		if need := s.reads[binary.BigEndian.Uint64(read.RequestCtx)]; read.Index < need.Index && s.current(m) && !s.history.Replaces(need.History()) {
			s.violate("stale read: %s was given index %d after %d was applied", m.name, read.Index, need.Index)
		}
	}
	if out.Offer != nil && m.transfer == nil {
		m.transfer = &transfer{offer: out.Offer, to: m.node, slowness: 1 << s.rand.IntN(6)}
	}
	status := m.node.Status()
	s.noteGeneration(m)
	if out.Repair != nil {
		m.disk.fill(out.Repair)
	}
	if out.Repair != nil || out.Superseded || out.Reopen {
		s.crash(m)
		s.start(m)
		return
	}
	if status.Stop == Diverged && !s.excused {
		s.checkShutOut(m)
	}
	if other := s.leaders[status.Term]; status.Leader && other != "" && other != m.name && !s.rules.skipRecovery && !s.foreign(m) && s.without == nothing {
		s.violate("two leaders: %s and %s in term %d", other, m.name, status.Term)
	} else if status.Leader {
		s.leaders[status.Term] = m.name
	}
	if m.node.emptied && !status.Recovering && m.node.last.Index > 0 && m.node.gap == nil && !s.operated {
		s.violate("%s says that it has caught up, and still counts as a lost disk", m.name)
	}
	// A force ends a recovery, but gives nothing up until it commits.
	m.forgetful = m.forgetful && (status.Recovering || (s.rules.skipRecovery || s.forcing()) && len(m.disk.entries) < len(s.committed))
}

func (s *sim) sendAll(from *machine, messages []Message) {
	for _, message := range messages {
		// A replica has addresses only for its membership.
		if _, isMember := from.node.known.Replica(message.To); isMember {
			s.send(from, message)
		}
	}
}

func (s *sim) send(from *machine, m Message) {
	for s.rand.Float64() >= s.loss {
		p := &packet{from: from.name, sender: from, to: m.To, message: m, due: s.now + s.distance}
		if s.rand.Float64() < s.lateness {
			p.due += s.rand.IntN(1 << s.rand.IntN(9))
		}
		if s.packets = append(s.packets, p); s.rand.Float64() >= s.lateness {
			return // otherwise it is repeated
		}
	}
}

func (s *sim) deliver() {
	var due []*packet
	s.packets = slices.DeleteFunc(s.packets, func(p *packet) bool {
		if p.due > s.now {
			return false
		}
		if s.hears != nil && !s.hears(p.sender, s.receiver(p)) {
			return true
		}
		if s.receiver(p).frozen || s.blocked != nil && s.blocked(p.from, p.to, p.message) {
			return s.rand.Float64() < s.loss
		}
		due = append(due, p)
		return true
	})
	for _, p := range due {
		if s.delivered++; p.message.kind == kindFed && len(p.message.raft.GetEntries()) > 0 {
			s.count("fed")
		}
		s.on(s.receiver(p), func(n *Node) { n.Receive(p.from, p.message) })
	}
}

// work finishes some of a replica's backlogs, writes and applies.
func (s *sim) work(m *machine) {
	for len(m.backlogs) > 0 && !m.frozen && s.rand.Float64() >= s.lateness {
		b := m.backlogs[0]
		m.backlogs = m.backlogs[1:]
		s.count("backlogs")
		s.sendAll(m, b.Read(m.disk))
		s.on(m, func(n *Node) { n.Sent(b) })
	}
	for len(m.writes) > 0 && !m.frozen && s.now%max(m.slowness, s.slowness, 1) == 0 && s.rand.Float64() >= s.lateness {
		w := m.writes[0]
		m.writes = m.writes[1:]
		if s.write(m, w); w.Install != nil {
			m.writes, m.resume = nil, w.Install
			s.crash(m)
			s.start(m)
			return
		}
		s.on(m, func(n *Node) { n.Done(w.Receipt) })
	}
	if m.toNote.Index > 0 && !m.frozen && s.now%max(m.slowness, s.slowness, 1) == 0 && s.rand.Float64() >= s.lateness {
		m.noted, m.toNote = m.toNote, entry.Position{}
		s.on(m, func(n *Node) { n.Noted(m.noted) })
	}
	for len(m.applies) > 0 && !m.frozen && !m.stuck && s.rand.Float64() >= s.lateness {
		a := m.applies[0]
		m.applies = m.applies[1:]
		for _, e := range a.Entries {
			s.checkApplied(m, e)
			if s.afterApply != nil {
				s.afterApply(m, e)
			}
		}
		s.on(m, func(n *Node) { n.Done(a.Receipt) })
	}
}

func (s *sim) checkApplied(m *machine, e *raftpb.Entry) {
	if s.onApply != nil {
		s.onApply(m, e)
		return
	}
	s.checkSigned(m, e)
	if m.used = true; !s.ofTheLedger(m, e) {
		return
	}
	if e.GetIndex() == uint64(len(s.committed))+1 {
		s.committed, s.membership = append(s.committed, e), s.membership.After(e)
		s.noteRevision(e)
		if s.membership.Version > uint64(len(s.memberships)) {
			s.memberships = append(s.memberships, s.membership)
		}
	}
	for ; m.checked < e.GetIndex() && s.violation == nil; m.checked++ {
		if m.checked >= uint64(len(s.committed)) || !same(s.committed[m.checked], m.disk.entries[m.checked]) {
			s.violate("lost entry: %s applied another entry at index %d", m.name, m.checked+1)
		}
	}
	if !same(e, m.disk.entries[e.GetIndex()-1]) {
		s.violate("lost entry: %s applied another entry at index %d than it wrote", m.name, e.GetIndex())
	}
}

func same(a, b *raftpb.Entry) bool {
	return a.GetTerm() == b.GetTerm() && slices.Equal(a.GetData(), b.GetData())
}

func end(log []*raftpb.Entry) entry.Position {
	if len(log) == 0 {
		return entry.Position{}
	}
	return entry.Position{Term: log[len(log)-1].GetTerm(), Index: uint64(len(log))}
}

func (s *sim) step() {
	if s.now++; s.packEvery > 0 {
		s.pack()
	}
	for _, m := range s.machines {
		s.on(m, (*Node).Tick)
	}
	for range 3 {
		s.deliver()
		for _, m := range s.machines {
			s.work(m)
		}
	}
}

// until steps until done, and reports whether that came within the limit.
func (s *sim) until(limit int, done func() bool) bool {
	for range limit {
		if done() {
			return true
		}
		s.step()
	}
	return done()
}

func (s *sim) run(steps int) { s.until(steps, func() bool { return s.violation != nil }) }

func (s *sim) propose(m *machine) {
	s.on(m, func(n *Node) {
		id := s.rand.Uint64()
		command := entry.Command{Kind: entry.KindSave, TimeMs: s.clock().UnixMilli(), Payload: binary.BigEndian.AppendUint64(nil, id)}
		if id%4 == 0 {
			command.Kind = entry.KindTxn
		}
		_, _ = n.Propose(command.Append(nil))
	})
}

func (s *sim) read(m *machine) {
	s.reads = append(s.reads, end(s.committed))
	s.on(m, func(n *Node) { _ = n.Read(binary.BigEndian.AppendUint64(nil, uint64(len(s.reads)-1))) })
}

// leader returns the running leader of the highest term, or nil.
func (s *sim) leader() (leader *machine) {
	for _, m := range s.machines {
		if m.node != nil && m.node.Status().Leader && !s.foreign(m) && (leader == nil || m.node.state.Term > leader.node.state.Term) {
			leader = m
		}
	}
	return leader
}

// serves reports whether the cluster goes on to commit, with every running member caught up.
func (s *sim) serves(limit int) bool {
	goal, history := uint64(len(s.committed))+3, s.history
	return s.until(limit, func() bool {
		if history != s.history {
			goal, history = uint64(len(s.committed))+3, s.history
		}
		if leader := s.leader(); leader != nil {
			s.propose(leader)
		}
		return s.violation != nil || s.membership.Version > 0 && !slices.ContainsFunc(s.membership.Replicas, func(replica entry.Replica) bool {
			m := s.machine(replica.Name)
			return m.node != nil && (m.node.Status().Recovering || m.checked < goal || m.disk.commit < goal)
		})
	})
}
