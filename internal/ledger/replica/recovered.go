package replica

import (
	"fmt"
	"slices"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

// A restore or a recovery makes one voter, and learners that copy the ledger from it. Raft would commit on that one disk, so no verdict is
// saved until every quorum of the voters is a majority of all the members. The catalog can change, so that the cluster can be mended.

const spreadPause = 500 * time.Millisecond

var errSpreading = fmt.Errorf("%w: too few replicas have copied the recovered ledger", rpc.ErrElsewhere)

// commitsOnAMinority reports whether so many members are learners that a quorum is no majority of all.
func commitsOnAMinority(members entry.Membership) bool {
	isLearner := func(r entry.Replica) bool { return r.Learner }
	return slices.ContainsFunc(members.Replicas, isLearner) && members.Quorum() <= len(members.Replicas)/2
}

// spreading reports whether verdicts must wait for that.
func (e *engine) spreading() bool {
	if !commitsOnAMinority(e.store.Applied().Membership) {
		return false
	}
	row, err := e.store.Row(entry.SpreadingKey)
	return err != nil || row.Rev != 0
}

// spreadLoop ends that state for good, so that a learner which is added later holds up no verdict.
func (e *engine) spreadLoop() {
	for sleep.For(e.ctx, spreadPause) == nil {
		if !e.currentStatus().Leader {
			continue
		}
		row, _ := e.store.Row(entry.SpreadingKey) // It is tried again, as is the change.
		if members := e.store.Applied().Membership; row.Rev != 0 && !commitsOnAMinority(members) {
			_ = e.asLedger().Commit(entry.Txn{Delete: []string{entry.SpreadingKey}})
		}
	}
}
