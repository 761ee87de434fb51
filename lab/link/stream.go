package link

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"
	"unsafe"

	"github.com/gobwas/ws"
	"golang.org/x/sys/unix"

	"regioncheck/internal/protocol/wire"
)

// stream is a leg's WebSocket. The line's thread owns it.
type stream struct {
	fd       int // or -1
	ways     [2]protection
	call     *Call
	verifier int
	ahead    bool   // it was prepared
	sent     []byte // the last packet
	unread   []byte // the start of a record
}

// takeOver is the other end of handOver.
func takeOver(socket int, connections []Connection) ([]stream, error) {
	control := make([]byte, unix.CmsgSpace(4*len(connections)))
	n, err := receiveMessage(socket, make([]byte, 1), &control)
	messages, _ := unix.ParseSocketControlMessage(control)
	var fds []int
	if len(messages) > 0 {
		fds, _ = unix.ParseUnixRights(&messages[0])
	}
	streams := make([]stream, len(connections))
	for i, c := range connections {
		switch {
		case c.Keys[outward].Key == nil:
			streams[i].fd = -1
		case n == 0 || len(fds) == 0:
			return nil, errors.Join(errors.New("link: a line was not given a browser's connection"), err)
		default:
			// The upgrade took one record each way.
			streams[i] = stream{fd: fds[0], ways: [2]protection{newProtection(c.Keys[outward], 1), newProtection(c.Keys[inward], 1)}}
			fds = fds[1:]
		}
		streams[i].ahead = c.Ahead
	}
	return streams, nil
}

// receiveMessage is recvmsg, unseen by the runtime. It cuts control down to what was written.
func receiveMessage(fd int, data []byte, control *[]byte) (int, error) {
	vector := unix.Iovec{Base: &data[0]}
	vector.SetLen(len(data))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: &(*control)[0]}
	message.SetControllen(len(*control))
	n, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(fd), uintptr(unsafe.Pointer(&message)), unix.MSG_DONTWAIT)
	if errno != 0 {
		*control = nil
		return 0, errno
	}
	*control = (*control)[:message.Controllen]
	return int(n), nil
}

// overStreams returns the network as one browser has it.
func (n Network) overStreams(streams []stream) *Network {
	n.streams = streams
	return &n
}

// openStreams puts a browser's call on its connections, and leaves the verifiers that it has none to.
func (c *Call) openStreams() {
	for i := range c.network.streams {
		s := &c.network.streams[i]
		s.call, s.verifier = c, i
		c.path.Map.Loss = 0
		if !c.legs[i].to.Elsewhere && (s.fd < 0 || c.line.watch(s.fd, s) != nil) {
			c.prover.Leave(i)
		}
	}
}

func (c *Call) closeStreams() {
	for i := range c.network.streams {
		c.network.streams[i].close()
	}
}

// transmit sends a packet now.
func (c *Call) transmit(verifier int, packet []byte) {
	if c.network.streams == nil {
		c.network.socket.send(packet, c.legs[verifier].to.UDP)
	} else {
		c.network.streams[verifier].send(packet)
	}
}

// send drops repeats, which a browser does not make, and asks for as many probes as a browser does.
func (s *stream) send(packet []byte) {
	if s.fd < 0 || bytes.Equal(packet, s.sent) {
		return
	}
	s.sent = append(s.sent[:0], packet...)
	if kind, _, _ := wire.Peek(packet); kind == wire.KindHello {
		hello, _ := wire.ParsePacket(packet)
		hello.Wanted = uint8(cmp.Or(s.call.legs[s.verifier].target.Probes, wire.MaxWanted))
		packet = hello.Append(nil)
	}
	record := bytes.NewBuffer(s.call.line.record[:recordHeader])
	ws.MustWriteFrame(record, ws.MaskFrameInPlaceWith(ws.NewBinaryFrame(packet), [4]byte{}))     // a mask of zeros changes nothing
	_, _ = transfer(unix.SYS_WRITE, s.fd, s.ways[outward].seal(record.Bytes(), applicationData)) // a failure shows in receive
}

func (s *stream) receive() {
	in := s.call.line.inbox
	slot := &in.slots[0]
	control := slot.control.bytes()
	n, err := receiveMessage(s.fd, slot.data[:], &control)
	if errors.Is(err, unix.EAGAIN) {
		return
	}
	in.clock.read()
	arrived := in.clock.arrival(slot.control.stamp(len(control)))
	if s.unread = append(s.unread, slot.data[:n]...); n == 0 || !s.readRecords(arrived) {
		// The prover hears of the end after any report, whose jitter is all but never so long.
		l := &s.call.legs[s.verifier]
		s.call.line.holdRelaxed(arrived+2*l.oneWay+s.call.path.delay(1+30*s.call.path.Map.JitterMs), s, 0, nil)
		s.close()
	}
}

// readRecords passes on the packets in whole records, and reports whether more may come. A verifier splits no frame.
func (s *stream) readRecords(arrived time.Duration) bool {
	for way := &s.ways[inward]; len(s.unread) >= recordHeader; {
		size := recordSize(s.unread)
		if len(s.unread) < size {
			break
		}
		plain, kind := way.open(s.call.line.record[:0], s.unread[:size])
		if s.unread = slices.Delete(s.unread, 0, size); kind != applicationData {
			return false
		}
		for frames := bytes.NewBuffer(plain); frames.Len() > 0; {
			header, err := ws.ReadHeader(frames)
			if err != nil || header.OpCode != ws.OpBinary {
				return false
			}
			packet := append(s.call.line.inbox.slots[1].data[:0], frames.Next(int(header.Length))...)
			kind, _, _ := wire.Peek(packet)
			s.call.arrive(kind, packet, s.call.legs[s.verifier].to.UDP, arrived)
		}
	}
	return true
}

// deliver tells the prover that the connection has ended.
func (s *stream) deliver(int, []byte, Time) {
	if c := s.call; !c.over {
		c.prover.Leave(s.verifier)
		c.settle()
	}
}

func (s *stream) close() {
	if s.fd >= 0 {
		s.call.line.unwatch(s.fd)
		_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(s.fd), 0, 0)
		s.fd = -1
	}
}
