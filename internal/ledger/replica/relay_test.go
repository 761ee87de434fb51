package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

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
