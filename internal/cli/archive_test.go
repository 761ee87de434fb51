package cli

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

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

// A scriptedLeader gives each of its statuses once, and the last for ever.
type scriptedLeader struct {
	catchingUp
	statuses []ledger.Member
}

func (l *scriptedLeader) Status(context.Context) (ledger.Status, error) {
	m := l.statuses[0]
	if len(l.statuses) > 1 {
		l.statuses = l.statuses[1:]
	}
	return ledger.Status{Members: []ledger.Member{m}}, nil
}

func TestTheArchiveIsTakenOnlyOnceItsNewBackupIsWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unfinished := ledger.Member{Leads: true, BackupTurn: 4, BackupUnfinished: true}
		leader := &scriptedLeader{statuses: []ledger.Member{{}, {Leads: true, BackupTurn: 3}, {Leads: true, BackupUnfinished: true}, unfinished}}
		require.ErrorContains(t, awaitFirstBackup(t.Context(), leader, 3), "not whole yet")
		leader.statuses = []ledger.Member{unfinished, {Leads: true, BackupTurn: 4}}
		require.NoError(t, awaitFirstBackup(t.Context(), leader, 3))
	})
}
