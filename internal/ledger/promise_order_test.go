package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/pki/identity"
)

func TestAPromiseIsNotHiddenByALongerLogThatAProofGaveUp(t *testing.T) {
	t.Parallel()
	c, returned := &Client{id: new(identity.Identity)}, entry.Position{Term: 261, Index: 95}
	c.memory.note(entry.Mark{Position: returned}, nil)
	c.memory.require(entry.Mark{Position: entry.Position{Term: 5, Index: 100}})
	promise := c.promise(&barrier{passed: 1}, entry.Plea{Nonce: 1})
	require.Equal(t, returned, promise.Mark)
}

// A follower whose disk hangs answers its leader's heartbeats, but not a replica that starts.
func TestAnAbsentFollowerOfALeaderThatHasAnsweredPreventsNoPromise(t *testing.T) {
	t.Parallel()
	lately := time.Now().Add(time.Hour)
	c := &Client{servers: map[string]*server{"b": {name: "b", heardAt: lately, announcement: &rpc.Announcement{Term: 3, HearsLeader: true}}}}
	require.ErrorIs(t, c.mayPromise(t.Context(), []string{"b"}), errLedElsewhere)
	c.servers["c"] = &server{name: "c", heardAt: lately, announcement: &rpc.Announcement{Term: 3, Leader: true}}
	require.NoError(t, c.mayPromise(t.Context(), []string{"b"}))
	require.ErrorIs(t, c.mayPromise(t.Context(), []string{"b", "c"}), errLedElsewhere)
}
