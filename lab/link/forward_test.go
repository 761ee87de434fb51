package link

import (
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// shortRoute has no delay.
type shortRoute struct{}

func (shortRoute) Open() bool { return true }

func (shortRoute) RoundTrip() time.Duration { return 0 }

func (shortRoute) Send(_ Direction, sent Time, _ int) (due, next Time) { return sent, sent }

func threadCPU(b *testing.B) time.Duration {
	b.Helper()
	var used unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used))
	return time.Duration(used.Nano())
}

// BenchmarkForwardDatagrams has one caller ping 400 ports, as a roll call does. It gives the forwarder's own time, when it wakes nobody.
func BenchmarkForwardDatagrams(b *testing.B) {
	const ports, atOnce = 400, 8
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	open := func() *line {
		l, err := newLine()
		require.NoError(b, err)
		b.Cleanup(l.closeFiles)
		return l
	}
	f, ends := newForwarder(open()), open()
	var fronts []netip.AddrPort
	for i := range ports {
		ip := netip.AddrFrom4([4]byte{127, 0, byte(200 + i>>8), byte(i)})
		server, err := ends.listen(netip.AddrPortFrom(ip, 0), nil)
		require.NoError(b, err)
		server.handle = func(packet []byte, from netip.AddrPort, _ Time) { server.send(packet, from) }
		fronts = append(fronts, netip.AddrPortFrom(ip, 11400))
		require.NoError(b, f.Serve(Port{Front: fronts[i], Back: server.addr, UDP: true, RouteFrom: func(netip.Addr) Route { return shortRoute{} }}))
	}
	sent, replies := 0, 0
	caller, err := ends.listen(netip.MustParseAddrPort("127.0.0.1:0"), func([]byte, netip.AddrPort, Time) { replies++ })
	require.NoError(b, err)
	var events [64]unix.EpollEvent
	var used time.Duration
	for b.Loop() {
		for range atOnce {
			caller.send(make([]byte, 64), fronts[sent%ports])
			sent++
		}
		for replies < sent {
			before := threadCPU(b)
			f.work(events[:])
			used += threadCPU(b) - before
			ends.poll(events[:])
		}
	}
	b.ReportMetric(float64(used)/float64(2*sent), "ns/datagram")
}
