package roster

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/coordinator/queue"
)

func TestThePortWorksInTurnsAndWithoutInEitherVersionOfIP(t *testing.T) {
	for _, route := range [][2]string{{"127.0.0.1:0", "127.0.0.1"}, {"[::1]:0", "::1"}, {"[::]:0", "127.0.0.1"}, {"[::]:0", "::1"}} {
		t.Run(route[0]+" to "+route[1], func(t *testing.T) {
			conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(route[0])))
			to := netip.MustParseAddr(route[1])
			if probe, probeErr := net.ListenUDP("udp", &net.UDPAddr{IP: to.AsSlice()}); err != nil || probeErr != nil {
				t.Skip("this machine has no IPv6")
			} else {
				require.NoError(t, probe.Close())
			}
			turns := queue.New(1, queue.AfterPendingReads)
			defer turns.Close()
			others := queue.NewLine(turns, 1, func([]int) {})
			own := netip.AddrPortFrom(to, netip.MustParseAddrPort(conn.LocalAddr().String()).Port())
			port, heard, ended := newPort(conn, turns), make(chan byte, 256), make(chan struct{})
			require.IsType(t, batchPort{}, port)
			var inTurns atomic.Bool
			go func() {
				defer close(ended)
				port.receive(func(packets [][]byte) {
					for _, packet := range packets {
						heard <- packet[0]
					}
				}, inTurns.Store)
			}()
			echo := func() {
				out := make([]datagram, readBatch+6)
				for i := range out {
					out[i] = datagram{to: own, size: 1}
					out[i].data[0] = byte(i)
				}
				port.send(out)
				for range out {
					require.Less(t, int(<-heard), len(out))
				}
			}
			for echo(); !inTurns.Load(); echo() {
				others.Add(make([]int, 200)...)
			}
			require.Eventually(t, func() bool { return !inTurns.Load() }, time.Minute, time.Millisecond)
			echo()
			require.NoError(t, port.Close())
			<-ended
		})
	}
}
