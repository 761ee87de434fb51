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
