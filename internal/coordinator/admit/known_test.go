//go:build known

package admit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// These tests show bugs that are open, so they fail. The scripts in lab/known play them.

func TestASuddenLoadThatFitsIsNotRefusedForItsUnsubmittedChallenges(t *testing.T) {
	s := sim{coordinators: 2, hold: 8 * time.Second}
	large, _ := s.beside(steady(0, 15, 18000))
	assert.Equal(t, 1.0, large.admittedShare(0, 15))
}
