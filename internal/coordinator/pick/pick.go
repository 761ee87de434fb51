// Package pick chooses the verifiers for a challenge.
//
// A prover is confirmed when one disc lies inside the region, and every point of the border lies outside two. So the
// picker finds the weakest of these needs, adds the verifier that serves it best, and repeats while that pays. It then
// makes the set surround the region's centre, and backs up the verifiers whose lost report would cost most.
//
// Everything here is an estimate. A poor pick costs an honest prover a confirmation, but it cannot make a verdict
// wrong: the judge uses none of it.
package pick

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"regioncheck/api"
	"regioncheck/internal/base/lazy"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/approx"
	"regioncheck/internal/geo/region"
)

// These errors mean retry-later: no set of the usable verifiers could lead to CONFIRMED.
var (
	ErrTooFew        = errors.New("too few verifiers are available")
	ErrNotSurrounded = errors.New("the available verifiers do not surround the region")
	ErrNoAnchor      = errors.New("too few available verifiers are inside the region to anchor a proof")
	ErrRestsOnOne    = errors.New("with the available verifiers, every proof in the region would rest on one of them")
)

// Verifier is what the picker needs to know of a member of the fleet.
type Verifier struct {
	Metro    string
	Position geo.Point
	ErrorKm  float64
}

// Load tells how much of the capacity of fleet[i] is in use, from 0 to 1, and whether it may be
// picked at all. One pick asks about a few dozen verifiers, some of them more than once.
type Load = func(i int) (busy float64, usable bool)

// Picker picks for one region from one fleet. It is safe for concurrent use, and its memory
// does not grow with use.
type Picker struct {
	id       uint64 // for a Memory
	cellSize geo.Point
	region   *region.Region
	centre   approx.Vec
	border   approx.Border
	metros   []metro // nearest to the centre first
	// members has those of all the metros, in that order, and anchors those whose discs could fit inside the region.
	members, anchors []*member
	byIndex          []*member // in the fleet
	centreKm         []float32 // to each verifier, likewise
	// The first nearMetros may help a proof, and face nearFaces.
	nearMetros int
	nearFaces  approx.Compass
	speed      float64
	// reach is how many kilometres a disc's radius grows, on straight fibre, for each kilometre
	// between prover and verifier.
	reach float32

	plans    map[needs]*lazy.Value[plan]
	findings [3]atomic.Pointer[finding] // by the number of anchors
	covers   sync.Map                   // for each question, whether the whole fleet has a set
	drafts   sync.Pool
	random   func() uint64
}

// New prepares to pick from fleet for r. Speed is the cluster's signal speed in km/ms.
func New(r *region.Region, fleet []Verifier, speed float64) *Picker {
	p := &Picker{
		id:       rand.Uint64(),
		cellSize: cellSizeAt(r.Centre(), r.ReachKm()),
		region:   r,
		centre:   approx.Locate(r.Centre()),
		border:   approx.NewBorder(r.Rings()),
		metros:   groupMetros(r, fleet),
		speed:    speed,
		reach:    fibreReach(speed),
		random:   rand.Uint64,
	}
	for _, m := range p.metros {
		if m.at.Km(p.centre) < p.nearKm() {
			p.nearMetros, p.nearFaces = p.nearMetros+1, p.nearFaces|m.faces
		}
		for i := range m.members {
			p.members = append(p.members, &m.members[i])
		}
	}
	p.byIndex, p.centreKm = make([]*member, len(fleet)), make([]float32, len(fleet))
	for _, v := range p.members {
		p.byIndex[v.index], p.centreKm[v.index] = v, v.at.Km(p.centre)
	}
	p.anchors = slices.DeleteFunc(slices.Clone(p.members), func(v *member) bool { return v.depthKm <= v.errorKm })
	p.drafts.New = func() any { return &draft{Picker: p} }
	p.preparePlans()
	return p
}

// nearKm is how far from the centre a verifier may help a proof.
func (p *Picker) nearKm() float32 {
	reach := float32(p.region.ReachKm())
	return reach + max(helpsKm, reach)
}

// Seed makes p's picks repeatable, for measurements. It is then no longer safe for concurrent use.
func (p *Picker) Seed(seed uint64) *Picker {
	p.random = rand.New(rand.NewPCG(seed, 0)).Uint64
	return p
}

// Pick returns the indexes in the fleet of at most api.MaxVerifiers usable verifiers that meet the
// policy's count, come from enough metros and surround the region's centre. The hint, which may
// be nil, says where the prover probably is.
func (p *Picker) Pick(hint *geo.Point, policy api.Policy, load Load) ([]int, error) {
	d := p.drafts.Get().(*draft)
	defer p.drafts.Put(d)

	if err := d.choose(hint, policy, load); err != nil {
		return nil, err
	}
	indexes := make([]int, len(d.chosen))
	for i := range indexes {
		indexes[i] = d.chosen[i].index
	}
	return indexes, nil
}

// Choose is Pick, and also says what is needed of each verifier.
func (p *Picker) Choose(hint *geo.Point, policy api.Policy, load Load) ([]Choice, error) {
	d := p.drafts.Get().(*draft)
	defer p.drafts.Put(d)

	if err := d.choose(hint, policy, load); err != nil {
		return nil, err
	}
	return d.choices(), nil
}

func (d *draft) choose(hint *geo.Point, policy api.Policy, load Load) error {
	if err := d.assemble(hint, policy, load); err != nil {
		return err
	}
	return d.fleetFault()
}

// assemble makes the best set that it can, whether or not that could prove anything.
func (d *draft) assemble(hint *geo.Point, policy api.Policy, load Load) error {
	cramped := false
	if d.begin(hint, policy, load) {
		d.addPrepared()
		if cramped = d.prove(); len(d.prepared) > 0 && (cramped || len(d.chosen) == api.MaxVerifiers) {
			// Those prepared for another hint, or for none, may have left the proof no room. Their price still favours them.
			d.begin(hint, policy, load)
			cramped = d.prove()
		}
	} else {
		d.followPlan()
	}
	if err := d.surround(); err != nil {
		return err
	}
	if cramped {
		d.prove()
	}
	if err := d.fill(); err != nil {
		return err
	}
	d.backUp()
	d.prune()
	return nil
}

// fleetFault says why no set of the usable verifiers could prove anything, if none could.
func (d *draft) fleetFault() error {
	if !d.canAnchor() {
		return ErrNoAnchor
	}
	if !d.canSurviveLiar() {
		return ErrRestsOnOne
	}
	return nil
}
