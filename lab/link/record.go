package link

import (
	"slices"
	"time"

	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/check/history"
)

// record is what the link saw of one exchange.
type record struct {
	firstProbe, firstReport Time
	reported                bool          // the prover waited for the report
	probes                  []probeRecord // by number

	// unanswered is when the first packet since the verifier's latest left the link, or 0.
	unanswered Time
	// inVerifier sums the times from such a packet until the verifier's next, and late how late those packets left.
	inVerifier, late time.Duration
}

// probeRecord follows one nonce from its first arrival that reached the prover to the first answer that left the link.
type probeRecord struct {
	nonce          wire.Nonce
	arrived        Time
	injected, kept time.Duration
	answered       bool
}

func (r *record) probe(number uint8) *probeRecord {
	if more := int(number) - len(r.probes); more > 0 {
		r.probes = append(r.probes, make([]probeRecord, max(more, wire.UsualProbes))...)
	}
	return &r.probes[number-1]
}

func (r *record) noteArrival(kind wire.Kind, arrived Time) {
	if r.unanswered != 0 && arrived > r.unanswered {
		r.inVerifier += arrived - r.unanswered
		r.unanswered = 0
	}
	switch {
	case kind == wire.KindProbe && r.firstProbe == 0:
		r.firstProbe = arrived
	case kind == wire.KindReport && r.firstReport == 0:
		r.firstReport = arrived
	}
}

func (r *record) noteDelivered(packet []byte, arrived Time) {
	p, _ := wire.ParsePacket(packet) // junk is of no kind
	r.reported = r.reported || p.Kind == wire.KindReport
	if p.Kind == wire.KindProbe {
		if probe := r.probe(p.Number); probe.arrived == 0 {
			probe.nonce, probe.arrived = p.Nonce, arrived
		}
	}
}

func (r *record) noteSent(packet []byte, due, now Time) {
	if r.unanswered == 0 {
		r.unanswered = now
		r.late += now - due
	}
	if p, err := wire.ParsePacket(packet); err == nil && p.Kind == wire.KindAnswer {
		if probe := r.probe(p.Number); probe.arrived != 0 && !probe.answered && probe.nonce == p.Nonce {
			probe.answered, probe.injected, probe.kept = true, due-probe.arrived, now-probe.arrived
		}
	}
}

// secondShortest returns the round trip that a perfect verifier would report on a perfect link, and on this one, and
// how many probes were answered.
func (r *record) secondShortest() (injected, kept time.Duration, answered int) {
	allInjected, allKept := make([]time.Duration, 0, wire.MaxWanted), make([]time.Duration, 0, wire.MaxWanted)
	for _, probe := range r.probes {
		if probe.answered {
			allInjected, allKept = append(allInjected, probe.injected), append(allKept, probe.kept)
		}
	}
	if len(allInjected) == 0 {
		return 0, 0, 0
	}
	slices.Sort(allInjected)
	slices.Sort(allKept)
	i := min(1, len(allInjected)-1)
	return allInjected[i], allKept[i], len(allKept)
}

// Record writes what the link did into a check, with times counted from start. Call it once Run has returned.
func (c *Call) Record(check *history.Check, start Time) {
	check.Links = make([]history.Link, 0, len(c.legs))
	var flight, handshakes time.Duration
	last := new(leg) // to report
	for i := range c.legs {
		l := &c.legs[i]
		injected, kept, answered := l.secondShortest()
		if answered == 0 {
			continue
		}
		entry := history.Link{
			Verifier: l.to.ID, InjectedUs: micros(injected), LateUs: micros(kept - injected), ProbeMs: Millis(l.firstProbe - start),
		}
		if l.firstReport != 0 {
			entry.ReportMs = Millis(l.firstReport - start)
		}
		check.Links = append(check.Links, entry)
		if l.reported {
			// A hello and its report make one more round trip than there are probes.
			flight = max(flight, time.Duration(answered+1)*2*l.oneWay)
			if l.firstReport+l.oneWay > last.firstReport+last.oneWay {
				last = l
			}
			if l.shookHands {
				handshakes = max(handshakes, handshakeTrips*2*l.oneWay)
			}
		}
	}
	check.FlightMs = Millis(flight + handshakes)

	// A near verifier's delays are partly hidden by a far one's flight, so each part is at most what is left.
	over := max(0, c.now-c.began-flight-last.late)
	inVerifier := min(last.inVerifier, over)
	check.VerifierMs = Millis(inVerifier)
	check.ProverMs = Millis(over - inVerifier)
}

// Ended is when the prover had its last report, or gave up. Call it once Run has returned.
func (c *Call) Ended() Time { return c.now }

// Millis converts a time for the history, to the microsecond.
func Millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// micros rounds down to a tenth of a microsecond, so that an injected delay is never overstated.
func micros(d time.Duration) float64 { return float64(d/100) / 10 }
