//go:build known

package admit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
