package stamp_test

import (
	"bytes"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/verifier/stamp"
)

func listenPort(t *testing.T, network string, ip net.IP, devices int) *stamp.Port {
	t.Helper()
	port, err := stamp.ListenOn(network, net.JoinHostPort(ip.String(), "0"), devices, 1, stamp.Host{})
	if err != nil && ip.To4() == nil {
		t.Skip("no IPv6 here:", err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { port.Close() })
	return port
}

func listen(t *testing.T, network string, ip net.IP) (stamp.Device, netip.AddrPort) {
	t.Helper()
	port := listenPort(t, network, ip, 1)
	return port.Devices[0], port.Addr
}

func receive(t *testing.T, device stamp.Device) stamp.Datagram {
	t.Helper()
	for {
		require.NoError(t, device.Wait(0))
		if in := device.Receive(); len(in) > 0 {
			return in[0]
		}
	}
}

var loopback = net.IPv4(127, 0, 0, 1)

// This holds the running kernel to what the simulated one assumes.
func TestTheKernelStampsAsAssumed(t *testing.T) {
	for _, ip := range []net.IP{loopback, net.IPv6loopback} {
		t.Run(ip.String(), func(t *testing.T) {
			sender, from := listen(t, "udp", ip)
			receiver, to := listen(t, "udp", ip)
			clock, path := stamp.SystemClock(), stamp.Path{Remote: to}

			// The kernel turns receive stamps on a moment after it is asked.
			require.Eventually(t, func() bool {
				sender.Send([]stamp.Datagram{{Path: path, Data: []byte("untimed")}})
				return receive(t, receiver).At != 0
			}, time.Minute, time.Millisecond)
			require.Empty(t, sender.Stamps())

			before := clock()
			sender.Send([]stamp.Datagram{
				{Path: stamp.Path{Remote: netip.AddrPortFrom(to.Addr(), 0)}, Data: []byte("cannot be sent"), Timed: true},
				{Path: path, Data: []byte("timed"), Timed: true},
			})
			stamps, arrival := sender.Stamps(), receive(t, receiver)
			require.Len(t, stamps, 1)
			assert.True(t, bytes.HasSuffix(stamps[0].Data, []byte("timed")))
			assert.Equal(t, from, arrival.Remote)
			assert.Equal(t, "timed", string(arrival.Data))
			assert.IsNonDecreasing(t, []time.Duration{before.Wall, stamps[0].At, arrival.At, clock().Wall})
		})
	}
}

func TestAReplyLeavesFromTheAddressThatWasCalled(t *testing.T) {
	for _, network := range []string{"udp", "udp4"} {
		server, addr := listen(t, network, net.IPv4zero)
		client, _ := listen(t, "udp", loopback)
		called := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.77"), addr.Port())
		client.Send([]stamp.Datagram{{Path: stamp.Path{Remote: called}, Data: []byte("hello")}})
		server.Send([]stamp.Datagram{receive(t, server)})
		assert.Equal(t, called, receive(t, client).Remote, network)
	}
}

func TestAnUnreadSendStampDoesNotEndEveryWait(t *testing.T) {
	sender, _ := listen(t, "udp", loopback)
	_, to := listen(t, "udp", loopback)
	sender.Send([]stamp.Datagram{{Path: stamp.Path{Remote: to}, Data: []byte("timed"), Timed: true}})
	time.Sleep(10 * time.Millisecond) // Go's poller sees the event before anyone waits
	require.NoError(t, sender.Wait(0))
	require.NoError(t, sender.Wait(time.Millisecond))

	time.AfterFunc(20*time.Millisecond, func() { sender.Close() })
	assert.Error(t, sender.Wait(0), "only closing should end this wait")
}

func TestAPortDealsByTheChosenByte(t *testing.T) {
	for _, ip := range []net.IP{loopback, net.IPv4zero} {
		port := listenPort(t, "udp", ip, 3)
		_, err := stamp.Listen(port.Addr.String(), 3, 1, stamp.Host{})
		require.ErrorIs(t, err, syscall.EADDRINUSE, "a second verifier must not get a share")

		sender, _ := listen(t, "udp", loopback)
		to := stamp.Path{Remote: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port.Addr.Port())}
		arrives := func(at int, data ...byte) {
			sender.Send([]stamp.Datagram{{Path: to, Data: data}})
			assert.Equal(t, data, receive(t, port.Devices[at]).Data)
		}
		for b := range 7 {
			arrives(b%3, 9, byte(b))
		}
		arrives(0, 1)
	}
}
