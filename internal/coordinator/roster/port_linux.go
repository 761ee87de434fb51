package roster

import (
	"errors"
	"net"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"regioncheck/internal/base/sockets"
	"regioncheck/internal/protocol/wire"
)

const (
	readBatch = 64
	// socketBuffer is a request, which the kernel may cut down.
	socketBuffer = 4 << 20
)

// A batchPort sends or receives many datagrams in one system call, of either IP version.
type batchPort struct{ *ipv4.PacketConn }

func newPort(conn sockets.UDP) port {
	system, ok := conn.(*net.UDPConn)
	if !ok {
		return plainPort{conn}
	}
	_ = system.SetReadBuffer(socketBuffer)
	_ = system.SetWriteBuffer(socketBuffer)
	return batchPort{ipv4.NewPacketConn(system)}
}

func (p batchPort) send(out []datagram) {
	messages, buffers := make([]ipv4.Message, len(out)), make([][]byte, len(out))
	for i := range out {
		buffers[i] = out[i].packet()
		messages[i] = ipv4.Message{Buffers: buffers[i : i+1], Addr: net.UDPAddrFromAddrPort(out[i].to)}
	}
	for len(messages) > 0 {
		sent, _ := p.WriteBatch(messages, unix.MSG_DONTWAIT)
		messages = messages[max(sent, 1):] // It stops at the first that fails, which is skipped.
	}
}

func (p batchPort) receive(take func([][]byte)) {
	messages, packets := make([]ipv4.Message, readBatch), make([][]byte, 0, readBatch)
	for i := range messages {
		messages[i].Buffers = [][]byte{make([]byte, wire.MaxPacket)}
	}
	for {
		n, err := p.ReadBatch(messages, 0)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		packets = packets[:0]
		for _, m := range messages[:max(n, 0)] {
			packets = append(packets, m.Buffers[0][:m.N])
		}
		take(packets)
	}
}
