package verifier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/protocol/wire"
)

// patientClient has a round trip of 20 ms, but of 12 for its 6th and 10th probes.
func patientClient(t *testing.T, pass wire.Pass, each func(*client, *wire.Packet)) *client {
	t.Helper()
	p := newRig(t).client(0)
	p.pass.Patience, p.pass.Needed, p.pass.TimeTCP = pass.Patience, pass.Needed, pass.TimeTCP
	p.onProbe = func(probe wire.Packet) {
		answer, rtt := p.answer(probe), 20*ms
		if probe.Number == 6 || probe.Number == 10 {
			rtt = 12 * ms
		}
		each(p, &answer)
		p.send(answer, rtt)
	}
	return p
}

func TestAPatientPassBuysProbesUntilItsLimitIsMetOrItsTimeIsUp(t *testing.T) {
	honest := func(*client, *wire.Packet) {}
	for name, c := range map[string]struct {
		pass   wire.Pass
		each   func(*client, *wire.Packet)
		probes int
		bound  time.Duration
	}{
		"no patience":         {wire.Pass{Needed: 13 * ms}, honest, 2, 20 * ms},
		"no limit":            {wire.Pass{Patience: 2 * time.Second}, honest, wire.MaxWanted, 12 * ms},
		"a limit that is met": {wire.Pass{Patience: 2 * time.Second, Needed: 13 * ms}, honest, 10, 12 * ms},
		"one met at once":     {wire.Pass{Patience: 2 * time.Second, Needed: 21 * ms}, honest, 3, 20 * ms},
		"the same, with TCP":  {wire.Pass{Patience: 2 * time.Second, Needed: 21 * ms, TimeTCP: true}, honest, wire.MaxProbes, 20 * ms},
		"little patience":     {wire.Pass{Patience: 200 * ms}, honest, 10, 12 * ms},
		"a prover that stops": {wire.Pass{Patience: 2 * time.Second}, func(_ *client, a *wire.Packet) { a.Stop = a.Number >= 7 }, 7, 20 * ms},
		"a busy verifier":     {wire.Pass{Patience: 2 * time.Second}, func(p *client, a *wire.Packet) { p.rig.engine.load.cores = 2 * float64(a.Number/4) }, 4, 20 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			p := patientClient(t, c.pass, c.each)
			requireMeasured(t, c.bound, p.measure())
			assert.Len(t, p.got, c.probes+1)
		})
	}
}

func TestPatienceTakesNoProbesFromAProverThatMayBeConfirmed(t *testing.T) {
	p := newRig(t).client(ms / 2)
	p.pass.Patience, p.pass.Needed, p.coldStart = time.Second, 20*ms, 0
	requireMeasured(t, ms/2, p.measure())
	assert.Len(t, p.got, wire.MaxWanted+1)
}

func TestPatienceMakesNoForgedAnswerCount(t *testing.T) {
	p := patientClient(t, wire.Pass{Patience: time.Second, Needed: 13 * ms}, func(_ *client, a *wire.Packet) {
		if a.Number == 10 {
			a.Signature[0]++
		}
	})
	requireMeasured(t, 20*ms, p.measure())
}

func TestEveryProbeTimesTCPIfItsPassAsks(t *testing.T) {
	for _, asks := range []bool{false, true} {
		var out outbox
		newRig(t).engine.probe(&exchange{pass: wire.Pass{TimeTCP: asks}}, &out)
		assert.Equal(t, asks, out.packets[0].TimesTCP)
	}
}

func TestAWideGapBuysProbesUntilItNarrowsOrTheTimeIsUp(t *testing.T) {
	const tcp = 10 * ms
	for name, c := range map[string]struct {
		patience time.Duration
		// The key takes twice as long as TCP, but for so many probes only.
		slowProbes int
		spare      bool
		probes     int
	}{
		"no gap":           {0, 0, true, 2},
		"jitter":           {0, 10, true, 12},
		"a proxy":          {0, wire.MaxWanted, true, int(gapBudget / (2 * tcp))},
		"a busy verifier":  {0, wire.MaxWanted, false, 2},
		"jitter, patient":  {time.Second, 25, true, 27},
		"a proxy, patient": {time.Second, wire.MaxWanted, true, wire.MaxWanted},
	} {
		x := exchange{pass: wire.Pass{TimeTCP: true, Patience: c.patience, Needed: time.Second}, spare: c.spare, tcpMicros: uint32(tcp.Microseconds())}
		for now := time.Duration(0); x.answered == 0 || !x.over(new(wire.Packet), 0, 0); x.answered++ {
			trip := tcp
			if x.answered < c.slowProbes {
				trip = 2 * tcp
			}
			x.probes = append(x.probes, probe{left: now, arrived: now + trip})
			now += trip
		}
		assert.Equal(t, c.probes, x.answered, name)
	}
}
