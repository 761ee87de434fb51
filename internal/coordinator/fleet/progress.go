package fleet

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
)

// compareEvery is how often the accounts take in what servers show of one another. A status does so at once.
func compareEvery(all map[string]*server) time.Duration {
	shortest := api.DefaultInterval
	for _, s := range all {
		shortest = min(shortest, s.Interval())
	}
	return max(shortest, time.Minute)
}

// progress is what follows from the tenant's verdicts up to Seq.
type progress struct {
	Seq uint64 `json:"seq"`
	// Memories are by stamp.
	Memories map[string]*memory `json:"memories"`
	// Every server's time is in Today up to SettledMs at least. 0.1.1 kept neither.
	Today     day   `json:"today"`
	SettledMs int64 `json:"settled_ms"`
}

// fold adds verdicts and time to a tenant's progress. It does no I/O.
type fold struct {
	*progress
	snapshot *catalog.Snapshot
	outages  *outages
	// enrolments are by stamp. They include those that ended after SettledMs.
	enrolments     map[string]*server
	compareEveryMs int64
}

// add takes in the next verdict, which must be of Today. A redacted one has no record.
func (f *fold) add(saved ledger.Saved, rec *record.Record) error {
	if dueMs := saved.TimeMs - saved.TimeMs%f.compareEveryMs; dueMs > f.SettledMs {
		f.settleAll(dueMs)
		f.compare(dueMs)
	}
	if rec == nil {
		f.Today.Erased++
		return nil
	}
	stamp := strings.TrimSuffix(strings.TrimPrefix(rec.Challenge.Context, api.ServerContext), followUpSuffix)
	s := f.enrolments[stamp]
	if s == nil || !s.owns(rec) || s.UntilMs != 0 && saved.TimeMs >= s.UntilMs {
		return nil
	}
	m, a := f.settle(s, saved.TimeMs)
	if err := m.add(f.snapshot, s, saved, rec); err != nil {
		return err
	}
	f.Today.Borders = withUse(f.Today.Borders, useOf(&rec.Challenge.Terms, saved.TimeMs))
	if !isFollowUp(rec) {
		if a.Checks++; rec.Judgement.Outcome == api.Confirmed {
			a.Confirmed, a.Confirmation = a.Confirmed+1, citation{m.Challenge, m.Seq}
		}
	}
	return nil
}

// settle brings a server's account up to a time.
func (f *fold) settle(s *server, toMs int64) (*memory, *account) {
	m, a := f.Memories[s.Stamp], f.Today.Accounts[s.Stamp]
	if m == nil {
		m = &memory{}
		f.Memories[s.Stamp] = m
	}
	if a == nil {
		a = &account{}
		f.Today.Accounts[s.Stamp] = a
	}
	fromMs := max(m.SettledMs, s.SinceMs, f.Today.FromMs)
	m.SettledMs = max(fromMs, min(toMs, cmp.Or(s.UntilMs, toMs)))
	a.settle(s, m, circumstances{nowMs: fromMs, down: f.outages.in(s.Region), peers: m.Peers, shared: m.Shared}, m.SettledMs)
	return m, a
}

// settleAll brings every account up to a time, and forgets the enrolments that had ended by then.
func (f *fold) settleAll(toMs int64) {
	for stamp, s := range f.enrolments {
		if s.SinceMs < toMs && (s.UntilMs == 0 || s.UntilMs > f.SettledMs) {
			f.settle(s, toMs)
		}
		if s.UntilMs != 0 && s.UntilMs <= toMs {
			delete(f.Memories, stamp)
		}
	}
	f.SettledMs = toMs
}

func (f *fold) compare(nowMs int64) {
	compared := compare(slices.Collect(maps.Values(f.enrolments)), f.Memories, nowMs)
	for stamp, m := range f.Memories {
		if s := f.enrolments[stamp]; s != nil {
			m.Peers, m.Shared = compared.usual[s.Position], compared.shared[stamp]
		} else {
			delete(f.Memories, stamp)
		}
	}
}

// until returns Today as it is at a time, and changes nothing.
func (f *fold) until(toMs int64) *day {
	p := *f.progress
	p.Memories, p.Today.Accounts, p.Today.Borders = map[string]*memory{}, map[string]*account{}, slices.Clone(f.Today.Borders)
	for stamp, m := range f.Memories {
		p.Memories[stamp] = new(*m)
	}
	for stamp, a := range f.Today.Accounts {
		p.Today.Accounts[stamp] = &account{slices.Clone(a.Labels), slices.Clone(a.Spans), a.Checks, a.Confirmed, a.Confirmation}
	}
	copied := *f
	copied.progress = &p
	copied.settleAll(toMs)
	p.Today.Last, p.Today.Outages = p.Seq, f.outages.within(p.Today.FromMs, toMs)
	return &p.Today
}

// beginDay starts the day after Today.
func (f *fold) beginDay() {
	f.settleAll(f.Today.endMs())
	f.Today = newDay(f.Today.endMs(), f.Seq)
}
