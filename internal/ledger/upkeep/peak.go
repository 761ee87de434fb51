package upkeep

import (
	"math"
	"time"
)

// Every replica packs at the same entry, and the disks' and the collector's work then delays
// saves. So packing waits for a peak to pass, unless the log reaches peakWindows times its window, or the disk has room for under roomPacks more.
const (
	peakRate    = 3000 // verdicts a second
	peakLinger  = 10 * time.Second
	peakWindows = 8
	// roomPacks lets packing reach mostCores while about half of that room is left.
	roomPacks  = 8
	leastCores = 0.2
	mostCores  = 4
)

// overdue is how many packs' worth the log is beyond the size at which packing stops waiting for a peak to pass.
func (p *Packer) overdue() float64 {
	if p.cfg.PackAtPeak {
		return p.store.Backlog(1) - 1
	}
	return p.pastWaiting()
}

// pastWaiting is how many packs' worth the log is beyond the size at which packing waits for nothing, or else below it.
func (p *Packer) pastWaiting() float64 {
	due := p.store.Backlog(1) - 1
	roomLacked := roomPacks - float64(p.ledger.Space().Room)/float64(p.store.PackBytes())
	return max(p.store.Backlog(peakWindows)-1, min(roomLacked, due))
}

// effort is the cores that packing may take. Saves notice it least when it is spread out, so it does little more than keep up.
func (p *Packer) effort() float64 {
	cores := min(leastCores*math.Exp2(max(p.overdue(), 0)), mostCores)
	if p.store.AwaitsTime(p.store.Applied().TimeMs) {
		return max(cores, 1) // An erasure is waiting.
	}
	return cores
}

// peak tells a peak from the count of verdicts.
type peak struct {
	at, until time.Time
	verdicts  uint64
}

func (p *peak) during(now time.Time, verdicts uint64) bool {
	if passed := now.Sub(p.at); passed >= time.Second {
		if !p.at.IsZero() && float64(verdicts-p.verdicts) > peakRate*passed.Seconds() {
			p.until = now.Add(peakLinger)
		}
		p.at, p.verdicts = now, verdicts
	}
	return now.Before(p.until)
}
