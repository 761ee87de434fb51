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
		case due := <-ticks:
			r.throttle.Overslept(time.Since(due))
		case <-r.ctx.Done():
			return
		}
		r.throttle.Steer(max(r.peers.queue(), r.savesLate()), r.peers.sent.Swap(0))
	}
}

// savesLate is how late the saves are that reads must give way to. With a full disk there are none. Repeats are late
// then, because they wait behind saves that are refused, and slowing the reads would not help them.
func (r *Replica) savesLate() time.Duration {
	if !r.currentStatus().Leader || r.full() {
		return 0
	}
	r.measured.mu.Lock()
	defer r.measured.mu.Unlock()
	return r.measured.late(time.Now())
}
