package shipping

import (
	"context"
	"errors"
	"fmt"

	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

// A ledger that has started afresh returns verdicts while it waits to see that it is no clone of one that runs. Meanwhile it ships
// early pieces, which have its epoch in their names and replace nothing. They count only while nobody has gone on with the series
// since, or once their epoch holds the archive. So a running ledger voids its clone's with its next piece, and then sweeps them away.

// earlyFile has a dot, so that an early piece is parsed as rows which no base names, unless admitEarly finds that it counts.
const earlyFile = "early.%x.%d"

// A run is the early pieces of one epoch.
type run struct {
	series
	// from is how far the series reached when it began.
	epoch, from uint64
}

func (o object) run() (r run, early bool) {
	r.series = o.series
	_, err := fmt.Sscanf(o.file, earlyFile, &r.epoch, &r.from)
	return r, err == nil
}

// NewEarlyWriter is for a leader that NewWriter has refused with store.ErrWatching. The writer must not Compact, and ends with the wait.
func NewEarlyWriter(ctx context.Context, leader Leader) (*Writer, error) {
	epoch, check := leader.Store.Applied().Epoch, leader.Claim
	leader.Claim = func(ctx context.Context) (pack.Claim, error) {
		claim, err := check(ctx)
		switch {
		case err == nil || leader.Store.Applied().Epoch != epoch:
			return claim, ErrEnded
		case errors.Is(err, store.ErrWatching):
			return claim, nil
		}
		return claim, err
	}
	w, err := NewWriter(ctx, leader)
	if err != nil {
		return nil, err
	}
	w.pieceFile = fmt.Sprintf(earlyFile, epoch, w.Reach())
	return w, nil
}

// admitEarly makes ordinary pieces of one run, among those that count. That is the one whose verdicts and changes go furthest,
// since an idle clone's may be longer.
func (all objects) admitEarly(ctx context.Context, archive pack.Archive) error {
	runs := map[run][]int{}
	for i, o := range all {
		if o.kind != kindRows {
			continue
		}
		if r, early := o.run(); early {
			runs[r] = append(runs[r], i)
		}
	}
	if len(runs) == 0 {
		return nil
	}
	base, _ := all.lastBase() // With none, no run is of its series.
	holder, err := pack.ReadHolder(ctx, archive)
	if err != nil && !errors.Is(err, pack.ErrDamagedHolder) {
		return err
	}
	var best []int
	reach := all.reach(base.series)
	var bestWork, bestEnd uint64
	for r, places := range runs {
		if r.series != base.series || r.from != reach && r.epoch != holder.Epoch {
			continue
		}
		work, end := reach, reach
		for _, i := range places {
			end = max(end, all[i].last)
			if all[i].bytes > all[i].upkeepBytes() {
				work = max(work, all[i].last)
			}
		}
		if end > reach && (work > bestWork || work == bestWork && end > bestEnd) {
			best, bestWork, bestEnd = places, work, end
		}
	}
	for _, i := range best {
		all[i].kind = kindPiece
	}
	return nil
}
