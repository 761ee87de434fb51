package pick

import "math"

const (
	// Raising one threat this far above the weakest still helps, because links vary.
	headroom = 0.4
	// surplusWeight is what a gain beyond that is worth.
	surplusWeight = 0.03
	// spareWeight is what a proof that survives one loss is worth when no policy asks for it.
	spareWeight = 0.15
)

// wish says what the next verifier is wanted for.
type wish struct {
	threat *threat // to rule this out, if not nil
	spare  bool    // the threat's second-best disc is what counts
	held   float64 // the worth of the disc that counts now
	useful float64 // how much more it can be worth before another threat is the limit
	weight float64 // of the threat
	least  float64 // the gain without which no verifier is wanted

	urgency  float64 // multiplies the pay for new directions
	newMetro bool    // it must come from a metro that is new to the set
	looks    int     // at how many metros a search looks closely
}

// proofWish asks for a better disc against t, which may be nil.
func (d *draft) proofWish(t *threat, spare bool) wish {
	w := wish{threat: t, spare: spare, weight: 1, least: seatPrice, urgency: 1, looks: proofLooks}
	if t != nil {
		w.held = worth(t.held(spare))
		w.useful = max(0, worth(d.ceiling+headroom)-w.held)
	}
	return w
}

// spareWish asks that a verifier which is needed anyway also backs up the proof.
func (d *draft) spareWish(urgency float64) wish {
	w := d.proofWish(d.weakest(true, 0), true)
	w.weight, w.least, w.urgency, w.looks = spareWeight, 0, urgency, spareLooks
	return w
}

// gain is the worth to the wish's threat of a disc with this tolerance, km from the prover.
// It is minus infinity if that is too little.
func (w *wish) gain(tolerance, km float64, newMetro bool) float64 {
	if !w.spare {
		tolerance = w.threat.bestWith(tolerance, km, newMetro)
	}
	gain := max(0, worth(tolerance)-w.held)
	if gain < w.least {
		return math.Inf(-1)
	}
	return w.weight * min(gain, w.useful+surplusWeight*(gain-w.useful))
}
