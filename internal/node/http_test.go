package node

import (
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
)

type fakeConn struct {
	net.Conn
	from   string
	closed bool
}

func (c *fakeConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.from), Port: 1} }

func (c *fakeConn) Close() error {
	c.closed = true
	return nil
}

func TestTheAddressWithTheMostConnectionsLosesItsIdlest(t *testing.T) {
	note := limitConnections(4)
	open := func(from string) *fakeConn {
		conn := &fakeConn{from: from}
		note(conn, http.StateNew)
		return conn
	}
	modest, busy, idle := open("192.0.2.1"), open("2001:db8::1"), open("2001:db8::2")
	note(open("192.0.2.2"), http.StateClosed)
	note(busy, http.StateActive)
	latest, newcomer := open("2001:db8::3"), open("192.0.2.3")
	assert.Equal(t, []bool{false, false, true, false, false}, []bool{modest.closed, busy.closed, idle.closed, latest.closed, newcomer.closed})
}
