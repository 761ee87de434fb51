// Package cpu measures how much of its cores this process uses, and keeps it to those that it needs.
package cpu

import (
	"math"
	"sync"
	"time"
)

// smoothing is long enough that one garbage collection does not pass for load.
const smoothing = 400 * time.Millisecond

// Used returns the process's CPU time. Only tests in fake time replace it, before they begin: there, computing takes no time.
var Used = used

// A Gauge is a moving mean of the share of its cores that the process uses. It is safe for concurrent use.
type Gauge struct {
	mu     sync.Mutex
	readAt time.Time
	used   time.Duration
	share  float64
}

// Read returns the share, from 0 to 1 in hundredths. Readings drive the gauge, so the first is 0.
func (g *Gauge) Read() float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.note(time.Now(), Used(), Cores())
}

func (g *Gauge) note(now time.Time, used time.Duration, cores int) float64 {
	if span := now.Sub(g.readAt).Seconds(); span > 0 {
		lately := (used - g.used).Seconds() / span / float64(cores)
		g.share += (lately - g.share) * (1 - math.Exp(-span/smoothing.Seconds()))
		g.readAt, g.used = now, used
	}
	return math.Round(100*min(g.share, 1)) / 100
}
