package verifier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/wire"
)

func TestAPassBuysItsProbesWithinTheBudget(t *testing.T) {
	for _, c := range []struct {
		needed, rtt time.Duration
		want        int
	}{
		{ms, ms, wire.MaxProbes},
		{ms + agreement/4, ms, wire.MaxProbes},
		{ms - agreement/4, ms, wire.MaxProbes},
		{ms + agreement, ms, 2},
		{ms - agreement, ms, 2},
		{0, ms, 2},
		{probeBudget * 2 / 11, probeBudget * 2 / 11, 5},
		{probeBudget, probeBudget, 2},
	} {
		p := newRig(t).client(c.rtt)
		p.pass.Needed, p.coldStart = c.needed, 0
		requireMeasured(t, c.rtt, p.measure())
		assert.Len(t, p.got, c.want+1, "%+v", c)
		nonces := map[wire.Nonce]bool{}
		for _, probe := range p.got[:len(p.got)-1] {
			nonces[probe.Nonce] = true
		}
		assert.Len(t, nonces, c.want)
	}
}

// The three fastest answers take every place among the probes, and each in turn is forged.
func TestTheBoundOfManyProbesIsTheSecondFastestValidAnswer(t *testing.T) {
	const apart = 100 * time.Microsecond
	for shift := range uint8(wire.MaxProbes) {
		for forged, want := range []time.Duration{2 * apart, 2 * apart, apart} {
			p := newRig(t).client(0)
			p.pass.Needed, p.rig.engine.agreement = ms, 2*ms // so that every round trip is near enough
			p.onProbe = func(probe wire.Packet) {
				rank := int((probe.Number + shift) % wire.MaxProbes)
				if p.signer = subject; rank == forged {
					p.signer = stranger
				}
				p.send(p.answer(probe), ms+time.Duration(rank)*apart)
			}
			requireMeasured(t, ms+want, p.measure())
		}
	}
}

func TestClocksThatStandAtAnyInstantShortenNoReportOfManyProbes(t *testing.T) {
	const rtt = 2 * ms
	for instant, steps := 1, 1; steps >= instant-1; instant++ {
		r := newRig(t)
		p := r.client(rtt)
		p.pass.Needed, steps = rtt, 0
		r.Between = func() {
			if steps++; steps == instant {
				r.Freeze(15 * ms)
			}
		}
		report := p.measure()
		require.Equal(t, wire.Measured, report.Status)
		require.GreaterOrEqual(t, report.RTT, rtt, "at instant %d", instant)
	}
}
