package replica

import "time"

// Every replica packs at the same entry, and the disks' and the collector's work then delays
// saves. So packing waits for a peak to pass, unless the log reaches peakWindows times its window.
const (
	peakRate    = 3000 // verdicts a second
	peakLinger  = 10 * time.Second
	peakWindows = 8
)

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
