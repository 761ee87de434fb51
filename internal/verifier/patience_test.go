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
