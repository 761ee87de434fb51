package roster

import (
	"errors"
	"net"
	"sync"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"regioncheck/internal/base/sockets"
	"regioncheck/internal/coordinator/queue"
	"regioncheck/internal/protocol/wire"
)

const (
	readBatch = 64
	// turnBatches is the most that a turn waits for. Anyone can send to the socket.
	turnBatches = 16
	// socketBuffer is a request, which the kernel may cut down.
	socketBuffer = 4 << 20
)

// A batchPort sends or receives many datagrams in one system call, of either IP version.
type batchPort struct {
	*quietUDP
	batches *ipv4.PacketConn
	turns   *queue.Queue
}

func newPort(conn sockets.UDP, turns *queue.Queue) port {
	system, ok := conn.(*net.UDPConn)
	if !ok {
		return plainPort{conn}
	}
	_ = system.SetReadBuffer(socketBuffer)
	_ = system.SetWriteBuffer(socketBuffer)
	quiet, err := newQuietUDP(system)
	if err != nil { // out of descriptors
		return plainPort{conn}
	}
	return batchPort{quiet, ipv4.NewPacketConn(quiet), turns}
}

// letters is the memory of one send.
type letters struct {
	messages [readBatch]ipv4.Message
	buffers  [readBatch][]byte
	addrs    [readBatch]net.UDPAddr
	ips      [readBatch][net.IPv6len]byte
}

var spareLetters = sync.Pool{New: func() any { return new(letters) }}

func (p batchPort) send(out []datagram) {
	l, _ := spareLetters.Get().(*letters)
	defer spareLetters.Put(l)
	for len(out) > 0 {
		count := min(len(out), readBatch)
		for i := range count {
			to := out[i].to
			l.buffers[i], l.ips[i] = out[i].packet(), to.Addr().As16()
			l.addrs[i] = net.UDPAddr{IP: l.ips[i][:], Port: int(to.Port()), Zone: to.Addr().Zone()}
			l.messages[i] = ipv4.Message{Buffers: l.buffers[i : i+1], Addr: &l.addrs[i]}
		}
		sent, _ := p.batches.WriteBatch(l.messages[:count], unix.MSG_DONTWAIT)
		out = out[max(sent, 1):] // It stops at the first that fails, which is skipped.
	}
}

func (p batchPort) receive(take func([][]byte), inTurn func(bool)) {
	messages, packets := make([]ipv4.Message, readBatch), make([][]byte, 0, readBatch)
	for i := range messages {
		messages[i].Buffers = [][]byte{make([]byte, wire.MaxPacket)}
	}
	reader := p.turns.NewReader(func(bool) {}) // It wakes nobody unless it is awaited.
	drain := func() (got bool) {
		for batch := 1; ; batch++ {
			n, _ := p.batches.ReadBatch(messages, unix.MSG_DONTWAIT) // If it is closed, await says so.
			if n <= 0 {
				return got
			}
			got, packets = true, packets[:0]
			for _, m := range messages[:n] {
				packets = append(packets, m.Buffers[0][:m.N])
			}
			if take(packets); n < readBatch {
				return true
			}
			if batch == turnBatches {
				reader.Leave()
				inTurn(false)
			}
		}
	}
	drainInTurn := func() bool {
		defer inTurn(true)
		return drain()
	}
	for {
		if reader.Read(drainInTurn) {
			continue
		}
		inTurn(false)
		if err := p.await(); errors.Is(err, net.ErrClosed) {
			return
		}
		drain()
	}
}
