package pick

import (
	"math"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/approx"
	"regioncheck/internal/geo/judge"
)

const (
	// sectors is how many directions around a prover each get a threat.
	sectors = 24
	// mostThreats counts the anchor too.
	mostThreats = sectors + 1
	// A hint that is outside the region by more than this is ignored. A nearer one may be an honest
	// position with an error, and gets a set that keeps max_km_outside small.
	strayHintKm = 50
	// A report counts only within twice the fibre round trip and 10 ms. Beyond this distance the public internet is
	// often slower than that.
	doubtfulKm = 2500
)

// needs is what a policy asks of the discs.
type needs struct {
	anchors int // that lie inside the region
	discs   int // that rule out each point of the border
}

func needsOf(policy api.Policy) needs {
	if policy.SurvivesLiar() {
		return needs{policy.Anchors(), 2}
	}
	return needs{policy.Anchors(), 1}
}

// threat is a point of the border that discs must rule out, or else the need for an anchor.
type threat struct {
	at     approx.Vec
	km     float32 // from the prover, and so the most slack that any disc has
	anchor bool
}

// slack is how far a disc of that radius around v stops short of the threat.
func (t *threat) slack(v *member, radius float32) float32 {
	if !t.anchor {
		return v.at.Km(t.at) - radius
	}
	if v.depthKm == 0 {
		return -geo.HalfTurnKm
	}
	return v.depthKm - radius
}

// hold is the three least risks that the set's discs run with one threat. The first two count, and the third stands in
// for either. Where only one disc is needed, the first is given.
type hold struct{ first, second, third held }

// held is a risk's bits, which sort as it does, with the disc's place in the set in the last four.
type held uint32

const nobody = 15

func heldBy(place int, r risk) held { return held(math.Float32bits(float32(r))&^nobody) | held(place) }

func (h held) by() int    { return int(h & nobody) }
func (h held) risk() risk { return risk(math.Float32frombits(uint32(h &^ nobody))) }

func (h *hold) lower(by held) {
	*h = hold{min(h.first, by), min(h.second, max(h.first, by)), min(h.third, max(h.second, by))}
}

// findThreats reports false if the hint is of no use.
func (d *draft) findThreats(hint geo.Point) bool {
	var buf [sectors]approx.Vec
	points := d.border.AppendNearest(buf[:0], d.prover, sectors)
	nearest := float32(geo.HalfTurnKm)
	for _, at := range points {
		nearest = min(nearest, at.Km(d.prover))
	}
	if nearest > strayHintKm && !d.region.Contains(hint) {
		return false
	}
	if d.needs.anchors > 0 {
		d.threats = append(d.threats, threat{km: nearest, anchor: true})
	}
	for i, at := range points {
		if km := at.Km(d.prover); i%2 == 0 || km < 2*nearest+40 || d.needs.anchors == 0 { // beside an anchor, far ones seldom decide a proof
			d.threats = append(d.threats, threat{at: at, km: km})
		}
	}
	d.empty(&d.set)
	d.ceiling = worth(nearest, 0)
	return true
}

// pick is a member of the set, or a candidate for it.
type pick struct {
	*member
	km    float32 // from the prover
	risks [mostThreats]risk
}

// reachIn is the reach of one more disc from a metro. Its verifiers share the luck of one route, so once the set has
// enough of them, a stand-in from elsewhere is the better bet.
func (d *draft) reachIn(metro int) float32 {
	if d.inMetro(metro) >= d.needs.discs {
		return d.reach + routeSpread
	}
	return d.reach
}

func (d *draft) rate(p *pick, v *member) {
	p.member, p.km = v, v.at.Km(d.prover)
	radius := d.reachIn(v.metro)*p.km + v.errorKm
	for i := range d.threats {
		p.risks[i] = riskOf(worth(d.threats[i].slack(v, radius), p.km))
	}
}

// set is some verifiers, and what they prove together.
type set struct {
	chosen     []pick
	holds      []hold // for each threat
	faced      approx.Surround
	metroCount int
	farthestKm float32 // a verifier within this distance does not make the check longer
}

// empty makes s the set of no verifiers.
func (d *draft) empty(s *set) {
	*s = set{chosen: s.chosen[:0], holds: s.holds[:0], farthestKm: freeKm}
	for _, t := range d.threats {
		none := heldBy(nobody, riskOf(leastWorth))
		h := hold{none, none, none}
		if t.anchor && d.needs.anchors == 1 || !t.anchor && d.needs.discs == 1 {
			h.first = heldBy(nobody, 0)
		}
		s.holds = append(s.holds, h)
	}
}

// join counts the last of chosen.
func (s *set) join() {
	place := len(s.chosen) - 1
	p := &s.chosen[place]
	if s.inMetro(p.metro) == 1 {
		s.metroCount++
	}
	s.faced, s.farthestKm = s.faced.With(approx.Surround{Once: p.faces}), max(s.farthestKm, p.km)
	for i := range s.holds {
		s.holds[i].lower(heldBy(place, p.risks[i]))
	}
}

// inMetro counts the set's members from a metro.
func (s *set) inMetro(metro int) (n int) {
	for i := range s.chosen {
		if s.chosen[i].metro == metro {
			n++
		}
	}
	return n
}

// rating is what a set's proof is worth, and what it loses without each report.
type rating struct {
	whole  float32
	losses [api.MaxVerifiers]float32
}

// rating counts the quorum and the surround among the losses only for a set that is complete.
func (s *set) rating(complete bool) (r rating) {
	var total risk
	var more [nobody + 1]risk
	for i := range s.holds {
		h := &s.holds[i]
		total += h.first.risk() + h.second.risk()
		more[h.first.by()] += h.third.risk() - h.first.risk()
		more[h.second.by()] += h.third.risk() - h.second.risk()
	}
	if r.whole = total.worth(); len(s.holds) == 0 {
		r.whole = 50 // of an unknown prover
	}
	for i := range s.chosen {
		var proof, quorum float32
		if more[i] > 0 {
			proof = chance(r.whole) - chance((total + more[i]).worth())
		}
		p := &s.chosen[i]
		if alone := (p.faces &^ s.faced.Twice).Count(); complete && (alone > 0 || s.metroCount == judge.MinMetros && s.inMetro(p.metro) == 1) {
			quorum = chance(r.whole) * (0.7 + 0.01*float32(alone))
		}
		// Either loses the check. Counting some of both lets one verifier fix the first, and another the second.
		r.losses[i] = lossWeight * (max(proof, quorum) + min(proof, quorum)/2)
		if p.km > doubtfulKm {
			r.losses[i] *= 10
		}
	}
	return r
}

// value is what the picker makes as great as it can.
func (d *draft) value(s *set) float32 {
	r := s.rating(d.complete)
	value := r.whole + metroPrice*float32(s.metroCount) + d.surroundPay(s.faced) - waitPrice*s.farthestKm
	for i := range s.chosen {
		value -= r.losses[i] + kmPrice*s.chosen[i].km
	}
	return value
}

// weakest returns the threat that the set holds least, among those that are wanted, or -1.
func (d *draft) weakest(of func(i int, h *hold) risk) int {
	weakest, most := -1, risk(0)
	for i := range d.holds {
		// Among untouched threats the nearest comes first.
		if r := of(i, &d.holds[i]) * risk(1-1e-5*d.threats[i].km); r > most {
			weakest, most = i, r
		}
	}
	return weakest
}

// prove adds verifiers for as long as each makes a confirmation enough likelier to pay for itself.
// It reports whether it stopped because the other places may be needed to surround the centre.
func (d *draft) prove() (cramped bool) {
	const mostMisses = 2
	var settled uint32 // no verifier outside the set helps these threats enough
	for misses := 0; misses < mostMisses && len(d.chosen) < api.MaxVerifiers; {
		t := d.weakest(func(i int, h *hold) risk { return h.second.risk() * risk(^settled>>i&1) })
		if t < 0 {
			break
		}
		// The first places will be filled in any case, so slower links and max_km_outside may claim them. More are
		// taken only for a proof on fibre.
		now, price := d.holds[t].second.risk().worth(), extraPrice
		if len(d.chosen) < d.size()-2 {
			price = 0
		} else if now >= onBackbone || d.ceiling < -5 || now > d.ceiling+headroom {
			break
		}
		switch v, gain := d.search(want{threat: t, held: now, weight: 1, enough: d.ceiling + headroom}); {
		case v == nil || gain <= price:
			misses, settled, d.ceiling = misses+1, settled|1<<t, min(d.ceiling, now)
		case !d.leavesRoom(v):
			return true
		default:
			d.add(v)
		}
	}
	return false
}

// Raising one threat this many points above the weakest still helps, because links vary.
const headroom = 30

// spareFor asks for a verifier that would stand in against the weakest threat that a member holds, or that anybody does.
func (d *draft) spareFor(place int) want {
	w := want{weight: lossWeight, enough: min(100, d.ceiling) + headroom/2}
	w.threat = d.weakest(func(_ int, h *hold) risk {
		if place != nobody && h.first.by() != place && h.second.by() != place {
			return 0
		}
		return h.third.risk()
	})
	if w.threat >= 0 {
		w.held = d.holds[w.threat].third.risk().worth()
	}
	return w
}

// backUp adds stand-ins for the members whose lost report would cost most, while that pays.
func (d *draft) backUp() {
	for tried := 0; len(d.chosen) < api.MaxVerifiers; {
		r, worst, most := d.rating(true), -1, extraPrice/2
		for i, loss := range r.losses[:len(d.chosen)] {
			if loss > most && tried>>i&1 == 0 {
				worst, most = i, loss
			}
		}
		if worst < 0 {
			return
		}
		w := d.spareFor(worst)
		w.enough = min(w.enough, r.whole+headroom/2)
		w.arcs, w.arcsPay = d.chosen[worst].faces&^d.faced.Twice, most
		w.newMetro = d.chosen[worst].km > doubtfulKm
		if v, gain := d.search(w); v != nil && gain > extraPrice {
			d.add(v)
		} else {
			tried |= 1 << worst
		}
	}
}

// prune drops members that later ones have made needless.
func (d *draft) prune() {
	if len(d.threats) == 0 {
		return
	}
	for i := 0; i < len(d.chosen)-1 && len(d.chosen) > d.size(); i++ {
		d.only(d.all() &^ (1 << i))
		if ^d.trial.faced.Once == 0 && d.trial.metroCount >= judge.MinMetros && d.value(&d.set)-d.value(&d.trial) < extraPrice {
			d.set, d.trial = d.trial, d.set
			i--
		}
	}
}
