package pick

import (
	"math"

	"regioncheck/internal/geo/approx"
)

const (
	// A search rates each metro as a whole, looks at the members of the best usualLooks by a quick score, and tries
	// finalists in the set, each the best of its metro.
	usualLooks, finalists = 3, 2
	// It looks on while its best offer costs more than a verifier that is two thirds full.
	contentPrice = 9
	// optimism is how far from a metro's middle its best member is expected, as a share of its radius.
	optimism = 0.7
)

// want says what the next verifier is wanted for.
type want struct {
	threat int     // to rule this out, unless it is -1
	held   float32 // the worth of the disc that it would replace
	enough float32 // the worth beyond which another threat is the limit
	weight float32 // of the threat

	arcs     approx.Compass // to face all of these
	arcsPay  float32
	newMetro bool // it must come from a metro that is new to the set
}

// offer is a verifier with its quick score.
type offer struct {
	*member
	score, price float32
}

// search returns a usable verifier that serves w, or nil, and what it adds to the set's value beyond the price of its load.
func (d *draft) search(w want) (best *member, gain float32) {
	var top [finalists]offer
	for i := range top {
		top[i].score = -math.MaxFloat32
	}
	// Far metros are looked at only for the surround, or if no near one will do.
	near := d.nearMetros
	if w.arcs&^d.nearFaces != 0 {
		near = len(d.metros)
	}
	if d.shortlist(&top, &w, 0, near); top[0].member == nil {
		d.shortlist(&top, &w, near, len(d.metros))
	}
	now, most := d.value(&d.set), float32(-math.MaxFloat32)
	for _, o := range top {
		if o.member != nil {
			if rise := d.valueWith(o.member) - now; rise-o.price > most {
				// Load chooses among verifiers, but keeps the set from growing only as they fill up.
				best, gain, most = o.member, rise-o.price*d.busiest*d.busiest, rise-o.price
			}
		}
	}
	return best, gain
}

// shortlist looks at the members of the most promising among some metros.
func (d *draft) shortlist(top *[finalists]offer, w *want, from, to int) {
	d.promises = d.promises[:0]
	for i := from; i < to; i++ {
		d.promises = append(d.promises, d.promise(w, i))
	}
	last := &top[finalists-1]
	for looks := 0; looks < usualLooks || top[0].member == nil || top[0].price > contentPrice; looks++ {
		next, most := -1, last.score
		for i, promise := range d.promises {
			if promise > most {
				next, most = i, promise
			}
		}
		if next < 0 {
			return
		}
		d.promises[next] = -math.MaxFloat32
		d.raise(last, w, &d.metros[from+next])
		for j := finalists - 1; j > 0 && top[j].score > top[j-1].score; j-- {
			top[j], top[j-1] = top[j-1], top[j]
		}
	}
}

// promise estimates the score of the best placed member of a metro.
func (d *draft) promise(w *want, metro int) float32 {
	if taken := d.inMetro(metro); taken == len(d.metros[metro].members) || taken > 0 && w.newMetro {
		return -math.MaxFloat32
	}
	m, km := &d.metros[metro], d.metroKm[metro]
	leeway := optimism * m.radiusKm
	nearKm := max(0, km-leeway)
	slack := m.depthKm - d.reach*nearKm
	if w.threat >= 0 && !d.threats[w.threat].anchor {
		// The lead of the threat's distance over the prover's changes by at most slope for each kilometre that a
		// verifier moves (the Dunkl-Williams inequality), and never exceeds t.km.
		t := &d.threats[w.threat]
		toThreat := m.at.Km(t.at)
		slope := 2 * t.km / max(t.km+1e-3, toThreat+km-2*leeway)
		slack = min(t.km, toThreat-km+slope*leeway) - (d.reach-1)*nearKm
	}
	return d.score(w, m.faces, nearKm, slack)
}

// raise replaces an offer with the best member of m, if that beats it.
func (d *draft) raise(o *offer, w *want, m *metro) {
	reach := d.reachIn(m.members[0].metro)
	for i := range m.members {
		v := &m.members[i]
		km, slack := v.at.Km(d.prover), float32(0)
		if w.threat >= 0 {
			slack = d.threats[w.threat].slack(v, reach*km+v.errorKm)
		}
		if score := d.score(w, v.faces, km, slack); score > o.score {
			if price, free := d.price(v); free && score-price > o.score {
				*o = offer{v, score - price, price}
			}
		}
	}
}

// score estimates what a verifier adds, if it faces those arcs, is km from the prover and has that slack against the
// threat.
func (d *draft) score(w *want, faces approx.Compass, km, slack float32) float32 {
	score := d.surroundPay(d.faced.With(approx.Surround{Once: faces})) - kmPrice*km - waitPrice*max(0, km-d.farthestKm)
	if w.arcs != 0 && w.arcs&^faces == 0 {
		score += w.arcsPay
	}
	if w.threat >= 0 {
		// What is beyond enough serves other threats, and slower links.
		const surplusWeight = 0.03
		gain := max(0, worth(slack, km)-w.held)
		score += w.weight * min(gain, surplusWeight*gain+max(0, w.enough-w.held))
	}
	return score
}
