//go:build known

package node_test

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/node"
)

func TestKnownStatusPassesWhileOnlyProversAreBlocked(t *testing.T) {
	simtest.Run(t, "in fake time", func(t *testing.T) {
		c := start(t, 1, 1, 5)
		c.confirm()
		nodes := map[netip.Addr]bool{}
		for name := range c.stops {
			nodes[c.ip(name)] = true
		}
		simtest.Current().Shape(func(from, to netip.Addr) simtest.Link { return simtest.Link{NoUDP: !nodes[from] || !nodes[to]} })
		for end := time.Now().Add(90 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
			submission, _ := c.measure(t.Context()) // The prover may say that no verifier replied.
			verdict, err := c.shared.Load().Submit(t.Context(), submission)
			require.NoError(t, err)
			require.Equal(t, api.ReasonTooFewVerifiers, verdict.Reason)
		}
		code, _, _ := c.command("status")
		knowntest.Fails(t, "status-passes-with-blocked-provers", func(t require.TestingT) { require.NotZero(t, code) })
	})
}

// putBehindProxy restarts a verifier behind a forwarder of UDP, which sends everything on from v1's address. It works in fake time.
func (c *cluster) putBehindProxy(name string) {
	ip, proxy := c.ip(name), c.ip("v1")
	back := netip.AddrPortFrom(ip, 17404)
	c.stop(name)
	front, err := sockets.Default.ListenUDP(netip.AddrPortFrom(ip, 17402))
	require.NoError(c.t, err)
	go func() {
		inners := map[netip.AddrPort]net.Conn{}
		for packet := make([]byte, 1500); ; {
			n, from, err := front.ReadFromUDPAddrPort(packet)
			if err != nil {
				return
			}
			if inners[from] == nil {
				inner, err := sockets.Default.DialUDP(proxy, back)
				if err != nil {
					return
				}
				inners[from] = inner
				go func() {
					for reply := make([]byte, 1500); ; {
						n, err := inner.Read(reply)
						if err != nil {
							return
						}
						_, _ = front.WriteToUDPAddrPort(reply[:n], from)
					}
				}()
			}
			_, _ = inners[from].Write(packet[:n])
		}
	}()
	c.runWith(name, node.Config{Credentials: c.Credentials(name), Listen: back.String()})
}

func TestKnownStatusPassesWithAProxyInFrontOfMostVerifiers(t *testing.T) {
	statusBehindProxies := func(t *testing.T, names ...string) (*cluster, int, string) {
		t.Helper()
		c := start(t, 1, 1, 5)
		c.confirm()
		for _, name := range names {
			c.putBehindProxy(name)
		}
		time.Sleep(90 * time.Second)
		code, said, _ := c.command("status")
		return c, code, said
	}
	simtest.Run(t, "one", func(t *testing.T) {
		_, code, said := statusBehindProxies(t, "v1")
		require.NotZero(t, code)
		require.Contains(t, said, api.RouteRewritten)
	})
	simtest.Run(t, "most", func(t *testing.T) {
		c, code, _ := statusBehindProxies(t, "v1", "v2", "v3", "v4")
		submission, err := c.measure(t.Context())
		require.NoError(t, err)
		verdict, err := c.shared.Load().Submit(t.Context(), submission)
		require.NoError(t, err)
		require.Equal(t, api.ReasonAddressMismatch, verdict.Reason)
		knowntest.Fails(t, "status-passes-with-blocked-provers", func(t require.TestingT) { require.NotZero(t, code) })
	})
}
