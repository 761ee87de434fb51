package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger"
)

func TestAReplicaThatOnlyTheLeaderCannotReachIsNotDead(t *testing.T) {
	leader := ledger.Member{Name: "l1", Up: true, Behind: []string{"l3"}}
	require.False(t, takesNoPart(ledger.Member{Name: "l3", Up: true, Problem: "cut off from the leader l1"}, leader))
	require.True(t, takesNoPart(ledger.Member{Name: "l3", Up: true, Recovering: true, Problem: "input/output error"}, leader))
}
