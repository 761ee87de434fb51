package roster

import (
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// ErrClocks is why a roster doubts every round trip.
var ErrClocks = errors.New("most verifiers' clocks run slow, which would shorten round trips, or else this coordinator's runs fast, " +
	"or the reverse: check its clock source if the other coordinators are ready, and the verifiers' if none is")

// A fleetClock follows the median of the sentinels' clocks against the coordinator's own. If the median falls behind, one
// coordinator cannot tell which end is wrong, so it doubts every round trip. Each decides alone: one whose own clock is fast
// leaves the work to the others, and slow verifiers stop them all.
//
// It also doubts them once calls have proven that most clocks gain on its own. If that is the wrong one, it would hide the
// losses of any verifier that is as slow.
//
// A queue that grows on the coordinator's own link or cores also makes every beat later. But that lengthens the answers to
// its calls as much, which no clock does, so their growth is taken off. Roll calls may be too few for that, and a doubt ends them.
// So for some windows after any rise, it calls the sentinels itself.
type fleetClock struct {
	// These are guarded by roster.mu.
	losing gauges
	// outrun says that most clocks are proven to gain.
	outrun bool
	// proven says that most brackets are losing, and accused that another coordinator's are and this one cannot yet tell.
	proven, accused bool
	// callUntil is when it stops calling, on the roster's clock.
	callUntil time.Duration

	// doubtedUntil is when the last doubt ended, on the roster's clock. It is 0 before any, and never during one.
	doubtedUntil atomic.Int64
}

const never = math.MaxInt64

// ClockDoubt returns ErrClocks if round trips have been in doubt at any time in the last span.
func (r *Roster) ClockDoubt(span time.Duration) error {
	if until := r.fleetClock.doubtedUntil.Load(); until != 0 && time.Duration(until) > r.now()-max(span, 0) {
		return ErrClocks
	}
	return nil
}

// compareFleet takes one window's steps.
func (r *Roster) compareFleet(i int, steps []step) {
	if len(steps) == 0 {
		return
	}
	f, window, limit := &r.fleetClock, float64(scales[i].window), float64(scales[i].rise)
	drift := mostReach(steps, func(s step) float64 { return s.rise / s.took })
	noise := aboveNoise * mostReach(steps, unsteadiness(i, drift))
	called := slices.DeleteFunc(slices.Clone(steps), func(s step) bool { return !s.called })
	queued := max(0, median(called, func(s step) float64 { return s.tripRise / s.took }))
	unexplained := mostReach(steps, func(s step) float64 {
		if s.member.gauges[i].queued() && !f.losing[i].slow { // Each route can also have a queue of its own.
			return 0
		}
		return s.rise / s.took
	})
	// A slow clock never makes up what it has lost, so a fall in the lag is no sign that its steadiness is only noise.
	f.losing[i].count(max(0, min(drift-queued, unexplained))*window, limit, noise/math.Sqrt(float64(len(steps))))
	r.noteFleetClock("verifiers_lose_percent", 100*drift)

	now := r.now()
	if drift*window > limit {
		f.callUntil = max(f.callUntil, now+risesToBlame*scales[i].window)
	}
	if i == 0 && now < f.callUntil {
		r.callSentinels(now)
	}
}

// mostReach returns the greatest value that over half of the steps have or exceed.
func mostReach(steps []step, of func(step) float64) float64 {
	values := make([]float64, len(steps))
	for i, s := range steps {
		values[i] = of(s)
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// adoptDoubt takes up the doubt of this coordinator's last run. The machines are the same.
func (r *Roster) adoptDoubt() {
	long := &r.fleetClock.losing[len(scales)-1]
	long.slow, long.steadies = true, 0
	r.noteFleetClock("found", "before this start")
}

// noteFleetClock publishes a change in what is known of most clocks.
func (r *Roster) noteFleetClock(details ...any) {
	f := &r.fleetClock
	switch losing, doubted := f.losing.slow() || f.proven || f.accused || f.outrun, f.doubtedUntil.Load() == never; {
	case losing && !doubted:
		f.doubtedUntil.Store(never)
		r.cfg.Log.Error("refusing checks, since "+ErrClocks.Error(), details...)
	case !losing && doubted:
		f.doubtedUntil.Store(int64(r.now()))
		r.cfg.Log.Info("most verifiers' clocks agree with this coordinator's again")
	}
}
