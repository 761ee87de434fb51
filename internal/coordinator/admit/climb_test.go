package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// crowded is a leap to nine tenths of the ledger's capacity, by the fifth second. It has many coordinators, and checks that are
// submitted 0.3 s after their asks, so that a budget is slow to show.
func crowded(seed uint64) *sim {
	s := leap(seed, 0, 1.1)
	s.coordinators, s.cores, s.hold, s.drag, s.seconds = 21, 0, 200*ms, 40*ms, 13
	s.away, s.pauses, s.trouble = span{}, nil, trouble{}
	s.flows[0].rate = [][2]float64{{0, 40}, {2, 500}, {3, 500}, {5, 6000}, {leapSeconds, 6000}}
	return s
}

// The ledger is slow until the queue of the leap has gone, so no backlog shows the capacity that it has afterwards.
func TestABudgetClimbsWhenItsQueueDoesNotCome(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := crowded(seed)
			s.dips, s.pauses = []span{{3 * time.Second, 5 * time.Second}}, []span{{5300 * ms, 180 * ms}}
			s.run()
			herd := s.flows[0]
			t.Log(herd.admitted[:s.seconds])
			assert.Less(t, herd.admittedShare(6, 8), 0.5)
			assert.Greater(t, herd.admittedShare(9, 11), 0.95)
			assert.Less(t, herd.p99(9, s.seconds), 200*ms)
		})
	}
}

func TestAClimbLetsNoFloodIn(t *testing.T) {
	t.Parallel()
	s := crowded(0)
	s.dips, s.flows[0].rate = []span{{3 * time.Second, 5 * time.Second}}, [][2]float64{{0, 40}, {3, 500}, {5, 30000}, {leapSeconds, 30000}}
	s.run()
	assert.Less(t, s.flows[0].p99(8, s.seconds), 500*ms)
}

// The first leader after the stall is slow, and hands the lead on while the backlog remains.
func TestTheCapacityFromBeforeAStallOutlastsASecondLeader(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := crowded(seed)
			s.flows[0].rate = [][2]float64{{0, 40}, {4, 6000}, {leapSeconds, 6000}}
			s.pauses, s.dips = []span{{5 * time.Second, 2 * time.Second}, {8 * time.Second, 180 * ms}}, []span{{7 * time.Second, 2 * time.Second}}
			s.away = span{5 * time.Second, time.Minute}
			s.run()
			herd := s.flows[0]
			t.Log(herd.admitted[:s.seconds])
			assert.Greater(t, herd.admittedShare(11, 12), 0.9)
		})
	}
}
