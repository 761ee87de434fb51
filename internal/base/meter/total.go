package meter

import "time"

// totalSpan is the least time over which a Total takes a rate.
const totalSpan = 200 * time.Millisecond

// A Total follows a count of all the work that a shared resource has served, whoever sent it. The zero value is ready.
type Total struct {
	count            uint64
	notedAt, movedAt time.Time
	rate             float64
}

// Note takes the latest count that is known. A lower one comes from a source that is behind, and is ignored.
func (t *Total) Note(now time.Time, count uint64) {
	span, rate := now.Sub(t.notedAt), 0.0
	if span < totalSpan {
		return
	}
	if count > t.count {
		rate, t.movedAt = float64(count-t.count)/now.Sub(t.movedAt).Seconds(), now
	}
	t.count, t.notedAt, t.rate = max(t.count, count), now, rate
}

// Rate is how much work a second the resource serves now.
func (t *Total) Rate() float64 { return t.rate }
