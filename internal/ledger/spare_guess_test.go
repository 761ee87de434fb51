package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func TestStatusTakesNoSparesGuessWhileTheMembersPause(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		removed := cluster.Followers()[0]
		require.NoError(t, cluster.Client().RemoveMember(patient(t), removed.Name))
		removed.Stop()
		members := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(n *ledgertest.Node) bool { return n == removed })
		for _, n := range cluster.Nodes {
			n.Hide(true)
			time.AfterFunc(800*time.Millisecond, func() { n.Hide(false) })
		}
		cluster.NewSpare().Start()
		status, err := cluster.NewClient(identity.Ledger).Status(patient(t))
		require.NoError(t, err)
		guessed := slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return m.Name == removed.Name })
		require.False(t, guessed)
		require.Len(t, status.Members, 2)

		ledgertest.PowerCut(100, members...)
		_, err = cluster.NewClient(identity.Ledger).Status(patient(t))
		require.ErrorIs(t, err, ledger.ErrOnlySpares)
	})
}
