package report

import (
	"slices"

	"regioncheck/lab/check/history"
	"regioncheck/lab/run/scenario"
)

const (
	// peakShare of the scenario's highest rate, or more, is its peak.
	peakShare = 0.98
	// A check is outside the faults if it was due this long before one began or after one healed, holding aside.
	beforeFaultMs, afterFaultMs = 250, 2000
)

// Waits are from when a check was due until its verdict. One with no verdict is endless.
type Waits struct {
	// Everyone includes the cheaters. The rest are honest checks only.
	Everyone Spread `json:"everyone"`
	Honest   Spread `json:"honest"`
	Peak     Spread `json:"peak"`
	// OutsideFaults is the peak outside the faults.
	OutsideFaults Spread `json:"peak_outside_faults"`
	// The last two are the same less each check's flight time, which the emulated links impose.
	PeakOverFlight          Spread `json:"peak_over_flight"`
	OutsideFaultsOverFlight Spread `json:"peak_outside_faults_over_flight"`
	// Ask, Measure and Submit split up the waits at the peak that ended.
	Ask     Spread `json:"peak_ask"`
	Measure Spread `json:"peak_measure_over_flight"`
	Submit  Spread `json:"peak_submit"`
	// These three split up Measure.
	InLab      Spread `json:"peak_measure_in_lab"`
	InVerifier Spread `json:"peak_measure_in_verifier"`
	InProver   Spread `json:"peak_measure_in_prover"`
	// Late is the part of Ask before the generator asked. Queued is the wait for the lab's link, which is a part of any trip to the backend.
	Late   Spread `json:"peak_generator_late"`
	Queued Spread `json:"peak_queued_for_link"`
	// Splits are of the verdicts at the peak, from the typical to the slowest.
	Splits []Split `json:"peak_splits"`
	// Unused is of the connections that browsers opened ahead, so as to wait less.
	Unused Share `json:"unused_connections,omitzero"`
}

// RetryLater is about the checks that were told retry-later when they asked for a challenge.
type RetryLater struct {
	// Wait is how long that answer took, and After how long it asked them to wait.
	Wait  Spread `json:"wait"`
	After Spread `json:"retry_after"`
	// Causes counts them by the reason that the service gave.
	Causes map[string]int `json:"causes,omitzero"`
}

// peakSeconds says, for each whole second of the load, whether all of it is at the peak. If none is, the busiest is.
func peakSeconds(s *scenario.Scenario) []bool {
	rates := make([]float64, max(1, int(s.Seconds)))
	for i := range rates {
		rates[i] = min(s.RateAt(float64(i)), s.RateAt(float64(i+1)))
	}
	peak, highest := make([]bool, len(rates)), slices.Max(rates)
	for i, rate := range rates {
		peak[i] = rate >= peakShare*highest
	}
	return peak
}

// PeakSpan returns the first unbroken run of seconds at the peak.
func PeakSpan(s *scenario.Scenario) (from, to int) {
	peak := append(peakSeconds(s), false)
	from = slices.Index(peak, true)
	return from, from + slices.Index(peak[from:], false)
}

func secondOf(ms float64) int { return max(0, int(ms/1000)) }

func outsideFaults(c *history.Check, faults []history.Fault) bool {
	return !slices.ContainsFunc(faults, func(f history.Fault) bool {
		return c.StartMs+c.HoldMs+c.FlightMs > f.FromMs-beforeFaultMs && c.StartMs < f.ToMs+afterFaultMs
	})
}

// waitTimes is what Waits and RetryLater are made from.
type waitTimes struct {
	everyone, honest, peak, faultFree, peakOver, faultFreeOver times
	ask, late, measure, queued, submit                         times
	inLab, inVerifier, inProver                                times
	refusal, retryAfter                                        times
	unused                                                     Share
	splits                                                     splitTally
}

func (t *Tally) countWaits(record *history.Record) {
	w := &t.waits
	for i := range record.Checks {
		c := &record.Checks[i]
		w.unused.merge(Share{c.Unused, c.Prepared})
		verdict := c.Verdict()
		waited := wait(c, verdict)
		w.everyone.add(waited)
		if refusedAtTheAsk(c) {
			w.refusal.add(c.Answers[0].GotMs - c.StartMs)
			w.retryAfter.add(c.Answers[0].RetryAfterMs)
			t.report.RetryLater.Causes[c.Answers[0].Detail]++
		}
		if c.Kind != history.Honest {
			continue
		}
		w.honest.add(waited)
		if second := secondOf(c.StartMs); second >= len(t.isPeak) || !t.isPeak[second] {
			continue
		}
		w.peak.add(waited)
		w.peakOver.add(waited - c.FlightMs)
		if outsideFaults(c, record.Faults) {
			w.faultFree.add(waited)
			w.faultFreeOver.add(waited - c.FlightMs)
		}
		if verdict != nil {
			w.splits.add(c, verdict)
		}
		if verdict != nil && c.FirstLook == nil {
			w.ask.add(c.IssuedMs - c.StartMs)
			w.late.add(c.LateMs)
			over := c.FirstSentMs() - c.IssuedMs - c.HoldMs - c.FlightMs
			w.measure.add(over)
			w.inLab.add(over - c.VerifierMs - c.ProverMs)
			w.inVerifier.add(c.VerifierMs)
			w.inProver.add(c.ProverMs)
			w.queued.add(c.QueuedMs)
			w.submit.add(verdict.GotMs - c.FirstSentMs())
		}
	}
}

func (t *Tally) measureWaits() {
	r, w := t.report, &t.waits
	r.Waits = Waits{
		Everyone: w.everyone.spread(), Honest: w.honest.spread(), Peak: w.peak.spread(), OutsideFaults: w.faultFree.spread(),
		PeakOverFlight: w.peakOver.spread(), OutsideFaultsOverFlight: w.faultFreeOver.spread(),
		Ask: w.ask.spread(), Late: w.late.spread(), Measure: w.measure.spread(), Submit: w.submit.spread(), Queued: w.queued.spread(),
		InLab: w.inLab.spread(), InVerifier: w.inVerifier.spread(), InProver: w.inProver.spread(),
		Unused: w.unused, Splits: w.splits.splits(),
	}
	r.RetryLater.Wait = w.refusal.spread()
	r.RetryLater.After = w.retryAfter.spread()
}
