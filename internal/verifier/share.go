package verifier

import (
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	// usualMemory outlasts the start of a flood, when much is begun and little reported, so that the ration is far too low.
	usualMemory = 2 * time.Second
	// A verifier that has been idle goes by priorReports that each took priorCost, which is several times the usual.
	priorReports, priorCost = 4, 500 * time.Microsecond
	// surgeLimit is how much work a cell may begin ahead of its part. The queue that this leaves is shorter than a prover's patience.
	surgeLimit = 10 * time.Millisecond
)

// A share is one cell's part of the load, counted in exchanges.
//
// Cells share a verifier by max-min fairness: one that wants less than an equal part gets all that it wants, and the
// others divide the rest equally. That is applied twice. Beats tell each cell how full its own part is, so only the
// coordinators of a cell that has filled it refuse asks. And if they send more all the same, only its hellos are refused.
// A cell that is alone has the whole verifier.
type share struct {
	// Since the last step.
	asked, begun int
	// These are a second.
	askedRate, begunRate float64

	spentUntil time.Duration // of its usual part
	ration     rate.Limiter  // of exchanges begun
}

// asked counts a hello. The rates go by when hellos arrive, since a queue is read far faster or slower than it grew.
func (l *load) asked(by *share, arrived time.Duration) {
	if elapsed := arrived - l.askedAt; elapsed >= step {
		for _, s := range l.shares {
			s.askedRate = smoothed(s.askedRate, float64(s.asked), elapsed, memory)
			s.asked = 0
		}
		l.askedAt = arrived
	}
	by.asked++
}

// fairPart returns how much of a whole one share may have, given what each of the others wants.
func (l *load) fairPart(own *share, whole float64, wants func(*share) float64) float64 {
	part := whole / float64(len(l.shares))
	for range len(l.shares) - 1 {
		left, rivals := whole, 1
		for _, other := range l.shares {
			switch {
			case other == own:
			case wants(other) < part:
				left -= wants(other)
			default:
				rivals++
			}
		}
		larger := left / float64(rivals)
		if larger <= part {
			break
		}
		part = larger
	}
	return part
}

// fullness returns how much of its fair part a cell uses, when the whole verifier is that busy.
func (l *load) fullness(s *share, busy float64) float64 {
	// Each counts one more, so that work is divided equally when none of it begins an exchange.
	all := 0.0
	for _, each := range l.shares {
		all += each.begunRate + 1
	}
	uses := func(s *share) float64 { return busy * ((s.begunRate + 1) / all) }
	return uses(s) / l.fairPart(s, 1, uses)
}

// asks is askedRate with the latest hellos, so that a flood shows at once.
func (s *share) asks() float64 { return s.askedRate + float64(s.asked)/memory.Seconds() }

// usualCapacity is in exchanges a second. It errs low while the load rises.
func (l *load) usualCapacity() float64 {
	reports := l.usualRate*usualMemory.Seconds() + priorReports
	worked := l.usualCores*usualMemory.Seconds() + priorReports*priorCost.Seconds()
	return max(leastRation, reports/worked*float64(l.workers))
}

// usualPart returns a cell's fair part of that.
func (l *load) usualPart(s *share) float64 { return l.fairPart(s, l.usualCapacity(), (*share).asks) }

// modest reports whether any queue is another cell's doing: this one asks for less than its part, and less than that one.
func (l *load) modest(s *share) bool {
	return slices.ContainsFunc(l.shares, func(other *share) bool { return other.asks() > s.asks() }) && s.asks() < l.usualPart(s)
}

// pace charges a hello to its cell's part, as a leaky bucket does, and reports whether it fits. Rationing begins only at a
// queue. By then a sudden flood has begun so much work that other cells' provers would give up behind it. Priority
// does not count here, since any cell can give it to all its passes. See journal/cells.md.
func (l *load) pace(s *share, arrived, waited time.Duration) bool {
	if len(l.shares) == 1 {
		return true
	}
	part := l.usualPart(s)
	if waited >= behindWait && s.askedRate > part {
		return false // or the queue would never drain
	}
	if ahead := (s.spentUntil - arrived).Seconds() * part; ahead > surgeLimit.Seconds()*l.usualCapacity() {
		return false
	}
	s.spentUntil = max(s.spentUntil, arrived) + time.Duration(float64(time.Second)/part)
	return true
}
