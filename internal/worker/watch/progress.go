package watch

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
)

// progress is what follows from the tenant's verdicts up to Seq, and its edits up to Edit.
type progress struct {
	Seq  uint64 `json:"seq"`
	Edit mark   `json:"edit,omitzero"`
	// Memories are by stamp.
	Memories map[string]*memory `json:"memories"`
	// Every server's time is in Today up to SettledMs at least, and LatestMs at most.
	Today     day   `json:"today"`
	SettledMs int64 `json:"settled_ms"`
	LatestMs  int64 `json:"latest_ms,omitzero"`
}

// fold adds verdicts, edits and time to a tenant's progress. It does no I/O.
type fold struct {
	*progress
	*timeline
	snapshot *catalog.Snapshot
	// outages is the record as it holds for the time that is being counted.
	record, outages *outages
}

// advance comes before each verdict and edit. Time that has been counted stays so, even if clocks go back.
func (f *fold) advance(toMs int64) {
	if dueMs := toMs - toMs%f.compareEveryMs; dueMs > f.SettledMs {
		f.settleAll(dueMs)
		f.compare(dueMs)
	}
	f.LatestMs = max(f.LatestMs, f.SettledMs, toMs)
}

// add takes in the next verdict, which must be of Today. A redacted one has no record.
func (f *fold) add(saved ledger.Saved, rec *record.Record) error {
	if f.advance(saved.TimeMs); rec == nil {
		f.Today.Erased++
		return nil
	}
	stamp := strings.TrimSuffix(strings.TrimPrefix(rec.Challenge.Context, api.ServerContext), followUpSuffix)
	s := cmp.Or(f.enrolments[stamp], f.ended[stamp])
	if s == nil || !s.owns(rec) || saved.TimeMs >= s.unmarkedEndMs() {
		return nil
	}
	if !f.inForce(s, rec) {
		return f.addLate(s, saved, rec)
	}
	m, a := f.settle(s, f.countedMs(saved))
	record := f.record.at(saved.TimeMs)
	if !isFollowUp(rec) {
		f.bridge(s, m, saved)
	}
	if err := m.add(f.snapshot, s, saved, rec, record.in(s.Region)); err != nil {
		return err
	}
	f.Today.Borders = withUse(f.Today.Borders, borderUse{s.Region, rec.Challenge.RegionHash, saved.TimeMs, saved.TimeMs})
	defer f.noteFlag(s, m, a, saved, rec)
	if isFollowUp(rec) {
		return nil
	}
	a.Slots = a.Slots.plus(m.Slots.add(s, rec, record.excusing(s, m, rec.Challenge.IssuedMs)))
	if a.Checks++; rec.Judgement.Outcome == api.Confirmed {
		if a.Confirmed++; saved.TimeMs >= s.SinceMs-clockSlack.Milliseconds() { // or it is misdated, and would fail as evidence
			a.Confirmation = citation{m.Challenge, m.Seq}
		}
	}
	return nil
}

// noteFlag makes an incident of a flag that a verdict has just left, even if no time is ever counted under it.
func (f *fold) noteFlag(s *server, m *memory, a *account, saved ledger.Saved, rec *record.Record) {
	if rec.Judgement.Outcome == api.Rejected && m.OutsideMs == saved.TimeMs {
		a.add(api.StateOutside, "", m.SettledMs, m.SettledMs, m)
	} else if f.backdated(saved) {
		state, cause := stateOf(s, m, &circumstances{nowMs: saved.TimeMs, down: f.record.at(saved.TimeMs).in(s.Region), peers: m.Peers})
		if flagged(state, cause) && state != api.StateSilent {
			a.add(state, cause, m.SettledMs, m.SettledMs, m)
		}
	}
}

// excusing returns the outages that bear on a server's slots, from the last that was dealt with up to a time.
func (record *outages) excusing(s *server, m *memory, nowMs int64) downtime {
	if s.Data == "" {
		return nil
	}
	times := slotsOf(s)
	return times.excused(record, s.Region, s.Stamp, times.start(min(m.Slots.Slot, times.at(nowMs))))
}

// addLate gives a verdict whose terms have ended to the server that has its name now.
func (f *fold) addLate(asked *server, saved ledger.Saved, rec *record.Record) error {
	now := cmp.Or(f.enrolments[asked.Stamp], f.latest[asked.Name])
	if now == nil || f.Memories[now.Stamp] == nil || f.enrolments[asked.Stamp] == nil && !asked.endedLately(f.LatestMs) {
		return nil
	}
	if f.enrolments[now.Stamp] != nil {
		m, a := f.settle(now, f.countedMs(saved))
		defer f.noteFlag(now, m, a, saved, rec)
	}
	return f.Memories[now.Stamp].addLate(f.snapshot, asked, now, saved, rec)
}

// settle brings a server's account up to a time.
func (f *fold) settle(s *server, toMs int64) (*memory, *account) {
	m, a := f.Memories[s.Stamp], f.Today.Accounts[s.version()]
	if m == nil {
		m = &memory{SettledMs: s.SinceMs}
		f.Memories[s.Stamp] = m
	}
	fromMs := max(m.SettledMs, f.Today.FromMs)
	if a == nil {
		a = &account{FromMs: fromMs, Labels: s.Labels}
		f.Today.Accounts[s.version()] = a
	}
	m.SettledMs = max(fromMs, min(toMs, s.unmarkedEndMs()))
	m.takePauses(s, f.outages, m.SettledMs)
	for drawn := f.borders[s.Region].since(fromMs); ; drawn = drawn[1:] {
		untilMs := never
		if len(drawn) > 1 {
			untilMs = drawn[1].fromMs
		}
		m.under(s, drawn[0], fromMs)
		if a.settle(s, m, circumstances{nowMs: fromMs, down: f.outages.in(s.Region), peers: m.Peers, shared: m.Shared}, min(untilMs, m.SettledMs)) {
			f.Today.Borders = withUse(f.Today.Borders, borderUse{s.Region, m.ConfirmedIn, m.ConfirmedMs, m.ConfirmedMs})
		}
		if fromMs = untilMs; fromMs > m.SettledMs {
			return m, a
		}
	}
}

// settleAll brings every account up to a time, and forgets the enrolments that 0.2.0 had ended by then.
func (f *fold) settleAll(toMs int64) {
	for stamp, s := range f.enrolments {
		if s.SinceMs < toMs {
			f.settle(s, toMs)
		}
		if s.unmarkedEndMs() <= toMs {
			delete(f.Memories, stamp)
			delete(f.enrolments, stamp)
		}
	}
	maps.DeleteFunc(f.ended, func(_ string, s *server) bool { return !s.endedLately(toMs) })
	f.SettledMs, f.LatestMs = toMs, max(f.LatestMs, toMs)
}

func (f *fold) compare(nowMs int64) {
	compared := compare(slices.Collect(maps.Values(f.enrolments)), f.Memories, f.outages, nowMs)
	for stamp, m := range f.Memories {
		if s := f.enrolments[stamp]; s != nil {
			m.Shared = compared.shared[stamp]
			m.compare(compared.usual[m.site(s)])
		} else if !m.awaitsReturn(nowMs) {
			delete(f.Memories, stamp)
		}
	}
}

// close makes Today whole up to a time, or as far as it has come if that is later.
func (f *fold) close(toMs int64) {
	f.advance(toMs)
	toMs = f.LatestMs
	f.settleAll(toMs)
	down := slices.DeleteFunc(f.outages.within(cmp.Or(f.Today.ToMs, f.Today.FromMs), toMs), func(o outage) bool { return o.outageKind == pause })
	f.Today.Outages = joined(append(f.Today.Outages, down...))
	f.Today.ToMs, f.Today.Last = toMs, f.Seq
}
