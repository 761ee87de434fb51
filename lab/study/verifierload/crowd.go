package verifierload

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
	"regioncheck/lab/load/keys"
)

const (
	// A prover holds each probe for linkDelay. The share unsteady holds its second for wobble more, and so gets a third.
	linkDelay, wobble, unsteady = time.Millisecond, 500 * time.Microsecond, 0.8
	// step is how often a crowd looks for work. It never waits on its socket, or the verifier would pay for waking it.
	step = 100 * time.Microsecond
	// burst is the most exchanges that a crowd begins in one step, without a rate.
	burst = 16
	// patience is when an exchange is lost. Nothing is sent twice.
	patience = time.Second
	// holdersOfEachKind is more keys than a verifier has in one batch, where equal ones might share work.
	holdersOfEachKind = 4096
)

// A holder is a prover's key.
type holder struct {
	keys.Signer
	key sig.SubjectKey
}

type holders struct{ edwards, phones []holder }

func newHolders() *holders {
	h := new(holders)
	for i := range holdersOfEachKind {
		edwards, phone := keys.Ed25519(fmt.Sprint(i)), keys.P256(fmt.Sprint(i))
		h.edwards = append(h.edwards, holder{edwards.Signer(), edwards.Subject()})
		h.phones = append(h.phones, holder{phone.Signer(), phone.Subject()})
	}
	return h
}

// A visit is one exchange. Its times are on its crowd's clock.
type visit struct {
	id            wire.ChallengeID
	holder        *holder
	unsteady, bad bool
	began, took   time.Duration
	// held has the time from each probe's arrival to its answer's departure, by the kernel's stamps. The verifier's
	// round trip contains it.
	held []time.Duration
	// report is nil if it was refused or lost.
	report []byte
	lost   bool
}

// A heldAnswer is waiting out the link's delay.
type heldAnswer struct {
	visit  *visit
	packet []byte
	probed time.Duration
}

// A crowd is the provers of one thread and one socket. The goroutine of play owns it.
type crowd struct {
	*options
	verifier target
	holders  *holders
	socket   *stamp.Socket
	// from and to bound the time in which exchanges count, on the socket's clock.
	from, to time.Duration

	nextArrival, nextSweep time.Duration
	visits                 map[wire.ChallengeID]*visit
	steady, wobbling       []heldAnswer // each in the order that they are due
	ended                  []*visit
}

func newCrowd(o *options, verifier target, h *holders, from, to time.Time) (*crowd, error) {
	port, err := stamp.Listen("127.0.0.1:0", 1, 0, stamp.Host{Vouched: true}) // Only loopback reaches it, and its stamps prove nothing to anyone.
	if err != nil {
		return nil, err
	}
	c := &crowd{options: o, verifier: verifier, holders: h, socket: stamp.NewSocket(port.Devices[0], stamp.SystemClock()), visits: map[wire.ChallengeID]*visit{}}
	now := c.socket.Now()
	c.from, c.to, c.nextArrival = now+time.Until(from), now+time.Until(to), now
	return c, nil
}

func (c *crowd) play(ctx context.Context) {
	defer func() { _ = c.socket.Close() }()
	for ctx.Err() == nil && c.socket.Wait(step) == nil {
		now := c.socket.Now()
		for in := c.socket.Read(); len(in) > 0; in = c.socket.Read() {
			for i := range in {
				c.receive(&in[i], now)
			}
		}
		c.sendAnswers(now)
		c.begin(now)
		c.giveUp(now)
	}
}

// arrives reports whether one more exchange is due, after so many in this step.
func (c *crowd) arrives(now time.Duration, begun int) bool {
	if c.rate == 0 {
		return len(c.visits) < c.open/c.crowds && begun < burst
	}
	if c.nextArrival > now {
		return false
	}
	c.nextArrival += time.Duration(rand.ExpFloat64() * float64(c.crowds) / c.rate * float64(time.Second))
	return true
}

// begin sends the hellos that are due. While the verifier is down they are lost.
func (c *crowd) begin(now time.Duration) {
	var hellos []stamp.Datagram
	lease, up := c.verifier.Lease()
	for begun := 0; c.arrives(now, begun); begun++ {
		v := &visit{holder: &c.holders.edwards[rand.N(holdersOfEachKind)], unsteady: rand.Float64() < unsteady, bad: rand.Float64() < c.bad, began: now}
		if rand.Float64() < c.p256 {
			v.holder = &c.holders.phones[rand.N(holdersOfEachKind)]
		}
		binary.BigEndian.PutUint64(v.id[:], uint64(time.Now().UnixMilli())<<16|rand.Uint64N(1<<16))
		binary.BigEndian.PutUint64(v.id[8:], rand.Uint64())
		binary.BigEndian.PutUint64(v.id[16:], rand.Uint64())
		c.visits[v.id] = v
		if !up {
			continue
		}
		lease.KeyForm, lease.Carry = v.holder.key.Form, c.carry
		priority := c.rate == 0 // A closed loop would otherwise spin on refusals.
		pass := lease.Pass(v.id, v.holder.key.Bytes, priority, 0, api.ChallengeLife)
		hello := wire.Packet{Kind: wire.KindHello, Challenge: v.id, SubjectKey: v.holder.key.Bytes, Pass: pass, MayCarry: true}
		hellos = append(hellos, stamp.Datagram{Path: stamp.Path{Remote: c.verifier.addr}, Data: hello.Append(make([]byte, 0, wire.MaxPacket))})
	}
	c.socket.Write(hellos)
}

func (c *crowd) receive(d *stamp.Datagram, now time.Duration) {
	p, err := wire.ParsePacket(d.Data)
	v := c.visits[p.Challenge]
	switch {
	case err != nil || v == nil:
	case p.Kind == wire.KindProbe:
		c.answer(v, &p, d.At)
	default:
		v.report = slices.Clone(p.Report)
		c.end(v, now)
	}
}

func (c *crowd) answer(v *visit, probe *wire.Packet, arrived time.Duration) {
	message := wire.AppendAnswerSigned(make([]byte, 0, 128), v.id, name, probe.Nonce)
	if v.bad {
		message[0]++
	}
	answer := wire.Packet{Kind: wire.KindAnswer, Challenge: v.id, Number: probe.Number, Nonce: probe.Nonce, Signature: v.holder.Sign(message), Stop: !v.unsteady}
	held := heldAnswer{visit: v, packet: answer.Append(message[:0]), probed: arrived}
	if v.unsteady && probe.Number == 2 {
		c.wobbling = append(c.wobbling, held)
	} else {
		c.steady = append(c.steady, held)
	}
}

func (c *crowd) sendAnswers(now time.Duration) {
	due := slices.Concat(takeProbedBy(&c.steady, now-linkDelay), takeProbedBy(&c.wobbling, now-linkDelay-wobble))
	out := make([]stamp.Datagram, len(due))
	for i, held := range due {
		out[i] = stamp.Datagram{Path: stamp.Path{Remote: c.verifier.addr}, Data: held.packet, Timed: true}
	}
	c.socket.Write(out)
	for i, held := range due {
		held.visit.held = append(held.visit.held, out[i].At-held.probed)
	}
}

func takeProbedBy(line *[]heldAnswer, by time.Duration) (due []heldAnswer) {
	n := 0
	for n < len(*line) && (*line)[n].probed <= by {
		n++
	}
	due, *line = (*line)[:n], (*line)[n:]
	return due
}

func (c *crowd) giveUp(now time.Duration) {
	if now < c.nextSweep {
		return
	}
	c.nextSweep = now + patience/4
	for _, v := range c.visits {
		if now-v.began > patience {
			v.lost = true
			c.end(v, now)
		}
	}
}

func (c *crowd) end(v *visit, now time.Duration) {
	delete(c.visits, v.id)
	v.took = now - v.began
	if c.from <= now && now < c.to {
		c.ended = append(c.ended, v)
	}
}
