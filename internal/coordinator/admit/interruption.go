package admit

import "time"

// An interruption is a wait that has stopped a budget's rise, and may yet prove to have been jitter. Under a budget a resource
// serves only what it is given, so a capacity that was learned from jitter would be lower each time.
type interruption struct {
	rise      control
	at, floor time.Duration
	// The wait has peaked at high, and was last at the reading of lastAt.
	high, last, lastAt time.Duration
}

// interrupt keeps the rise for resume. A verifier's wait is no time that jitter could lengthen.
func (l *limiter) interrupt(now time.Duration) {
	if l.interrupted == nil && l.cause != VerifiersBusy {
		l.interrupted = &interruption{rise: l.control, at: now, floor: l.floor, high: l.wait, last: l.wait, lastAt: now}
	}
}

// resume lets the rise go on where it stopped, if refusing cannot be what has ended the wait: it has gone within one feedback
// delay, or mostly at once. After the latter, such a wait no longer interrupts it.
func (l *limiter) resume(now, delay time.Duration) {
	i := l.interrupted
	if i == nil {
		return
	}
	if l.wait-i.floor > l.notch() {
		i.high, i.last, i.lastAt = max(i.high, l.wait), l.wait, now
		return
	}
	sudden := 2*(i.last-l.wait) > max(i.high-i.floor, now-i.lastAt)
	if lasted := now - i.at; lasted < delay || sudden {
		l.control = i.rise
		if sudden {
			l.jitter = min(i.high-i.floor, l.long)
		}
		l.movedAt, l.refusedAt = l.movedAt+lasted, l.refusedAt+lasted
	}
	l.interrupted = nil
}
