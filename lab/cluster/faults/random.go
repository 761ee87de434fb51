package faults

import (
	"fmt"
	"math"
	"math/rand/v2"

	"regioncheck/lab/run/scenario"
)

const (
	meanGapSeconds = 2.5
	// Faults last between these times, evenly on a log scale.
	shortestSeconds, longestSeconds = 0.05, 8
	// settleSeconds is how long after the last fault of a replica or coordinator a leader is expected to exist.
	settleSeconds = 2
	// faultFreeSeconds are left at the end of the load, to show that service returns.
	faultFreeSeconds = 5
)

// RandomActions are the faults that Random draws from. Adding one would change what every seed means.
var RandomActions = []scenario.Action{scenario.Kill, scenario.Pause, scenario.Cut, scenario.Wipe, scenario.Rewind}

// Random draws faults for every kind of node, over the scenario's time. They may overlap and take away
// a majority. But only a fixed minority of replicas ever loses its disk, since no ledger survives more.
func Random(s *scenario.Scenario, seed uint64) []scenario.Fault {
	rng := rand.New(rand.NewPCG(seed, 0))
	fragile := rng.Perm(s.Replicas)[:(s.Replicas-1)/2]
	last := s.Seconds - min(faultFreeSeconds, s.Seconds/3)
	round := func(seconds float64) float64 { return math.Round(seconds*1000) / 1000 }

	var drawn []scenario.Fault
	settled := 0.0
	for at := 1 + rng.Float64(); at+shortestSeconds < last; at += rng.ExpFloat64() * meanGapSeconds {
		length := shortestSeconds * math.Pow(longestSeconds/shortestSeconds, rng.Float64())
		f := scenario.Fault{At: round(at), For: round(min(length, last-at)), Do: oneOf(rng, RandomActions...)}
		role := oneOf(rng, scenario.Verifier, scenario.Coordinator, scenario.Replica, scenario.Replica)
		losesDisk := f.Do == scenario.Wipe || f.Do == scenario.Rewind
		var who any
		switch {
		case role == scenario.Verifier:
			who = oneOf(rng, scenario.Any, scenario.Busiest)
		case role == scenario.Replica && losesDisk && len(fragile) > 0:
			who = oneOf(rng, fragile...) + 1
		case role == scenario.Replica && losesDisk:
			f.Do, who = scenario.Kill, scenario.Any
		case role == scenario.Replica && at > settled:
			who = oneOf(rng, scenario.Leader, scenario.Leader, scenario.Leader, scenario.Any, "all")
		default:
			who = oneOf(rng, scenario.Any, scenario.Any, scenario.Any, scenario.Any, "all")
		}
		if role != scenario.Verifier {
			settled = max(settled, f.At+f.For+settleSeconds)
		}
		f.Who = fmt.Sprintf("%s:%v", role, who)
		drawn = append(drawn, f)
	}
	return drawn
}

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }
