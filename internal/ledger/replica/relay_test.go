package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

func TestTheLeadersEpochPassesThroughTwoFollowersThatHaveMissedIt(t *testing.T) {
	hearing := func(name string, b rpc.Announcement) *Replica {
		heard, err := rpc.DecodeAnnouncement(b.Encode())
		require.NoError(t, err)
		r := new(Replica)
		r.measured.announcements = map[string]timed[*rpc.Announcement]{name: {value: &heard, at: time.Now()}}
		return r
	}
	present := clock.Reading{Epoch: 9, Ledger: time.Hour}
	for _, epoch := range []uint64{0, 3, 5, 9} {
		second := rpc.Announcement{Run: 1, Verdicts: 100, Clock: clock.Reading{Epoch: epoch, Ledger: time.Hour}}
		hearing("leader", rpc.Announcement{Leader: true, Clock: present}).addLeadersEpoch(&second, "leader")
		told := hearing("second", second).relayedClock(&rpc.Announcement{Verdicts: 100, Clock: clock.Reading{Epoch: 5}}, "second")
		assert.Equal(t, present.Epoch, told.Epoch, "the second follower is in epoch %d", epoch)
		assert.GreaterOrEqual(t, told.Ledger, present.Ledger)
		assert.Equal(t, epoch, second.Clock.Epoch)
	}
}
