package cli

import (
	"context"
	"testing"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

// A catchingUp ledger has applied 100 entries. Its lead has just passed to a replica that applies 40 more of them
// between two questions. A force began a history at entry 90.
type catchingUp struct{ applied uint64 }

const beforeForce, afterForce entry.History = 1, 2

func (*catchingUp) Applied(context.Context) (uint64, error) { return 100, nil }

func (l *catchingUp) Status(context.Context) (ledger.Status, error) {
	var m ledger.Member
	m.Name, m.History, m.Applied = "l3", beforeForce, l.applied
	if m.Applied >= 90 {
		m.History = afterForce
	}
	l.applied += 40
	return ledger.Status{Leader: m.Name, Members: []ledger.Member{m}}, nil
}

func TestTheArchiveIsNotTakenForAHistoryThatANewLeaderIsStillApplying(t *testing.T) {
	if got, err := presentLeader(t.Context(), &catchingUp{}); got.History != afterForce || err != nil {
		t.Errorf("got history %d and %v, want %d", got.History, err, afterForce)
	}
}
