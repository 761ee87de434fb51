package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWaitIsShownToWithinAnEighth(t *testing.T) {
	edges := waitBuckets()
	require.IsIncreasing(t, edges)
	require.Subset(t, edges, []float64{0.1, 1.024}, "the alerts' limits")
	for wait := 0.004; wait < 2; wait += 0.001 {
		bucket, _ := slices.BinarySearch(edges, wait)
		require.InEpsilon(t, wait, edges[bucket], 0.126)
	}
}
