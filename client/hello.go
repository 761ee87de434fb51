package client

import (
	"net"
	"slices"
)

// helloPiece leaves room for the headers of IP and TCP in a packet of 1,200 bytes.
const helloPiece = 1000

// smallHellos is a connection that sends a TLS hello in small packets. A post-quantum key share makes the hello fill a packet,
// which some middleboxes drop. Leaving the share out after a failure would let whoever drops a packet take that protection away.
type smallHellos struct{ net.Conn }

func (c smallHellos) Write(b []byte) (sent int, err error) {
	const handshakeRecord, clientHello, recordHeader = 22, 1, 5
	if len(b) <= helloPiece || b[0] != handshakeRecord || b[recordHeader] != clientHello {
		return c.Conn.Write(b)
	}
	for piece := range slices.Chunk(b, helloPiece) {
		n, err := c.Conn.Write(piece)
		if sent += n; err != nil {
			return sent, err
		}
	}
	return sent, nil
}
