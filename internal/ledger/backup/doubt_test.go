package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger"
)

func TestASurvivorThatMissedAProofIsNotReadBesideOneThatFollowedIt(t *testing.T) {
	missed := ledger.Member{Name: "l1", Term: 2, Applied: 90, DoubtedAfter: 30}
	followed := ledger.Member{Name: "l3", Term: 1027, Applied: 40}
	require.Equal(t, []ledger.Member{followed}, withoutOvertaken([]ledger.Member{missed, followed}))
	for why, other := range map[string]ledger.Member{
		"it has only heard no marks":    {Term: 2, Applied: 40},
		"it has only the proof's term":  {Term: 1027, Applied: 40, DoubtedAfter: 30},
		"it has nothing since the mark": {Term: 1027, Applied: 30},
	} {
		require.Len(t, withoutOvertaken([]ledger.Member{missed, other}), 2, why)
	}
}
