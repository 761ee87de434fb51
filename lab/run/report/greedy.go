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

// countActs counts what each act did to the other tenants.
func (t *Tally) countActs(record *history.Record) {
	for n := range t.report.Greedy {
		act := &t.report.Greedy[n]
		for i := range record.Checks {
			c := &record.Checks[i]
			if c.Kind != history.Honest || c.Tenant == t.report.Scenario.Greedy.Tenant || c.StartMs < act.FromMs || c.StartMs >= act.ToMs {
				continue
			}
			verdict := c.Verdict()
			act.Verdicts.add(verdict != nil)
			if verdict != nil {
				t.actWaits[n].add(wait(c, verdict))
			}
		}
	}
}

func (t *Tally) measureActs() {
	for n := range t.actWaits {
		t.report.Greedy[n].Wait = t.actWaits[n].spread()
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
