package identity

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

type notingConn struct {
	net.Conn
	writes []int
	err    error
}

func (c *notingConn) Write(b []byte) (int, error) {
	c.writes = append(c.writes, len(b))
	return len(b), c.err
}

func TestGatheredRecordsShareWrites(t *testing.T) {
	const record = 16 << 10
	socket := new(notingConn)
	watched := &watchedConn{Conn: socket}
	write := func() (err error) {
		for range gatherBytes/record + 2 {
			if _, err = watched.Write(make([]byte, record)); err != nil {
				break
			}
		}
		return err
	}
	require.NoError(t, watched.gather(write))
	_, err := watched.Write([]byte{1})
	require.NoError(t, err)
	require.Equal(t, []int{gatherBytes, 2 * record, 1}, socket.writes)

	socket.err = net.ErrClosed
	require.ErrorIs(t, watched.gather(write), net.ErrClosed)
	require.ErrorIs(t, watched.gather(func() error {
		_, err := watched.Write([]byte{1})
		return err
	}), net.ErrClosed, "the last write fails")
}
