package pick

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
)

// Role is what a picked verifier is there for.
type Role uint8

// The roles. Without a hint, nothing says who could be spared, and all are Unknown.
const (
	// Unknown is a verifier whose disc may matter.
	Unknown Role = iota
	// Deciding is one whose disc the proof needs.
	Deciding
	// Counting is one that is needed only for the quorum or the surround.
	Counting
	// Hopeless is one of a set that cannot confirm a prover at the hint.
	Hopeless
	// Spare is one to call only if another fails or falls short.
	Spare
)

// Probes is the most that are worth making for a verifier in that role, or 0 if there is no telling.
func (r Role) Probes() int {
	switch r {
	case Counting:
		return 2
	case Hopeless:
		return 3
	default:
		return 0
	}
}

const (
	// idlePrice is how many points of a proof's worth may go with the discs that it is taken not to need.
	idlePrice = 0.5
	// handshakePrice takes its place for a prover that has connected ahead, since one more verifier doubles its wait.
	handshakePrice = 3
	// When every disc reaches looseKm beyond the border, any of them may tighten max_km_outside.
	looseKm = 100
	// safeKm allows for the hint's error, and for the border between threats.
	safeKm = 6
)

// Choice is a picked verifier.
type Choice struct {
	Index int // in the fleet
	// Needed is about the longest round trip at which its disc does its part in a proof, or 0 if it has none. More probes
	// take about 2 km of jitter off a disc on fibre, so the verifier makes them if it measures something close to this.
	Needed time.Duration
	Role   Role
}

// Safe is the longest round trip from a Deciding verifier that leaves the spares uncalled, or else 0.
func (p *Picker) Safe(c Choice) time.Duration {
	if c.Role != Deciding {
		return 0
	}
	return max(c.Needed-p.roundTripOf(safeKm), time.Microsecond)
}

// Indexes returns the Index of each choice.
func Indexes(choices []Choice) []int {
	indexes := make([]int, len(choices))
	for i, choice := range choices {
		indexes[i] = choice.Index
	}
	return indexes
}

// places is some of a set, with a bit for each place in it.
type places uint8

func (p places) has(place int) bool { return p>>place&1 != 0 }

// choices gives each member its role, and puts the spares last.
func (d *draft) choices() []Choice {
	called := d.called()
	deciding := called
	if len(d.threats) > 0 {
		deciding = d.shed(called, min(d.worthOf(called)-1e-3, d.worthOf(d.all())-idlePrice), func(places) bool { return true })
	}
	var widestKm [api.MaxVerifiers]float32
	hopeless := false
	for i := range d.chosen {
		if !called.has(i) {
			widestKm[i] = d.widestKm(&d.set, i)
		}
	}
	proof, place := d.only(deciding), 0
	for i := range d.chosen {
		if deciding.has(i) {
			widestKm[i] = d.widestKm(proof, place)
			hopeless = hopeless || widestKm[i] < (d.reach-routeSpread)*d.chosen[i].km
			place++
		}
	}
	choices := make([]Choice, 0, len(d.chosen))
	for _, spares := range []bool{false, true} {
		for i := range d.chosen {
			if called.has(i) == spares {
				continue
			}
			c := Choice{Index: d.chosen[i].index, Needed: d.roundTripOf(widestKm[i])}
			switch {
			case spares:
				c.Role = Spare
			case len(d.threats) == 0:
			case hopeless:
				c.Role, c.Needed = Hopeless, 0
			case c.Needed > 0:
				c.Role = Deciding
			default:
				c.Role = Counting
			}
			choices = append(choices, c)
		}
	}
	return choices
}

// called returns the members that are not spares.
func (d *draft) called() places {
	kept, price := d.indispensable(), float32(idlePrice)
	if len(d.prepared) > 0 && len(d.threats) > 0 {
		kept, price = 0, handshakePrice
		for i := range d.chosen {
			if slices.Contains(d.prepared, d.chosen[i].index) {
				kept |= 1 << i
			}
		}
	}
	return d.shed(d.all(), d.worthOf(d.all())-price, func(rest places) bool { return rest&kept == kept && d.meetsQuorum(rest) })
}

func (d *draft) all() places { return 1<<len(d.chosen) - 1 }

// indispensable returns the members that are no spares, whatever the proof needs: the two whose discs reach least beyond
// the border, since those bound max_km_outside. Where that bound is loose, or a report may come too late, it is all of them.
func (d *draft) indispensable() places {
	var reachKm [api.MaxVerifiers]float32
	order := make([]int, len(d.chosen), api.MaxVerifiers)
	for i := range d.chosen {
		p := &d.chosen[i]
		if p.km > doubtfulKm || len(d.threats) == 0 {
			return d.all()
		}
		if order[i], reachKm[i] = i, d.reach*p.km-p.depthKm; p.depthKm == 0 {
			reachKm[i] += d.kmToBorder(p.member)
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(reachKm[a], reachKm[b]) })
	if reachKm[order[0]] > looseKm {
		return d.all()
	}
	return 1<<order[0] | 1<<order[1]
}

// kmToBorder is at least the distance from a member to the border.
func (d *draft) kmToBorder(v *member) float32 {
	km := float32(geo.HalfTurnKm)
	for _, t := range d.threats {
		if !t.anchor {
			km = min(km, v.at.Km(t.at))
		}
	}
	return km
}

// shed takes members away, the least useful first, while what is left is allowed and is worth more than least.
func (d *draft) shed(kept places, least float32, allowed func(places) bool) places {
	for {
		best, most := kept, float32(-math.MaxFloat32)
		for i := range d.chosen {
			rest := kept &^ (1 << i)
			if rest == kept || !allowed(rest) {
				continue
			}
			worth := d.worthOf(rest)
			if score := worth + kmPrice*d.chosen[i].km - waitPrice*d.trial.farthestKm; worth > least && score > most {
				best, most = rest, score
			}
		}
		if best == kept {
			return kept
		}
		kept = best
	}
}

// worthOf rates the proof of some members, and leaves them in d.trial.
func (d *draft) worthOf(some places) float32 {
	return min(d.only(some).rating(false).whole, onBackbone)
}

// only returns the set of some members, which is valid until the next call.
func (d *draft) only(some places) *set {
	d.empty(&d.trial)
	for i := range d.chosen {
		if some.has(i) {
			d.trial.chosen = append(d.trial.chosen, d.chosen[i])
			d.trial.join()
		}
	}
	return &d.trial
}

// meetsQuorum reports whether some members are enough in number and in metros, and surround the centre.
func (d *draft) meetsQuorum(some places) bool {
	return bits.OnesCount8(uint8(some)) >= d.quorum && d.gapWith(some, nil).narrow() && d.only(some).metroCount >= judge.MinMetros
}

// widestKm is how far the prover can seem to be from a member of a set before its disc reaches a threat that it
// holds. With no hint, only the anchor is known.
func (d *draft) widestKm(s *set, place int) float32 {
	v, km := s.chosen[place].member, float32(math.MaxFloat32)
	if len(d.threats) == 0 {
		return v.depthKm - v.errorKm
	}
	for t, h := range s.holds {
		if h.first.by() == place || h.second.by() == place {
			km = min(km, d.threats[t].slack(v, v.errorKm))
		}
	}
	return km
}

// roundTripOf is the round trip that gives a disc of that radius, or 0 if there is no such limit.
func (p *Picker) roundTripOf(km float32) time.Duration {
	if km <= 0 || km == math.MaxFloat32 {
		return 0
	}
	return time.Duration(float64(km) / judge.RadiusKm(time.Second, p.speed, 0) * float64(time.Second)).Truncate(time.Microsecond)
}
