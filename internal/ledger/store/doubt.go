package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"regioncheck/internal/ledger/pack"
)

// A put that had no answer can land at any later time. Its condition keeps it from replacing a purged pack, but one that
// needs the pack to be absent is met again once that has expired. So a pack with such a put is looked at again and again.
const (
	doubtEvery = 5 * time.Second
	// doubtFor is far longer than any gateway holds a request.
	doubtFor = 24 * time.Hour
)

// A doubt is a pack of which a put may still be under way. The put has the removals up to rev.
type doubt struct {
	info        pack.Info
	rev         uint64
	since, next time.Time
}

func (j job) doubt(info *pack.Info) {
	j.mu.Lock()
	defer j.mu.Unlock()
	rev := j.rev
	if earlier, known := j.doubts[info.Sum]; known {
		rev = earlier.rev
	}
	j.doubts[info.Sum] = &doubt{info: *info, rev: rev, since: time.Now()}
}

func (p *Purger) inDoubt(info *pack.Info) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.doubts[info.Sum] != nil
}

// recentDoubts forgets the others.
func (p *Purger) recentDoubts() []*doubt {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.doubts, func(_ [32]byte, d *doubt) bool { return time.Since(d.since) > doubtFor })
	return slices.Collect(maps.Values(p.doubts))
}

// RecheckDoubts purges again each pack that a late put may have brought back. It looks less often as the put gets older.
func (p *Purger) RecheckDoubts(ctx context.Context) (failures error) {
	snap, rev := p.follow()
	for _, d := range p.recentDoubts() {
		if !time.Now().After(d.next) || !p.between(d.rev, rev).Concerns(&d.info) {
			continue
		}
		d.next = time.Now().Add(max(doubtEvery, time.Since(d.since)/100))
		if p.expired(d.info) {
			failures = errors.Join(failures, p.onPack(ctx, &d.info, func(ctx context.Context, j job) error { return j.packs.Discard(ctx, &d.info) }))
		} else if slices.ContainsFunc(snap.Packs, func(info pack.Info) bool { return info.Sum == d.info.Sum }) {
			failures = errors.Join(failures, p.Recheck(ctx, &d.info))
		}
	}
	return failures
}
