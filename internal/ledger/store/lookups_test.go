package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLookupsFindAVerdictThatIsNewerThanTheirIterators(t *testing.T) {
	f := newFixture(t)
	lookups := f.Lookups()
	defer lookups.Close()
	for n, subject := range []string{"ann", "bob", "cy"} {
		p := proposal(1000, uint64(n), subject)
		taken, err := lookups.Has(p.ID)
		require.NoError(t, err)
		require.False(t, taken)
		f.commit(saves(1000, p))
		f.emptyRing()
		for range 2 {
			saved, found, err := lookups.FindInLog(p.ID)
			require.NoError(t, err)
			require.True(t, found)
			require.Equal(t, subject, string(saved.Body))
		}
	}
}

func TestLookupsFindEachVerdictAsSoonAsItIsApplied(t *testing.T) {
	f := newFixture(t)
	lookups := f.Lookups()
	defer lookups.Close()
	for n := range uint64(4) {
		p := proposal(1000, n, "ann")
		f.commit(saves(1000, p))
		f.emptyRing()
		_, found, err := lookups.FindInLog(p.ID)
		require.NoError(t, err)
		require.True(t, found, n)
	}
}
