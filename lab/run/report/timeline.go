package report

import (
	"slices"

	"regioncheck/api"
	"regioncheck/lab/check/history"
)

// Second is one second of the run.
type Second struct {
	Second int `json:"second"`
	// Verdicts reached their clients in this second, and InFlight is the most challenges that awaited one.
	Verdicts int `json:"verdicts"`
	InFlight int `json:"in_flight"`
	// The next five are about the checks that were due in it. Wait and Hinted are about the honest ones.
	Due        int    `json:"due"`
	RetryLater int    `json:"retry_later"`
	NoVerdict  int    `json:"no_verdict"`
	Wait       Spread `json:"wait"`
	Hinted     Share  `json:"confirmed_of_hinted_provable"`
	// The next three are about the honest checks that were due in it and got a verdict.
	Served Spread `json:"wait_for_verdicts"`
	Submit Spread `json:"submit"`
	Judged Share  `json:"confirmed_of_provable_verdicts"`
	// Roles says what each kind of node, and the lab, used.
	Roles map[string]Sample `json:"roles,omitzero"`
}

// Peak gives rates a second at the peak of the load.
type Peak struct {
	Seconds  int     `json:"seconds"`
	Due      float64 `json:"due"`
	Verdicts float64 `json:"verdicts"`
	// Worst and Best are the fewest verdicts in one second of the peak but its first, and the most in any second.
	Worst int `json:"worst_second"`
	Best  int `json:"best_second"`
}

func (r *Report) second(ms float64) *Second {
	for len(r.Timeline) <= secondOf(ms) {
		r.Timeline = append(r.Timeline, Second{Second: len(r.Timeline)})
	}
	return &r.Timeline[secondOf(ms)]
}

func (r *Report) buildTimeline(record *history.Record) {
	r.second(r.Scenario.Seconds*1000 - 1)
	waits, served, submits := map[int]times{}, map[int]times{}, map[int]times{}
	var issued, settled []float64
	for i := range record.Checks {
		c := &record.Checks[i]
		verdict := c.Verdict()
		if verdict != nil {
			r.second(verdict.GotMs).Verdicts++
		}
		s := r.second(c.StartMs)
		s.Due++
		switch {
		case c.Challenge == "" && len(c.Answers) > 0 && c.Answers[0].Outcome == history.RetryLater:
			s.RetryLater++
		case verdict == nil:
			s.NoVerdict++
		}
		if c.Kind == history.Honest {
			waits[s.Second] = append(waits[s.Second], wait(c, verdict))
			if c.Hint && c.Provable {
				s.Hinted.add(isConfirmed(verdict))
			}
		}
		if c.Kind == history.Honest && verdict != nil {
			served[s.Second] = append(served[s.Second], wait(c, verdict))
			submits[s.Second] = append(submits[s.Second], verdict.GotMs-c.FirstSentMs())
			if c.Provable {
				s.Judged.add(isConfirmed(verdict))
			}
		}
		if c.Challenge != "" {
			issued, settled = append(issued, c.IssuedMs), append(settled, settledMs(c))
		}
	}
	for second, waited := range waits {
		s := &r.Timeline[second]
		s.Wait, s.Served, s.Submit = waited.spread(), served[second].spread(), submits[second].spread()
	}
	slices.Sort(issued)
	slices.Sort(settled)
	gone := 0
	for n, at := range issued {
		for gone < n && settled[gone] <= at {
			gone++
		}
		s := r.second(at)
		s.InFlight = max(s.InFlight, n+1-gone)
		r.MostInFlight = max(r.MostInFlight, s.InFlight)
	}
}

// settledMs is when a challenge stopped being in flight: at its first verdict or refusal, or when it expired.
func settledMs(c *history.Check) float64 {
	at := c.IssuedMs + history.Ms(api.ChallengeLife)
	for i := range c.Answers {
		if a := &c.Answers[i]; a.IsVerdict() || a.Outcome == history.Refused {
			at = min(at, a.GotMs)
		}
	}
	return at
}

func (r *Report) measurePeak() {
	isPeak := peakSeconds(r.Scenario)
	var steady []int
	for i, s := range r.Timeline {
		r.Peak.Best = max(r.Peak.Best, s.Verdicts)
		if i >= len(isPeak) || !isPeak[i] {
			continue
		}
		r.Peak.Seconds++
		r.Peak.Due += float64(s.Due)
		r.Peak.Verdicts += float64(s.Verdicts)
		if i > 0 && isPeak[i-1] {
			steady = append(steady, s.Verdicts)
		}
	}
	r.Peak.Due /= float64(r.Peak.Seconds)
	r.Peak.Verdicts /= float64(r.Peak.Seconds)
	if len(steady) > 0 {
		r.Peak.Worst = slices.Min(steady)
	}
}
