//go:build known

package admit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
)

// These tests show bugs that are open, so they fail. A script in lab/known plays the first.

func TestASuddenLoadThatFitsIsNotRefusedForItsUnsubmittedChallenges(t *testing.T) {
	s := sim{coordinators: 2, hold: 8 * time.Second}
	large, _ := s.beside(steady(0, 15, 18000))
	assert.Equal(t, 1.0, large.admittedShare(0, 15))
}

// The model's link drops nothing, so its leader cannot tell that it is full.
func TestKnownAFallThatLosesNoPacketsIsRefusedLate(t *testing.T) {
	s := sim{link: 6000, narrowed: 600, patient: true}
	large, _ := s.beside(steady(0, 30, 3000))
	knowntest.Fails(t, "capacity-falls", func(t require.TestingT) { require.Less(t, large.p99(4, 30), 5*time.Second) })
}

func TestKnownALargeRushOfSlowProversOutlastsItsChallenges(t *testing.T) {
	s := sim{link: 600, coordinators: 2, hold: 10 * time.Second}
	large, _ := s.beside([][2]float64{{0, 0}, {1, 5000}, {10, 5000}, {11, 0}, {50, 0}})
	require.Positive(t, large.admittedShare(0, 10))
	knowntest.Fails(t, "slow-rush", func(t require.TestingT) { require.Less(t, large.p99(0, 60), api.ChallengeLife-s.hold) })
}
