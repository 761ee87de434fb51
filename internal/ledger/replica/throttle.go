package replica

import (
	"slices"
	"time"

	"regioncheck/internal/ledger/throttle"
)

// late is how much longer than usual all coordinators' saves take. It may be a longer route and not a queue, so it only
// slows reads and keeps the lead in place. It needs the lock.
func (m *measurements) late(now time.Time) time.Duration {
	var all []time.Duration
	for _, r := range m.reports {
		if r.value.Weight > 0 && now.Sub(r.at) < reportLife {
			all = append(all, r.value.Late)
		}
	}
	if len(all) == 0 {
		return 0
	}
	return slices.Min(all)
}

// steerReads tells the throttle how long saves and pings queue.
func (r *Replica) steerReads() {
	for ticks := time.Tick(throttle.Every); ; {
		select {
		case <-ticks:
		case <-r.ctx.Done():
			return
		}
		queue := r.peers.queue()
		if r.currentStatus().Leader {
			r.measured.mu.Lock()
			queue = max(queue, r.measured.late(time.Now()))
			r.measured.mu.Unlock()
		}
		r.throttle.Steer(queue, r.peers.sent.Swap(0))
	}
}
