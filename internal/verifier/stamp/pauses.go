package stamp

import (
	"slices"
	"time"
)

// A hypervisor can hold a paused machine's clocks still, and let them catch up later. If that is over before a coordinator's
// next call, no other machine sees it. But the processor's cycle counter may run on, as it can beside kvm-clock. So the
// time by which that counter outruns the raw clock is added to each round trip that was under way.
//
// Nothing is ever taken off, so a counter that is wrong can only lengthen a trip. One that stops with the clocks shows nothing.

const (
	// The counter's rate is the median of its rates in the last rateSpans, each of rateSpan or more. Pauses in a few leave that alone.
	rateSpans, rateSpan = 7, time.Second
	// Two readings show a pause if the counter is ahead by over leastPause, and a thousandth of the time between them.
	// That allows for cores whose counters differ, and for the error in the rate.
	leastPause = 20 * time.Microsecond
)

// Pauses finds the time for which the raw clock stood still. The zero value is ready, for one goroutine at a time.
type Pauses struct {
	last, spanStart Reading
	rates           []float64 // nanoseconds for each cycle, oldest first
	rate            float64   // their median, or 0
}

// Count returns the next reading with its Paused.
func (p *Pauses) Count(r Reading) Reading {
	r.Paused = p.last.Paused
	if p.last.Cycles == 0 || r.Cycles < p.last.Cycles { // A machine that has moved can have another counter.
		p.last, p.spanStart = r, r
		return r
	}
	counted := time.Duration(float64(r.Cycles-p.last.Cycles) * p.rate)
	if ahead := counted - (r.After - p.last.Before); ahead > leastPause+counted/1000 {
		r.Paused += ahead
	}
	p.last = r
	if took := r.After - p.spanStart.After; took >= rateSpan && r.Cycles > p.spanStart.Cycles {
		p.addRate(float64(took) / float64(r.Cycles-p.spanStart.Cycles))
		p.spanStart = r
	}
	return r
}

func (p *Pauses) addRate(rate float64) {
	p.rates = append(p.rates[max(0, len(p.rates)+1-rateSpans):], rate)
	sorted := slices.Sorted(slices.Values(p.rates))
	p.rate = sorted[len(sorted)/2]
}
