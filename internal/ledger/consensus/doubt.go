package consensus

import "go.etcd.io/raft/v3/raftpb"

// If a majority of the voters start at once, their whole machines may have been put back, and no replica can tell.
// A verdict that they have lost must not be given again, though a replica that kept running still counts its epoch.
// So the first of them to recover notes the term, and each passes that on. A later leader hears of it in its recount.

// doubtLog is called as a round closes on the answers of all voters, who know of no later term than the given one.
// It reports whether a majority were recovering.
func (n *Node) doubtLog(term uint64) bool {
	var recovering int
	for _, name := range n.known.Voters() {
		if !n.recovery.answers[name].caughtUp {
			recovering++
		}
	}
	if recovering >= n.known.Quorum() {
		n.doubted = max(n.doubted, term)
	}
	return recovering >= n.known.Quorum()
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
func (n *Node) MayHaveLost() bool { return n.doubt() != 0 && n.doubt() < n.state.Term }
