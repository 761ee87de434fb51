package report

import (
	"cmp"
	"math"
	"slices"

	"regioncheck/lab/check/history"
	"regioncheck/lab/run/scenario"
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

// loadLevels is the level of a scenario's highest rate.
const loadLevels = 20

// levelsOf returns the level of load in each second.
func levelsOf(s *scenario.Scenario) []int {
	rates := make([]float64, int(math.Ceil(s.Seconds)))
	for i := range rates {
		rates[i] = s.RateAt(float64(i) + 0.5)
	}
	levels, highest := make([]int, len(rates)), cmp.Or(slices.Max(rates), 1)
	for i, rate := range rates {
		levels[i] = int(math.Round(loadLevels * rate / highest))
	}
	return levels
}

func (t *Tally) countInflation(record *history.Record) {
	for i, saved := range record.Saved {
		c := &record.Checks[i]
		if saved == nil || c.Kind != history.Honest {
			continue
		}
		level := &t.excesses[t.levels[min(secondOf(c.StartMs), len(t.levels)-1)]]
		for _, m := range saved.Evidence.Measurements {
			// Reports that were too slow to count are in, since they are the worst cases.
			if link := c.Link(m.Verifier); link != nil && m.RTTUs > 0 {
				level.add((float64(m.RTTUs)-link.InjectedUs)/1000, link.LateUs/1000)
			}
		}
	}
}

func (t *Tally) measureInflation() {
	var checks, seconds [loadLevels + 1]float64
	for second, level := range t.levels {
		checks[level] += float64(t.report.second(float64(1000 * second)).Due)
		seconds[level]++
	}
	var all excesses
	inflation := &t.report.Inflation
	for level, e := range t.excesses {
		if e.total.count > 0 {
			inflation.ByLoad = append(inflation.ByLoad, LoadLevel{Due: math.Round(checks[level] / seconds[level]), Excess: e.spread()})
		}
		all.total.merge(&e.total)
		all.lab.merge(&e.lab)
		all.product.merge(&e.product)
	}
	inflation.Excess = all.spread()
}
