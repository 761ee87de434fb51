package pick

import (
	"math"
	"math/bits"

	"regioncheck/api"
	"regioncheck/internal/geo/judge"
)

const (
	// A verifier this near the centre is taken to have no bearing from it.
	atCentreKm = 0.01
	// A gap must be narrower than this, which leaves room for the judge to round differently.
	widestGap = 180 - 1e-4
	// urgent multiplies the pay for new directions once the set must be made to surround.
	urgent = 10
)

// compass is a set of the 64 equal arcs round the region's centre. Verifiers surround the centre
// if every arc is faced by one, and still do after a loss if every arc is faced by two.
type compass uint64

// facing returns the arcs that lie wholly within 90° of a bearing.
func facing(bearing float64) compass {
	return compass(bits.RotateLeft64(1<<31-1, int(bearing*64/360)-15))
}

func (c compass) count() float64 { return float64(bits.OnesCount64(uint64(c))) }

// turn is the clockwise angle between two bearings, from 0 to 360.
func turn(from, to float64) float64 {
	angle := to - from
	if angle < 0 {
		angle += 360
	}
	return angle
}

// surroundPay is the worth of adding a verifier that faces these arcs.
func (d *draft) surroundPay(faces compass, urgency float64) float64 {
	return urgency*facePrice*(faces&^d.once).count() + sparePrice*(faces&^d.twice).count()
}

// gap is an arc round the region's centre that holds no verifier of a set, in degrees.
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

func (d *draft) surrounds() bool { return ^d.once == 0 || gapAmong(d.chosen).narrow() }

// size is the least that the set will hold: what must count, and one to lose.
func (d *draft) size() int {
	return min(max(d.policy.MinVerifiers, api.MinVerifiers)+1, api.MaxVerifiers)
}

// leavesRoom reports whether the set can still reach enough metros and surround the centre if v
// takes a seat.
func (d *draft) leavesRoom(v *member) bool {
	var buf [api.MaxVerifiers + 1]*member
	with, metros := append(append(buf[:0], d.chosen...), v), d.metroCount
	if !d.hasMetro(v.metro) {
		metros++
	}
	// If the fleet surrounds the centre, any one bearing does so with two more.
	spare := api.MaxVerifiers - len(with) - max(0, judge.MinMetros-metros)
	if d.once|v.faces == 0 {
		return spare >= 3
	}
	return spare >= 2 || spare >= 0 && gapAmong(with).narrow()
}

// surround adds verifiers until the set surrounds the centre.
func (d *draft) surround() error {
	for !d.surrounds() {
		v := d.search(new(d.spareWish(urgent)))
		if v == nil || v.faces&^d.once == 0 || !d.leavesRoom(v) {
			v = d.splitGap()
		}
		if v == nil || len(d.chosen) == api.MaxVerifiers {
			return d.shortage()
		}
		d.add(v)
	}
	return nil
}

// fill adds the verifiers and metros that the judge still needs, and a spare.
func (d *draft) fill() error {
	for len(d.chosen) < d.size() || d.metroCount < judge.MinMetros {
		w := d.spareWish(1)
		w.newMetro = d.metroCount < judge.MinMetros
		v := d.search(&w)
		if v == nil || len(d.chosen) == api.MaxVerifiers {
			break
		}
		d.add(v)
	}
	if len(d.chosen) < max(d.policy.MinVerifiers, api.MinVerifiers) || d.metroCount < judge.MinMetros {
		return ErrTooFew
	}
	return nil
}

// splitGap returns a verifier that closes the widest gap, alone or with one more, from no farther
// away than it must. It returns nil if the usable fleet cannot close the gap.
func (d *draft) splitGap() *member {
	g := gapAmong(d.chosen)
	// The verifiers that reach deepest into the gap from its start and from its end.
	var early *member
	earlyAngle, lateAngle := 0.0, g.width
	cost := func(v *member) float64 {
		angle, fromStart, fromEnd := g.split(v)
		if v.faces == 0 {
			return math.Inf(1)
		}
		if d.once == 0 || fromStart && fromEnd {
			return 0
		}
		if usable := d.usable(v); usable && fromStart && angle > earlyAngle {
			early, earlyAngle = v, angle
		} else if usable && fromEnd && angle < lateAngle {
			lateAngle = angle
		}
		return math.Inf(1)
	}
	for m := range d.outwards() {
		if v, _ := d.cheapest(m, math.Inf(1), cost); v != nil {
			return v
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
	var verifiers, metros int
	for _, m := range d.metros {
		before := verifiers
		for i := range m.members {
			if d.usable(&m.members[i]) {
				verifiers++
			}
		}
		if verifiers > before {
			metros++
		}
		if verifiers >= max(d.policy.MinVerifiers, api.MinVerifiers) && metros >= judge.MinMetros {
			return ErrNotSurrounded
		}
	}
	return ErrTooFew
}
