package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// A suspicion is what a run knows of rollbacks that no replica could notice.
//
// If a majority of the voters start at once, their whole machines may have been put back, and no replica can tell.
// A verdict that they have lost must not be given again, though a replica that kept running still counts its epoch.
// So the first of them to recover notes the term, and each passes that on. A later leader hears of it in its recount.
// The doubted term never falls, and is settled only by applying a command of a later one.
type suspicion struct {
	// doubted is the last term that may have lost entries, and commandTerm that of the last command handed out to apply.
	doubted, commandTerm uint64
	// reopened says that the run started with all that an intact run of this process had acknowledged.
	reopened bool
	// foundingRuns are those of the voters when this run founded the cluster, or when a peer says that it was founded.
	foundingRuns []uint64
}

// Earlier is what a run that had an intact log leaves to the next in its process. That process was not put back,
// so a log that still has all of it is intact too.
type Earlier struct {
	acknowledged entry.Position
	doubted      uint64
}

// End returns what the run leaves, if anything. It is given the last note that was written.
func (n *Node) End(noted Progress) *Earlier {
	if !n.intact() {
		return nil
	}
	return &Earlier{acknowledged: later(noted.acknowledged, n.durable), doubted: n.suspicion.doubt()}
}

func (n *Node) reopen(from *Earlier) {
	if from != nil && n.gap == nil && !n.emptied && n.last.History() == from.acknowledged.History() && !n.last.Behind(from.acknowledged) {
		n.suspicion.reopened, n.suspicion.doubted = true, from.doubted
	}
}

func (n *Node) intact() bool { return n.suspicion.reopened || n.caughtUp() }

// weigh is called as a round closes on the answers of all voters, who know of no later term than the given one.
// It is given their runs, and reports whether a majority were recovering.
func (d *suspicion) weigh(s *survey, runs []uint64, cluster, term uint64) bool {
	most := d.starting(s, runs, cluster) >= s.known.Quorum()
	if most {
		d.doubted = max(d.doubted, term)
	}
	return most
}

// A leap is of leastLeap terms or more, and of fewer than mostLeap. The clock's seconds choose which.
const leastLeap, mostLeap = 32, 256

// lastLeap leaves a history a quarter of its terms for elections.
const lastLeap = 3 << 20

// termAfterDoubt returns the term to spend when most voters may have been put back. They may have used the next terms
// before, and those disks can return. So the first round of a run leaps past such elections, by an amount that differs
// between two starts on one copy. If they meet in one term even so, usedTermTwice keeps them apart.
func (s *survey) termAfterDoubt(term uint64, led bool, started time.Time) uint64 {
	_, best := s.tally(logHolders(s.known))
	leapt := term >= best.Term+leastLeap // as another voter's answer shows
	switch {
	case !s.own.settled && !leapt && !s.alone() && entry.Elections(term) < lastLeap:
		return term + leastLeap + uint64(started.Unix())%(mostLeap-leastLeap)
	case led:
		return term + 1 // so that the leader is elected again, and hears of the doubt
	}
	return term
}

// starting counts the voters whose logs, by the round's answers, may be old copies.
func (d *suspicion) starting(s *survey, runs []uint64, cluster uint64) (count int) {
	if clusterOf(runs) == cluster { // Every voter has run without a break since before the first entry.
		return 0
	}
	excused := s.excused()
	for i, name := range s.known.Voters() {
		if slices.Contains(excused, name) {
			continue
		}
		sinceFounding := clusterOf(d.foundingRuns) == cluster && slices.Contains(d.foundingRuns, runs[i])
		if !sinceFounding && !s.answers[name].intact && (name != s.self || !d.reopened) {
			count++
		}
	}
	return count
}

// clusterOf returns the id of a cluster that the voters' runs found. Runs are random and live only in memory, so no restart
// on any disk can give the same id again.
func clusterOf(runs []uint64) (sum uint64) {
	for _, run := range runs {
		sum += run
	}
	return sum | 1
}

// votersRuns needs all of them to have answered the open round.
func (n *Node) votersRuns() (runs []uint64) {
	for _, name := range n.known.Voters() {
		if name == n.cfg.Name {
			runs = append(runs, n.run)
		} else {
			runs = append(runs, n.peer(name).run)
		}
	}
	return runs
}

// hearFoundingRuns takes a peer's, which the cluster's id vouches for.
func (d *suspicion) hearFoundingRuns(runs []uint64, cluster uint64) {
	if len(runs) > 0 && clusterOf(runs) == cluster {
		d.foundingRuns = runs
	}
}

// hearDoubt takes a peer's. Only the leader of a later term can settle it, so a campaign or a lead in any other ends.
func (n *Node) hearDoubt(term uint64) {
	if entry.HistoryOf(term) == entry.HistoryOf(n.state.Term) { // A new history begins an epoch anyway.
		n.suspicion.doubted = max(n.suspicion.doubted, term)
	}
	if n.suspicion.doubt() >= n.state.Term && (n.role == raft.StateLeader || n.role == raft.StateCandidate) {
		n.raiseTerm(n.suspicion.doubted + 1)
		n.drain()
		n.campaignSoon()
	}
}

// doubt returns the last term that may have lost entries, or 0 once a command of a later term has been applied.
func (d *suspicion) doubt() uint64 {
	if d.commandTerm > d.doubted {
		return 0
	}
	return d.doubted
}

func (d *suspicion) noteCommand(e *raftpb.Entry) {
	if e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0 {
		d.commandTerm = e.GetTerm()
	}
}

// MayHaveLost reports whether a leader's first command must expire every open challenge.
func (n *Node) MayHaveLost() bool { return n.suspicion.doubt() != 0 }
