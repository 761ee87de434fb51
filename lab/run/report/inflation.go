package report

import (
	"maps"
	"math"
	"slices"

	"regioncheck/lab/check/history"
)

// Excess is how much longer than its injected delay each round trip of an honest prover was measured to be.
type Excess struct {
	Total Spread `json:"total"`
	// Lab is the part that the lab caused, by its timers, its queues and the prover's signing. Product is the rest.
	Lab     Spread `json:"lab"`
	Product Spread `json:"product"`
}

// Inflation is the excess over the whole run, and in its seconds grouped by their load.
type Inflation struct {
	Excess
	ByLoad []LoadLevel `json:"by_load"`
}

// LoadLevel is the excess in the seconds that had about this many checks due.
type LoadLevel struct {
	Due float64 `json:"due"`
	Excess
}

type excesses struct{ total, lab, product times }

func (e *excesses) add(totalMs, labMs float64) {
	e.total.add(totalMs)
	e.lab.add(labMs)
	e.product.add(totalMs - labMs)
}

func (e *excesses) spread() Excess {
	return Excess{Total: e.total.spread(), Lab: e.lab.spread(), Product: e.product.spread()}
}

func (r *Report) measureInflation(record *history.Record) {
	const levels = 20
	due, most := map[int]int{}, 0
	for i := range record.Checks {
		second := secondOf(record.Checks[i].StartMs)
		due[second]++
		most = max(most, due[second])
	}
	levelOf := func(second int) int { return int(math.Round(levels * float64(due[second]) / float64(most))) }

	var all excesses
	byLevel := map[int]*excesses{}
	for i, saved := range record.Saved() {
		c := &record.Checks[i]
		if saved == nil || c.Kind != history.Honest {
			continue
		}
		level := levelOf(secondOf(c.StartMs))
		for _, m := range saved.Evidence.Measurements {
			// Reports that were too slow to count are in, since they are the worst cases.
			if link := c.Link(m.Verifier); link != nil && m.RTTUs > 0 {
				if byLevel[level] == nil {
					byLevel[level] = &excesses{}
				}
				total, lab := (float64(m.RTTUs)-link.InjectedUs)/1000, link.LateUs/1000
				all.add(total, lab)
				byLevel[level].add(total, lab)
			}
		}
	}
	r.Inflation.Excess = all.spread()
	for _, level := range slices.Sorted(maps.Keys(byLevel)) {
		var checks, seconds float64
		for second, n := range due {
			if levelOf(second) == level {
				checks, seconds = checks+float64(n), seconds+1
			}
		}
		r.Inflation.ByLoad = append(r.Inflation.ByLoad, LoadLevel{Due: math.Round(checks / seconds), Excess: byLevel[level].spread()})
	}
}
