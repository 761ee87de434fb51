package rpc

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"regioncheck/internal/base/version"
)

func connectedPair(t *testing.T) (sender, receiver net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = sender.Close() })
	receiver, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = receiver.Close() })
	return sender, receiver
}

func TestAConnectionEndsIfWhatItSendsIsLost(t *testing.T) {
	t.Parallel()
	sender, receiver := connectedPair(t)
	onSocket(receiver, func(fd int) { // It then drops every packet, since none is sent with so high a TTL.
		require.NoError(t, unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MINTTL, 255))
	})
	conn := NewConn(sender, time.Minute, new(version.Known))
	require.NoError(t, conn.Write(Frame{Kind: KindPing, Payload: padding}))
	_, err := conn.Read()
	require.ErrorIs(t, err, unix.ETIMEDOUT)
}

func TestARenewedConnectionHasAFreshBBR(t *testing.T) {
	t.Parallel()
	if !mayChooseBBR() {
		t.Skip("this host does not allow BBR")
	}
	sender, receiver := connectedPair(t)
	onSocket(sender, func(fd int) { require.NoError(t, restartBBR(fd)) })
	bandwidth := func() (known uint32) {
		onSocket(sender, func(fd int) {
			info, err := unix.GetsockoptTCPCCBBRInfo(fd, unix.IPPROTO_TCP, unix.TCP_CC_INFO)
			require.NoError(t, err)
			require.NotZero(t, info.Min_rtt, "it is BBR")
			known = info.Bw_lo | info.Bw_hi
		})
		return known
	}
	for bandwidth() == 0 {
		_, err := sender.Write(padding)
		require.NoError(t, err)
		_, err = io.ReadFull(receiver, make([]byte, len(padding)))
		require.NoError(t, err)
		require.Eventually(t, func() bool { return unacknowledged(sender) == 0 }, time.Minute, time.Millisecond)
	}
	renewBBR(sender)
	require.Zero(t, bandwidth())
}

func TestALaneFollowsUnacknowledgedBytesWithFillers(t *testing.T) {
	t.Parallel()
	sender, receiver := connectedPair(t)
	dropAll := func(on int) {
		onSocket(receiver, func(fd int) { require.NoError(t, unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MINTTL, 255*on)) })
	}
	dropAll(1)
	lane := NewConn(sender, 0, new(version.Known))
	lane.isLane = true
	lane.Queue(Frame{Kind: KindAppend, Payload: padding})
	go lane.Drain(t.Context())
	require.Eventually(t, func() bool { return unacknowledged(sender) > headerSize+len(padding) }, time.Minute, time.Millisecond)
	dropAll(0)
	far := NewConn(receiver, time.Minute, new(version.Known))
	for _, kind := range []Kind{KindAppend, filler.Kind} {
		f, err := far.Read()
		require.NoError(t, err)
		require.Equal(t, kind, f.Kind)
	}
}

func TestANewConnectionAllowsForAWideWindow(t *testing.T) {
	t.Parallel()
	_, receiver := connectedPair(t)
	option := func(name int) (value int) {
		onSocket(receiver, func(fd int) { value, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, name) })
		return value
	}
	NewConn(receiver, 0, new(version.Known))
	require.GreaterOrEqual(t, option(unix.SO_RCVBUF), firstWindow)
	require.Equal(t, 1, option(unix.SO_RCVLOWAT), "a single byte wakes the reader")
}

func TestALaneTakesNothingWhileItsSocketHoldsUnsentBytes(t *testing.T) {
	t.Parallel()
	sender, receiver := connectedPair(t)
	require.Positive(t, pathOf(sender).roundTrip)
	limitUnsent(sender, leastUnsent)
	require.NoError(t, awaitRoom(sender))
	// The receiver does not read, so its window closes in the end, and then there is no room however long this waits.
	var err error
	for err == nil {
		require.NoError(t, sender.SetWriteDeadline(time.Now().Add(time.Minute)))
		_, err = sender.Write(padding)
		require.NoError(t, err, "there was room")
		require.NoError(t, sender.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		err = awaitRoom(sender)
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	go func() { _, _ = io.Copy(io.Discard, receiver) }()
	require.NoError(t, sender.SetWriteDeadline(time.Now().Add(time.Minute)))
	require.NoError(t, awaitRoom(sender))
}
