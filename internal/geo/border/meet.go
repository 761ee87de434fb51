package border

import (
	"math"

	"regioncheck/internal/geo"
)

// Ball is every point within Radius of Centre, its surface included.
type Ball struct {
	Centre geo.Vec
	Radius float64
}

// MeetsAll reports whether some point of the border lies in all the balls.
func (t *Tree) MeetsAll(balls []Ball) bool { return t.meets(0, balls, false) }

// MeetsAllButOne reports whether some point of the border lies outside at most one of the balls.
func (t *Tree) MeetsAllButOne(balls []Ball) bool { return t.meets(0, balls, true) }

func (t *Tree) meets(i int, balls []Ball, spare bool) bool {
	n := &t.nodes[i]
	// If a point of the capsule is in the balls, the nearest point of its axis
	// is in the balls grown by its width.
	if !n.axis.meets(balls, n.width, spare) {
		return false
	}
	if n.right != 0 {
		return t.meets(i+1, balls, spare) || t.meets(n.right, balls, spare)
	}
	for j := range len(n.line) - 1 {
		if edge := newSegment(n.line[j], n.line[j+1]); edge.meets(balls, 0, spare) {
			return true
		}
	}
	return false
}

// meets reports whether a point of s lies in all the balls, or with spare in
// all but one, once they have grown. A ball holds one interval of s, so the
// question is whether the last entry comes before the first exit.
func (s *segment) meets(balls []Ball, grow float64, spare bool) bool {
	entry, exit := latest{}, latest{at: -1, runnerUp: -1} // exits are negated
	for i := range balls {
		from, to := s.within(balls[i].Centre, balls[i].Radius+grow)
		entry.note(from, i)
		exit.note(-to, i)
		if entry.at <= -exit.at {
			continue
		}
		// Only sparing the last to enter or the first to leave can help.
		if !spare || entry.runnerUp > -exit.without(entry.ball) && entry.without(exit.ball) > -exit.runnerUp {
			return false
		}
	}
	return true
}

// within returns the interval of t in which the segment's line is in a ball.
func (s *segment) within(centre geo.Vec, radius float64) (from, to float64) {
	foot := s.foot(centre)
	room := float64(radius*radius) - centre.Gap2(s.at(foot))
	if room < 0 {
		return math.Inf(1), math.Inf(-1)
	}
	half := math.Sqrt(room * s.inverse)
	return foot - half, foot + half
}

// latest keeps the two greatest values noted, and which ball gave the greatest.
type latest struct {
	at, runnerUp float64
	ball         int
}

func (l *latest) note(value float64, ball int) {
	if value > l.at {
		l.at, l.runnerUp, l.ball = value, l.at, ball
	} else if value > l.runnerUp {
		l.runnerUp = value
	}
}

func (l *latest) without(ball int) float64 {
	if ball == l.ball {
		return l.runnerUp
	}
	return l.at
}
