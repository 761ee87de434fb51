package pick

import (
	"math"
	"slices"

	"github.com/golang/geo/r3"

	"regioncheck/api"
)

// draft is one set in the making. Drafts are reused, so a pick allocates only its result.
type draft struct {
	*Picker
	policy api.Policy
	load   Load
	salt   uint64

	prover    r3.Vector
	ground    ground      // at the prover
	nearest   []neighbour // the metros nearest to the prover, as many as have been asked for
	shortlist []neighbour // drawn by the first search
	threats   []threat
	ceiling   float64 // the tolerance that the weakest threat allows, as far as is known

	chosen      []*member
	metroCount  int
	farthestKm  float64 // a verifier within this distance does not make the check longer
	once, twice compass // the directions that at least one, and at least two, of chosen face
}

func (d *draft) begin(prover r3.Vector, policy api.Policy, load Load) {
	*d = draft{
		Picker: d.Picker, policy: policy, load: load, salt: d.random(),
		prover: prover, ground: groundAt(prover), ceiling: math.Inf(1), farthestKm: freeKm,
		nearest: d.nearest[:0], shortlist: d.shortlist[:0], threats: d.threats[:0], chosen: d.chosen[:0],
	}
}

func (d *draft) add(v *member) {
	newMetro := !d.hasMetro(v.metro)
	if newMetro {
		d.metroCount++
	}
	d.twice |= d.once & v.faces
	d.once |= v.faces
	km := apart(v.at, d.prover)
	d.farthestKm = max(d.farthestKm, km)
	for i := range d.threats {
		t := &d.threats[i]
		t.hold(d.tolerance(v, km, t), km, newMetro)
	}
	d.chosen = append(d.chosen, v)
}

func (d *draft) usable(v *member) bool {
	_, usable := d.load(v.index)
	return usable
}

func (d *draft) isUp(m *metro) bool {
	for i := range m.members {
		if d.usable(&m.members[i]) {
			return true
		}
	}
	return false
}

func (d *draft) hasMetro(metro int) bool {
	return slices.ContainsFunc(d.chosen, func(v *member) bool { return v.metro == metro })
}

// price returns what v's load and luck take off its score, and whether it can join the set.
func (d *draft) price(v *member) (points float64, free bool) {
	if slices.Contains(d.chosen, v) {
		return 0, false
	}
	busy, usable := d.load(v.index)
	if !(busy > 0) { // NaN too
		busy = 0
	}
	// Load is a moment old, and if every pick went to the idlest, that one would be swamped. Times
	// luck, a price only sets a verifier's odds among equals, which fall smoothly as it fills.
	return busyPrice(min(busy, 1)) * d.luck(v), usable
}

// luck is a number from 0 to 1 that is fixed for a verifier within one pick.
func (d *draft) luck(v *member) float64 {
	x := (d.salt + uint64(v.index)) * 0x9e3779b97f4a7c15
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	return float64(x>>40) / (1 << 24)
}

func (d *draft) distancePrice(km float64) float64 {
	return kmPrice*km + waitPrice*max(0, km-d.farthestKm)
}
