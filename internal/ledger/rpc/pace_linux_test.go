package rpc

import (
	"bytes"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
)

// A narrowEnd reads slowly, and notes the most that its sender has had on the way.
type narrowEnd struct {
	net.Conn
	sender net.Conn
	most   int
}

func (n *narrowEnd) Read(b []byte) (int, error) {
	time.Sleep(time.Millisecond)
	n.most = max(n.most, unacknowledged(n.sender))
	return n.Conn.Read(b[:min(len(b), 4<<10)])
}

func TestAPacedFrameLeavesLittleOnTheWay(t *testing.T) {
	t.Parallel()
	sender, receiver := connectedPair(t)
	page := Frame{Kind: KindReply, Payload: bytes.Repeat([]byte("verdict"), 100_000)}
	written := make(chan error, 1)
	go func() { written <- NewConn(sender, 0, new(version.Known)).WritePaced(page) }()
	end := &narrowEnd{Conn: receiver, sender: sender}
	read, err := NewConn(end, 0, new(version.Known)).Read()
	require.NoError(t, err)
	require.NoError(t, <-written)
	assert.Equal(t, page, read)
	assert.Less(t, end.most, 6*record)
}

func TestAPaceOpensUpOnALongRoute(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	var p pace
	now, room := time.Now(), leastInFlight
	for range 20 {
		now = now.Add(roundTrip)
		room = p.room(now, roundTrip, room)
	}
	assert.Greater(t, room, 2<<20)
	assert.Less(t, p.room(now.Add(10*paceMemory), roundTrip, record), 2*leastInFlight, "it closes when it is not used")
}
