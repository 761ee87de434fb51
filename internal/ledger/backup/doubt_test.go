package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger"
)

func TestASurvivorThatMissedAProofIsNotReadBesideOneThatFollowedIt(t *testing.T) {
	missed := ledger.Member{Name: "l1", Term: 2, Applied: 90, DoubtedAfter: 30}
	followed := ledger.Member{Name: "l3", Term: 1027, Applied: 40}
	left := func(other ledger.Member) []ledger.Member {
		return withoutOvertaken([]ledger.Member{missed, other}, logEnds{missed.Name: {Term: 2}, other.Name: {Term: other.Term}})
	}
	require.Equal(t, []ledger.Member{followed}, left(followed))
	for why, other := range map[string]ledger.Member{
		"it has only heard no marks":    {Term: 2, Applied: 40},
		"it has only the proof's term":  {Term: 1027, Applied: 40, DoubtedAfter: 30},
		"it has nothing since the mark": {Term: 1027, Applied: 30},
	} {
		require.Len(t, left(other), 2, why)
	}

	missed.Term = followed.Term
	require.Equal(t, []ledger.Member{followed}, left(followed), "it has taken the other's term, but none of its entries")
	require.Len(t, withoutOvertaken([]ledger.Member{missed, followed}, logEnds{"l1": {Term: 2}, "l3": {Term: 2}}), 2, "neither log has that term")
}
