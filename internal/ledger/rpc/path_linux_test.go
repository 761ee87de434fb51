package rpc

import (
	"net"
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
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	onSocket(receiver, func(fd int) {
		require.NoError(t, unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	})
	conn := NewConn(sender, time.Minute, new(version.Known))
	require.NoError(t, conn.Write(Frame{Kind: KindPing, Payload: padding}))
	_, err := conn.Read()
	require.ErrorIs(t, err, unix.ETIMEDOUT)
}
