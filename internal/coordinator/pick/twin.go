package pick

import (
	"math"

	"regioncheck/api"
)

// A report counts only within twice the fibre round trip and 10 ms. Beyond this distance the public
// internet is often slower than that.
const doubtfulKm = 2500

// addTwins backs up each verifier that the surround needs and whose report may not count.
func (d *draft) addTwins() {
	for i, v := range d.chosen {
		if len(d.chosen) < api.MaxVerifiers && apart(v.at, d.prover) > doubtfulKm {
			if twin := d.closeGap(gapAmong(without(d.chosen, i))); twin != nil {
				d.add(twin)
			}
		}
	}
}

// closeGap returns a verifier from the nearest new metro that closes g alone, if g needs it.
func (d *draft) closeGap(g gap) *member {
	if g.narrow() {
		return nil
	}
	cost := func(v *member) float64 {
		if _, fromStart, fromEnd := g.split(v); v.faces != 0 && fromStart && fromEnd {
			return 0
		}
		return math.Inf(1)
	}
	for m := range d.outwards() {
		if !d.hasMetro(m.number) {
			if v, _ := d.cheapest(m, math.Inf(1), cost); v != nil {
				return v
			}
		}
	}
	return nil
}
