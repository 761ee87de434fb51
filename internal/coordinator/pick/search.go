package pick

import "math"

const (
	// The shortlist holds the nearest few metros that are up, and the nearest in each direction
	// that those leave open, out of the first longestList.
	nearestFew  = 9
	directions  = 12
	longestList = 32

	// A search rates each metro of the shortlist as a whole, and then looks at the members of the
	// best ones: this many for a proof, and this many for a spare.
	proofLooks = 2
	spareLooks = 1
	// It looks on while its best offer costs more than a verifier that is two thirds full.
	contentPrice = 9
	// optimism is how far from a metro's middle its best member is expected, as a share of its radius.
	optimism = 0.7
)

// drawShortlist leaves out the metros that lie behind a nearer one, which does all that they could.
func (d *draft) drawShortlist() {
	var taken [directions]bool
	for _, n := range d.nearestMetros(longestList) {
		m := &d.metros[n.metro()]
		direction := d.ground.sector(m.at, directions)
		if len(d.shortlist) >= nearestFew && taken[direction] || !d.isUp(m) {
			continue
		}
		d.shortlist = append(d.shortlist, n)
		taken[direction] = taken[direction] || n.km() > 2*m.radiusKm // the prover's own is on all sides
	}
}

// offer is the best verifier that a search has seen so far.
type offer struct {
	*member
	score float64 // with the price taken off
	price float64
}

// search returns a usable verifier that scores well for w, or nil if there is none.
func (d *draft) search(w *wish) *member {
	best := offer{score: math.Inf(-1), price: math.Inf(1)}
	if w.least > 0 {
		best.score = 0 // a verifier that the set can do without must also outweigh its load
	}
	if len(d.shortlist) == 0 {
		d.drawShortlist()
	}
	d.weigh(w, d.shortlist, &best)
	if w.least > 0 && len(d.shortlist) > 0 {
		return best.member // what the shortlist cannot prove, those behind it cannot
	}
	for i := 0; best.member == nil && i < len(d.metros); i += longestList {
		d.weigh(w, d.nearestMetros(len(d.metros))[i:min(i+longestList, len(d.metros))], &best)
	}
	return best.member
}

// weigh looks at the members of the most promising metros in a list.
func (d *draft) weigh(w *wish, list []neighbour, best *offer) {
	var promises [longestList]float64
	for i, n := range list {
		promises[i] = d.promise(w, &d.metros[n.metro()], n.km())
	}
	for looks := 0; looks < w.looks || best.price > contentPrice; looks++ {
		top, most := -1, best.score
		for i, promise := range promises[:len(list)] {
			if promise > most {
				top, most = i, promise
			}
		}
		if top < 0 {
			return
		}
		promises[top] = math.Inf(-1)
		d.look(w, &d.metros[list[top].metro()], best)
	}
}

// promise estimates the score of the best placed member of m, whose middle is km from the prover.
func (d *draft) promise(w *wish, m *metro, km float64) float64 {
	leeway := optimism * m.radiusKm
	nearKm := max(0, km-leeway)
	score := d.surroundPay(m.faces, w.urgency) - d.distancePrice(nearKm)
	newMetro := !d.hasMetro(m.number)
	if newMetro {
		score += metroPrice
	} else if w.newMetro {
		return math.Inf(-1)
	}
	t := w.threat
	if t == nil {
		return score
	}
	// The lead of the threat's distance over the prover's changes by at most slope for each
	// kilometre that a verifier moves (the Dunkl-Williams inequality), and never exceeds t.km.
	toThreat := apart(m.at, t.at)
	slope := 2 * t.km / max(t.km+1e-9, toThreat+km-2*leeway)
	lead := min(t.km, toThreat-km+slope*leeway)
	return score + w.gain(tolerance(lead-(d.reach-1)*nearKm, nearKm), km, newMetro)
}

// look raises the offer if a member of m beats it.
func (d *draft) look(w *wish, m *metro, best *offer) {
	var bonus float64
	newMetro := !d.hasMetro(m.number)
	if newMetro {
		bonus = metroPrice
	}
	for i := range m.members {
		v := &m.members[i]
		km := apart(v.at, d.prover)
		score := bonus + d.surroundPay(v.faces, w.urgency) - d.distancePrice(km)
		if w.threat != nil {
			score += w.gain(d.tolerance(v, km, w.threat), km, newMetro)
		}
		if score <= best.score {
			continue
		}
		if price, free := d.price(v); free && score-price > best.score {
			*best = offer{v, score - price, price}
		}
	}
}

// cheapest returns the usable member of m with the least cost and price, if that is below least.
func (d *draft) cheapest(m *metro, least float64, cost func(*member) float64) (best *member, total float64) {
	for i := range m.members {
		v := &m.members[i]
		if c := cost(v); c < least {
			if price, free := d.price(v); free && c+price < least {
				best, least = v, c+price
			}
		}
	}
	return best, least
}
