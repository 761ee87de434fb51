package run

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/lab/cluster"
)

func TestThreeSitesHasEveryLinkAtItsDistance(t *testing.T) {
	plan := planOf(t, "three-sites")
	plan.Slow, plan.RealZones = 10, true // Neither changes these links.
	distances := plan.distances()
	assert.Empty(t, distances.Zones)
	for _, test := range []struct {
		zone, to string
		km       float64
	}{
		{"columbus", cluster.BackendName(0), 0}, {"chicago", cluster.BackendName(0), 444}, {"ashburn", cluster.BackendName(0), 483},
		{"columbus", "den-1", 1870}, {"chicago", "den-1", 1478}, {"ashburn", "den-1", 2353},
	} {
		ms := float64(distances.RoundTrips[test.zone][test.to]) / float64(time.Millisecond)
		assert.Greater(t, ms, 0.99*test.km/100, test)
		assert.Less(t, ms, 1.06*test.km/100+0.15, test)
	}
	for _, trips := range distances.RoundTrips {
		assert.Len(t, trips, len(plan.Verifiers)+1)
	}
	assert.Len(t, plan.backendURLs()[[2]float64{39.96, -83}], 6)
	assert.Empty(t, planOf(t, "three-zones").backendURLs(), "its zones have no positions")
}
