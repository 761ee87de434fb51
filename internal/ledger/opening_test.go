package ledger_test

import (
	"net/netip"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

// apart is the round trip between the replicas. Clients are beside each of them.
const apart = 60 * time.Millisecond

// A save that waits for a new leader takes one round trip to be committed, and one for the note of that.
// That holds although its coordinator has also told the leader that it is at work, and has not seen the last leader's last entry.
func TestASaveThatWaitsForANewLeaderTakesTwoRoundTrips(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		if simtest.Current() == nil {
			t.Skip("it needs the network in memory")
		}
		c := ledgertest.Start(t, 3)
		var replicas []netip.Addr
		for _, addr := range c.Addrs() {
			replicas = append(replicas, netip.MustParseAddrPort(addr).Addr())
		}
		simtest.Current().Shape(func(from, to netip.Addr) (link simtest.Link) {
			if slices.Contains(replicas, from) && slices.Contains(replicas, to) {
				link.Delay = apart / 2
			}
			return link
		})
		waiting := c.NewClient(identity.Coordinator)
		save(t, waiting, proposal(waiting, "north", "ann"))
		save(t, c.Client(), proposal(waiting, "north", "bob"))
		time.Sleep(4 * apart)
		leader := c.Leader()
		go waiting.Attend(t.Context())
		time.Sleep(400 * time.Millisecond) // Its first word is due during the election.
		leader.Freeze()
		defer leader.Thaw()

		save(t, waiting, proposal(waiting, "north", "cy"))
		savedAt := time.Now()
		var ledAt time.Time
		for _, node := range c.Nodes {
			for _, line := range regexp.MustCompile(`time=(\S+) .*became the leader`).FindAllStringSubmatch(node.Log(), -1) {
				at, err := time.Parse(time.RFC3339Nano, line[1])
				require.NoError(t, err)
				ledAt = slices.MaxFunc([]time.Time{ledAt, at}, time.Time.Compare)
			}
		}
		require.Less(t, savedAt.Sub(ledAt), apart*5/2)
	})
}
