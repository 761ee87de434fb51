package catalog

import (
	"context"
	"time"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/steady"
)

var epochs = NewKind[steady.Step](steady.Kind).Unlisted()

// Timeline converts between the ledger's dates and its steady time.
func (s *Snapshot) Timeline() steady.Timeline {
	var steps []*steady.Step
	for _, step := range epochs.All(s, "") {
		steps = append(steps, step)
	}
	return steady.NewTimeline(steps...)
}

// Steadily runs read until no epoch has started during it. It returns a timeline that covers every verdict that read
// saw, and whose Latest epoch is that of every head. read may run more than once.
func (c *Catalog) Steadily(ctx context.Context, read func() error) (steady.Timeline, error) {
	for {
		before := c.Snapshot().Timeline()
		if err := read(); err != nil {
			return steady.Timeline{}, err
		}
		snapshot, err := c.Sync(ctx)
		if err != nil {
			return steady.Timeline{}, err
		}
		if after := snapshot.Timeline(); after.LastEpoch() == before.LastEpoch() {
			return after, nil
		}
	}
}

// A timed Store is a running ledger, whose time is counted in epochs.
type timed interface{ Now() ledger.Instant }

var _ timed = (*ledger.Client)(nil)

// A steadyReading pairs the ledger's time with its steady time. The ledger may be heard in a new epoch before the
// catalog has that epoch's step, so a reading is taken before a read of the catalog, and converted after it.
type steadyReading struct {
	ledger.Instant
	steadyMs int64
	at       time.Time
}

func (c *Catalog) instant() ledger.Instant {
	if store, running := c.store.(timed); running {
		return store.Now()
	}
	return ledger.Instant{Ms: c.store.NowMs()}
}

// noteSteady takes the time at which a read began, once the snapshot has its result. It passes over a time of an epoch that has ended:
// a restore may have lost that epoch's step.
func (c *Catalog) noteSteady(began ledger.Instant, at time.Time) {
	timeline := c.Snapshot().Timeline()
	if began.Epoch != 0 && (timeline.LastEpoch() == 0 || timeline.LastEpoch() == began.Epoch) {
		c.steady.Store(&steadyReading{began, timeline.Latest(began.Ms), at})
	}
}

// SteadyMs returns the ledger's steady time, by which durations are counted.
func (c *Catalog) SteadyMs() int64 {
	now, last := c.instant(), c.steady.Load()
	switch {
	case last == nil:
		return c.Snapshot().Timeline().Latest(now.Ms)
	case now.Epoch == last.Epoch:
		return last.steadyMs + now.Ms - last.Ms
	default:
		return last.steadyMs + time.Since(last.at).Milliseconds()
	}
}
