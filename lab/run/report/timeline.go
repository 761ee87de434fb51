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
	// Missed is out of the honest checks that were due in it.
	Missed Share `json:"missed"`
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

// grown returns an item of a list, which it makes long enough.
func grown[List ~[]T, T any](list *List, i int) *T {
	if more := i + 1 - len(*list); more > 0 {
		*list = append(*list, make(List, more)...)
	}
	return &(*list)[i]
}

// timeline is what the figures of each second are made from.
type timeline struct {
	seconds      []secondTimes
	milliseconds []millisecond
}

type secondTimes struct{ waits, served, submits times }

type millisecond struct {
	// opened is the challenges issued in it, less those settled.
	opened  int32
	verdict bool
}

func (t *timeline) at(ms float64) *millisecond { return grown(&t.milliseconds, max(0, int(ms))) }

func refusedAtTheAsk(c *history.Check) bool {
	return c.Challenge == "" && len(c.Answers) > 0 && c.Answers[0].Outcome == history.RetryLater
}

func (t *Tally) countTimeline(record *history.Record) {
	for i := range record.Checks {
		c := &record.Checks[i]
		verdict := c.Verdict()
		if verdict != nil {
			t.report.second(verdict.GotMs).Verdicts++
			t.timeline.at(verdict.GotMs).verdict = true
		}
		s := t.report.second(c.StartMs)
		s.Due++
		switch {
		case refusedAtTheAsk(c):
			s.RetryLater++
		case verdict == nil:
			s.NoVerdict++
		}
		if c.Kind == history.Honest {
			grown(&t.timeline.seconds, s.Second).addHonest(s, c, verdict)
		}
		if c.Challenge != "" {
			t.timeline.at(c.IssuedMs).opened++
			t.timeline.at(settledMs(c)).opened--
		}
	}
}

func (t *secondTimes) addHonest(s *Second, c *history.Check, verdict *history.Answer) {
	t.waits.add(wait(c, verdict))
	s.Missed.add(missed(c, verdict))
	if c.Hint && c.Provable {
		s.Hinted.add(isConfirmed(verdict))
	}
	if verdict == nil {
		return
	}
	t.served.add(wait(c, verdict))
	t.submits.add(verdict.GotMs - c.FirstSentMs())
	if c.Provable {
		s.Judged.add(isConfirmed(verdict))
	}
}

func (t *Tally) measureTimeline() {
	r := t.report
	r.second(r.Scenario.Seconds*1000 - 1)
	for second, waited := range t.timeline.seconds {
		s := &r.Timeline[second]
		s.Wait = waited.waits.spread()
		s.Served = waited.served.spread()
		s.Submit = waited.submits.spread()
	}
	open := 0
	for ms, m := range t.timeline.milliseconds {
		open += int(m.opened)
		if m.opened > 0 {
			s := r.second(float64(ms))
			s.InFlight = max(s.InFlight, open)
			r.MostInFlight = max(r.MostInFlight, open)
		}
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
