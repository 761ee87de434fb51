package roster

import (
	"errors"
	"net"
	"net/netip"

	"regioncheck/internal/base/sockets"
	"regioncheck/internal/protocol/wire"
)

type datagram struct {
	to   netip.AddrPort
	data [wire.MaxRollPacket]byte
	size int
}

func (d *datagram) packet() []byte { return d.data[:d.size] }

// A port is the socket for roll calls.
type port interface {
	// send is safe for concurrent use. What it cannot send at once is lost.
	send([]datagram)
	// receive hands on what arrives, until the socket is closed. It calls inTurn with true when it has read for a turn,
	// and with false when it no longer does.
	receive(take func(packets [][]byte), inTurn func(bool))
	Close() error
}

// A plainPort makes a system call for each datagram.
type plainPort struct{ sockets.UDP }

func (p plainPort) send(out []datagram) {
	for i := range out {
		_, _ = p.WriteToUDPAddrPort(out[i].packet(), out[i].to)
	}
}

func (p plainPort) receive(take func([][]byte), _ func(bool)) {
	buffer := make([]byte, wire.MaxPacket)
	for {
		n, _, err := p.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		take([][]byte{buffer[:n]})
	}
}
