package verifier

import (
	"crypto/ed25519"
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
	"regioncheck/internal/verifier/stamp/stamptest"
)

const (
	name = "den-1"
	ms   = time.Millisecond
	// slack is the microseconds that the simulated calls take.
	slack = 50 * time.Microsecond
)

func testKey(n byte) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(append(make([]byte, 31), n)) }

var subject, stranger = sig.NewSigner(testKey(1)), sig.NewSigner(testKey(2))

// rig is a verifier's engine and one worker on a simulated kernel.
type rig struct {
	*stamptest.Kernel
	tb      testing.TB
	engine  *engine
	account *account // of its first cell
	worker  worker
	tickAt  time.Duration
	turnAt  time.Duration // or 0 while the loop waits for a packet
	clients map[netip.AddrPort]*client
}

func newRig(tb testing.TB) *rig {
	tb.Helper()
	r := &rig{Kernel: stamptest.New(), tb: tb, tickAt: never, clients: map[netip.AddrPort]*client{}}
	r.engine = newEngine(1, 1, r.Clock, func(after time.Duration) { r.tickAt = r.Now + after })
	r.account = r.engine.join(name, sig.NewSigner(testKey(0)))
	r.worker = worker{engine: r.engine, socket: stamp.NewSocket(r.Kernel, r.Clock)}
	r.Sent = func(d stamp.Datagram) {
		if c := r.clients[d.Remote]; c != nil {
			c.receive(d.Data)
		}
	}
	return r
}

func (r *rig) status() beat.Status { return r.engine.status(r.account) }

// run serves for so much true time.
func (r *rig) run(d time.Duration) {
	for end := r.Now + d; r.Now < end; {
		if r.turnAt > 0 {
			r.Pass(max(0, min(end, r.tickAt, r.turnAt)-r.Now))
		}
		if r.turnAt > 0 && r.Now >= r.turnAt || r.turnAt == 0 && r.Await(min(end, r.tickAt)) {
			if r.turnAt = r.worker.turn(); r.turnAt > 0 {
				r.turnAt += r.Now
			}
		}
		if r.Now >= r.tickAt {
			r.tickAt = never
			r.engine.tick()
		}
	}
}

// client is a prover at one address. It has the verifier's packets as they
// leave, and its own arrive a whole round trip later.
type client struct {
	rig      *rig
	account  *account
	addr     netip.AddrPort
	signer   *sig.Signer
	pass     wire.Pass
	mayCarry bool
	// onProbe replies to a probe. It starts as an honest answer after rtt.
	onProbe func(probe wire.Packet)
	// coldStart delays the first answer, so that all three probes are needed.
	coldStart time.Duration
	// misses, if set, says which packets it does not act on or record.
	misses func(wire.Packet) bool

	got                 []wire.Packet
	bytesSent, bytesGot int
}

func (r *rig) client(rtt time.Duration) *client { return r.clientOf(r.account, rtt) }

func (r *rig) clientOf(a *account, rtt time.Duration) *client {
	n := uint32(len(r.clients))
	c := &client{
		rig: r, account: a, signer: subject, coldStart: ms,
		addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)}), 4000),
		pass: wire.Pass{SubjectKey: subject.Public(), Run: a.run, Deadline: r.engine.now + api.ChallengeLife},
	}
	binary.BigEndian.PutUint32(c.pass.Challenge[20:], n)
	c.onProbe = func(probe wire.Packet) {
		if probe.Number == 1 {
			c.send(c.answer(probe), rtt+c.coldStart)
		} else {
			c.send(c.answer(probe), rtt)
		}
	}
	r.clients[c.addr] = c
	return c
}

func (c *client) hello() wire.Packet {
	return wire.Packet{Kind: wire.KindHello, Challenge: c.pass.Challenge, SubjectKey: c.pass.SubjectKey, Pass: c.account.passes.Issue(c.pass), MayCarry: c.mayCarry}
}

func (c *client) answer(probe wire.Packet) wire.Packet {
	probe.Kind, probe.Signature = wire.KindAnswer, c.signer.Sign(wire.AppendAnswerSigned(nil, probe.Challenge, name, probe.Nonce))
	return probe
}

func (c *client) send(p wire.Packet, delay time.Duration) { c.sendBytes(p.Append(nil), delay) }

func (c *client) sendBytes(b []byte, delay time.Duration) {
	c.bytesSent += len(b)
	c.rig.Deliver(stamp.Datagram{Path: stamp.Path{Remote: c.addr}, Data: b}, delay)
}

func (c *client) receive(b []byte) {
	p, err := wire.ParsePacket(b)
	require.NoError(c.rig.tb, err)
	if c.misses != nil && c.misses(p) {
		return
	}
	c.got, c.bytesGot = append(c.got, p), c.bytesGot+len(b)
	if p.Kind == wire.KindProbe {
		c.onProbe(p)
	}
}

func (c *client) ignoreProbes() { c.onProbe = func(wire.Packet) {} }

// greet says hello, runs the verifier for a second, and returns its last reply.
func (c *client) greet() wire.Packet {
	c.send(c.hello(), 0)
	c.rig.run(time.Second)
	return c.last()
}

func (c *client) last() wire.Packet {
	require.NotEmpty(c.rig.tb, c.got)
	return c.got[len(c.got)-1]
}

// measure runs an exchange and returns its report.
func (c *client) measure() wire.Report {
	c.greet()
	return c.report()
}

// report returns the last reply, which must be a report with a good signature.
func (c *client) report() wire.Report {
	tb, last := c.rig.tb, c.last()
	require.Equal(tb, wire.KindReport, last.Kind)
	report, err := wire.ParseReport(last.Report)
	require.NoError(tb, err)
	key := c.account.signer.Public()
	require.True(tb, ed25519.Verify(key[:], report.AppendSigned(nil, c.pass.Challenge, c.pass.SubjectKey), report.Signature[:]))
	return report
}

func requireMeasured(tb testing.TB, want time.Duration, report wire.Report) {
	tb.Helper()
	require.Equal(tb, wire.Measured, report.Status)
	require.GreaterOrEqual(tb, report.RTT, want)
	require.Less(tb, report.RTT, want+slack)
}
