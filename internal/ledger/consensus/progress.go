package consensus

import (
	"cmp"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
)

// Progress is what a replica notes apart from its log before it acknowledges anything, so that it can tell an old
// copy of that log. The note can be old too, if the whole machine was put back. So it only ever adds to what a
// recovery waits for.
type Progress struct {
	// acknowledged is at or past every committed entry that the replica has acknowledged.
	acknowledged entry.Position
	applied      entry.Position
	term, led    uint64 // its term, and the last in which it led
	// owes says that acknowledged is an earlier run's. It is not kept, since the next start sees that.
	owes bool
	// emptied says that it has lost its log, and has copied a part of that history but not all.
	emptied     bool
	history     entry.History
	generations entry.Generations
	// Copy is kept with the note, and is no part of its encoding.
	Copy Copy
}

// Append appends the note's encoding.
func (p Progress) Append(b []byte) []byte {
	b = codec.AppendUvarints(b, p.acknowledged.Term, p.acknowledged.Index, p.applied.Term, p.applied.Index, p.term, p.led, uint64(p.history))
	return p.generations.Append(codec.AppendBool(b, p.emptied))
}

// ReadProgress reads what Append wrote.
func ReadProgress(r *codec.Reader) Progress {
	return Progress{
		acknowledged: readPosition(r), applied: readPosition(r), term: r.Uvarint(), led: r.Uvarint(), history: entry.History(r.Uvarint()),
		emptied: r.Bool(), generations: entry.ReadGenerations(r),
	}
}

// History returns that of the noted term.
func (p Progress) History() entry.History { return entry.HistoryOf(p.term) }

// Applied returns the last entry that the replica had applied.
func (p Progress) Applied() entry.Position { return p.applied }

// Before returns what must be noted in place of p before the writes begin. A crash in the middle of them must leave
// neither a good log that is behind its note, nor part of a lost log that passes for whole.
func (p Progress) Before(writes []Write) Progress {
	for _, w := range writes {
		if w.rewinds.Index > 0 && w.rewinds.Behind(p.acknowledged) {
			p.acknowledged = w.rewinds
		}
		if entry.HistoryOf(w.Progress.term) != entry.HistoryOf(p.term) { // for commitNoted
			p.applied = later(p.applied, w.Progress.applied)
		}
		if w.Progress.emptied {
			p.emptied, p.history = true, w.Progress.history
		}
	}
	return p
}

// noting is a node's side of its Progress.
type noting struct {
	noted Progress // as it is on disk
	due   bool     // it has changed, and cannot wait for the next entry
	// owed is how far an earlier run's log went, until this one has got as far or has caught up.
	owed    entry.Position
	last    entry.Position // of the log, after the last write that was handed out
	applied entry.Position
	led     uint64
	// term is an earlier run's, if this one began with no log that could say whether that is of the ledger's history.
	term uint64
}

// termAtLeast returns a term, or an earlier run's if that is a later one of the same history.
func termAtLeast(term, earlier uint64) uint64 {
	if entry.HistoryOf(earlier) == entry.HistoryOf(term) {
		return max(term, earlier)
	}
	return term
}

// recall compares the log with what the last run noted.
func (n *Node) recall(noted Progress) {
	n.progress = noting{noted: noted, due: true, last: n.last, applied: noted.applied, led: noted.led}
	// The first entry does not count, since a founder may found again. Nor does a loss from before a restore.
	if noted.acknowledged.Index > 1 && n.last.Behind(noted.acknowledged) {
		n.progress.owed = noted.acknowledged
		n.cfg.Logger.Warn("the log ends before entries that this replica has acknowledged", "last_entry", n.last.Index, "acknowledged", noted.acknowledged.Index)
	}
	if entry.HistoryOf(noted.term) == entry.HistoryOf(n.state.Term) { // A majority may have forgotten an election, and no entry.
		n.state.Term = max(n.state.Term, noted.term)
	}
	if n.last.Index == 0 {
		n.progress.term = noted.term
	}
	n.progress.noted.owes = n.progress.owed.Index > 0
	n.emptied = n.emptied || noted.emptied && !n.last.History().Replaces(noted.history)
	for _, replica := range n.known.Replicas {
		if g, ok := noted.generations[replica.Name]; ok {
			n.setGeneration(replica.Name, g)
		}
	}
}

// noteWhole ends the count of a lost disk at the moment that the replica has caught up. It then holds all
// that it had helped to commit, even if the members have changed since and a later round asks for more.
func (n *Node) noteWhole() {
	p := &n.progress
	if n.emptied && n.caughtUp() && n.last.Index > 0 {
		n.emptied, p.due = false, true
	}
	if p.owed.Index > 0 && (n.caughtUp() || !n.durable.Behind(p.owed)) {
		p.owed, p.due = entry.Position{}, true
	}
	if n.caughtUp() && n.last.Behind(p.applied) {
		p.applied = entry.Position{} // an operator has given it up
	}
}

// notedWhole reports whether the next start would know that the replica has caught up.
func (n *Node) notedWhole() bool {
	return n.emptied || !n.progress.noted.emptied && !n.progress.noted.owes
}

// noteProgress fills in what is to be noted with a write.
func (n *Node) noteProgress(w *Write) {
	p, was, end := &n.progress, n.progress.last, n.last
	first := end
	if len(w.Entries) > 0 {
		first = entry.Position{Term: w.Entries[0].GetTerm(), Index: w.Entries[0].GetIndex()}
	} else if w.Install != nil {
		first, end = w.Install.Snapshot.Last(), w.Install.Snapshot.Last()
	}
	if first.Behind(was) {
		w.rewinds = later(first, p.owed)
	}
	if w.Install != nil && was.Behind(end) {
		end = was // the snapshot is written after the note
	}
	// A log that is still empty shows that by itself. If the next start finds one, an operator has brought the folder back.
	refilling := n.emptied && (n.last.Index > 0 || w.Install != nil || p.noted.emptied)
	w.Progress = Progress{
		acknowledged: later(end, p.owed), applied: p.applied, term: cmp.Or(termAtLeast(n.state.Term, p.term), p.term), led: p.led, owes: p.owed.Index > 0,
		emptied: refilling, history: n.known.History, generations: n.generations,
	}
	w.noted, p.due, p.last = w.Progress, false, n.last
}

func later(a, b entry.Position) entry.Position {
	if a.Behind(b) {
		return b
	}
	return a
}

// lost reports whether the replica knows that it has lost part of its log.
func (a standing) lost() bool { return a.emptied || a.owed.Index > 0 }
