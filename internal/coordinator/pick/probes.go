package pick

import (
	"math"
	"time"

	"regioncheck/internal/geo/judge"
)

// tooBusyToLinger is the load at which a verifier has better uses for its time than more probes.
const tooBusyToLinger = 0.5

// Choice is a picked verifier.
type Choice struct {
	Index int // in the fleet
	// Needed is about the longest round trip at which its disc does its part in a proof, or 0 if it has none. More probes
	// take about 2 km of jitter off a disc on fibre, so the verifier makes them if it measures something close to this.
	Needed time.Duration
}

// Indexes returns the Index of each choice.
func Indexes(choices []Choice) []int {
	indexes := make([]int, len(choices))
	for i, choice := range choices {
		indexes[i] = choice.Index
	}
	return indexes
}

func (d *draft) choices() []Choice {
	choices := make([]Choice, len(d.chosen))
	for i := range d.chosen {
		choices[i].Index = d.chosen[i].index
		if km := d.widestKm(i); km > 0 && km < math.MaxFloat32 {
			if busy, _ := d.load(choices[i].Index); busy < tooBusyToLinger {
				choices[i].Needed = time.Duration(float64(km) / judge.RadiusKm(time.Second, d.speed, 0) * float64(time.Second)).Truncate(time.Microsecond)
			}
		}
	}
	return choices
}

// widestKm is how far the prover can seem to be from a member of the set before its disc reaches a threat that it
// holds. With no hint, only the anchor is known.
func (d *draft) widestKm(place int) float32 {
	v, km := d.chosen[place].member, float32(math.MaxFloat32)
	if len(d.threats) == 0 {
		return v.depthKm - v.errorKm
	}
	for t, h := range d.holds {
		if h.first.by() == place || h.second.by() == place {
			km = min(km, d.threats[t].slack(v, v.errorKm))
		}
	}
	return km
}
