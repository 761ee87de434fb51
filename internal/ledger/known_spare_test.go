//go:build known

package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func TestKnownStatusTakesNoSparesGuessWhileTheMembersPause(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		removed := cluster.Followers()[0]
		require.NoError(t, cluster.Client().RemoveMember(patient(t), removed.Name))
		removed.Stop()
		for _, n := range cluster.Nodes {
			n.Hide(true)
			time.AfterFunc(800*time.Millisecond, func() { n.Hide(false) })
		}
		cluster.NewSpare().Start()
		status, err := cluster.NewClient(identity.Ledger).Status(patient(t))
		require.NoError(t, err)
		guessed := slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return m.Name == removed.Name })
		knowntest.Fails(t, "spare-taken-for-a-member", func(t require.TestingT) { require.False(t, guessed) })
	})
}
