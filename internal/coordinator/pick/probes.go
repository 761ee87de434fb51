package pick

import "regioncheck/internal/protocol/wire"

// More probes take jitter off a round trip: about 2 km of a disc's radius on fibre. That decides
// a verdict only if the proof is marginal, and only at the verifiers that hold its weakest points.
const (
	// A proof is marginal if its weakest threat is held with a worth from 0 up to this.
	comfortable = 90
	// A disc within so many points of that worth may turn out to be the one that decides.
	nearlyWeakest = 20
	// A verifier this busy has better uses for its time.
	tooBusyToLinger = 0.5
)

// Choice is a picked verifier.
type Choice struct {
	Index int // in the fleet
	// Probes is how many to ask of it, or 0 to leave that to the verifier.
	Probes uint8
}

func (d *draft) choices() []Choice {
	var proof float32 = -1 // with no hint
	if t := d.weakest(func(_ int, h *hold) risk { return h.second.risk() }); t >= 0 {
		proof = d.holds[t].second.risk().worth()
	}
	choices := make([]Choice, len(d.chosen))
	for i := range d.chosen {
		p := &d.chosen[i]
		choices[i].Index = p.index
		if proof >= 0 && proof <= comfortable && d.decides(i, proof) {
			if busy, _ := d.load(p.index); busy < tooBusyToLinger {
				choices[i].Probes = wire.MaxProbes
			}
		}
	}
	return choices
}

// decides reports whether a proof of this worth may hang on a little of the radius of the disc at a place in the set.
func (d *draft) decides(place int, proof float32) bool {
	for _, h := range d.holds {
		for _, disc := range []held{h.first, h.second} {
			if disc.by() == place && disc.risk().worth() < proof+nearlyWeakest {
				return true
			}
		}
	}
	return false
}
