package shipping

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

// A ledger that has started afresh returns verdicts while it waits to see that it is no clone of one that runs. Meanwhile it ships
// early pieces, which have its epoch in their names and replace nothing. They count only while nobody has gone on with the series
// since, or once their epoch holds the archive. So a running ledger voids its clone's with its next piece, and then sweeps them away.

// If the ledger restarts again during that wait, its log may no longer have the entries of the first run. So a run names the last
// early piece that it found to be of its own log, and wherever it counts, that piece's epoch counts up to there.

var linkedRuns = version.Since(version.V4, "early pieces of the backup that go on from an earlier epoch's")

// earlyFile has a dot, so that an early piece is parsed as rows which no base names, unless admitEarly finds that it counts.
// A linkSuffix may follow it.
const earlyFile, linkSuffix = "early.%x.%d", ".%x.%d"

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

// A link stands for an epoch's early pieces up to an entry.
type link struct{ epoch, upTo uint64 }

func (o object) link() (l link, linked bool) {
	_, err := fmt.Sscanf(o.file, earlyFile+linkSuffix, new(uint64), new(uint64), &l.epoch, &l.upTo)
	return l, err == nil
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
	if !linkedRuns.On(leader.Store.Applied().Version) {
		return w, nil
	}
	listed, err := w.list(ctx)
	if err != nil {
		return nil, err
	}
	earlier, err := w.lastEarlyPiece(listed)
	if earlier.upTo != 0 {
		w.pieceFile += fmt.Sprintf(linkSuffix, earlier.epoch, earlier.upTo)
		listed.admitLinked(earlier, w.series, listed.runs())
		w.linked = listed.of(w.series, kindPiece).where(func(o object) bool { return o.file != "" })
	}
	return w, err
}

// lastEarlyPiece finds the furthest that ends with an entry of the leader's log.
func (w *Writer) lastEarlyPiece(listed objects) (link, error) {
	slices.SortFunc(listed, func(a, b object) int { return cmp.Compare(b.last, a.last) })
	for _, o := range listed.of(w.series, kindRows) {
		r, early := o.run()
		if o.kind = kindPiece; !early || !o.stamped() {
			continue
		}
		if fits, err := w.leader.fits(o); fits || err != nil {
			return link{r.epoch, o.last}, err
		}
	}
	return link{}, nil
}

// runs returns the places of each run's pieces.
func (all objects) runs() map[run][]int {
	runs := map[run][]int{}
	for i, o := range all {
		if o.kind != kindRows {
			continue
		}
		if r, early := o.run(); early {
			runs[r] = append(runs[r], i)
		}
	}
	return runs
}

// admitEarly makes ordinary pieces of one run, among those that count. That is the one whose verdicts and changes go furthest,
// since an idle clone's may be longer.
func (all objects) admitEarly(ctx context.Context, archive pack.Archive) error {
	runs := all.runs()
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
	all.admit(best, math.MaxUint64, runs)
	return nil
}

// admit makes ordinary pieces of those at the places that end by an entry, and of all that they go on from.
func (all objects) admit(places []int, upTo uint64, runs map[run][]int) {
	links := map[link]series{}
	for _, i := range places {
		if o := &all[i]; o.kind != kindPiece && o.last <= upTo {
			o.kind = kindPiece
			if l, linked := o.link(); linked {
				links[l] = o.series
			}
		}
	}
	for l, s := range links {
		all.admitLinked(link{l.epoch, min(upTo, l.upTo)}, s, runs)
	}
}

// admitLinked is admit for the pieces of a series that a link stands for.
func (all objects) admitLinked(l link, s series, runs map[run][]int) {
	for r, places := range runs {
		if r.series == s && r.epoch == l.epoch {
			all.admit(places, l.upTo, runs)
		}
	}
}
