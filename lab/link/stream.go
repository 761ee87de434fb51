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

// stream is a browser's WebSocket to one verifier. The line's thread owns it.
type stream struct {
	network *Network
	to      *member
	fd      int // or -1
	closed  bool
	secured
	unread []byte // the start of a record

	// These are for its handshake.
	shaking bool
	url     string
	oneWay  time.Duration
	yields  int
	awaited *opening

	call     *Call // or nil between exchanges
	verifier int
	sent     []byte // the last packet
	ahead    bool   // it was prepared or kept
	returned bool   // it stands for one that a browser kept
	kept     bool   // the verifier has said that it keeps it
}

// usable reports whether it is open, or still may be.
func (s *stream) usable() bool { return !s.closed }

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

// openStreams puts a browser's call on its connections, and leaves the verifiers that it has none to.
func (c *Call) openStreams() {
	for i, s := range c.network.streams {
		s.call, s.verifier = c, i
		c.path.Map.Loss, c.legs[i].shookHands = 0, !s.ahead
		if !s.usable() {
			c.prover.Leave(i)
		}
	}
}

func (c *Call) closeStreams() {
	for _, s := range c.network.streams {
		c.network.release(s)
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
	record := bytes.NewBuffer(s.call.line.record[:sealedHeader])
	ws.MustWriteFrame(record, ws.MaskFrameInPlaceWith(ws.NewBinaryFrame(packet), [4]byte{}))     // a mask of zeros changes nothing
	_, _ = transfer(unix.SYS_WRITE, s.fd, s.ways[outward].seal(record.Bytes(), applicationData)) // a failure shows in receive
}

func (s *stream) receive() {
	in := s.network.line.inbox
	slot := &in.slots[0]
	control := slot.control.bytes()
	n, err := receiveMessage(s.fd, slot.data[:], &control)
	if errors.Is(err, unix.EAGAIN) {
		return
	}
	in.clock.read()
	arrived := in.clock.arrival(slot.control.stamp(len(control)))
	if s.unread = append(s.unread, slot.data[:n]...); n > 0 && s.readRecords(arrived) {
		return
	}
	if c := s.call; c != nil {
		// The prover hears of the end after any report, whose jitter is all but never so long.
		c.line.holdRelaxed(arrived+2*c.legs[s.verifier].oneWay+c.path.delay(1+30*c.path.Map.JitterMs), s, stepEnded, nil)
	}
	s.close()
}

// readRecords takes the whole records, and reports whether more may come.
func (s *stream) readRecords(arrived Time) bool {
	for len(s.unread) >= recordHeader {
		size := recordSize(s.unread)
		if len(s.unread) < size {
			break
		}
		data, flight, ok := s.take(s.network.line.record[:0], s.unread[:size])
		if s.unread = slices.Delete(s.unread, 0, size); s.shaking {
			ok = ok && s.shake(data, flight, arrived)
		} else {
			ok = ok && s.call != nil && s.readFrames(data, arrived)
		}
		if !ok {
			return false
		}
	}
	return true
}

// readFrames passes on the packets in a record, and reports whether more may come. A verifier splits no frame.
func (s *stream) readFrames(data []byte, arrived Time) bool {
	for frames := bytes.NewBuffer(data); frames.Len() > 0; {
		header, err := ws.ReadHeader(frames)
		if err != nil || header.OpCode != ws.OpBinary {
			return false
		}
		packet := append(s.network.line.inbox.slots[1].data[:0], frames.Next(int(header.Length))...)
		kind, _, _ := wire.Peek(packet)
		if kind == wire.KindKeep {
			s.kept = true
			continue
		}
		if kind == wire.KindReport {
			s.network.past[s.to.index].keeps = s.kept
		}
		s.call.arrive(kind, packet, s.to.UDP, arrived)
	}
	return true
}

func (s *stream) close() {
	if s.closed = true; s.fd >= 0 {
		s.network.line.unwatch(s.fd)
		_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(s.fd), 0, 0)
		s.fd = -1
	}
	if s.shaking {
		s.opened()
	}
}
