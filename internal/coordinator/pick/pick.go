// Package pick chooses the verifiers for a challenge.
//
// A prover is confirmed when every point of the border lies outside some verifier's disc. So
// the picker finds the point that the set so far rules out least, adds the verifier that rules
// it out best, and repeats while that pays. It then fills the set up until it surrounds the
// region's centre and has a verifier to spare.
//
// Everything here is an estimate. A poor pick costs an honest prover a confirmation, but it
// cannot make a verdict wrong: the judge uses none of it.
package pick

import (
	"errors"
	"math/rand/v2"
	"sync"

	"github.com/golang/geo/r3"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

// These errors mean retry-later: no set of the usable verifiers could lead to CONFIRMED.
var (
	ErrTooFew        = errors.New("too few verifiers are available")
	ErrNotSurrounded = errors.New("the available verifiers do not surround the region")
	ErrNoAnchor      = errors.New("too few available verifiers are inside the region to anchor a proof")
)

// A hint that is outside the region by more than this is ignored. A nearer one may be an honest
// position with an error, and gets a set that keeps max_km_outside small.
const strayHintKm = 50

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
	region  *region.Region
	centre  r3.Vector
	border  border
	metros  []metro
	central []neighbour // every metro, nearest to the centre first
	// reach is how many kilometres a disc's radius grows, on straight fibre, for each kilometre
	// between prover and verifier.
	reach float64

	blind  [blindVariants]func() *blindPlan
	drafts sync.Pool
	random func() uint64
}

// New prepares to pick from fleet for r. Speed is the cluster's signal speed in km/ms.
func New(r *region.Region, fleet []Verifier, speed float64) *Picker {
	p := &Picker{
		region: r,
		centre: locate(r.Centre()),
		border: newBorder(r.Rings()),
		metros: groupMetros(r, fleet),
		reach:  fibreReach(speed),
		random: rand.Uint64,
	}
	p.central = byDistance(p.metros, p.centre)
	p.drafts.New = func() any { return &draft{Picker: p} }
	p.prepareBlindPlans()
	return p
}

// Seed makes p's picks repeatable, for measurements. It is then no longer safe for concurrent use.
func (p *Picker) Seed(seed uint64) *Picker {
	p.random = rand.New(rand.NewPCG(seed, 0)).Uint64
	return p
}

// Pick returns the indexes in the fleet of at most api.MaxVerifiers usable verifiers that meet the
// policy's count, come from enough metros and surround the region's centre. The hint, which may
// be nil, says where the prover probably is. Equally good verifiers take turns at random.
func (p *Picker) Pick(hint *geo.Point, policy api.Policy, load Load) ([]int, error) {
	d := p.drafts.Get().(*draft)
	defer p.drafts.Put(d)

	if err := d.choose(hint, policy, load); err != nil {
		return nil, err
	}
	picked := make([]int, len(d.chosen))
	for i, v := range d.chosen {
		picked[i] = v.index
	}
	return picked, nil
}

// Seats is Pick, and also says how many probes to ask of each verifier.
func (p *Picker) Seats(hint *geo.Point, policy api.Policy, load Load) ([]Seat, error) {
	d := p.drafts.Get().(*draft)
	defer p.drafts.Put(d)

	if err := d.choose(hint, policy, load); err != nil {
		return nil, err
	}
	return d.seats(), nil
}

func (d *draft) choose(hint *geo.Point, policy api.Policy, load Load) error {
	var cramped bool
	if d.beginAt(hint, policy, load) {
		for range policy.Anchors() {
			d.addAnchor()
		}
		cramped = d.prove()
	} else {
		d.begin(d.centre, policy, load)
		d.seatBlindPlan()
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
	if !d.canAnchor() {
		return ErrNoAnchor
	}
	d.addTwins()
	return nil
}

// beginAt starts a draft for a prover at the hint, unless the hint is of no use.
func (d *draft) beginAt(hint *geo.Point, policy api.Policy, load Load) bool {
	if hint == nil || !hint.Valid() {
		return false
	}
	d.begin(locate(*hint), policy, load)
	d.threats = d.border.threats(d.prover, d.ground, d.threats)
	for i := range d.threats {
		if d.threats[i].km <= strayHintKm {
			return true
		}
	}
	return d.region.Contains(*hint)
}
