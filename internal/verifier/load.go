package verifier

import (
	"math"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/internal/protocol/beat"
)

const (
	// The rates are worked out every step, and forget the past over memory.
	step   = 10 * time.Millisecond
	memory = 50 * time.Millisecond
	// saturated is the load above which a wait means a queue, and not a hiccup.
	saturated = 0.85
	// A hiccup counts as work, and leaves a backlog. So it looks saturated too, but for less than hiccupLimit.
	hiccupLimit = 2 * stallLimit
	// Near the capacity that backlog takes longer to pass. It is given fittingLimit while hellos come no faster than the
	// usual capacity, give or take askedNoise.
	fittingLimit, askedNoise = 8 * stallLimit, 1.15
	// Once saturated for longer, a wait of behindWait starts the rationing of exchanges. The
	// ration aims at targetWait, and corrects an error over the settling time.
	behindWait = 10 * time.Millisecond
	targetWait = 3 * time.Millisecond
	// Before that, from hurryWait on, a check that may be carried gets no third probe. That saves a fifth of the work, and
	// costs a few checks their proof, where a refusal costs it nearly always. A browser keeps it, since its first answer is slow.
	hurryWait = behindWait / 2
	// burst is how far ahead of the ration hellos may run.
	burst = 10 * time.Millisecond
	// leastRation is in exchanges a second.
	leastRation = 100
	// rationHold is how long rationing goes on after it last refused a hello.
	rationHold = 200 * time.Millisecond

	// A process that wakes finds its caches cold, and pays more for that than for
	// a packet or a signature. So steady traffic is served in turns, as far apart
	// as gatherPackets take to come. They are at most freePeriod apart on a machine
	// with cores to spare. Where the verifier has to wait for one, they are further
	// apart by periodPerWait times that wait, up to longestPeriod. With fewer than
	// fewestPackets to expect in a turn, each is served as it comes.
	gatherPackets = 64
	fewestPackets = 1
	freePeriod    = 700 * time.Microsecond
	periodPerWait = 4
	longestPeriod = 4 * time.Millisecond

	// starvedMemory is the time over which waits for a core are averaged.
	starvedMemory = 300 * time.Millisecond
)

// load measures how hard the verifier works, and decides which hellos it can
// afford. Most of an exchange's cost comes some round trips after its hello, so
// refusing by the queue alone swings between flood and idleness. It rations by
// rate instead: what the verifier has lately got through for each second worked.
type load struct {
	workers int
	shares  []*share
	askedAt time.Duration // the arrival up to which their askedRate has counted

	// Since the last step.
	stepped          time.Duration
	worked           time.Duration
	packets, reports int
	optional         int     // reports whose answers were checked, and might have been carried
	unserved         float64 // the wait for a core, summed over time, in seconds squared

	cores      float64 // at work
	packetRate float64 // a second
	starved    float64 // how long packets have been waiting for a core, in seconds, at the average moment
	// These are smoothed over the settling time.
	longCores, reportRate, optionalRate float64
	lasting                             time.Duration // how long an exchange takes

	// These are smoothed over usualMemory. The rate is of reports.
	usualCores, usualRate float64

	usualWait time.Duration // for a core, at the start of a turn

	debt, sparingDebt debt
	alwaysCarry       bool

	roomAt      time.Duration // when it was last not saturated
	rationUntil time.Duration
}

// settling is the time over which the ration is corrected. Doing so faster than
// exchanges last would overshoot.
func (l *load) settling() time.Duration { return memory + 2*l.lasting }

// reported counts an exchange that took so long.
func (l *load) reported(lasted time.Duration) {
	l.reports++
	l.lasting += (min(lasted, rationHold) - l.lasting) / 64
}

// work counts time that one worker has spent.
func (l *load) work(d time.Duration) {
	l.worked += d
	l.debt.owed += d / time.Duration(l.workers)
	l.sparingDebt.owed += d / time.Duration(l.workers)
}

// smoothed returns a mean rate, once it has taken in an amount that came in the elapsed time.
func smoothed(mean, amount float64, elapsed, memory time.Duration) float64 {
	return mean - math.Expm1(-float64(elapsed)/float64(memory))*(amount/elapsed.Seconds()-mean)
}

// advance brings the rates up to date.
func (l *load) advance(now time.Duration) {
	l.debt.repay(now, carryLoad)
	l.sparingDebt.repay(now, sparingLoad)
	elapsed := now - l.stepped
	if elapsed < step {
		return
	}
	smooth := func(mean *float64, amount float64, memory time.Duration) {
		*mean = smoothed(*mean, amount, elapsed, memory)
	}
	smooth(&l.cores, l.worked.Seconds(), memory)
	smooth(&l.packetRate, float64(l.packets), memory)
	smooth(&l.longCores, l.worked.Seconds(), l.settling())
	smooth(&l.reportRate, float64(l.reports), l.settling())
	smooth(&l.optionalRate, float64(l.optional), l.settling())
	smooth(&l.starved, l.unserved, starvedMemory)
	for _, s := range l.shares {
		smooth(&s.begunRate, float64(s.begun), l.settling())
		s.begun = 0
	}
	smooth(&l.usualRate, float64(l.reports), usualMemory)
	smooth(&l.usualCores, l.worked.Seconds(), usualMemory)
	if l.busy()*l.neededPart() < saturated {
		l.roomAt = now
	}
	l.stepped, l.worked, l.packets, l.reports, l.optional, l.unserved = now, 0, 0, 0, 0, 0
}

// busy returns the share of its capacity that is in use.
func (l *load) busy() float64 { return l.cores / float64(l.workers) }

// steadyBusy is a cell's fullness over the settling time, so that a hiccup closes no limiter. A verifier that other programs keep
// from a core is nearly full however little it works, once that puts it as far behind as a queue would. So the picker
// avoids it, but no ask is refused for it, which would not get it a core.
func (l *load) steadyBusy(s *share) float64 {
	behind := min(1, l.starved/behindWait.Seconds())
	return max(l.fullness(s, l.toldBusy()), beat.Starved*behind*behind)
}

// period returns the time from one of a worker's turns to the next, or 0 to wait for a packet.
func (l *load) period() time.Duration {
	packets := l.packetRate / float64(l.workers)
	longest := min(longestPeriod, freePeriod+periodPerWait*l.usualWait)
	if packets*longest.Seconds() < fewestPackets {
		return 0
	}
	return min(longest, time.Duration(gatherPackets/packets*float64(time.Second)))
}

// ration returns how many exchanges a second a cell may begin, while hellos wait so long to be read.
func (l *load) ration(s *share, waited time.Duration) float64 {
	capacity := l.reportRate / l.neededCores() * float64(l.workers)
	whole := max(leastRation, capacity*(1+float64(targetWait-waited)/float64(l.settling())))
	return l.fairPart(s, whole, (*share).asks)
}

// behind reports whether a packet has waited so long in a queue, and not just for a core.
func (l *load) behind(waited time.Duration) bool { return waited >= hurryWait && l.busy() >= saturated }

// passing reports whether a queue may yet be a hiccup's.
func (l *load) passing(now time.Duration) bool {
	asked := 0.0
	for _, s := range l.shares {
		asked += s.askedRate
	}
	return now-l.roomAt < hiccupLimit || now-l.roomAt < fittingLimit && asked < askedNoise*l.usualCapacity()
}

// admit decides on a hello that has waited so long to be read. A priority pass
// uses up its cell's ration but is not held to it.
func (l *load) admit(s *share, now, waited time.Duration, priority bool) bool {
	rationing := now < l.rationUntil
	switch {
	case waited < longestQueue && l.modest(s):
		return true
	case !l.pace(s, now-waited, waited):
		return false
	case !rationing && waited < behindWait:
		return true
	case waited >= stallLimit:
		return false // its prover has probably given up
	case !rationing && l.passing(now):
		return true
	case !rationing:
		l.rationUntil = now + rationHold
	}
	at := time.Time{}.Add(now)
	tokens := s.ration.TokensAt(at)
	if !priority && tokens < 0 {
		l.rationUntil = now + rationHold
		return false
	}
	ration := l.ration(s, waited)
	s.ration.SetLimitAt(at, rate.Limit(ration))
	s.ration.SetBurstAt(at, int(math.Ceil(ration*burst.Seconds())))
	if tokens > -ration*rationHold.Seconds() { // which bounds the debt that priority passes leave
		s.ration.ReserveN(at, 1)
	}
	return true
}
