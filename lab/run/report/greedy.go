package report

import (
	"fmt"
	"strings"

	"regioncheck/lab/check/history"
)

// Act is a time in which the greedy tenant did one thing.
type Act struct {
	Name   string  `json:"name"`
	FromMs float64 `json:"from_ms"`
	ToMs   float64 `json:"to_ms"`
	// Answers counts what its requests got, by problem code, "ok" or "no answer".
	Answers map[string]int `json:"answers"`
	// Verdicts and Wait are of the other tenants' honest checks that were due meanwhile.
	// Wait leaves out those with no verdict.
	Verdicts Share  `json:"verdicts"`
	Wait     Spread `json:"wait"`
}

// MeasureActs adds the acts, with what each did to the other tenants.
func (r *Report) MeasureActs(record *history.Record, acts []Act) {
	for _, act := range acts {
		var waits times
		for i := range record.Checks {
			c := &record.Checks[i]
			if c.Kind != history.Honest || c.Tenant == r.Scenario.Greedy.Tenant || c.StartMs < act.FromMs || c.StartMs >= act.ToMs {
				continue
			}
			verdict := c.Verdict()
			if act.Verdicts.add(verdict != nil); verdict != nil {
				waits.add(wait(c, verdict))
			}
		}
		act.Wait = waits.spread()
		r.Greedy = append(r.Greedy, act)
	}
}

func (r *Report) printActs(row printer) {
	if len(r.Greedy) > 0 {
		row("\nGreedy tenant\tfrom s\tothers' verdicts\tp50 ms\tp99 ms\trise\tit was answered")
	}
	for _, act := range r.Greedy {
		answers := byCount(act.Answers)
		for i, answer := range answers {
			answers[i] = fmt.Sprint(act.Answers[answer], " ", answer)
		}
		row("%s\t%.0f\t%v\t%v\t%v\t%v\t%s",
			act.Name, act.FromMs/1000, act.Verdicts, act.Wait.P50, act.Wait.P99, act.Wait.P99-r.Greedy[0].Wait.P99, strings.Join(answers, ", "))
	}
}
