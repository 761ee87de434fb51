package pick

import "regioncheck/internal/protocol/wire"

// More probes take jitter off a round trip: about 2 km of a disc's radius on fibre. That decides
// a verdict only if the proof is marginal, and only at the verifiers that hold its weakest points.
const (
	// A proof is marginal if its weakest threat has a tolerance from hopeless up to this.
	comfortable = 1
	// A threat held this little better than the weakest may turn out to be the weakest.
	nearlyWeakest = 0.2
	// A disc this near to the best against a threat may turn out to be the best.
	rival = 0.1
	// A verifier this busy has better uses for its time.
	tooBusyToLinger = 0.5
)

// Seat is a picked verifier.
type Seat struct {
	Index int // in the fleet
	// Probes is how many to ask of it, or 0 to leave that to the verifier.
	Probes uint8
}

func (d *draft) seats() []Seat {
	seats := make([]Seat, len(d.chosen))
	weakest := d.weakest(d.policy.SurvivesLiar(), 0) // nil with no hint
	for i, v := range d.chosen {
		seats[i].Index = v.index
		if weakest != nil && d.decides(v, weakest.held(d.policy.SurvivesLiar())) {
			if busy, _ := d.load(v.index); busy < tooBusyToLinger {
				seats[i].Probes = wire.MaxProbes
			}
		}
	}
	return seats
}

// decides reports whether a proof of this tolerance may hang on a little of v's radius.
func (d *draft) decides(v *member, proof float64) bool {
	if proof < hopeless || proof > comfortable {
		return false
	}
	km := apart(v.at, d.prover)
	for i := range d.threats {
		t := &d.threats[i]
		if held := t.held(d.policy.SurvivesLiar()); held < proof+nearlyWeakest && d.tolerance(v, km, t) > held-rival {
			return true
		}
	}
	return false
}
