package stamp

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"time"
)

const (
	// BatchSize is the most datagrams that one Read returns.
	BatchSize = 64
	// MaxDatagram is the longest datagram. A longer one is cut to this length.
	MaxDatagram = 1280
)

// Path is the two ends of a datagram's way.
type Path struct {
	Remote netip.AddrPort
	// Local is set on a socket that listens on every address, so that a reply
	// leaves from the one that was called.
	Local netip.Addr
	// Stream numbers a browser's connection, and is 0 for UDP.
	Stream uint64
}

// Datagram is one packet, on its way in or out.
type Datagram struct {
	Path
	Data []byte
	// Timed asks Write for the time of departure. The data must then be unique,
	// since it is what matches a stamp to its packet.
	Timed bool
	// TimesTCP is for the Stream over which a probe goes.
	TimesTCP bool
	// At is no earlier than the arrival, or no later than the departure.
	At time.Duration
	// Stamped says that At comes from the kernel's stamp, and not from a reading of the clock.
	Stamped bool
	// TCPMicros is a Stream's, for a message that came over one.
	TCPMicros uint32

	through int32 // the index of the interface on which it came
}

// Device is the kernel's side of a socket. Its times are on the wall clock, and
// are 0 where there is no stamp. Tests put a simulation in its place.
type Device interface {
	// Wait returns after the pause or, if that is 0, once a datagram may have
	// come. It fails only when the device is closed.
	Wait(pause time.Duration) error
	// Receive returns up to BatchSize of the datagrams that have come. They are
	// valid until the next call. One that may have come in parts has no stamp.
	Receive() []Datagram
	// Send sends the datagrams in order. One that cannot be sent is lost, as it
	// could be on the way. It is safe for concurrent use.
	Send([]Datagram)
	// Stamps returns up to BatchSize copies of timed datagrams that have left,
	// each behind its headers. They are valid until the next call.
	Stamps() []Datagram
	Close() error
}

// Port is a UDP address, and the devices that share it.
type Port struct {
	Addr    netip.AddrPort
	Devices []Device
	// Doubt is that of its Host, or nil if that cannot cost it any stamp.
	Doubt func() error
}

// Close closes the devices.
func (p *Port) Close() (err error) {
	for _, d := range p.Devices {
		err = errors.Join(err, d.Close())
	}
	return err
}

// Socket puts a Device's times on the raw clock. Any goroutine may call Send
// and Close, and one the rest.
type Socket struct {
	Device
	Clock   Clock
	history history
	// recent is a ring of the latest receive stamps, and stamps counts those put into it.
	recent [2 * BatchSize]time.Duration
	stamps uint
}

// NewSocket returns a socket that works the device.
func NewSocket(device Device, clock Clock) *Socket {
	s := &Socket{Device: device, Clock: clock}
	s.read()
	return s
}

func (s *Socket) read() Reading {
	r := s.Clock()
	s.history.add(r)
	return r
}

// Now reads the raw clock.
func (s *Socket) Now() time.Duration { return s.read().After }

// Read is Receive with the times converted. Where a stamp is missing, At is the
// time after the read.
func (s *Socket) Read() []Datagram {
	in := s.Receive()
	if len(in) == 0 {
		return nil
	}
	now := s.read()
	oldest := now.Wall
	for i := range in {
		if in[i].At = s.unshared(in[i].At); in[i].At != 0 {
			oldest = min(oldest, in[i].At)
		}
	}
	offset, known := s.history.offsetSince(oldest)
	for i := range in {
		if d := &in[i]; known && d.At != 0 {
			d.At = min(d.At+offset, now.Before)
			d.Stamped = true
		} else {
			d.At = now.Before
		}
	}
	return in
}

// unshared returns the stamp, or 0 if a recent datagram had the same. When the kernel merges datagrams and splits them
// again, it gives them all the first one's stamp.
func (s *Socket) unshared(stamp time.Duration) time.Duration {
	if slices.Contains(s.recent[:], stamp) {
		return 0
	}
	s.recent[s.stamps%uint(len(s.recent))] = stamp
	s.stamps++
	return stamp
}

// Write is Send, and sets At in each datagram that is Timed. Where a stamp is
// missing, that is the time before the write.
func (s *Socket) Write(out []Datagram) {
	before := s.read()
	s.Send(out)
	timed := 0
	for i := range out {
		if out[i].Timed {
			out[i].At = 0
			timed++
		}
	}
	// Stamps that came too late for an earlier write are drained here too, as
	// they would fill the receive buffer.
	for more, next := timed > 0, 0; more; {
		stamps := s.Stamps()
		for i := range stamps {
			next = match(out, next, &stamps[i])
		}
		more = len(stamps) == BatchSize
	}
	after := s.read()
	for i := range out {
		if out[i].Timed {
			out[i].Stamped = out[i].At != 0
			out[i].At = departure(out[i].At, before, after)
		}
	}
}

// match gives a stamp to its own datagram, and returns where to look for the
// next one. Stamps come in the order of sending. A packet that crosses stacked
// devices is stamped at each, and only the first is taken.
func match(out []Datagram, next int, stamp *Datagram) int {
	for i := next; i < len(out); i++ {
		if out[i].Timed && bytes.HasSuffix(stamp.Data, out[i].Data) {
			out[i].At = stamp.At
			return i + 1
		}
	}
	return next
}
