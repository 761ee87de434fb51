package verifier

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

func TestAReportSaysWhoWasSeenWhere(t *testing.T) {
	r := newRig(t)
	c := r.client(10 * ms)
	report := c.measure()
	requireMeasured(t, 10*ms, report)
	assert.Equal(t, name, report.Verifier)
	assert.Equal(t, r.status().Run, report.Run)
	assert.Equal(t, c.addr.Addr(), report.Addr)
	assert.Len(t, c.got, wire.UsualProbes+1)
}

func TestOnePassBuysOneExchange(t *testing.T) {
	r := newRig(t)
	first := r.client(30 * ms)
	report := first.measure()

	nearer := r.client(ms)
	nearer.pass = first.pass
	for r.Now < api.ChallengeLife-time.Second {
		assert.Equal(t, report, nearer.measure())
	}
	r.run(time.Second)
	assert.Equal(t, wire.BadPass, nearer.greet().Refusal)
	assert.EqualValues(t, 1, r.status().Exchanges)
	assert.Zero(t, r.account.spent.len())
}

func TestAnAbandonedExchangeSpendsItsPassAndIsForgotten(t *testing.T) {
	for answers, want := range []wire.Status{wire.TooFewAnswers, wire.TooFewAnswers, wire.Measured} {
		r := newRig(t)
		c := r.client(10 * ms)
		honest := c.onProbe
		c.onProbe = func(probe wire.Packet) {
			if int(probe.Number) <= answers {
				honest(probe)
			}
		}
		c.greet()
		r.run(exchangeLife)
		assert.Empty(t, r.account.open)
		assert.Len(t, c.got, answers+1, "nothing is sent unasked")
		assert.Equal(t, want, c.measure().Status)

		r.run(api.ChallengeLife)
		r.status()
		assert.Zero(t, r.account.spent.len())
		assert.Empty(t, r.account.spent.index)
		assert.Zero(t, r.account.spent.outcomes.len())
	}
}

func TestBadPassesAreRefused(t *testing.T) {
	for name, spoil := range map[string]func(*client) wire.Packet{
		"earlier run":       func(c *client) wire.Packet { c.pass.Run++; return c.hello() },
		"expired":           func(c *client) wire.Packet { c.pass.Deadline = 0; return c.hello() },
		"another key":       func(c *client) wire.Packet { p := c.hello(); p.SubjectKey = stranger.Public(); return p },
		"another challenge": func(c *client) wire.Packet { p := c.hello(); p.Challenge[0]++; return p },
		"made priority":     func(c *client) wire.Packet { p := c.hello(); p.Pass[0] = 1; return p },
		"another verifier's": func(c *client) wire.Packet {
			p := c.hello()
			p.Pass = wire.NewPassIssuer(wire.PassKey{}).Issue(c.pass)
			return p
		},
	} {
		r := newRig(t)
		c := r.client(ms)
		c.send(spoil(c), 0)
		r.run(time.Second)
		assert.Equal(t, wire.BadPass, c.last().Refusal, name)
		assert.Zero(t, r.status().Exchanges, name)
	}
}

func TestSignaturesForAnythingElseAreNotAnswers(t *testing.T) {
	for about, signed := range map[string]func(wire.Packet) []byte{
		"another verifier":  func(p wire.Packet) []byte { return wire.AppendAnswerSigned(nil, p.Challenge, "slc-1", p.Nonce) },
		"another challenge": func(p wire.Packet) []byte { return wire.AppendAnswerSigned(nil, wire.ChallengeID{9}, name, p.Nonce) },
		"another nonce":     func(p wire.Packet) []byte { return wire.AppendAnswerSigned(nil, p.Challenge, name, wire.Nonce{}) },
	} {
		c := newRig(t).client(0)
		c.onProbe = func(p wire.Packet) {
			p.Kind, p.Signature = wire.KindAnswer, subject.Sign(signed(p))
			c.send(p, ms)
		}
		assert.Equal(t, wire.TooFewAnswers, c.measure().Status, about)
	}
}

func TestAKeyThatAnyoneCanSignForIsNeverMeasured(t *testing.T) {
	c := newRig(t).client(0)
	c.pass.SubjectKey = sig.PublicKey{1} // the identity, for which R = identity and s = 0 always holds
	c.onProbe = func(p wire.Packet) {
		p.Kind, p.Signature = wire.KindAnswer, [sig.Size]byte{1}
		c.send(p, ms)
	}
	assert.Equal(t, wire.TooFewAnswers, c.measure().Status)
}

func TestAnExchangeBelongsToOneAddress(t *testing.T) {
	r := newRig(t)
	c, other := r.client(0), r.client(0)
	c.onProbe = func(probe wire.Packet) {
		other.send(c.hello(), ms)
		other.send(c.answer(probe), ms)
		c.send(c.answer(probe), 30*ms)
	}
	requireMeasured(t, 30*ms, c.measure())
	assert.Empty(t, other.got)
}

func TestTwoConnectionsNeverShareAnExchange(t *testing.T) {
	r := newRig(t)
	c := r.client(0)
	hello := c.hello()
	for stream, replies := range []int{1, 0} {
		var out outbox
		r.engine.receive([]stamp.Datagram{{Path: stamp.Path{Remote: c.addr, Stream: uint64(stream + 1)}, Data: hello.Append(nil), At: r.Clock().After}}, &out)
		assert.Len(t, out.packets, replies)
	}
}

func TestALostReportIsSentAgainForTheLastAnswer(t *testing.T) {
	r := newRig(t)
	c := r.client(ms)
	report := c.measure()
	answer := c.answer(c.got[wire.UsualProbes-1])
	c.got = nil
	c.send(answer, 0)
	r.run(time.Second)
	assert.Equal(t, report, c.report())
}

func TestAForgedAddressIsSentNoMoreThanWasSentInItsName(t *testing.T) {
	r := newRig(t)
	measured, victim := r.client(ms), r.client(0)
	measured.measure()
	victim.ignoreProbes()
	for range 6 { // seconds: before and after the victim's exchange runs out
		for _, p := range []wire.Packet{
			victim.hello(), measured.hello(), measured.answer(measured.got[wire.UsualProbes-1]),
			{Kind: wire.KindAnswer, Challenge: victim.pass.Challenge, Number: 1},
		} {
			victim.bytesSent, victim.bytesGot = 0, 0
			victim.send(p, 0)
			r.run(time.Second / 4)
			require.LessOrEqual(t, victim.bytesGot, victim.bytesSent)
		}
	}
}

func TestJunkAndForgedPassesLeaveNothingBehind(t *testing.T) {
	r := newRig(t)
	random := rand.NewChaCha8([32]byte{})
	honest, flooder := r.client(10*ms), r.client(0)
	for i := range 20_000 {
		b := make([]byte, wire.MaxPacket)
		if i%2 == 0 {
			b = make([]byte, 2+random.Uint64()%(stamp.MaxDatagram-1))
		}
		_, _ = random.Read(b)
		b[0], b[1] = wire.Version, byte(random.Uint64()%6)
		flooder.sendBytes(b, time.Duration(i)*5*time.Microsecond)
	}
	requireMeasured(t, 10*ms, honest.measure())
	assert.NotEmpty(t, flooder.got)
	assert.Less(t, flooder.bytesGot, flooder.bytesSent)
	assert.Empty(t, r.account.open)
	assert.Equal(t, 1, r.account.spent.len())
}

func TestAFloodOfHellosCannotOpenMoreThanTheLimit(t *testing.T) {
	r := newRig(t)
	c := r.client(0)
	r.Sent = func(stamp.Datagram) {}
	for i := range maxOpen + 1000 {
		c.pass.Challenge[0], c.pass.Challenge[1], c.pass.Challenge[2] = byte(i), byte(i>>8), byte(i>>16)
		if c.send(c.hello(), 0); i%100 == 0 {
			r.run(ms)
		}
	}
	r.run(10 * ms)
	assert.Len(t, r.account.open, maxOpen)
	assert.EqualValues(t, 1000, r.status().Refused)
}

func TestStoppingFinishesWhatItBegan(t *testing.T) {
	r := newRig(t)
	begun := r.client(10 * ms)
	begun.send(begun.hello(), 0)
	r.run(ms)
	assert.Equal(t, 1, r.engine.stop(r.account))
	assert.True(t, r.status().Stopping)
	assert.Equal(t, wire.Busy, r.client(ms).greet().Refusal)
	requireMeasured(t, 10*ms, begun.report())
	assert.Zero(t, r.engine.stop(r.account))
}

// FuzzEngine sends two packets of the fuzzer's making from the address of an
// open exchange, and from another.
func FuzzEngine(f *testing.F) {
	for _, kind := range []wire.Kind{wire.KindHello, wire.KindProbe, wire.KindAnswer, wire.KindRefusal} {
		b := (&wire.Packet{Kind: kind, Number: 1}).Append(nil)
		f.Add(b, b)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		r := newRig(t)
		c, other := r.client(10*ms), r.client(0)
		for _, from := range []*client{c, other} {
			from.sendBytes(first, ms)
			from.sendBytes(second, 15*ms)
		}
		requireMeasured(t, 10*ms, c.measure())
		require.LessOrEqual(t, other.bytesGot, other.bytesSent)
	})
}
