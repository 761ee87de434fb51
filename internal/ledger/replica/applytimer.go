package replica

import (
	"sync"
	"time"
)

const (
	// A measurement takes at least applyWindow. It counts if it has applyVerdicts, since fewer mostly measure cold caches.
	applyWindow   = 500 * time.Millisecond
	applyVerdicts = 1500
	// A replica that was too slow to lead announces twice that time for slowMemory, since it may look well with less to do,
	// and the others may look worse for a moment.
	slowMemory = time.Minute
)

// applyTimer measures how long this machine takes to apply a verdict. Every replica applies the same entries, so that compares
// them by the work that they complete. It leaves out any wait before the work begins, which follows the lead.
type applyTimer struct {
	mu        sync.Mutex
	began     time.Time
	took      time.Duration
	verdicts  int
	last      time.Duration
	held      time.Duration
	heldUntil time.Time
}

func (t *applyTimer) add(took time.Duration, verdicts int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.took, t.verdicts = t.took+took, t.verdicts+verdicts
}

// each returns the time for a verdict, or 0 if too few have been applied of late.
func (t *applyTimer) each(now time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.began) >= applyWindow {
		if t.last = 0; t.verdicts >= applyVerdicts {
			t.last = t.took / time.Duration(t.verdicts)
		}
		t.began, t.took, t.verdicts = now, 0, 0
	}
	if now.Before(t.heldUntil) {
		return max(t.last, t.held)
	}
	return t.last
}

func (t *applyTimer) hold(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held, t.heldUntil = 2*t.last, now.Add(slowMemory)
}
