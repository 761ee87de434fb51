package prover_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/wire"
	"regioncheck/prover"
)

// withSpares has two deciding verifiers, two that only count, and two spares.
func withSpares() *api.Challenge {
	c := challenge(6)
	v := c.Verifiers
	v[0].NeededMicros, v[1].NeededMicros, v[2].Probes, v[3].Probes, v[4].Spare, v[5].Spare = 6000, 6000, 2, 2, true, true
	return c
}

func TestSparesAreCalledOnlyWhenAVerifierIsLateFailsOrFallsShort(t *testing.T) {
	report := func(r wire.Report) func(int, *wire.Packet) bool {
		return func(_ int, p *wire.Packet) bool {
			if r.Verifier, r.Addr = "v0", loopback; p.Kind == wire.KindReport {
				p.Report = r.Append(nil)
			}
			return true
		}
	}
	status := func(from int, progress wire.Progress) func(int, *wire.Packet) bool {
		return func(n int, p *wire.Packet) bool {
			if n >= from {
				p.Progress = progress
			}
			return true
		}
	}
	for name, c := range map[string]struct {
		first   func(n int, p *wire.Packet) (arrives bool)
		reports int
		took    time.Duration
	}{
		"all is well":     {report(wire.Report{Status: wire.Measured, RTT: 6 * ms}), 4, clean},
		"a long report":   {report(wire.Report{Status: wire.Measured, RTT: 7 * ms}), 6, 2 * clean},
		"a void report":   {report(wire.Report{Status: wire.Stalled}), 6, 2 * clean},
		"status short":    {status(1, wire.Short), 6, 2*rtt + clean},
		"still open":      {status(0, wire.Open), 6, 3*rtt + clean},
		"a refusal":       {func(_ int, p *wire.Packet) bool { p.Kind = wire.KindRefusal; return true }, 5, rtt + clean},
		"a lost packet":   {func(n int, _ *wire.Packet) bool { return n > 0 }, 4, rtt*9/8 + 10*ms + clean},
		"a lost answer":   {func(n int, _ *wire.Packet) bool { return n != 2 }, 4, rtt*9/8 + 10*ms + clean},
		"it never speaks": {func(int, *wire.Packet) bool { return false }, 5, 57 * ms},
	} {
		took, reports, _ := playChallenge(t, withSpares(), func(v, n int, p *wire.Packet) []time.Duration {
			if v == 0 && !c.first(n, p) {
				return nil
			}
			return []time.Duration{rtt}
		})
		assert.Equal(t, c.reports, reports, name)
		assert.InDelta(t, c.took, took, float64(ms), name)
	}
}

func TestProbesStopOnceTheCheckIsDecided(t *testing.T) {
	for name, c := range map[string]struct {
		second [2]wire.Progress // of the deciding verifiers
		others wire.Progress
		want   [6]int // packets sent to each
	}{
		"older verifiers":      {want: [6]int{4, 4, 4, 4}},
		"one is still open":    {[2]wire.Progress{wire.Enough, wire.Open}, wire.Open, [6]int{4, 4, 3, 3, 4, 4}},
		"both have had enough": {[2]wire.Progress{wire.Enough, wire.Enough}, wire.Open, [6]int{3, 3, 3, 3}},
		"one is short":         {[2]wire.Progress{wire.Short, wire.Enough}, wire.Open, [6]int{4, 4, 4, 4, 4, 4}},
	} {
		var sent [6]int
		playChallenge(t, withSpares(), func(v, _ int, p *wire.Packet) []time.Duration {
			if sent[v]++; v < 2 {
				p.Progress = c.second[v]
			} else {
				p.Progress = c.others
			}
			return []time.Duration{rtt}
		})
		assert.Equal(t, c.want, sent, name)
	}
}

func TestAVerifierThatStaysShortIsStoppedOnceTheProverIsWarm(t *testing.T) {
	c := challenge(1)
	c.Verifiers[0].NeededMicros = 1
	var last wire.Packet
	session, err := prover.NewSession(c, signer, func(_ int, b []byte) { last, _ = wire.ParsePacket(b) })
	require.NoError(t, err)
	session.Tick(0)
	for n := uint8(1); n <= 8; n++ {
		session.Receive(0, 0, (&wire.Packet{Kind: wire.KindProbe, Challenge: id, Number: n, Progress: wire.Short}).Append(nil))
		assert.Equal(t, n == 8, last.Stop, "probe %d", n)
	}
}

func TestASpareThatIsAloneIsCalled(t *testing.T) {
	c := challenge(1)
	c.Verifiers[0].Spare = true
	_, reports, _ := playChallenge(t, c, unless(func(int, int) bool { return false }))
	assert.Equal(t, 1, reports)
}

func TestFarSparesAreNotAwaitedAfterOneLostPacket(t *testing.T) {
	for lost, want := range map[int]int{1: 4, 2: 6} {
		c := withSpares()
		far := 5 * rtt
		c.Verifiers[4].ExpectMicros, c.Verifiers[5].ExpectMicros = far.Microseconds(), far.Microseconds()
		took, reports, _ := playChallenge(t, c, func(v, n int, _ *wire.Packet) []time.Duration {
			switch {
			case v == 0 && n < lost:
				return nil
			case c.Verifiers[v].Spare:
				return []time.Duration{far}
			}
			return []time.Duration{rtt}
		})
		assert.Equal(t, want, reports, "%d lost", lost)
		assert.Equal(t, lost == 1, took < 4*far, "%d lost, and it took %v", lost, took)
	}
}

func TestAPatientCheckStopsOnceTwoVerifiersMeetTheLimitOrItsTimeIsUp(t *testing.T) {
	c := challenge(3)
	c.PatienceMs = 500
	for i := range c.Verifiers {
		c.Verifiers[i].NeededMicros = 9000
	}
	stops := func(at time.Duration, reported ...time.Duration) bool {
		var last wire.Packet
		session, err := prover.NewSession(c, signer, func(_ int, b []byte) { last, _ = wire.ParsePacket(b) })
		require.NoError(t, err)
		session.Tick(time.Second)
		for v, rtt := range reported {
			report := wire.Report{Verifier: c.Verifiers[v].ID, Status: wire.Measured, RTT: rtt, Addr: loopback}
			session.Receive(time.Second, v, (&wire.Packet{Kind: wire.KindReport, Challenge: id, Report: report.Append(nil)}).Append(nil))
		}
		session.Receive(time.Second+at, 2, (&wire.Packet{Kind: wire.KindProbe, Challenge: id, Number: 9, Progress: wire.Open}).Append(nil))
		return last.Stop
	}
	assert.False(t, stops(499*ms, 9*ms, 10*ms))
	assert.True(t, stops(499*ms, 9*ms, 9*ms))
	assert.True(t, stops(500*ms))
}
