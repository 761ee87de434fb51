package verifier

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

// offered is what became of the hellos in the last second of a run.
type offered struct {
	ordinary, priority, refused, priorityRefused, void int
	busy                                               float64
}

// capacity is how many exchanges a second the simulated verifier can serve.
const capacity = 2000

// newCostlyRig has costs in the proportions of a real verifier's, where a refusal is about a fifteenth of an exchange.
func newCostlyRig(t *testing.T) *rig {
	t.Helper()
	const cost = time.Second / capacity
	r := newRig(t)
	r.SendTime = cost / 15
	sent := r.Sent
	r.Sent = func(d stamp.Datagram) {
		if sent(d); wire.Kind(d.Data[1]) == wire.KindReport {
			r.Pass(cost - (wire.UsualProbes+1)*r.SendTime)
		}
	}
	return r
}

// skipSigning leaves the client's answers unsigned, which costs the simulated verifier the same.
func (c *client) skipSigning(rtt time.Duration) {
	c.pass.SubjectKey = [32]byte{1}
	c.onProbe = func(p wire.Packet) { p.Kind = wire.KindAnswer; c.send(p, rtt+time.Duration(p.Number)*ms/10) }
}

// offer sends Poisson hellos for three seconds, one in fifty with priority.
// The verifier loses its core for each of the hiccups, in the middle of a turn.
func offer(t *testing.T, rate float64, rtt time.Duration, hiccups ...time.Duration) offered {
	t.Helper()
	return offerTo(t, newCostlyRig(t), rate, rtt, hiccups...)
}

func offerTo(t *testing.T, r *rig, rate float64, rtt time.Duration, hiccups ...time.Duration) (o offered) {
	t.Helper()
	sent := r.Sent
	r.Sent = func(d stamp.Datagram) {
		sent(d)
		if len(hiccups) > 0 && r.Now > 3*time.Second-time.Duration(len(hiccups))*300*ms {
			r.Pass(hiccups[0])
			hiccups = hiccups[1:]
		}
	}
	random := rand.New(rand.NewPCG(1, 1))
	var counted []*client
	ahead := 10*ms + slices.Max(append(hiccups, 0)) // keeps few in flight
	for at := time.Duration(0); at < 3*time.Second; at += time.Duration(random.ExpFloat64() / rate * 1e9) {
		r.run(at - ahead - r.Now)
		c := r.client(0)
		c.skipSigning(rtt)
		c.pass.Priority = len(r.clients)%50 == 0
		c.send(c.hello(), at-r.Now)
		if at > 2*time.Second {
			counted = append(counted, c)
		}
	}
	o.busy = r.status().Busy
	r.run(time.Second)
	for _, c := range counted {
		switch last := c.last(); {
		case last.Kind == wire.KindRefusal && c.pass.Priority:
			o.priorityRefused++
		case last.Kind == wire.KindRefusal:
			o.refused++
		case wire.Status(last.Report[1]) != wire.TooFewAnswers:
			o.void++
		case c.pass.Priority:
			o.priority++
		default:
			o.ordinary++
		}
	}
	r.client(ms).measure()
	assert.Zero(t, r.status().StalledUntil)
	return o
}

func TestOverloadKeepsGoodputAndPriority(t *testing.T) {
	for _, rtt := range []time.Duration{ms, 10 * ms, 40 * ms} {
		t.Run(fmt.Sprint(rtt), func(t *testing.T) {
			t.Parallel()
			o := offer(t, 3*capacity, rtt)
			t.Logf("%+v", o)
			assert.Zero(t, o.void)
			assert.Zero(t, o.priorityRefused)
			assert.NotZero(t, o.priority)
			// The refusals alone take a seventh of its time.
			assert.Greater(t, o.ordinary+o.priority, capacity*8/10)
			assert.Greater(t, o.busy, saturated)
		})
	}
}

func TestBelowCapacityNobodyIsRefusedAndBeatsShowTheHeadroom(t *testing.T) {
	for _, share := range []float64{0.3, 0.8} {
		r := offer(t, share*capacity, 10*ms)
		assert.InEpsilon(t, share*capacity, r.ordinary+r.priority, 0.1)
		assert.Zero(t, r.refused)
		assert.InDelta(t, share, r.busy, 0.15)
	}
}

func TestTheBacklogOfAHiccupIsServed(t *testing.T) {
	for _, share := range []float64{0.5, 0.6} {
		assert.Zero(t, offer(t, share*capacity, 10*ms, 30*ms, 40*ms, 35*ms).refused, share)
	}
}

func TestLastingWaitsForACoreAreToldAsLoad(t *testing.T) {
	r := newRig(t)
	busyAfter := func(waits int) float64 {
		for range waits {
			c := r.client(ms)
			c.send(c.hello(), 0)
			r.Pass(30 * ms)
			r.run(ms / 2)
		}
		return r.status().Busy
	}
	assert.Less(t, busyAfter(1), 0.1)
	assert.Greater(t, busyAfter(30), saturated)
	r.run(time.Second)
	assert.Less(t, r.status().Busy, 0.1)
}

func TestTurnsAreFurtherApartWhereCoresAreShort(t *testing.T) {
	e := newRig(t).engine
	e.load.packetRate = 2000
	assert.Equal(t, freePeriod, e.load.period())
	for range 100 {
		e.starved(2 * ms)
	}
	assert.Equal(t, longestPeriod, e.load.period())
}

func TestAPauseIsNotToldAsOverload(t *testing.T) {
	r := newRig(t)
	r.client(ms).measure()
	first, waiting := r.client(ms), r.client(ms)
	first.send(first.hello(), 0)
	waiting.send(waiting.hello(), time.Second)
	sent := r.Sent
	r.Sent = func(stamp.Datagram) { // frozen in the middle of a turn
		r.Sent = sent
		r.Pass(3 * time.Second)
	}
	r.run(3*time.Second + 2*step)

	assert.Equal(t, wire.Busy, waiting.last().Refusal)
	status := r.status()
	assert.NotZero(t, status.StalledUntil)
	assert.Zero(t, status.Refused)
	assert.Less(t, status.Busy, 0.45)
}

// At 85% of the capacity, such a backlog takes a fifth of a second to pass.
func TestABacklogThatIsPassingCostsNoRefusal(t *testing.T) {
	assert.Zero(t, offer(t, 0.85*capacity, 10*ms, 35*ms, 0, 0).refused)
}

func TestAVerifierThatIsBehindMakesNoThirdProbeForACheckThatMayBeCarried(t *testing.T) {
	for _, c := range []struct {
		carry       bool
		busy        float64
		waited      time.Duration
		packetsSent int
	}{{true, 1, 2 * hurryWait, 3}, {false, 1, 2 * hurryWait, 4}, {true, 0.6, 2 * hurryWait, 4}, {true, 1, 0, 4}} {
		r := newRig(t)
		prover := r.client(ms)
		prover.pass.Carry = c.carry
		prover.send(prover.hello(), 0)
		for range 100 {
			r.Pass(c.waited)
			r.engine.load.cores, r.engine.load.stepped = c.busy, never/2
			r.run(ms / 2)
		}
		r.run(100 * ms)
		assert.Equal(t, c.packetsSent, len(prover.got), "%+v", c)
		assert.Equal(t, wire.Measured, prover.report().Status)
		assert.GreaterOrEqual(t, prover.report().RTT, ms)
	}
}

func TestABrowserKeepsItsThirdProbeFromAVerifierThatIsBehind(t *testing.T) {
	r := newRig(t)
	c := r.willing(ms)
	reply := c.hello()
	for number := range uint8(wire.UsualProbes) {
		var out outbox
		in := stamp.Datagram{Path: stamp.Path{Remote: c.addr, Stream: 1}, Data: reply.Append(nil), At: r.Now + ms<<number}
		r.Pass(4 * hurryWait)
		r.engine.load.cores, r.engine.load.stepped = 1, never/2
		r.engine.receive([]stamp.Datagram{in}, &out)
		require.Len(t, out.packets, 1)
		probe, _ := wire.ParsePacket(out.packets[0].Data)
		require.Equal(t, number+1, probe.Number)
		reply = c.answer(probe)
	}
}
