package verifier

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
	"regioncheck/prover"
)

// crowd is many provers behind one socket. It stamps its own packets, so it
// knows how long it held each probe, and the rest of a round trip is what the
// verifier added.
type crowd struct {
	tally
	tb       testing.TB
	verifier childState
	issuer   *wire.PassIssuer
	socket   *stamp.Socket
	random   *rand.Rand
	signers  [64]*sig.Signer

	visitors  map[wire.ChallengeID]*visitor
	link, out []stamp.Datagram
}

type tally struct {
	added, took                   []time.Duration // of each measured exchange
	void                          int
	priorityAsked, priorityServed int
}

type visitor struct {
	*prover.Session
	began    time.Duration
	priority bool
	arrived  [wire.MaxProbes]time.Duration
	held     []time.Duration
}

func newCrowd(tb testing.TB, seed uint64, verifier childState) *crowd {
	tb.Helper()
	port, err := stamp.Listen("127.0.0.1:0", 1, 0, stamp.Host{})
	require.NoError(tb, err)
	tb.Cleanup(func() { port.Close() })
	c := &crowd{
		tb: tb, verifier: verifier, issuer: wire.NewPassIssuer(verifier.Status.PassKey),
		socket: stamp.NewSocket(port.Devices[0], stamp.SystemClock()),
		random: rand.New(rand.NewPCG(seed, 1)), visitors: map[wire.ChallengeID]*visitor{},
	}
	for i := range c.signers {
		c.signers[i] = sig.NewSigner(testKey(byte(i)))
	}
	return c
}

func (c *crowd) run(rate float64) {
	const end = benchWarm + benchSpan
	for next := c.socket.Now(); next < end || len(c.visitors) > 0; {
		_ = c.socket.Wait(100 * time.Microsecond)
		now := c.socket.Now()
		for ; next < min(now, end); next += time.Duration(c.random.ExpFloat64() / rate * 1e9) {
			c.arrive(now)
		}
		c.receive(now)
		for id, w := range c.visitors {
			if w.Tick(now); w.Done() {
				c.count(w, now)
				delete(c.visitors, id)
			}
		}
		c.flush()
	}
}

func (c *crowd) arrive(now time.Duration) {
	signer, status := c.signers[c.random.IntN(len(c.signers))], c.verifier.Status
	pass := wire.Pass{SubjectKey: signer.Public(), Run: status.Run, Deadline: status.Clock + now + api.ChallengeLife, Priority: c.random.IntN(50) == 0}
	binary.BigEndian.PutUint64(pass.Challenge[16:], c.random.Uint64())
	session, err := prover.NewSession(&api.Challenge{
		ID: pass.Challenge.String(), SubjectKey: pass.SubjectKey.String(),
		Verifiers: []api.Target{{ID: name, Pass: c.issuer.Issue(pass), ExpectMicros: benchDelay.Microseconds(), BoundMicros: 25_000}},
	}, signer, func(_ int, packet []byte) {
		c.out = append(c.out, stamp.Datagram{
			Path: stamp.Path{Remote: c.verifier.Addr}, Data: slices.Clone(packet), Timed: wire.Kind(packet[1]) == wire.KindAnswer,
		})
	})
	require.NoError(c.tb, err)
	c.visitors[pass.Challenge] = &visitor{Session: session, began: now, priority: pass.Priority}
}

func (c *crowd) receive(now time.Duration) {
	for in := c.socket.Read(); len(in) > 0; in = c.socket.Read() {
		for _, d := range in {
			c.link = append(c.link, stamp.Datagram{Data: slices.Clone(d.Data), At: d.At})
		}
	}
	for ; len(c.link) > 0 && c.link[0].At+benchDelay <= now; c.link = c.link[1:] {
		p, _ := wire.ParsePacket(c.link[0].Data)
		if w := c.visitors[p.Challenge]; w != nil {
			if p.Kind == wire.KindProbe && w.arrived[p.Number-1] == 0 {
				w.arrived[p.Number-1] = c.link[0].At
			}
			w.Receive(now, 0, c.link[0].Data)
		}
	}
}

func (c *crowd) flush() {
	c.socket.Write(c.out)
	for _, d := range c.out {
		p, _ := wire.ParsePacket(d.Data)
		if w := c.visitors[p.Challenge]; d.Timed && w != nil && len(w.held) < int(p.Number) {
			w.held = append(w.held, d.At-w.arrived[p.Number-1])
		}
	}
	c.out = c.out[:0]
}

func (t *tally) count(w *visitor, now time.Duration) {
	if w.began < benchWarm {
		return
	}
	if w.priority {
		t.priorityAsked++
	}
	if len(w.Reports()) == 0 {
		return
	}
	report, _ := wire.ParseReport(w.Reports()[0])
	if report.Status != wire.Measured {
		t.void++
		return
	}
	if w.priority {
		t.priorityServed++
	}
	slices.Sort(w.held)
	t.added, t.took = append(t.added, report.RTT-w.held[1]), append(t.took, now-w.began)
}
