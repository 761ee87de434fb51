package verifier

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

func TestTheBoundIsTheSecondFastestValidAnswer(t *testing.T) {
	const bad = -1 // marks an answer signed by the wrong key
	for _, c := range []struct {
		trips [wire.UsualProbes]time.Duration
		want  time.Duration
	}{
		{[...]time.Duration{10 * ms, 20 * ms, 30 * ms}, 20 * ms},
		{[...]time.Duration{30 * ms, 10 * ms, 20 * ms}, 20 * ms},
		{[...]time.Duration{20 * ms, 30 * ms, 10 * ms}, 20 * ms},
		{[...]time.Duration{10 * ms, 10 * ms, 5 * ms}, 10 * ms},
		{[...]time.Duration{10 * ms, bad * 10 * ms, 10 * ms}, 0},
		{[...]time.Duration{bad * 10 * ms, 20 * ms, 30 * ms}, 30 * ms},
		{[...]time.Duration{10 * ms, bad * 20 * ms, 30 * ms}, 30 * ms},
		{[...]time.Duration{10 * ms, 20 * ms, bad * 30 * ms}, 20 * ms},
		{[...]time.Duration{bad * 10 * ms, bad * 20 * ms, 30 * ms}, 0},
		{[...]time.Duration{bad * 10 * ms, 20 * ms, bad * 30 * ms}, 0},
		{[...]time.Duration{10 * ms, bad * 20 * ms, bad * 30 * ms}, 0},
		{[...]time.Duration{bad * 10 * ms, bad * 20 * ms, bad * 30 * ms}, 0},
	} {
		t.Run(fmt.Sprint(c.trips), func(t *testing.T) {
			p := newRig(t).client(0)
			p.onProbe = func(probe wire.Packet) {
				trip := c.trips[probe.Number-1]
				if p.signer = subject; trip < 0 {
					p.signer = stranger
				}
				p.send(p.answer(probe), trip.Abs())
			}
			if report := p.measure(); c.want > 0 {
				requireMeasured(t, c.want, report)
			} else {
				assert.Equal(t, wire.TooFewAnswers, report.Status)
				assert.Zero(t, report.RTT)
			}
		})
	}
}

func TestTwoTripsThatAgreeSpareTheThirdProbe(t *testing.T) {
	for apart, probes := range map[time.Duration]int{agreement / 2: 2, 2 * agreement: 3} {
		c := newRig(t).client(10 * ms)
		c.coldStart = apart
		report := c.measure()
		assert.Len(t, c.got, probes+1)
		if requireMeasured(t, 10*ms, report); probes == 2 {
			assert.GreaterOrEqual(t, report.RTT, 10*ms+apart, "the slower of the two")
		}
	}
}

// Each fault strikes in turn between every two steps of an exchange, and so on
// both sides of every queue.
func TestNoFaultAtAnyInstantShortensAReport(t *testing.T) {
	const rtt = 20 * ms
	for name, c := range map[string]struct {
		fault func(*rig)
		voids wire.Status // if it strikes between the first probe and the last
	}{
		"stall of 15 ms":           {fault: func(r *rig) { r.Pass(15 * ms) }},
		"stall of 200 ms":          {func(r *rig) { r.Pass(200 * ms) }, wire.Stalled},
		"wall clock steps on":      {fault: func(r *rig) { r.Step(10 * ms) }},
		"wall clock steps back":    {fault: func(r *rig) { r.Step(-10 * ms) }},
		"wall clock leaps on":      {func(r *rig) { r.Step(time.Second) }, wire.ClockJumped},
		"wall clock leaps back":    {func(r *rig) { r.Step(-time.Second) }, wire.ClockJumped},
		"wall clock slews up":      {func(r *rig) { r.Slew = 0.08 }, wire.Measured},
		"wall clock slews down":    {func(r *rig) { r.Slew = -0.08 }, wire.Measured},
		"clocks stand for 15 ms":   {func(r *rig) { r.Freeze(15 * ms) }, wire.Measured},
		"clocks stand for 300 ms":  {func(r *rig) { r.Freeze(300 * ms) }, wire.Measured},
		"clocks stand, then catch": {func(r *rig) { r.Freeze(300 * ms); r.Step(300 * ms) }, wire.ClockJumped},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for try, struck := 0, true; struck || try%2 == 1; try++ {
				r, instant := newRig(t), try/2
				p, steps, probesBefore := r.client(rtt), 0, 0
				p.coldStart *= time.Duration(1 - try%2) // with three probes, and with two
				r.Between = func() {
					if steps++; steps == instant+1 {
						probesBefore = len(p.got)
						c.fault(r)
					}
				}
				last := p.greet()
				if struck = steps > instant || try%2 == 1 && struck; last.Kind == wire.KindRefusal {
					require.Len(t, p.got, 1, "only a hello that has waited is refused")
					continue
				}
				report := p.report()
				if report.Status == wire.Measured {
					require.GreaterOrEqual(t, report.RTT, rtt, "at instant %d", instant)
				}
				if c.voids != 0 && probesBefore > 0 && probesBefore < wire.UsualProbes-try%2 {
					require.Equal(t, c.voids, report.Status, "at instant %d", instant)
				}
			}
		})
	}
}

func TestASlowCounterShortensNoTripWhileTheWallClockIsTrue(t *testing.T) {
	const trip = 40 * ms
	for _, rate := range []float64{0.99, 0.93} {
		r := newRig(t)
		slow := func() stamp.Reading {
			reading := r.Clock()
			reading.Before = time.Duration(rate * float64(reading.Before))
			reading.After = time.Duration(rate * float64(reading.After))
			return reading
		}
		r.engine.clock, r.engine.watch.last = slow, slow()
		r.worker.socket = stamp.NewSocket(r.Kernel, slow)
		report := r.client(trip).measure()
		require.Equal(t, wire.Measured, report.Status)
		assert.GreaterOrEqual(t, report.RTT, trip)
		assert.Less(t, report.RTT, trip+trip/100)
	}
}

// measureAcrossPauses has both clocks stand still for 15 ms in every probe of a trip, beside a counter of 3 cycles a nanosecond.
func measureAcrossPauses(t *testing.T, trip time.Duration, counterStops bool) wire.Report {
	t.Helper()
	r := newRig(t)
	r.engine.clock = func() stamp.Reading {
		reading := r.Clock()
		reading.Cycles = 3 * uint64(r.Now)
		if counterStops {
			reading.Cycles = 3 * uint64(reading.After)
		}
		return reading
	}
	for range 10 {
		r.Pass(300 * ms)
		r.status()
	}
	requireMeasured(t, trip, r.client(trip).measure())

	c, due := r.client(trip), false
	answer := c.onProbe
	c.onProbe = func(probe wire.Packet) {
		answer(probe)
		due = true
	}
	c.send(c.hello(), 0)
	for range 200 {
		if r.run(ms); due {
			due = false
			r.Freeze(15 * ms)
		}
	}
	return c.report()
}

func TestClocksThatStandStillShortenNoTripWhileTheCycleCounterRuns(t *testing.T) {
	report := measureAcrossPauses(t, 37*ms, false)
	require.Equal(t, wire.Measured, report.Status)
	assert.InDelta(t, 37*ms, report.RTT, float64(50*time.Microsecond))
}

func TestStampsKeepQueuesOutOfEveryReport(t *testing.T) {
	r := newRig(t)
	r.SendTime = 100 * time.Microsecond
	var clients []*client
	for i := range 200 {
		c := r.client(5*ms + time.Duration(i)*time.Microsecond)
		c.send(c.hello(), 0)
		clients = append(clients, c)
	}
	r.run(time.Second)
	for i, c := range clients {
		requireMeasured(t, 5*ms+time.Duration(i)*time.Microsecond, c.report())
	}
}

func TestWithoutStampsTheClockIsReadBeforeTheWriteAndAfterTheRead(t *testing.T) {
	r := newRig(t)
	r.NoReceiveStamps, r.Stamped = true, func(stamp.Datagram) []stamp.Datagram { return nil }
	sent := r.Sent
	r.Sent = func(d stamp.Datagram) { sent(d); r.Pass(15 * ms) } // a stall after every send
	requireMeasured(t, 20*ms, r.client(20*ms).measure())
}

func TestAStallVoidsOpenExchangesAndIsInTheNextBeat(t *testing.T) {
	r := newRig(t)
	near, far := r.client(10*ms), r.client(300*ms) // no packet of far's waits during the stall
	near.send(near.hello(), 0)
	far.send(far.hello(), 0)
	r.run(15 * ms)
	issued := r.status()
	assert.Zero(t, issued.StalledUntil)

	r.Pass(80 * ms)
	assert.Greater(t, r.status().StalledUntil, issued.Clock)
	r.run(time.Second)
	for _, c := range []*client{near, far} {
		assert.Equal(t, wire.Stalled, c.report().Status)
		assert.Zero(t, c.report().RTT)
	}
	requireMeasured(t, 10*ms, r.client(10*ms).measure())
}

func TestAPauseWhileAnswersAreCheckedVoidsTheReport(t *testing.T) {
	r := newRig(t)
	c := r.client(10 * ms)
	r.Between = func() {
		if len(r.worker.out.ended) > 0 {
			r.Between = nil
			r.Pass(120 * ms)
		}
	}
	report := c.measure()
	assert.Equal(t, wire.Stalled, report.Status)
	assert.Zero(t, report.RTT)
	assert.Equal(t, report, c.measure(), "a repeated hello gets the same")
}

func TestAPauseAsAReportLeavesAsksForABeatAtOnce(t *testing.T) {
	r := newRig(t)
	c := r.client(10 * ms)
	r.Between = func() {
		if r.account.spent.len() > 0 {
			r.Between = nil
			assert.Empty(t, r.account.stalled)
			r.Pass(60 * ms)
		}
	}
	c.send(c.hello(), 0)
	for r.Between != nil {
		r.run(ms)
	}
	requireMeasured(t, 10*ms, c.report())
	assert.Len(t, r.account.stalled, 1)
	assert.NotZero(t, r.status().StalledUntil)
}

func TestAPauseAfterAnExchangeIsInTheNextBeat(t *testing.T) {
	for idle := time.Duration(0); idle < 20*time.Second; idle += 1013 * ms {
		r := newRig(t)
		r.client(10 * ms).measure()
		r.run(idle)
		issued := r.status()
		require.Zero(t, issued.StalledUntil)
		r.Pass(glanceEvery + stallLimit + ms)
		require.Greater(t, r.status().StalledUntil, issued.Clock, "after %v idle", idle)
	}
}

func TestAnIdleVerifierSleepsAndHasNotStalled(t *testing.T) {
	r := newRig(t)
	r.client(10 * ms).measure()
	r.run(time.Minute) // until its report is of no use
	assert.Equal(t, never, r.tickAt)
	r.Pass(time.Hour)
	assert.Zero(t, r.status().StalledUntil)
	requireMeasured(t, 10*ms, r.client(10*ms).measure())
}

func TestAHelloThatLayThroughAPauseIsRefused(t *testing.T) {
	r := newRig(t)
	c := r.client(10 * ms)
	c.send(c.hello(), 0)
	r.Pass(200 * ms)
	r.run(time.Second)
	assert.Equal(t, wire.Busy, c.last().Refusal)
	assert.NotZero(t, r.status().StalledUntil)
}

func TestAnEarlyEchoLendsItsTimeToNoSignature(t *testing.T) {
	c := newRig(t).client(0)
	c.onProbe = func(probe wire.Packet) {
		probe.Kind = wire.KindAnswer
		c.send(probe, ms) // from a proxy that has no key
		c.send(c.answer(probe), 30*ms)
	}
	assert.Equal(t, wire.TooFewAnswers, c.measure().Status)
}

func TestAnswersSentBeforeTheirProbeEarnNothing(t *testing.T) {
	r := newRig(t)
	earlier := r.client(ms)
	earlier.measure()

	c := r.client(0)
	c.onProbe = func(probe wire.Packet) {
		for _, known := range append(earlier.got[:wire.UsualProbes:wire.UsualProbes], c.got[:len(c.got)-1]...) {
			known.Challenge, known.Number = probe.Challenge, probe.Number
			c.send(c.answer(known), ms)
		}
		c.send(c.answer(probe), 30*ms)
	}
	requireMeasured(t, 30*ms, c.measure())
}

func TestARepeatedProbeIsTimedFromItsFirstCopy(t *testing.T) {
	c := newRig(t).client(0)
	request := c.hello()
	c.onProbe = func(probe wire.Packet) {
		if len(c.got)%2 == 1 { // it has the nonce, but says that it was lost
			c.send(request, 29*ms)
			return
		}
		require.Equal(t, c.got[len(c.got)-2], probe)
		request = c.answer(probe)
		c.send(request, ms)
	}
	report := c.measure()
	require.Equal(t, wire.Measured, report.Status)
	assert.GreaterOrEqual(t, report.RTT, 30*ms)
}

func TestItRestsOnlyWhileNoReportCouldBeSubmitted(t *testing.T) {
	r := newRig(t)
	tester := r.client(ms)
	tester.pass.Test = true
	requireMeasured(t, ms, tester.measure())
	assert.True(t, r.status().Resting)

	r.client(ms).greet()
	assert.Len(t, r.account.stalled, 1, "it beats as the exchange begins")
	r.run(28 * time.Second)
	assert.False(t, r.status().Resting)
	r.run(2 * time.Second)
	assert.True(t, r.status().Resting)
}
