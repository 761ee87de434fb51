package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/ledger/clock"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/rpc"
)

func TestAFollowerWithNoLeaderPassesRequestsToOneThatHearsIt(t *testing.T) {
	var r Replica
	fresh := time.Now().Add(time.Hour) // however long the test is held up
	r.measured.announcements = map[string]timed[*rpc.Announcement]{
		"deaf":    {value: &rpc.Announcement{}, at: fresh},
		"hearing": {value: &rpc.Announcement{HearsLeader: true}, at: fresh},
	}
	next, direct := r.towardsLeader(consensus.Status{})
	assert.Equal(t, "hearing", next)
	assert.False(t, direct)
}

func TestARelayTakesNoEpochFromAFollowerThatIsBehindIt(t *testing.T) {
	var r Replica
	r.measured.announcements = map[string]timed[*rpc.Announcement]{
		"emptied":   {value: &rpc.Announcement{}},
		"restarted": {value: &rpc.Announcement{Verdicts: 100}},
		"behind":    {value: &rpc.Announcement{Verdicts: 90, Clock: clock.Reading{Epoch: 3}}},
		"ahead":     {value: &rpc.Announcement{Verdicts: 110, Clock: clock.Reading{Epoch: 7}}},
		"leader":    {value: &rpc.Announcement{Leader: true, Verdicts: 90, Clock: clock.Reading{Epoch: 9}}},
	}
	own := &rpc.Announcement{Verdicts: 100, Clock: clock.Reading{Epoch: 5}}
	for next, epoch := range map[string]uint64{"": 5, "emptied": 5, "restarted": 5, "behind": 5, "ahead": 7, "leader": 9} {
		assert.Equal(t, epoch, r.relayedClock(own, next).Epoch, next)
	}
}
