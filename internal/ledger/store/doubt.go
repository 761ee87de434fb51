package store

import (
	"context"
	"errors"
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

func (p *Purger) doubt(info *pack.Info) {
	rev := p.rev
	if earlier, known := p.doubts[info.Sum]; known {
		rev = earlier.rev
	}
	p.doubts[info.Sum] = &doubt{info: *info, rev: rev, since: time.Now()}
}

// RecheckDoubts purges again each pack that a late put may have brought back. It looks less often as the put gets older.
func (p *Purger) RecheckDoubts(ctx context.Context) (failures error) {
	for sum, d := range p.doubts {
		age := time.Since(d.since)
		if age > doubtFor {
			delete(p.doubts, sum)
		} else if time.Now().After(d.next) && p.since(d.rev).Concerns(&d.info) {
			d.next = time.Now().Add(max(doubtEvery, age/100))
			if p.expired(d.info) {
				failures = errors.Join(failures, p.purgeObject(ctx, &d.info, true, 0))
			} else if slices.ContainsFunc(p.store.Snapshot().Packs, func(info pack.Info) bool { return info.Sum == sum }) {
				failures = errors.Join(failures, p.Recheck(ctx, &d.info))
			}
		}
	}
	return failures
}
