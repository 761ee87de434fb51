//go:build known

package admit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
)

// These tests show bugs that are open, so they fail. The scripts in lab/known play them.

func TestASmallTenantsBatchFitsOnAFullVerifier(t *testing.T) {
	c, now := stopped()
	five, asked, refused := models(5, 500), 0, 0
	for ; *now < 20*time.Second; *now += ms {
		for _, m := range five {
			c.limiterOf(m).divide(*now, m.capacity)
		}
		if Place(c, "greedy", five); *now%(2*time.Second) != time.Second {
			continue
		}
		for range api.MaxBatch {
			asked++
			if _, refusal := Place(c, "small", five); refusal.Refused() {
				refused++
			}
		}
	}
	assert.Zero(t, refused, "of %d asks, which are far under the tenant's share", asked)
}

func TestLongSpikesDoNotKeepTheBudgetOfAPause(t *testing.T) {
	s := sim{link: 5000, coordinators: 1, hold: 1600 * ms, patient: true, pauses: []span{{8 * time.Second, time.Second}}}
	for at := time.Second; at < 30*time.Second; at += 2 * time.Second {
		s.spikes = append(s.spikes, span{at, 1800 * ms})
	}
	large, _ := s.beside(steady(0, 30, 900))
	assert.Equal(t, 1.0, large.admittedShare(20, 30))
}

func TestASuddenLoadThatFitsIsNotRefusedForItsUnsubmittedChallenges(t *testing.T) {
	for name, s := range map[string]sim{"provers are slow": {hold: 8 * time.Second}, "half of them leave": {abandoned: 0.5}} {
		s.coordinators = 2
		large, _ := s.beside(steady(0, 15, 18000))
		assert.Equal(t, 1.0, large.admittedShare(0, 15), name)
	}
}
