package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/ledgertest"
)

func suspendedIn(t *testing.T, cluster *ledgertest.Cluster) (names []string) {
	t.Helper()
	status, err := cluster.Client().Status(patient(t))
	require.NoError(t, err)
	for _, m := range status.Members {
		if m.Suspended {
			names = append(names, m.Name)
		}
	}
	return names
}

func TestAReplicaThatIsStoppedWaitsUntilASilentOneIsSuspended(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		leader, followers := cluster.Roles()
		followers[1].Freeze()
		time.Sleep(time.Second)
		leader.Stop()
		leader.Start()
		save(t, cluster.Client(), proposal(cluster.Client(), "north", "ann"))
		require.Equal(t, []string{followers[1].Name}, suspendedIn(t, cluster))
	})
}
