package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

func TestABackupThatGoesPastTheLastReleasesProofDoubtsNothing(t *testing.T) {
	t.Parallel()
	doubting := taker{manifest: manifest{DoubtedAfter: 30}, last: entry.Position{Term: 2, Index: 90}}
	doubting.dropDoubtAt(3)
	require.EqualValues(t, 30, doubting.manifest.DoubtedAfter, "an election shows nothing")
	doubting.dropDoubtAt(1027)
	require.Zero(t, doubting.manifest.DoubtedAfter)
}
