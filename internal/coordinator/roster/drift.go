package roster

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A verifier whose clock runs slow shortens every round trip by the same share. Its beats show it:
// their lag, the coordinator's clock on hearing one less the clock in it, grows without end.
//
// Delay adds to the lag too. But most queues leave the least lag of a window alone, and a new route or a
// pause raises it only once. A queue that keeps growing also lengthens the answers to calls, which no clock does. So a clock
// is slow if its least lag rises window after window, and its answers do not follow all of that. The rise
// is taken against the median of the sentinels' clocks, since it may be the coordinator's that is wrong. A fleetClock follows that median.

// A scale is a length of window, and the rise in one that counts.
type scale struct{ window, rise time.Duration }

// The short windows find a gross error soon, and the long ones a small error through jitter.
var scales = [...]scale{
	{300 * time.Millisecond, 25 * time.Millisecond},
	{1200 * time.Millisecond, 15 * time.Millisecond},
	{5 * time.Second, 7500 * time.Microsecond},
}

const (
	// A verifier is set aside after risesToBlame windows in a row in which its clock fell further behind, and is brought
	// back after steadiesToClear in which it did not, if noise cannot explain those.
	risesToBlame, steadiesToClear = 4, 3
	// aboveNoise is how many times the median clock's unsteadiness a rise must also be.
	// An overloaded coordinator hears every beat late by chance.
	aboveNoise = 4
	// A gauge's doubt is at most mostDoubt, and each window keeps so much of it.
	mostDoubt, doubtKept = 500 * time.Millisecond, 0.9
)

// A sample is one beat's lag, and when it was heard by the raw clock. The zero sample is none.
type sample struct{ at, lag time.Duration }

// A gauge follows one clock at one scale.
type gauge struct {
	least, previous sample // of this window, and of the last that had a beat
	// trip and previousTrip are the least times that the verifier took to answer a call in those windows, or 0.
	trip, previousTrip time.Duration
	// lastTrip is that of the last window that had one.
	lastTrip time.Duration
	// followed has, for the latest windows, whether answers grew longer by over half of the rise.
	followed [risesToBlame]bool
	// floors has the greatest lag, less its trip, of an answer in this window and in each of the latest. No queue raises that,
	// so floorRose, which says that it has risen faster than the limit, shows a slow clock behind one.
	floors          [risesToBlame]sample
	floorRose       bool
	rate            float64 // of its last step
	rises, steadies int     // in a row
	slow            bool
	// While it is slow, credit is how far the lag has lately stayed under the limit, and doubt is how much of that noise could explain.
	credit, doubt float64
}

type gauges [len(scales)]gauge

func (gs *gauges) hear(at, clock time.Duration) {
	for i := range gs {
		if g := &gs[i]; g.least.at == 0 || at-clock < g.least.lag {
			g.least = sample{at, at - clock}
		}
	}
}

func (gs *gauges) hearAnswer(at, clock, trip time.Duration) {
	for i := range gs {
		g := &gs[i]
		if g.trip == 0 || trip < g.trip {
			g.trip = max(trip, 1)
		}
		if floor := at - clock - trip; g.floors[0].at == 0 || floor > g.floors[0].lag {
			g.floors[0] = sample{at, floor}
		}
	}
}

// restart forgets the readings of an earlier run, but not what they showed: the machine is the same.
func (gs *gauges) restart() {
	for i := range gs {
		gs[i].least, gs[i].previous = sample{}, sample{}
		clear(gs[i].floors[:])
	}
}

func (gs *gauges) slow() bool {
	return slices.ContainsFunc(gs[:], func(g gauge) bool { return g.slow })
}

// A step is how a clock's least lag has changed since the window before.
type step struct {
	member     *Member
	took, rise float64
	// lastRate is the rise of the step before, as a share of its time.
	lastRate float64
	// called says that it answered calls in both windows, and tripRise is how much longer that now takes.
	called   bool
	tripRise float64
}

// endWindow returns the window's step, if it has one.
func (g *gauge) endWindow(m *Member, of scale) (step, bool) {
	least, previous := g.least, g.previous
	if least.at == 0 {
		return step{}, false
	}
	s := step{
		member: m, took: float64(least.at - previous.at), rise: float64(least.lag - previous.lag),
		called: g.trip != 0 && g.previousTrip != 0, tripRise: float64(g.trip - g.previousTrip), lastRate: g.rate,
	}
	g.noteFollowing(s.rise)
	g.noteFloors(of)
	g.least, g.previous = sample{}, least
	g.trip, g.previousTrip = 0, g.trip
	g.rate = s.rise / max(s.took, 1)
	return s, previous.at != 0 && least.at > previous.at
}

// noteFollowing compares a window's rise with its answers.
func (g *gauge) noteFollowing(rise float64) {
	copy(g.followed[1:], g.followed[:])
	g.followed[0] = g.trip != 0 && g.lastTrip != 0 && rise > 0 && float64(g.trip-g.lastTrip) > rise/2
	g.lastTrip = cmp.Or(g.trip, g.lastTrip)
}

// noteFloors compares the newest floor with the oldest, since one window's few answers are too noisy.
func (g *gauge) noteFloors(of scale) {
	var newest, oldest sample
	for _, floor := range g.floors {
		newest, oldest = cmp.Or(newest, floor), cmp.Or(floor, oldest)
	}
	g.floorRose = float64(newest.lag-oldest.lag) > float64(newest.at-oldest.at)*float64(of.rise)/float64(of.window)
	copy(g.floors[1:], g.floors[:])
	g.floors[0] = sample{}
}

// queued reports whether answers have followed most of the latest rises, and left no loss unexplained. One change of route,
// however large, explains only one rise.
func (g *gauge) queued() bool {
	var count int
	for _, followed := range g.followed {
		if followed {
			count++
		}
	}
	return count > risesToBlame/2 && !g.floorRose
}

// count takes in one window. A rise that is over the limit but within the noise is evidence of nothing.
func (g *gauge) count(rise, limit, noise float64) {
	switch {
	case rise <= limit:
		g.rises, g.steadies = 0, g.steadies+1
	case rise > noise:
		g.rises, g.steadies = g.rises+1, 0
	default:
		g.rises, g.steadies = 0, 0
	}
	if g.slow { // Rises add up to the whole change in lag, so credit grows with time if the clock is good, and noise does not.
		g.credit, g.doubt = max(0, g.credit+limit-rise), max(doubtKept*g.doubt, min(aboveNoise*max(noise, -rise), float64(mostDoubt)))
	} else {
		g.credit, g.doubt = 0, 0
	}
	g.slow = g.rises >= risesToBlame && !g.queued() || g.slow && (g.steadies < steadiesToClear || g.credit < g.doubt)
}

// compareClocks ends the windows that are due. The caller holds r.mu.
func (r *Roster) compareClocks(now time.Duration) {
	if now >= r.windowEnds[0] || r.call != nil { // What was lost during a stall must count before the roster is ready.
		r.weighLosses()
	}
	r.settleSightings(now)
	for i, s := range scales {
		if now >= r.windowEnds[i] {
			r.windowEnds[i] = now + s.window
			r.endWindows(i)
		}
	}
}

func (r *Roster) endWindows(i int) {
	steps := make([]step, 0, len(r.members))
	for _, m := range r.members {
		if s, ok := m.gauges[i].endWindow(m, scales[i]); ok {
			steps = append(steps, s)
		}
	}
	sample := slices.DeleteFunc(slices.Clone(steps), func(s step) bool { return !s.member.sentinel })
	drift := median(sample, func(s step) float64 { return s.rise / s.took })
	noise := aboveNoise * median(sample, unsteadiness(i, drift))
	window, limit := float64(scales[i].window), float64(scales[i].rise)
	for _, s := range steps {
		gauge, reference := &s.member.gauges[i], drift
		if gauge.slow && drift*window > limit { // The median may be of slow clocks, and those clear nobody.
			reference = 0
		}
		gauge.count(s.rise-reference*s.took, limit*max(1, s.took/window), noise)
		if i > 0 && gauge.rises > 0 && !gauge.slow { // Its calls may be too few to show a queue in the next window.
			s.member.call(r.now())
		}
		r.noteClock(s.member, "loses_percent", 100*(s.rise/s.took-drift))
	}
	r.compareFleet(i, sample)
}

// unsteadiness measures a step's noise by how far it is from the fleet's drift. Clocks that are slow by different amounts
// are far from that too, but each is true to its own last step. That counts only in the longest windows, which no queue
// grows evenly through.
func unsteadiness(scale int, drift float64) func(step) float64 {
	return func(s step) float64 {
		apart := math.Abs(s.rise - drift*s.took)
		if scale == len(scales)-1 && s.lastRate > fairLoss {
			return min(apart, math.Abs(s.rise-s.lastRate*s.took))
		}
		return apart
	}
}

// median includes the coordinator's own clock, as a zero, and gives it the last word in a tie.
func median(steps []step, of func(step) float64) float64 {
	values := make([]float64, 1, len(steps)+1)
	for _, s := range steps {
		values = append(values, of(s))
	}
	slices.Sort(values)
	return max(values[(len(values)-1)/2], min(0, values[len(values)/2]))
}

// noteClock publishes a change in what is known of the member's clock.
func (r *Roster) noteClock(m *Member, detail string, value any) {
	slow := m.slow()
	if slow == m.view.Load().slow {
		return
	}
	if slow {
		r.cfg.Log.Error("verifier is set aside, since its clock runs slow; check its clock source", "verifier", m.name, detail, value)
	} else {
		r.cfg.Log.Info("verifier's clock keeps time again", "verifier", m.name)
	}
	m.change(func(v *view) { v.slow, v.slowUntil = slow, max(v.slowUntil, v.Clock) })
}
