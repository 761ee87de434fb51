package kerneltest

import (
	"encoding/binary"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var be = binary.BigEndian

// far is the prover's end of the link. It writes its own IP headers.
type far struct {
	t        *testing.T
	from, to netip.AddrPort
	raw      int
	// outer, if set, is the link under a VXLAN tunnel. The cheater then wraps its packets itself.
	outer *far
}

// enter moves the test's thread to the prover's namespace and core. The thread ends with the test.
func enter(t *testing.T) {
	t.Helper()
	runtime.LockOSThread()
	ns, err := os.Open("/run/netns/prover")
	require.NoError(t, err)
	require.NoError(t, unix.Setns(int(ns.Fd()), unix.CLONE_NEWNET))
	core, err := strconv.Atoi(os.Getenv("PROVER_CPU"))
	require.NoError(t, err)
	var cpu unix.CPUSet
	cpu.Set(core)
	require.NoError(t, unix.SchedSetaffinity(0, &cpu))
}

func newFar(t *testing.T, from, to netip.AddrPort) *far {
	t.Helper()
	raw, err := unix.Socket(map[bool]int{false: unix.AF_INET, true: unix.AF_INET6}[to.Addr().Is6()], unix.SOCK_RAW, unix.IPPROTO_RAW)
	require.NoError(t, err)
	t.Cleanup(func() { unix.Close(raw) })
	f := &far{t: t, from: netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), to: to, raw: raw}
	if os.Getenv("WRAP") != "" && to != tunnelTo {
		f.outer = newFar(t, tunnelFrom, tunnelTo)
	}
	return f
}

// The ends of the tunnel that .ci/stamps makes, and the verifier's hardware address in it.
var (
	tunnelFrom, tunnelTo = netip.MustParseAddrPort("[fd01::2]:4789"), netip.MustParseAddrPort("[fd01::1]:4789")
	tunnelMAC            = []byte{2, 0, 0, 0, 0, 1}
)

// udp returns a datagram with its header.
func (f *far) udp(body []byte) []byte {
	header := be.AppendUint16(be.AppendUint16(be.AppendUint16(be.AppendUint16(nil, f.from.Port()), f.to.Port()), uint16(8+len(body))), 0)
	return f.summed(unix.IPPROTO_UDP, append(header, body...), 6)
}

// early and late send a transport's packet in fragments. The early one holds only bytes that need no nonce and no key.
func (f *far) early(protocol byte, packet []byte, id uint16, flows labels) {
	link, protocol, packet, from := f.outermost(protocol, packet)
	link.send(protocol, packet, from, from+16, id, flows.early)
}

func (f *far) late(protocol byte, packet []byte, id uint16, flows labels) {
	link, protocol, packet, from := f.outermost(protocol, packet)
	link.send(protocol, packet, 0, from, id, flows.late)
	link.send(protocol, packet, from+16, len(packet), id, flows.late)
}

// outermost returns the packet that is to be cut up, the link that it takes, and where its first fragment must end.
func (f *far) outermost(protocol byte, packet []byte) (link *far, outerProtocol byte, outer []byte, header int) {
	switch {
	case f.outer != nil:
	case protocol == unix.IPPROTO_TCP:
		return f, protocol, packet, 24
	default:
		return f, protocol, packet, 8
	}
	ip := slices.Concat(be.AppendUint16([]byte{0x45, 0}, uint16(20+len(packet))), []byte{0, 0, 0x40, 0, 64, protocol, 0, 0}, f.from.Addr().AsSlice(), f.to.Addr().AsSlice())
	be.PutUint16(ip[10:], checksum(ip))
	vxlan := slices.Concat([]byte{8, 0, 0, 0, 0, 0, 7, 0}, tunnelMAC, []byte{2, 0, 0, 0, 0, 2, 8, 0}, ip, packet)
	return f.outer, unix.IPPROTO_UDP, f.outer.udp(vxlan), 8
}

func checksum(b []byte) uint16 {
	sum := uint32(0)
	for i := 0; i+1 < len(b); i += 2 {
		sum += uint32(be.Uint16(b[i:]))
	}
	sum = sum>>16 + sum&0xffff
	return ^uint16(sum + sum>>16)
}

// summed puts the checksum of a transport's packet at an offset in it.
func (f *far) summed(protocol byte, packet []byte, at int) []byte {
	all := slices.Concat(f.from.Addr().AsSlice(), f.to.Addr().AsSlice(), []byte{0, protocol}, be.AppendUint16(nil, uint16(len(packet))), packet, []byte{0})
	be.PutUint16(packet[at:], checksum(all))
	return packet
}

// send sends packet[from:to], as a fragment unless that is all of it. The label is IPv6's flow label.
func (f *far) send(protocol byte, packet []byte, from, to int, id uint16, label uint32) {
	whole, more := to-from == len(packet), uint16(0)
	if to < len(packet) {
		more = 1
	}
	addresses := slices.Concat(f.from.Addr().AsSlice(), f.to.Addr().AsSlice())
	var h []byte
	var dest unix.Sockaddr
	if f.to.Addr().Is6() {
		var fragment []byte
		if !whole {
			fragment, protocol = be.AppendUint32(be.AppendUint16([]byte{protocol, 0}, uint16(from)|more), uint32(id)), unix.IPPROTO_FRAGMENT
		}
		h = slices.Concat(be.AppendUint16(be.AppendUint32(nil, 6<<28|label), uint16(len(fragment)+to-from)), []byte{protocol, 64}, addresses, fragment)
		dest = &unix.SockaddrInet6{Addr: f.to.Addr().As16()}
	} else {
		h = slices.Concat(be.AppendUint16(be.AppendUint16([]byte{0x45, 0, 0, 0}, id), more<<13|uint16(from/8)), []byte{64, protocol, 0, 0}, addresses)
		dest = &unix.SockaddrInet4{Addr: f.to.Addr().As4()}
	}
	require.NoError(f.t, unix.Sendto(f.raw, append(h, packet[from:to]...), 0, dest))
}

// labels are the flow labels of the early fragment and of the late ones.
type labels struct{ early, late uint32 }

func drawLabels() labels { return labels{1 + mathrand.Uint32N(1<<20-1), 1 + mathrand.Uint32N(1<<20-1)} }

// burster returns a call that queues 960 small datagrams for one core. UDP_SEGMENT stands in for a card that delivers them at line rate.
func burster(t *testing.T, to netip.AddrPort) func() {
	t.Helper()
	if os.Getenv("WRAP") != "" {
		to = netip.AddrPortFrom(tunnelTo.Addr(), to.Port())
	}
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to))
	require.NoError(t, err)
	raw, _ := conn.SyscallConn()
	_ = raw.Control(func(fd uintptr) { require.NoError(t, unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT, 16)) })
	return func() {
		for range 15 {
			_, _ = conn.Write(make([]byte, 64*16))
		}
	}
}

// spinUntil is more punctual than a sleep.
func spinUntil(moment time.Time) {
	for early := true; early; {
		early = time.Now().Before(moment)
	}
}
