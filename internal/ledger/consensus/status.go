package consensus

import (
	"fmt"
	"strings"

	"go.etcd.io/raft/v3"

	"regioncheck/internal/ledger/entry"
)

// Status is a node's account of itself.
type Status struct {
	Cluster uint64
	Term    uint64
	Leader  bool
	// Led says that the node is, or has lately heard from, a leader.
	Led bool
	// Recovering is set until the node has caught up with what it was told at its start.
	Recovering bool
	// Stop says why the node takes no part, if that may need an operator.
	Stop Stop
	// Outvoted says, with Conflicting, that this node's log may be the wrong one.
	Outvoted bool
	// View is the newest known. At version 0 its membership is Config.Members.
	View entry.View
}

// A Stop is a reason to take no part.
type Stop byte

// The reasons, which Problem explains.
const (
	Running Stop = iota
	Diverged
	Conflicting
	Damaged
	MajorityLost
	HalfForced
)

// Status returns the node's account of itself.
func (n *Node) Status() Status {
	s := Status{
		Cluster: n.state.Cluster, Term: n.state.Term, Leader: n.role == raft.StateLeader, Led: n.leader != raft.None,
		Recovering: !n.caughtUp() || !n.notedWhole(), View: n.known,
	}
	waits := !s.Led && (s.Recovering || n.outdated())
	switch {
	case n.recovery.diverged:
		s.Stop = Diverged
	case n.gap != nil:
		s.Stop = Damaged
	case waits && n.outvoted():
		s.Stop, s.Outvoted = Conflicting, true
	case n.recovery.majorityLost:
		s.Stop = MajorityLost
	case waits && n.disputed():
		s.Stop = Conflicting
	case n.halfForced():
		s.Stop = HalfForced
	}
	return s
}

// Unconfirmed counts the entries that, for want of a leader, are not known to be committed.
func (n *Node) Unconfirmed() uint64 {
	if n.leader != raft.None {
		return 0
	}
	return n.last.Index - n.applied
}

// Excluded reports whether the node's log is not the ledger's.
func (s Status) Excluded() bool { return s.Stop == Diverged || s.Outvoted }

// Same reports whether nothing has changed between two accounts.
func (s Status) Same(other Status) bool {
	return s.Cluster == other.Cluster && s.Term == other.Term && s.Leader == other.Leader && s.Led == other.Led &&
		s.Recovering == other.Recovering && s.Stop == other.Stop && s.Outvoted == other.Outvoted && s.View.Same(other.View)
}

// Problem explains Status.Stop, with a remedy that loses nothing more. It is empty while the node runs.
func (n *Node) Problem() string {
	switch n.Status().Stop {
	case Diverged:
		return "this replica's data is of a ledger that has been replaced, and may hold entries that a restore or a forced recovery lost: " +
			"move its data folder aside as evidence, and start it on an empty one"
	case Conflicting:
		return fmt.Sprintf("this replica (on the history of %v) and %s have committed different entries: erase nothing; "+
			"move aside the data folder of whichever came back last, and start that one on an empty folder; "+
			"but if you have put newer disks back after a rollback, do that to each replica that has no newer disk",
			n.last.History(), strings.Join(n.conflicting(), ", "))
	case Damaged:
		return fmt.Sprintf("the log is damaged after entry %d, and no replica has supplied a copy: start every replica; "+
			"if none has one, keep the data folders, and restore a backup or see `regioncheck replica force`", n.last.Index)
	case MajorityLost:
		return "a majority of the replicas have empty or old data folders, and may have held verdicts that no other does: " +
			"bring the folders back, or restore a backup after bringing it up to date from those that are left"
	case HalfForced:
		return n.halfForcedProblem()
	case Running:
	}
	return ""
}
