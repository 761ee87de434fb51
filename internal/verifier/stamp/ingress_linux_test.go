package stamp

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyKnownKindsOfInterfaceAreDirect(t *testing.T) {
	all := links{
		2: {kind: card, master: 4}, 3: {kind: card, master: 4}, 4: {kind: "bond"}, 5: {kind: "vlan", lower: 4},
		6: {kind: "veth", lowerElsewhere: true}, 7: {kind: "wireguard"},

		10: {kind: "vxlan", master: 12}, 11: {kind: card, master: 12}, 12: {kind: "bond"}, 13: {kind: "vlan", lower: 10},
		14: {kind: "veth", lower: 2}, 15: {kind: "macvlan", lower: 2, lowerElsewhere: true}, 16: {kind: "bridge"}, 17: {},
	}
	var direct []int32
	for index := range int32(20) {
		if all.direct(index) {
			direct = append(direct, index)
		}
	}
	assert.Equal(t, []int32{1, 2, 3, 4, 5, 6, 7, 11}, direct)
}

// loop is a socket and a sender on IPv6's loopback, once the kernel has begun to stamp.
type loop struct {
	*Socket
	t      *testing.T
	sender *net.UDPConn
}

func newLoop(t *testing.T) *loop {
	t.Helper()
	port, err := Listen("[::1]:0", 1, 0, Host{})
	if err != nil {
		t.Skip("no IPv6 here:", err)
	}
	t.Cleanup(func() { port.Close() })
	l := &loop{Socket: NewSocket(port.Devices[0], SystemClock()), t: t}
	l.sender, err = net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(port.Addr))
	require.NoError(t, err)
	t.Cleanup(func() { l.sender.Close() })
	require.Eventually(t, func() bool { return l.stamped(100, 1)[0] }, time.Minute, time.Millisecond)
	return l
}

func (l *loop) set(level, option, value int) {
	raw, _ := l.sender.SyscallConn()
	require.NoError(l.t, control(raw, func(fd int) error { return unix.SetsockoptInt(fd, level, option, value) }))
}

// stamped writes so many bytes, and says which of the datagrams that they become had a stamp that was used.
func (l *loop) stamped(size, datagrams int) (stamped []bool) {
	_, err := l.sender.Write(make([]byte, size))
	require.NoError(l.t, err)
	for len(stamped) < datagrams {
		require.NoError(l.t, l.Wait(0))
		for _, d := range l.Read() {
			stamped = append(stamped, d.Stamped)
		}
	}
	return stamped
}

func TestADatagramThatCameInFragmentsHasNoStamp(t *testing.T) {
	l := newLoop(t)
	assert.Equal(t, []bool{false}, l.stamped(65527, 1)) // the longest, which even loopback must cut
}

func TestDatagramsThatWereOneDoNotShareItsStamp(t *testing.T) {
	l := newLoop(t)
	l.set(unix.SOL_UDP, unix.UDP_SEGMENT, 100)
	assert.Equal(t, []bool{false, false}, l.stamped(300, 3)[1:])
}

func TestADatagramFromAnInterfaceThatIsNotDirectHasNoStamp(t *testing.T) {
	l := newLoop(t)
	l.Device.(*device).ingress.direct[loopbackIndex] = false
	assert.Equal(t, []bool{false}, l.stamped(100, 1))
}
