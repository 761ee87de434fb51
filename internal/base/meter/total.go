package meter

import (
	"math"
	"time"
)

const (
	// totalSpan is the least time over which a Total takes a rate.
	totalSpan = 200 * time.Millisecond
	// sure is the share of the highest rate that is counted on. The rest is left for noise.
	sure = 0.9
	// Spare capacity is remembered with this half-life, since the backlog of a pause uses it all for a moment.
	spareHalfLife = 500 * time.Millisecond
)

// A Total follows a count of all the work that a shared resource has served, whoever sent it. The zero value is ready.
type Total struct {
	count            uint64
	notedAt, movedAt time.Time
	// These are rates: the latest, the mean of about a second, and the highest such mean, which halves in a minute.
	rate, mean, peak, spare float64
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
	t.mean += (rate - t.mean) * span.Seconds() / (span.Seconds() + 1)
	t.peak = max(t.peak*math.Exp2(-span.Minutes()), t.mean)
	t.spare = max(t.spare*math.Exp2(-float64(span)/float64(spareHalfLife)), sure*t.peak-rate)
}

// Rate is how much work a second the resource serves now.
func (t *Total) Rate() float64 { return t.rate }

// Spare is how much more work a second the resource has lately served than it serves now.
func (t *Total) Spare() float64 { return t.spare }
