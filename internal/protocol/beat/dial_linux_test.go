package beat

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"regioncheck/internal/verifier/stamp/filtertest"
)

// awaitingReply has sent its hello, and heeds no timeout but its connection's.
type awaitingReply struct{ net.Conn }

func (c awaitingReply) NetConn() net.Conn { return c.Conn }

func (c awaitingReply) HandshakeContext(context.Context) error {
	_, err := c.Read(make([]byte, 1))
	return err
}

func TestTheKernelEndsAHandshakeThatIsCutOff(t *testing.T) {
	filtertest.Need(t)
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	conn, err := net.Dial("tcp", l.Addr().String())
	require.NoError(t, err)
	raw, err := conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	require.NoError(t, raw.Control(func(fd uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	}))
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	require.ErrorIs(t, shakeHands(t.Context(), awaitingReply{conn}), unix.ETIMEDOUT)
}
