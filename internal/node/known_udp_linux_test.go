//go:build known

package node_test

import (
	"fmt"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/node"
)

// muting is a network on which some hosts can send no datagram.
type muting struct {
	sockets.Network
	muted sync.Map // by netip.Addr
}

type mutable struct {
	sockets.UDP
	network *muting
	host    netip.Addr
}

func (n *muting) ListenUDP(at netip.AddrPort) (sockets.UDP, error) {
	socket, err := n.Network.ListenUDP(at)
	return mutable{socket, n, at.Addr()}, err
}

func (s mutable) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	if _, muted := s.network.muted.Load(s.host); muted {
		return len(b), nil
	}
	return s.UDP.WriteToUDPAddrPort(b, to)
}

func TestKnownALossOfUDPIsNoOutageWhileOtherVerifiersCoverTheRegion(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c, network := start(t, 1, 1, 10), &muting{Network: sockets.Default}
		sockets.Default = network // only while the verifiers open their ports
		for i := range 10 {
			name := fmt.Sprint("v", i+1)
			c.stop(name)
			c.runWith(name, node.Config{Credentials: c.Credentials(name), SourceIP: c.ip(name)})
		}
		time.Sleep(tick)
		sockets.Default = network.Network
		c.confirm()
		fleet := c.client(c.must("api-keys", "create", "--tenant", tenant, "--scope", "fleet,audit"))
		_, err := fleet.Enrol(t.Context(), []api.Server{{Name: "a", Placement: api.Placement{
			Region: "wide", Site: "centre", Position: api.Point{Lat: 10, Lon: 10}, IntervalSeconds: 5,
		}}})
		require.NoError(t, err)
		outagesWithout := func(names ...string) []api.Outage {
			for _, name := range names {
				network.muted.Store(c.ip(name), true)
			}
			time.Sleep(20 * time.Second)
			status, err := fleet.FleetStatus(t.Context(), api.FleetQuery{})
			require.NoError(t, err)
			return status.Outages
		}
		require.Empty(t, outagesWithout())
		withHalf := outagesWithout("v1", "v3", "v5", "v7", "v9")
		require.NotEmpty(t, outagesWithout("v2", "v4", "v6", "v8", "v10"))
		knowntest.Fails(t, "near-verifiers-lose-udp", func(t require.TestingT) { require.NotEmpty(t, withHalf) })
	})
}
