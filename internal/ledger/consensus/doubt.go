package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// If a majority of the voters start at once, their whole machines may have been put back, and no replica can tell.
// A verdict that they have lost must not be given again, though a replica that kept running still counts its epoch.
// So the first of them to recover notes the term, and each passes that on. A later leader hears of it in its recount.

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
	return &Earlier{acknowledged: later(noted.acknowledged, n.durable), doubted: n.doubt()}
}

func (n *Node) reopen(from *Earlier) {
	if from != nil && n.gap == nil && !n.emptied && n.last.History() == from.acknowledged.History() && !n.last.Behind(from.acknowledged) {
		n.reopened, n.doubted = true, from.doubted
	}
}

func (n *Node) intact() bool { return n.reopened || n.caughtUp() }

// doubtLog is called as a round closes on the answers of all voters, who know of no later term than the given one.
// It reports whether a majority were recovering.
func (n *Node) doubtLog(term uint64) bool {
	most := n.starting() >= n.known.Quorum()
	if most {
		n.doubted = max(n.doubted, term)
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
func (n *Node) termAfterDoubt(term uint64, led bool) uint64 {
	_, best := n.tally(n.logHolders())
	leapt := term >= best.Term+leastLeap // as another voter's answer shows
	switch {
	case !n.recovery.settled && !leapt && !n.alone(n.known.Membership) && entry.Elections(term) < lastLeap:
		return term + leastLeap + uint64(n.cfg.Started.Unix())%(mostLeap-leastLeap)
	case led:
		return term + 1 // so that the leader is elected again, and hears of the doubt
	}
	return term
}

// starting counts the voters whose logs, by the round's answers, may be old copies.
func (n *Node) starting() (count int) {
	if n.clusterOfRuns() == n.state.Cluster { // Every voter has run without a break since before the first entry.
		return 0
	}
	runs, excused := n.votersRuns(), n.excused()
	for i, name := range n.known.Voters() {
		if slices.Contains(excused, name) {
			continue
		}
		sinceFounding := clusterOf(n.foundingRuns) == n.state.Cluster && slices.Contains(n.foundingRuns, runs[i])
		if !sinceFounding && !n.recovery.answers[name].intact && (name != n.cfg.Name || !n.reopened) {
			count++
		}
	}
	return count
}

// clusterOfRuns returns the id of a cluster that the voters' current runs found. All must have answered the open round.
// Runs are random and live only in memory, so no restart on any disk can give the same id again.
func (n *Node) clusterOfRuns() uint64 { return clusterOf(n.votersRuns()) }

func clusterOf(runs []uint64) (sum uint64) {
	for _, run := range runs {
		sum += run
	}
	return sum | 1
}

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
func (n *Node) hearFoundingRuns(runs []uint64) {
	if len(runs) > 0 && clusterOf(runs) == n.state.Cluster {
		n.foundingRuns = runs
	}
}

// hearDoubt takes a peer's. Only the leader of a later term can settle it, so a campaign or a lead in any other ends.
func (n *Node) hearDoubt(term uint64) {
	if entry.HistoryOf(term) == entry.HistoryOf(n.state.Term) { // A new history begins an epoch anyway.
		n.doubted = max(n.doubted, term)
	}
	if n.doubt() >= n.state.Term && (n.role == raft.StateLeader || n.role == raft.StateCandidate) {
		n.raiseTerm(n.doubted + 1)
		n.drain()
		n.campaignSoon()
	}
}

// doubt returns the last term that may have lost entries, or 0 once a command of a later term has been applied.
func (n *Node) doubt() uint64 {
	if n.commandTerm > n.doubted {
		return 0
	}
	return n.doubted
}

func (n *Node) noteCommand(e *raftpb.Entry) {
	if e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0 {
		n.commandTerm = e.GetTerm()
	}
}

// MayHaveLost reports whether a leader's first command must expire every open challenge.
func (n *Node) MayHaveLost() bool { return n.doubt() != 0 }
