package link

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/wire"
)

// Prover is the far end of a call, such as a *prover.Session. Its methods run on a line's thread, and the times that
// they get are when things were due. So whatever it does takes no time, unless it outlasts the packet's flight.
type Prover interface {
	Tick(now time.Duration)
	Receive(now time.Duration, verifier int, packet []byte)
	Deadline() time.Duration
	Leave(verifier int)
	Done() bool
}

// Proxy sees each packet from a verifier on its way to the prover, and may return one to send back at once.
type Proxy func(verifier int, packet []byte) (reply []byte)

// Call is one prover's exchanges with the verifiers of one challenge. While it runs, its line's thread owns it.
type Call struct {
	network   *Network
	line      *line
	path      Path
	challenge wire.ChallengeID
	legs      []leg
	random    rand.PCG
	rng       *rand.Rand
	prover    Prover
	proxy     Proxy
	exit      *Path // of a tunnel

	began Time
	now   Time // the prover's present
	timer Time // the earliest tick that the line holds
	// slip is the most that the line has been late with the prover's packets. Ticks wait that much longer, or a line that
	// fell behind would be sent repeats of everything and never recover.
	slip time.Duration
	over bool
	// ended tells Run that the call is over. It is nil until Run waits.
	ended func()
	// imitating says that the prover is taking a stand-in's packet.
	imitating bool
}

// leg is the link to one verifier.
type leg struct {
	to      *member
	target  *api.Target
	oneWay  time.Duration
	toProxy time.Duration // the part of oneWay between the verifier and the proxy
	// shookHands says that a browser had to open its connection for this call.
	shookHands bool
	record
}

// A parcel's tag is its leg's index times stops, plus the stop that it is bound for.
const (
	atVerifier = iota
	atVerifierFromProxy
	atProxy
	atProver
	atTimer
	stops
)

// Via routes the call through a proxy, which is joined to the prover and to the verifiers by straight fibre.
func (c *Call) Via(position geo.Point, proxy Proxy) {
	c.proxy = proxy
	behind := halfUp(c.path.Flight(geo.DistanceKm(c.path.Position, position)))
	for i := range c.legs {
		l := &c.legs[i]
		l.toProxy = halfUp(c.path.Flight(geo.DistanceKm(position, l.to.Position)))
		l.oneWay = l.toProxy + behind
	}
}

// Tunnel routes the call through an exit, whose own link is crossed on the way in and on the way out.
func (c *Call) Tunnel(exit Path) {
	c.exit = &exit
	behind := halfUp(c.path.RoundTripTo(exit.Position) + exit.RoundTripTo(exit.Position))
	for i := range c.legs {
		c.legs[i].oneWay = behind + exit.oneWay(c.legs[i].to)
	}
}

func (c *Call) jitter() time.Duration {
	if c.exit == nil {
		return c.path.Jitter(c.rng)
	}
	return c.path.Jitter(c.rng) + c.exit.Jitter(c.rng) + c.exit.Jitter(c.rng)
}

// Move has a verifier reach another machine, at that position, on the same kind of link.
func (c *Call) Move(verifier int, position geo.Point) {
	path := c.path
	path.Position = position
	c.legs[verifier].oneWay = path.oneWay(c.legs[verifier].to)
}

// Run starts the prover and waits until it is done.
func (c *Call) Run(ctx context.Context, prover Prover) error {
	c.prover = prover
	if t := c.line.task; t != nil { // Only a pool's lines have tasks, and they have no other callers.
		if c.begin(); !c.over {
			c.ended = t.resume
			t.wait()
		}
		return nil
	}
	ended := make(chan struct{})
	c.ended = func() { close(ended) }
	c.line.do(c.begin)
	select {
	case <-ended:
		return nil
	case <-c.line.stopped:
		return errClosed
	case <-ctx.Done():
		_ = c.line.call(func() error { c.end(); return nil }) // a closed line has let go of the call too
		return ctx.Err()
	}
}

// Send takes a packet from the prover, from within one of its methods.
func (c *Call) Send(verifier int, packet []byte) { c.SendAfter(0, verifier, packet) }

// SendAfter is Send for a prover that first holds the packet back.
func (c *Call) SendAfter(wait time.Duration, verifier int, packet []byte) {
	if c.legs[verifier].to.Elsewhere {
		c.standIn(verifier, packet)
		return
	}
	if c.path.loses(c.rng) {
		return
	}
	due, tag := c.now+max(wait, 0)+c.legs[verifier].oneWay, verifier*stops+atVerifier
	if kind, _, _ := wire.Peek(packet); kind == wire.KindAnswer {
		c.line.hold(due, c, tag, packet)
	} else {
		c.line.holdRelaxed(due, c, tag, packet)
	}
}

func (c *Call) begin() {
	c.network.calls[c.challenge] = c
	c.began = Now()
	c.now = c.began
	c.openStreams()
	c.prover.Tick(c.now)
	c.settle()
}

func (c *Call) end() {
	if !c.over {
		c.over = true
		delete(c.network.calls, c.challenge)
		if c.closeStreams(); c.ended != nil {
			c.ended()
		}
	}
}

// settle follows every step of the prover. A tick that has become too early stays on the line, and does nothing.
func (c *Call) settle() {
	if c.prover.Done() {
		c.end()
	} else if deadline := c.prover.Deadline() + c.slip; deadline < c.timer {
		c.timer = deadline
		c.line.holdRelaxed(max(deadline, c.now), c, atTimer, nil)
	}
}

// arrive takes a packet from a verifier. All of a round trip's jitter falls on this way.
func (c *Call) arrive(kind wire.Kind, packet []byte, from netip.AddrPort, arrived Time) {
	for i := range c.legs {
		l := &c.legs[i]
		if l.to.UDP != from || l.to.cut.Load() {
			continue
		}
		l.noteArrival(kind, arrived)
		if c.path.loses(c.rng) {
			return
		}
		if c.proxy != nil {
			c.line.holdRelaxed(arrived+l.toProxy, c, i*stops+atProxy, packet)
		}
		// The time of arrival travels behind the packet, in the room that every receive buffer has left.
		stamped := binary.NativeEndian.AppendUint64(packet, uint64(arrived))
		c.line.holdRelaxed(arrived+l.oneWay+c.jitter(), c, i*stops+atProver, stamped)
	}
}

func (c *Call) deliver(tag int, data []byte, due Time) {
	if c.over {
		return
	}
	verifier := tag / stops
	l := &c.legs[verifier]
	switch stop := tag % stops; stop {
	case atVerifier, atVerifierFromProxy:
		if l.to.cut.Load() {
			return
		}
		if stop == atVerifier {
			now := Now()
			c.slip = max(c.slip, now-due)
			l.noteSent(data, due, now)
		}
		c.transmit(verifier, data)
	case atProxy:
		if reply := c.proxy(verifier, data); reply != nil {
			c.line.hold(due+l.toProxy, c, verifier*stops+atVerifierFromProxy, reply)
		}
	case atProver:
		packet, arrived := data[:len(data)-8], Time(binary.NativeEndian.Uint64(data[len(data)-8:]))
		l.noteDelivered(packet, arrived)
		c.now, c.imitating = max(c.now, due), l.to.Elsewhere
		c.prover.Receive(c.now, verifier, packet)
		c.settle()
	case atTimer:
		if due < c.timer {
			return
		}
		c.now, c.timer = max(c.now, due), never
		if c.prover.Deadline()+c.slip <= c.now {
			c.prover.Tick(c.now)
		}
		c.settle()
	}
}
