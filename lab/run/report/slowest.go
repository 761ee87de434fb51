package report

import (
	"maps"
	"math"
	"slices"

	"regioncheck/lab/check/history"
)

// Split says where the time of some checks went, as means. The parts add up to Wait.
type Split struct {
	Checks string `json:"checks"`
	Wait   Ms     `json:"wait_ms"`
	// Late is the generator's lateness, and Ask the rest of the time until the last challenge, with any first look.
	Late       Ms `json:"generator_late_ms"`
	Ask        Ms `json:"ask_ms"`
	Flight     Ms `json:"flight_ms"`
	InLab      Ms `json:"in_lab_ms"`
	InVerifier Ms `json:"in_verifier_ms"`
	InProver   Ms `json:"in_prover_ms"`
	Submit     Ms `json:"submit_ms"`
	// SecondLooks is the share of them that took one.
	SecondLooks float64 `json:"second_looks_percent"`
}

// splitSum has the sums of a Split's figures, and last how many checks they are of.
type splitSum [10]float64

func (s *splitSum) add(more splitSum, share float64) {
	for i, part := range more {
		s[i] += share * part
	}
}

// splitTally sums checks by their wait, in bins that are a sixteenth of it wide.
type splitTally map[uint64]*splitSum

func (t splitTally) add(c *history.Check, verdict *history.Answer) {
	waited, second := wait(c, verdict), 0.0
	if c.FirstLook != nil {
		second = 100
	}
	ask, submit := c.IssuedMs-c.StartMs-c.LateMs, verdict.GotMs-c.FirstSentMs()
	inLab := waited - c.LateMs - ask - c.FlightMs - c.VerifierMs - c.ProverMs - submit
	key := math.Float64bits(max(0, waited)) >> 48
	if t[key] == nil {
		t[key] = &splitSum{}
	}
	t[key].add(splitSum{waited, c.LateMs, ask, c.FlightMs, inLab, c.VerifierMs, c.ProverMs, submit, second, 1}, 1)
}

// between averages the checks whose rank is between two shares of all. A bin on an edge counts in proportion.
func (t splitTally) between(name string, from, to float64) Split {
	const count = len(splitSum{}) - 1
	var all, s splitSum
	for _, bin := range t {
		all.add(*bin, 1)
	}
	below := 0.0
	for _, key := range slices.Sorted(maps.Keys(t)) {
		n := t[key][count]
		s.add(*t[key], max(0, min(below+n, to*all[count])-max(below, from*all[count]))/n)
		below += n
	}
	mean := func(i int) Ms { return Ms(s[i] / s[count]) }
	return Split{name, mean(0), mean(1), mean(2), mean(3), mean(4), mean(5), mean(6), mean(7), float64(mean(8))}
}

func (t splitTally) splits() []Split {
	if len(t) == 0 {
		return nil
	}
	return []Split{t.between("the middle fifth", 0.4, 0.6), t.between("p90 to p99", 0.9, 0.99), t.between("the slowest 1%", 0.99, 1)}
}

func (r *Report) printSplits(row printer) {
	if len(r.Waits.Splits) > 0 {
		row("\nVerdicts at the peak, mean ms\twait\tgenerator late\tasking, and any first look\tflight\tin the lab\tverifier\tprover\tsubmitting\tsecond looks")
	}
	for _, s := range r.Waits.Splits {
		row("%s\t%v\t%v\t%v\t%v\t%v\t%v\t%v\t%v\t%.0f%%", s.Checks, s.Wait, s.Late, s.Ask, s.Flight, s.InLab, s.InVerifier, s.InProver, s.Submit, s.SecondLooks)
	}
}
