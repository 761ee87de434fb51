package version

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
)

var example = Since(V2, "an example")

func TestAFeatureIsNamedAndRefusedUntilItsVersion(t *testing.T) {
	require.Equal(t, []string{"an example"}, Waiting(V1))
	var refusal *api.Problem
	require.ErrorAs(t, example.Require(V1), &refusal)
	require.Equal(t, api.CodeConflict, refusal.Code)
	require.Contains(t, refusal.Detail, "an example")

	require.Empty(t, Waiting(V2))
	require.NoError(t, example.Require(V2))
}

func TestAKnownVersionNeverFallsOrPassesTheNewest(t *testing.T) {
	var told error
	known := Known{TooOld: func(err error) { told = err }}
	require.Equal(t, V1, known.Active())
	for _, heard := range []Cluster{V2, V1, 0, Newest + 1} {
		known.Hear(heard)
		require.Equal(t, V2, known.Active())
		require.Equal(t, heard.Check(), told)
	}
}
