// Package regulator plays a regulator who follows every tenant's feed of one region, as `audit feed --follow` does.
package regulator

import (
	"context"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/lab/check/history"
)

const (
	// wait is how long a request waits for a new verdict.
	wait = 2 * time.Second
	// patience outlasts any scenario's faults.
	patience = 2 * time.Minute
)

// Feed is one tenant's feed of a region. It keeps 16 bytes for each verdict.
type Feed struct {
	Tenant, Region string
	Client         *client.Client
	// Found gets wrong answers.
	Found *history.Violations
	// Ages has, for each verdict, the time from its saving until it was read.
	Ages []time.Duration

	ending atomic.Bool
	// numbers are those that were read, and not yet compared. There is no comparing once broken is set.
	numbers []uint64
	broken  bool
}

// Follow reads the feed until it has all that was saved before End was called.
func (f *Feed) Follow(ctx context.Context) {
	query := api.FeedQuery{Wait: wait}
	for last := false; !last; {
		last = f.ending.Load()
		page, err := client.Retry(ctx, patience, func(ctx context.Context) (*api.FeedPage, error) { return f.Client.Feed(ctx, query) })
		if err != nil {
			f.fail(history.AuditUnreadable, "%v", err)
			return
		}
		for _, v := range page.Verdicts {
			if v.Claims != nil {
				f.numbers = append(f.numbers, v.Claims.Seq)
				f.Ages = append(f.Ages, time.Since(time.UnixMilli(v.Claims.SavedMs)))
			}
		}
		query.Cursor, last = page.Cursor, last && !page.More
	}
}

// End says that no more verdicts will be saved.
func (f *Feed) End() { f.ending.Store(true) }

// Compare takes the next verdict of the tenant's audit log, after Follow has returned. The feed must have given those
// of its region once and in order, and no others.
func (f *Feed) Compare(v *history.Verdict) {
	switch {
	case v.Region != f.Region:
	case len(f.numbers) == 0:
		f.fail(history.AuditGap, "it ended before number %d", v.Seq)
	case f.numbers[0] != v.Seq:
		f.fail(history.AuditGap, "it gave number %d in place of %d", f.numbers[0], v.Seq)
	default:
		f.numbers = f.numbers[1:]
	}
}

// Finish says that the whole audit log has been compared.
func (f *Feed) Finish() {
	if len(f.numbers) > 0 {
		f.fail(history.AuditGap, "it gave number %d, after the region's last in the audit log", f.numbers[0])
	}
}

// fail notes only the first flaw, from which all others may follow.
func (f *Feed) fail(rule history.Rule, format string, args ...any) {
	if !f.broken {
		f.Found.Add(rule, "%s's feed of %s: "+format, append([]any{f.Tenant, f.Region}, args...)...)
	}
	f.broken = true
}
