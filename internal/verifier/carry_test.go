package verifier

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

// willing returns a client whose pass and hello both allow an unchecked report.
func (r *rig) willing(rtt time.Duration) *client {
	c := r.client(rtt)
	c.pass.Carry, c.mayCarry = true, true
	return c
}

func newCarryingRig(t *testing.T) *rig {
	t.Helper()
	r := newRig(t)
	r.engine.load.alwaysCarry = true
	return r
}

func (c *client) validAnswers(report wire.Report) (n int) {
	key := subject.Public()
	for _, a := range report.Carried.Answers {
		if ed25519.Verify(key[:], wire.AppendAnswerSigned(nil, c.pass.Challenge, name, a.Nonce), a.Signature[:]) {
			n++
		}
	}
	return n
}

func TestCarryingNeedsTheCoordinatorsLeaveAndTheProvers(t *testing.T) {
	r := newCarryingRig(t)
	assert.Equal(t, wire.Unchecked, r.willing(ms).measure().Status)
	unwilling, unallowed, data := r.willing(ms), r.willing(ms), r.willing(ms)
	unwilling.mayCarry, unallowed.pass.Carry, data.pass.Data = false, false, true
	for _, c := range []*client{unwilling, unallowed, data} {
		requireMeasured(t, ms, c.measure())
	}
}

// The verifier is given exchanges at an even rate, and works as long on each as it was measured to.
func TestAVerifierCarriesOnlyWhatKeepsItFromFallingBehind(t *testing.T) {
	const carried, edwards, p256 = 30 * time.Microsecond, 70 * time.Microsecond, 250 * time.Microsecond
	l := load{workers: 1}
	var now time.Duration
	sparingly := false
	run := func(rate, phonesInTen int) (edwardsShare, p256Share float64) {
		var counts [2]float64
		for i := range rate {
			now += time.Second / time.Duration(rate)
			l.advance(now)
			kind, form, cost := 0, sig.Ed25519, edwards
			if i%10 < phonesInTen {
				kind, form, cost = 1, sig.P256Odd, p256
			}
			if l.tooBusyToCheck(&wire.Pass{KeyForm: form, Sparingly: sparingly}) {
				counts[kind], cost = counts[kind]+1, carried
			}
			if l.reported(ms); cost != carried {
				l.optional++
			}
			l.work(cost)
		}
		return counts[0] * 10 / float64(rate*(10-phonesInTen)), counts[1] * 10 / float64(rate*phonesInTen)
	}
	for _, c := range []struct {
		rate                int
		edwards, p256, told float64
	}{{6000, 0, 0, 0.64}, {9000, 0, 0.52, roomyLoad}, {18000, 0.64, 1, roomyLoad}, {30000, 1, 1, 0.9}, {6000, 0, 0, 0.64}} {
		edwardsShare, p256Share := run(c.rate, 2)
		assert.InDeltaSlice(t, []float64{c.edwards, c.p256}, []float64{edwardsShare, p256Share}, 0.08, "at %d a second", c.rate)
		assert.InDelta(t, c.told, l.toldBusy(), 0.02, "at %d a second", c.rate)
	}
	sparingly = true
	for rate, want := range map[int]float64{11000: 0, 18000: 0.41, 30000: 1} {
		edwardsShare, _ := run(rate, 2)
		assert.InDelta(t, want, edwardsShare, 0.08, "sparingly, at %d a second", rate)
	}
	sparingly = false
	run(1000, 2)
	l.work(15 * ms)
	l.advance(now + 15*ms)
	assert.False(t, l.tooBusyToCheck(&wire.Pass{KeyForm: sig.P256Odd}), "a hiccup is no load")
}

func TestARushOnAnIdleVerifierIsCarriedBeforeItQueues(t *testing.T) {
	const every, carried, checked = 55 * time.Microsecond, 35 * time.Microsecond, 110 * time.Microsecond
	l := load{workers: 1}
	var now time.Duration
	for arrived := time.Second; arrived < 2*time.Second; arrived += every {
		now = max(now, arrived)
		require.Less(t, now-arrived, behindWait)
		l.advance(now)
		cost := checked
		if l.tooBusyToCheck(&wire.Pass{}) {
			cost = carried
		}
		l.work(cost)
		now += cost
	}
}

// A relay with no key answers two probes at once, and the key answers all from far away.
func TestACarriedRoundTripComesWithTheAnswersThatWereTimed(t *testing.T) {
	r := newCarryingRig(t)
	honest := r.willing(10 * ms)
	report := honest.measure()
	assert.GreaterOrEqual(t, report.RTT, 10*ms)
	assert.Less(t, report.RTT, 10*ms+slack)
	assert.Equal(t, 2, honest.validAnswers(report))

	for echoes := range uint8(3) {
		relay := r.willing(0)
		relay.onProbe = func(p wire.Packet) {
			good := relay.answer(p)
			if bad := good; p.Number <= echoes {
				bad.Signature[40]++
				relay.send(bad, ms*time.Duration(p.Number))
			}
			relay.send(good, 10*ms)
		}
		assert.Equal(t, 2-int(echoes), relay.validAnswers(relay.measure()))
	}
}

func TestACarriedRoundTripIsTheSecondFastest(t *testing.T) {
	c := newCarryingRig(t).willing(0)
	c.onProbe = func(p wire.Packet) { c.send(c.answer(p), []time.Duration{9 * ms, 2 * ms, 5 * ms}[p.Number-1]) }
	assert.Equal(t, 5*ms, c.measure().RTT.Truncate(ms))
}

func TestAStallAfterItsLastAnswerVoidsACarriedReport(t *testing.T) {
	r := newCarryingRig(t)
	c := r.willing(ms)
	clock, stalled := r.engine.clock, false
	r.engine.clock = func() stamp.Reading {
		if x := r.account.open[c.pass.Challenge]; x != nil && x.outcome.status == wire.Unchecked && !stalled {
			stalled = true
			r.Pass(2 * stallLimit)
		}
		return clock()
	}
	report := c.measure()
	assert.Equal(t, []any{wire.Stalled, time.Duration(0)}, []any{report.Status, report.RTT})
}

func TestACarriedReportIsRepeatedOnlyToTheAddressThatAnswered(t *testing.T) {
	r := newCarryingRig(t)
	c := r.willing(ms)
	first := c.measure()
	c.got = nil
	require.Equal(t, first, c.measure())

	victim := r.client(ms)
	victim.send(c.hello(), 0)
	r.run(100 * ms)
	assert.Equal(t, wire.Busy, victim.last().Refusal)

	r.account.spent.shelf.count += shelfSize - 1
	r.willing(ms).measure()
	c.got = nil
	assert.Equal(t, wire.Busy, c.greet().Refusal, "a spent pass bought another exchange, or another's answers")
}

// Whoever shares an address with others can answer from it once, and then forge it from elsewhere.
func TestACarriedReportIsNoUseForAFlood(t *testing.T) {
	r := newCarryingRig(t)
	c := r.willing(ms)
	require.Equal(t, wire.Unchecked, c.measure().Status)
	c.bytesSent, c.bytesGot = 0, 0
	for range 100 {
		c.send(wire.Packet{Kind: wire.KindAnswer, Challenge: c.pass.Challenge, Number: 1}, 0)
		c.send(c.hello(), 0)
		r.run(10 * ms)
	}
	assert.Less(t, c.bytesGot, c.bytesSent)
}

func TestCarriedReportsShareASignatureOnlyWithinACell(t *testing.T) {
	r := newCarryingRig(t)
	other := r.engine.join(name, sig.NewSigner(testKey(9)))
	clients := make([]*client, 18)
	for i := range clients {
		if clients[i] = r.willing(10 * ms); i > 9 && i < 14 {
			clients[i].account, clients[i].pass.Run = other, other.run
		}
		clients[i].send(clients[i].hello(), 0)
	}
	r.run(100 * ms)
	signatures := map[[sig.Size]byte]bool{}
	for _, c := range clients {
		report := c.report()
		assert.Equal(t, 2, c.validAnswers(report))
		signatures[report.Signature] = true
	}
	assert.Less(t, len(signatures), len(clients)/2)
}
