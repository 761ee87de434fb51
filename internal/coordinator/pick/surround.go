package pick

import (
	"cmp"
	"math"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/geo/approx"
	"regioncheck/internal/geo/judge"
)

const (
	// A gap must be narrower than this, which leaves room for the judge to round differently.
	widestGap = 180 - 1e-4
	// urgent multiplies the pay for new arcs once the set must be made to surround.
	urgent = 10
)

// turn is the clockwise angle between two bearings, from 0 to 360.
func turn(from, to float64) float64 {
	angle := to - from
	if angle < 0 {
		angle += 360
	}
	return angle
}

// surroundPay is the worth of facing these arcs.
func (d *draft) surroundPay(faced approx.Surround) float32 {
	return d.urgency*facePrice*float32(faced.Once.Count()) + sparePrice*float32(faced.Twice.Count())
}

// gap is an arc around the region's centre that holds no verifier of a set, in degrees.
type gap struct{ from, width float64 }

// gapAmong returns the widest gap in a set. It is exact where the compass is coarse.
func gapAmong(set []*member) gap {
	var widest gap
	for _, a := range set {
		if a.faces == 0 {
			continue
		}
		next := 360.0
		for _, b := range set {
			if angle := turn(a.bearing, b.bearing); b.faces != 0 && angle > 0 {
				next = min(next, angle)
			}
		}
		if next > widest.width {
			widest = gap{a.bearing, next}
		}
	}
	if widest.width == 0 {
		return gap{0, 360}
	}
	return widest
}

func (g gap) narrow() bool { return g.width < widestGap }

// split says how far into the gap v is, and whether what it leaves on each side is narrow.
func (g gap) split(v *member) (angle float64, fromStart, fromEnd bool) {
	angle = turn(g.from, v.bearing)
	return angle, angle < widestGap, g.width-angle < widestGap
}

// gapWith returns the widest gap among some of the set, with one more verifier unless that is nil.
func (d *draft) gapWith(some places, v *member) gap {
	members := make([]*member, 0, api.MaxVerifiers+1)
	for i := range d.chosen {
		if some.has(i) {
			members = append(members, d.chosen[i].member)
		}
	}
	if v != nil {
		members = append(members, v)
	}
	return gapAmong(members)
}

// leavesRoom reports whether the set can still reach enough metros and surround the centre if v joins it.
func (d *draft) leavesRoom(v *member) bool {
	metros := d.metroCount
	if d.inMetro(v.metro) == 0 {
		metros++
	}
	// If the fleet surrounds the centre, any one bearing does so with two more.
	spare := api.MaxVerifiers - len(d.chosen) - 1 - max(0, judge.MinMetros-metros)
	if d.faced.Once|v.faces == 0 {
		return spare >= 3
	}
	return spare >= 2 || spare >= 0 && d.gapWith(d.all(), v).narrow()
}

// surround adds verifiers until the set surrounds the centre.
func (d *draft) surround() error {
	d.urgency = urgent
	for ^d.faced.Once != 0 && !d.gapWith(d.all(), nil).narrow() {
		if len(d.chosen) == api.MaxVerifiers {
			return d.shortage()
		}
		w := d.spareFor(nobody)
		w.arcs, w.arcsPay = ^d.faced.Once, extraPrice
		v, _ := d.search(w)
		if v == nil || v.faces&^d.faced.Once == 0 || !d.leavesRoom(v) {
			if v = d.splitGap(); v == nil {
				return d.shortage()
			}
		}
		d.add(v)
	}
	d.urgency, d.complete = 1, true
	return nil
}

// fill adds the verifiers and metros that the judge still needs, and a spare.
func (d *draft) fill() error {
	for len(d.chosen) < api.MaxVerifiers && (len(d.chosen) < d.size() || d.metroCount < judge.MinMetros) {
		w := d.spareFor(nobody)
		w.newMetro = d.metroCount < judge.MinMetros
		v, _ := d.search(w)
		if v == nil {
			break
		}
		d.add(v)
	}
	if len(d.chosen) < d.quorum || d.metroCount < judge.MinMetros {
		return ErrTooFew
	}
	return nil
}

// splitGap returns a verifier that closes the widest gap, alone or with one more, from no farther
// away than it must. It returns nil if the usable fleet cannot close the gap.
func (d *draft) splitGap() *member {
	g := d.gapWith(d.all(), nil)
	// The verifiers that reach deepest into the gap from its start and from its end.
	var early *member
	earlyAngle, lateAngle := 0.0, g.width
	outwards := make([]int, len(d.metros))
	for i := range outwards {
		outwards[i] = i
	}
	slices.SortStableFunc(outwards, func(a, b int) int { return cmp.Compare(d.metroKm[a], d.metroKm[b]) })
	for _, m := range outwards {
		best := offer{price: math.MaxFloat32}
		for i := range d.metros[m].members {
			v := &d.metros[m].members[i]
			price, free := d.price(v)
			switch angle, fromStart, fromEnd := g.split(v); {
			case !free || v.faces == 0:
			case d.faced.Once == 0 || fromStart && fromEnd:
				if price < best.price {
					best = offer{member: v, price: price}
				}
			case fromStart && angle > earlyAngle:
				early, earlyAngle = v, angle
			case fromEnd && angle < lateAngle:
				lateAngle = angle
			}
		}
		if best.member != nil {
			return best.member
		}
		if early != nil && lateAngle-earlyAngle < widestGap {
			return early
		}
	}
	return nil
}

// shortage names the cause when the centre cannot be surrounded. Too few comes first, as it does
// for the judge.
func (d *draft) shortage() error {
	verifiers, metros := 0, map[int]bool{}
	for _, v := range d.members {
		if !d.usable(v) {
			continue
		}
		if verifiers, metros[v.metro] = verifiers+1, true; verifiers >= d.quorum && len(metros) >= judge.MinMetros {
			return ErrNotSurrounded
		}
	}
	return ErrTooFew
}
