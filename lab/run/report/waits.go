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

func (r *Report) measureWaits(record *history.Record) {
	var everyone, honest, peak, faultFree, peakOver, faultFreeOver, ask, late, measure, queued, submit, refusal, retryAfter times
	var inLab, inVerifier, inProver times
	var prepared, unused int
	causes := map[string]int{}
	isPeak := peakSeconds(r.Scenario)
	for i := range record.Checks {
		c := &record.Checks[i]
		prepared, unused = prepared+c.Prepared, unused+c.Unused
		verdict := c.Verdict()
		waited := wait(c, verdict)
		everyone.add(waited)
		if c.Challenge == "" && len(c.Answers) > 0 && c.Answers[0].Outcome == history.RetryLater {
			refusal.add(c.Answers[0].GotMs - c.StartMs)
			retryAfter.add(c.Answers[0].RetryAfterMs)
			causes[c.Answers[0].Detail]++
		}
		if c.Kind != history.Honest {
			continue
		}
		honest.add(waited)
		if second := secondOf(c.StartMs); second >= len(isPeak) || !isPeak[second] {
			continue
		}
		peak.add(waited)
		peakOver.add(waited - c.FlightMs)
		if outsideFaults(c, record.Faults) {
			faultFree.add(waited)
			faultFreeOver.add(waited - c.FlightMs)
		}
		if verdict != nil && c.FirstLook == nil {
			ask.add(c.IssuedMs - c.StartMs)
			late.add(c.LateMs)
			over := c.FirstSentMs() - c.IssuedMs - c.HoldMs - c.FlightMs
			measure.add(over)
			inLab.add(over - c.VerifierMs - c.ProverMs)
			inVerifier.add(c.VerifierMs)
			inProver.add(c.ProverMs)
			queued.add(c.QueuedMs)
			submit.add(verdict.GotMs - c.FirstSentMs())
		}
	}
	r.Waits = Waits{
		Everyone: everyone.spread(), Honest: honest.spread(), Peak: peak.spread(), OutsideFaults: faultFree.spread(),
		PeakOverFlight: peakOver.spread(), OutsideFaultsOverFlight: faultFreeOver.spread(),
		Ask: ask.spread(), Late: late.spread(), Measure: measure.spread(), Submit: submit.spread(), Queued: queued.spread(),
		InLab: inLab.spread(), InVerifier: inVerifier.spread(), InProver: inProver.spread(),
		Unused: Share{unused, prepared},
	}
	r.RetryLater = RetryLater{Wait: refusal.spread(), After: retryAfter.spread(), Causes: causes}
}
