package watch

// Most verdicts concern only their own server, so those between two other events are folded on every core.

import (
	"sync"

	"regioncheck/api"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
)

// mostPending bounds the decoded verdicts that wait.
const mostPending = 16 << 10

// A batch has verdicts that the fold has counted in its Seq and LatestMs, and not yet given to their servers.
type batch struct {
	servers  []*server
	verdicts []pendingVerdict
}

type pendingVerdict struct {
	saved  ledger.Saved
	record *record.Record
	// latestMs is the fold's with it.
	atMs, latestMs int64
}

// postpone adds the next verdict to the batch, unless it bears on more than one enrolled server, or something else must come first.
func (f *fold) postpone(saved ledger.Saved, rec *record.Record, atMs int64) bool {
	switch {
	case rec == nil, rec.Judgement.Outcome == api.Rejected, len(f.pending.servers) == mostPending:
		return false
	case len(f.edits) > 0 && f.edits[0].Seq < saved.Seq, f.todayEndMs() <= atMs, f.compareDueMs(atMs) > f.SettledMs:
		return false
	}
	s := f.enrolments[stampAsked(rec)]
	if s == nil {
		return false
	}
	f.advance(atMs)
	f.pending.servers = append(f.pending.servers, s)
	f.pending.verdicts = append(f.pending.verdicts, pendingVerdict{saved, rec, atMs, f.LatestMs})
	return true
}

// addPending folds the batch. If it fails, some later verdicts may have been folded, so it drops the progress.
func (f *fold) addPending() (failure error) {
	pending := f.pending
	if len(pending.servers) == 0 {
		return nil
	}
	f.pending = batch{pending.servers[:0], pending.verdicts[:0]}
	var first sync.Once
	f.sweep(pending.servers, func(own *fold, i int) {
		v := &pending.verdicts[i]
		own.LatestMs = v.latestMs
		if err := own.add(v.saved, v.record, v.atMs); err != nil {
			first.Do(func() { failure = err })
		}
	})
	if failure != nil {
		*f.progress = progress{}
	}
	return failure
}
