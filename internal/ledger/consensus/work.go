package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// A Write must be made durable, after all earlier ones, and then passed to Done.
type Write struct {
	State State
	// View is to be kept for Config.Remembered, before the entries are written.
	View entry.View
	// Progress is to be kept for Config.Progress once the state and the entries are durable. See also Progress.Before.
	Progress Progress
	rewinds  entry.Position // where the log may end for a moment, if that is behind its present end
	// Abandon gives up all that comes after Config.Gap, once the state is written.
	Abandon bool
	// Entries replace any in the log from their first index on.
	Entries []*raftpb.Entry
	// Commit is the highest index known to be committed.
	Commit uint64
	// Install, if set, replaces the log once the state is written. Later writes are to be dropped, and the node started again.
	Install *Install
	Receipt
}

// An Apply must be applied, after all earlier ones, and then passed to Done.
type Apply struct {
	Entries []*raftpb.Entry
	Receipt
}

// A Receipt stands for a finished Write or Apply.
type Receipt struct {
	responses []*raftpb.Message
	last      entry.Position // of a Write's entries
	rewrites  int            // as counted when the Write was made
	noted     Progress       // a Write's
	applied   uint64         // the index of an Apply's last entry
	reopens   bool           // the run ends with this Write
}

// Output is the work that a Node wants done.
type Output struct {
	Messages []Message
	Writes   []Write
	Applies  []Apply
	// Backlogs may be read in any order, and beside all other work.
	Backlogs []*Backlog
	// Note, unless it is zero, is to be kept for Config.Noted, and then passed to Noted. A later one may take its place.
	Note entry.Position
	// Reads answer calls of Read.
	Reads []raft.ReadState
	// Repair fills Config.Gap. Once it is written, the node is to be started again.
	Repair []*raftpb.Entry
	// Offer names a replica whose snapshot is to be fetched, and passed to Install.
	Offer *Offer
	// Superseded says that the peers have met a later run of this replica, and refuse this one. The node is to be started again.
	Superseded bool
	// Reopen says that a force has come to nothing. The node is to be started again.
	Reopen bool
}

// Done reports finished work.
func (n *Node) Done(r Receipt) {
	if r.applied > 0 {
		n.applied, n.appliedAt = r.applied, n.ticks
	} else {
		n.progress.noted = r.noted
		n.disk.finish(n.ticks)
		n.answerWaiting()
	}
	n.out.Reopen = n.out.Reopen || r.reopens
	if r.last.Index > 0 {
		n.durable = r.last
		n.unwritten.done(r)
	}
	for _, m := range r.responses {
		n.respond(m)
	}
	n.drain()
}

func (n *Node) respond(m *raftpb.Message) {
	switch {
	case m.GetTo() != n.id:
		n.sendRaft(m)
	case m.GetType() == raftpb.MsgPreVoteResp && n.suspended(n.cfg.Name): // It would spend a term that it cannot win.
	case m.GetType() == raftpb.MsgAppResp:
		n.acknowledge(m)
	default:
		n.step(m)
	}
}

// Output returns the work that has built up since the last call.
func (n *Node) Output() Output {
	out := n.out
	n.out = Output{}
	return out
}

// step ignores errors: Raft returns them for messages that it is right to drop.
func (n *Node) step(m *raftpb.Message) { _ = n.raft.Step(m) }

// drain turns all that Raft has ready into output. Every call into the node
// ends with it, so nothing composed for a peer's old run is sent to its new one.
func (n *Node) drain() {
	for n.raft.HasReady() {
		ready := n.raft.Ready()
		if ready.SoftState != nil {
			if n.role, n.leader = ready.RaftState, ready.Lead; n.role == raft.StateLeader {
				n.ledFrom, n.ledAt = n.last.Index+1, n.ticks
				n.progress.led = max(n.state.Term, ready.GetTerm())
			}
		}
		if !raft.IsEmptyHardState(ready.HardState) {
			if ready.GetTerm() > n.state.Term {
				n.requireGenerations()
				n.forgetOpening()
			}
			if ready.GetTerm() > n.state.Term && n.leader == raft.None {
				n.noteTerm()
			}
			n.state.Term, n.state.Vote, n.commit = ready.GetTerm(), ready.GetVote(), ready.GetCommit()
		}
		n.out.Reads = append(n.out.Reads, ready.ReadStates...)
		n.readMatches()
		for _, m := range ready.Messages {
			switch {
			case m.GetTo() == raft.LocalAppendThread:
				n.write(m)
			case m.GetTo() == raft.LocalApplyThread:
				n.apply(m)
			case m.GetType() == raftpb.MsgSnap:
				n.offer(m)
			default:
				n.sendRaft(m)
			}
		}
	}
	n.replicate()
	n.attest(false)
	if n.noteWhole(); n.progress.due || !n.known.Same(n.saved) {
		n.push(Write{})
	}
}

// push hands out a write, with the latest state and view.
func (n *Node) push(w Write) {
	w.State, w.View, w.Commit = n.state, n.known, n.commit
	n.noteProgress(&w)
	n.written, n.saved = n.state, n.known
	n.disk.begin(n.ticks)
	n.out.Writes = append(n.out.Writes, w)
}

func (n *Node) noteAppended(entries []*raftpb.Entry) {
	for _, e := range entries {
		n.noteEntry(e)
		n.last = entry.Position{Term: e.GetTerm(), Index: e.GetIndex()}
	}
}

// noteApplied takes the membership as applied with an entry of the given term, unless a newer one is known.
func (n *Node) noteApplied(term uint64) {
	if view := (entry.View{History: entry.HistoryOf(term), Membership: n.membership}); view.Version > 0 && !n.known.After(view) {
		n.known = view
	}
}

func (n *Node) write(m *raftpb.Message) {
	w := Write{Entries: m.GetEntries()}
	for _, response := range m.GetResponses() {
		n.limitToCompared(response)
		if response.GetType() == raftpb.MsgPreVoteResp && !n.hangs() {
			n.respond(response) // it promises nothing, and behind a slow disk it would miss its round
		} else {
			w.responses = append(w.responses, response)
		}
	}
	if len(w.Entries) > 0 {
		n.unwritten.add(w.Entries, n.last.Index)
		n.noteGrowth(w.Entries)
		n.noteAppended(w.Entries)
		w.last, w.rewrites = n.last, n.unwritten.rewrites
	} else if len(w.responses) == 0 && n.state == n.written {
		return // only the commit index moved, and the next entry will carry it
	}
	n.push(w)
}

func (n *Node) apply(m *raftpb.Message) {
	for _, e := range m.GetEntries() {
		next := n.membership.After(e)
		if next.Version != n.membership.Version {
			n.adoptMembership(next)
		}
		n.noteMembership(next)
		n.noteApplied(e.GetTerm())
		n.suspicion.noteCommand(e)
		n.progress.applied = later(n.progress.applied, entry.Position{Term: e.GetTerm(), Index: e.GetIndex()})
	}
	a := Apply{Entries: m.GetEntries(), Receipt: Receipt{responses: m.GetResponses()}}
	a.applied = a.Entries[len(a.Entries)-1].GetIndex()
	n.out.Applies = append(n.out.Applies, a)
}
