package replica

import (
	"slices"
	"time"

	"regioncheck/internal/ledger/placement"
)

const (
	// syncSamples, one a tick, give the time of a write as their median. So one slow sync moves nothing.
	syncSamples = 13
	// slowSync is more than load can add to that median. Below it only the least of late counts.
	slowSync = 60 * time.Millisecond
	// hungAfter is how long a batch of writes may take before the disk counts as failed.
	hungAfter = 30 * time.Second
)

// syncTimer measures how long the disk takes over a batch of writes. It leaves out their wait for the batch before, which is
// anything up to as long again, and would make equally slow disks look unequal. It is used only in the node's turn.
type syncTimer struct {
	open    int       // writes that are not done
	beganAt time.Time // of the batch that is being written
	last    time.Duration
	least   placement.Least
	samples [syncSamples]time.Duration
}

func (t *syncTimer) queued(writes int) {
	if t.open == 0 && writes > 0 {
		t.beganAt = time.Now()
	}
	t.open += writes
}

// done ends a batch. One with no entries may have needed no sync, so it cannot show that the disk is quick.
func (t *syncTimer) done(writes int, hadEntries bool) {
	if hadEntries {
		t.last = time.Since(t.beganAt)
	}
	t.open -= writes
	t.beganAt = time.Now()
}

func (t *syncTimer) hangs() bool { return t.open > 0 && time.Since(t.beganAt) > hungAfter }

func (t *syncTimer) sample(tick int) {
	took := t.last
	if t.open > 0 {
		took = max(took, time.Since(t.beganAt))
	}
	t.samples[tick%syncSamples] = took
}

func (t *syncTimer) usual() time.Duration {
	sorted := t.samples
	slices.Sort(sorted[:])
	median := sorted[syncSamples/2]
	if least := t.least.Note(time.Now(), median); median < slowSync {
		return least
	}
	return median
}
