package judge

import "regioncheck/internal/geo"

// polygon is a convex polygon within one hemisphere, with great circles for edges.
type polygon []geo.Vec

// middle returns the mean of the corners, which lies inside.
func (p polygon) middle() geo.Vec {
	var sum geo.Vec
	for _, corner := range p {
		sum = sum.Add(corner)
	}
	return sum.Unit()
}

// appendClipped appends the part of p on the side of a great circle that normal points to.
func (p polygon) appendClipped(out polygon, normal geo.Vec) polygon {
	if len(p) == 0 {
		return out
	}
	a := p[len(p)-1]
	heightA := a.Dot(normal)
	for _, b := range p {
		heightB := b.Dot(normal)
		if (heightA < 0) != (heightB < 0) {
			out = append(out, a.Add(b.Sub(a).Scale(heightA/(heightA-heightB))).Unit())
		}
		if !(heightB < 0) {
			out = append(out, b)
		}
		a, heightA = b, heightB
	}
	return out
}

// circumcentre returns about the centre of the smallest circle that holds p.
// It keeps the two or three corners that fix a circle, and swaps in the corner
// that lies farthest outside it until none does.
func (p polygon) circumcentre() geo.Vec {
	const closeEnough = 1.002
	a, b := geo.Span(p)
	fixing := [3]geo.Vec{a, b, b}
	centre := a.Add(b).Unit()
	for range 8 {
		far, gap := centre.Farthest(p)
		if gap <= centre.Gap(fixing[0])*closeEnough {
			break
		}
		best, all := 2.0, [...]geo.Vec{fixing[0], fixing[1], fixing[2], far}
		for i := range fixing {
			three := [3]geo.Vec{far, all[i], all[(i+1)%3]}
			c := centreOfThree(three)
			if _, radius := c.Farthest(all[:]); radius < best {
				best, centre, fixing = radius, c, three
			}
		}
	}
	return centre
}

// centreOfThree returns the centre of the smallest circle that holds three points.
func centreOfThree(p [3]geo.Vec) geo.Vec {
	for i, a := range p {
		if b, c := p[(i+1)%3], p[(i+2)%3]; b.Sub(a).Dot(c.Sub(a)) <= 0 {
			return b.Add(c).Unit() // the angle at a is not acute
		}
	}
	// The circle's centre in the plane of the three, from weights that are all positive.
	var sum geo.Vec
	for i, a := range p {
		b, c := p[(i+1)%3], p[(i+2)%3]
		sum = sum.Add(a.Scale(b.Gap2(c) * b.Sub(a).Dot(c.Sub(a))))
	}
	return sum.Unit()
}
