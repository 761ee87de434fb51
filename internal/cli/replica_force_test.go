package cli

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func TestOnlyALedgerThatHasStoppedIsForced(t *testing.T) {
	t.Parallel()
	cluster, cmd := ledgertest.Start(t, 3), new(cobra.Command)
	cmd.SetContext(t.Context())
	operator := cluster.NewClient(identity.Ledger)
	dead, followers := cluster.Roles()
	restarted, other := followers[0], followers[1]
	restarted.Kill()
	restarted.Part(dead, true)
	restarted.Part(other, true)
	restarted.Start()
	cluster.Await(func() error {
		if _, err := replicasToForce(cmd, operator); err == nil || !strings.Contains(err.Error(), "the ledger works") {
			return errors.Join(errors.New("it is not refused"), err)
		}
		return nil
	})
	cluster.Await(func() error { // So it is if the leader is out of the operator's reach.
		status, err := operator.Status(t.Context())
		if _, refusal := stuckAmong(slices.DeleteFunc(status.Members, func(m ledger.Member) bool { return m.Leads })); refusal == nil {
			return errors.Join(errors.New("a follower's leader does not count"), err)
		}
		return nil
	})

	dead.Kill()
	restarted.Part(other, false)
	cluster.Await(func() error {
		if stuck, err := replicasToForce(cmd, operator); !slices.ContainsFunc(stuck, func(m ledger.Member) bool { return m.Name == restarted.Name }) {
			return errors.Join(errors.New("it is not forced"), err)
		}
		return nil
	})
}

func TestStatusNamesTheWayOutOfAStop(t *testing.T) {
	t.Parallel()
	advice := func(members ...ledger.Member) string { return wayOut(ledger.Status{Members: members}) }
	dead, idle, waiting := ledger.Member{}, ledger.Member{Up: true}, ledger.Member{Up: true, Waiting: []string{"l3"}}
	require.Contains(t, advice(idle, waiting, dead), "replica force")
	require.Contains(t, advice(waiting, dead, dead, ledger.Member{Up: true, Learner: true}), "regioncheck restore")
	require.Empty(t, advice(ledger.Member{Up: true, Leads: true}, waiting, idle))
	require.Empty(t, advice(idle, idle, dead), "an election needs no help")
}
