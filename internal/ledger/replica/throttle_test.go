package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/placement"
)

func TestReadsDoNotGiveWayToSavesWhileTheDiskIsFull(t *testing.T) {
	for free, want := range map[uint64]time.Duration{reserve: 5 * time.Second, reserve - 1: 0} {
		r := &Replica{status: consensus.Status{Leader: true}}
		r.free.Store(free)
		r.measured.reports = map[uint64]timed[placement.Coordinator]{
			1: {value: placement.Coordinator{Weight: 1, Late: 5 * time.Second}, at: time.Now().Add(time.Minute)},
		}
		assert.Equal(t, want, r.savesLate())
	}
}
