package pick

import (
	"slices"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/approx"
)

// draft is one set in the making. Drafts are reused, so a pick allocates only its result.
type draft struct {
	*Picker
	needs    needs
	quorum   int // how many reports must count
	load     Load
	prepared []int // verifiers that the prover has connected to; reset leaves them
	planLoad Load  // if set, it chooses the plan in place of load; reset leaves it
	salt     uint64
	busiest  float32 // of the verifiers that it has priced
	passed   passedOver

	prover  approx.Vec
	metroKm []float32 // from the prover to each metro
	threats []threat  // none without a hint
	ceiling float32   // the most that the proof can be worth, as far as is known

	set
	// Scratch space.
	trial    set
	promises []float32
	answers  []uint8 // by index in the fleet, for among

	// urgency multiplies the pay for new arcs.
	urgency float32
	// complete says that the set surrounds the centre.
	complete bool
}

func quorumOf(policy api.Policy) int { return max(policy.MinVerifiers, api.MinVerifiers) }

func (d *draft) reset(policy api.Policy, load Load) {
	*d = draft{
		Picker: d.Picker, needs: needsOf(policy), quorum: quorumOf(policy), load: load, prepared: d.prepared, busiest: 1e-6, salt: d.random(),
		metroKm: d.metroKm[:0], threats: d.threats[:0], trial: d.trial, promises: d.promises, answers: d.answers, planLoad: d.planLoad, urgency: 1,
		set: set{chosen: d.chosen[:0], holds: d.holds[:0], farthestKm: freeKm},
	}
}

// begin starts a draft, and reports whether the hint is of use. If not, the prover is taken to be at the centre.
func (d *draft) begin(hint *geo.Point, policy api.Policy, load Load) (hinted bool) {
	d.reset(policy, load)
	if hint != nil && hint.Valid() {
		d.prover = approx.Locate(*hint)
		hinted = d.findThreats(*hint)
	}
	if !hinted {
		d.prover = d.centre
	}
	for i := range d.metros {
		d.metroKm = append(d.metroKm, d.metros[i].at.Km(d.prover))
	}
	return hinted
}

// addPrepared starts from the verifiers that the prover has connected to. Any that turn out needless are pruned.
func (d *draft) addPrepared() {
	for i := 0; i < len(d.members) && len(d.chosen) < len(d.prepared); i++ {
		if v := d.members[i]; slices.Contains(d.prepared, v.index) {
			if price, free := d.price(v); free && price < 0 && d.leavesRoom(v) {
				d.add(v)
			}
		}
	}
}

// size is the least that the set will hold: what must count, and one to lose.
func (d *draft) size() int { return min(d.quorum+1, api.MaxVerifiers) }

func (d *draft) add(v *member) { d.addTo(&d.set, v) }

func (d *draft) addTo(s *set, v *member) {
	grown := slices.Grow(s.chosen, 1)[:len(s.chosen)+1]
	d.rate(&grown[len(s.chosen)], v)
	s.chosen = grown
	s.join()
}

// valueWith is the value that the set would have with v.
func (d *draft) valueWith(v *member) float32 {
	d.trial.holds = append(d.trial.holds[:0], d.holds...)
	with := d.set
	with.holds = d.trial.holds
	d.addTo(&with, v)
	return d.value(&with)
}

func (d *draft) usable(v *member) bool {
	_, usable := d.load(v.index)
	return usable
}

func (d *draft) isUp(m *metro) bool {
	load := d.load
	if d.planLoad != nil {
		load = d.planLoad
	}
	for i := range m.members {
		if _, usable := load(m.members[i].index); usable {
			return true
		}
	}
	for i := range m.members {
		d.passed.add(m.members[i].index)
	}
	return false
}

// price returns what v's load takes off its score, and whether it can join the set.
func (d *draft) price(v *member) (points float32, free bool) {
	for i := range d.chosen {
		if d.chosen[i].member == v {
			return 0, false
		}
	}
	busy, usable := d.load(v.index)
	if !(busy > 0) { // NaN too
		busy = 0
	}
	if usable {
		d.busiest = max(d.busiest, float32(min(busy, 1)))
	} else {
		d.passed.add(v.index)
	}
	if busy < tooFullToPrefer && slices.Contains(d.prepared, v.index) {
		return -preparedPrice, usable
	}
	return loadPrice(float32(min(busy, 1)), d.busiest, d.luck(v), v.rank), usable
}

// luck is a number from 0 to 1 that is fixed for a verifier within one pick.
func (d *draft) luck(v *member) float32 {
	x := (d.salt + uint64(v.index)) * 0x9e3779b97f4a7c15
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	return float32(x>>40) / (1 << 24)
}
