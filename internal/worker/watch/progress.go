package watch

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/worker/watch/compact"
	"regioncheck/internal/worker/watch/state"
)

// progress is what follows from the tenant's verdicts up to Seq, and its edits up to Edit.
type progress struct {
	Seq      uint64   `json:"seq"`
	Edit     mark     `json:"edit,omitzero"`
	Memories memories `json:"memories"`
	// Every server's time is in Today up to SettledMs at least, and LatestMs at most.
	Today     day   `json:"today"`
	SettledMs int64 `json:"settled_ms"`
	LatestMs  int64 `json:"latest_ms,omitzero"`
	// Closings are the calendar's.
	Closings []closing `json:"closings,omitempty"`
	// RewoundMs is when it was brought back from the future, if it was. Time before CountedMs had been counted by then, and is not again.
	RewoundMs int64 `json:"rewound_ms,omitzero"`
	CountedMs int64 `json:"counted_ms,omitzero"`
	// rewinding is set from then until it is stored.
	rewinding *rewinding
	// edited counts the servers that edits have changed since it was stored.
	edited int
}

// memories are by stamp.
type memories = compact.Table[state.Server, *state.Server]

// glances yields the start of every memory, by stamp.
func (p *progress) glances() iter.Seq2[string, state.Glance] {
	return func(yield func(string, state.Glance) bool) {
		var glance state.Glance
		for stamp, record := range p.Memories.Records() {
			if compact.MustDecode(record, &glance); !yield(stamp, glance) {
				return
			}
		}
	}
}

// fold deals a tenant's verdicts, edits and time to its servers, and keeps their accounts. It does no I/O but through
// judge, and has no rule for a server's state. Times are steady.
//
// A server is moved on only when it has an event, or when all are compared. Each event happens at LatestMs, which never
// goes back. So one that is dated earlier, as an edit that was slow to be saved, comes right after what has been counted.
type fold struct {
	*progress
	*timeline
	tenant   string
	snapshot *catalog.Snapshot
	calendar *calendar
	// nowMs is the time of the head that it is to reach, and record has the outages up to then.
	nowMs   int64
	record  state.OutageRecord
	outages *state.OutageIndex
	judge   *rejudger
	// passed, if set, gets the proofs that verdicts end.
	passed  passedProofs
	pending batch
	// page is what todaysPage last found, for a Today that began at pageOfMs.
	page     page
	pageOfMs int64
	// peeked is what peek last returned.
	peeked state.Server
}

// advance comes before each verdict and edit.
func (f *fold) advance(toMs int64) {
	if dueMs := f.compareDueMs(toMs); dueMs > f.SettledMs {
		f.settleAll(dueMs)
		f.compare(dueMs)
	}
	f.LatestMs = max(f.LatestMs, f.SettledMs, toMs)
}

// compareDueMs is when the last comparison up to a time is due.
func (f *fold) compareDueMs(toMs int64) int64 { return toMs - toMs%f.compareEveryMs }

func stampAsked(rec *record.Record) string {
	return strings.TrimSuffix(strings.TrimPrefix(rec.Challenge.Context, api.ServerContext), followUpSuffix)
}

// add takes in the next verdict, which must be of Today.
func (f *fold) add(saved ledger.Saved, rec *record.Record, atMs int64) error {
	f.advance(atMs)
	stamp := stampAsked(rec)
	asked := cmp.Or(f.enrolments[stamp], f.ended[stamp])
	if asked == nil || !asked.owns(rec) || atMs >= asked.unmarkedEndMs() {
		return nil
	}
	now := f.enrolments[stamp]
	if now == nil { // It goes to whatever has the name now.
		now = f.latest[asked.Name]
		if now == nil || !f.Memories.Has(now.Stamp) || !f.endedLately(asked, f.LatestMs) {
			return nil
		}
	}
	v, err := verdictOf(f.snapshot, asked, saved, rec, atMs)
	if err != nil {
		return err
	}
	defer f.flush(asked)
	defer f.flush(now)
	if v.Outcome == api.Rejected {
		v.Sharper, err = f.judge.sharper(f.memory(now).Proofs, rec)
	}
	if err != nil {
		return err
	}
	if f.enrolments[now.Stamp] == nil {
		f.removed(now).Take(v, f.outagesOf(now))
	} else {
		f.take(now, v, rec)
	}
	if v.Outcome == api.Rejected {
		f.noteRejected(asked, now, v)
	}
	return nil
}

// take gives a verdict to a server that is enrolled.
func (f *fold) take(s *server, v *state.Verdict, rec *record.Record) {
	m, a := f.settle(s, f.LatestMs)
	if m.InForce(&v.Asked) {
		f.Today.use(s.Region, v.Asked.Border, m.AtMs)
	}
	f.judge.lend(m)
	before := passedProof{m.Standing(m.AtMs, f.outagesOf(s)), m.Last.Cited, m.AtMs}
	counts := m.Take(v, f.outagesOf(s))
	if !measuredDays.On(f.snapshot.Version()) {
		m.ForgetUnclean()
	}
	if !markedChecks.On(f.snapshot.Version()) {
		m.Pace.Under = 0
	}
	if f.passed != nil && before.Proven() && before.Standing != m.Standing(m.AtMs, f.outagesOf(s)) {
		f.judge.mu.Lock()
		f.passed.add(xxhash.Sum64String(s.Name), before)
		f.judge.mu.Unlock()
	}
	if counts.Check {
		a.addCheck(v)
	}
	if counts.Check && a.Measured != nil {
		a.Measured.addDistance(&rec.Judgement)
	}
	if slots := m.Terms.Slots(); counts.Slot != nil && a.Measured != nil {
		a.Measured.addSlot(*counts.Slot, slots.LengthMs, span{a.FromMs, f.midnightMs()})
	}
	if v.Outcome == api.Rejected { // That is incident enough.
		return
	}
	for _, proven := range m.ProvenNow() {
		f.noteProof(a, s, proven, v)
	}
}

// noteRejected makes a REJECTED an incident, even if no time is ever counted under it. It belongs to the enrolment that it was
// asked of, or if that ended on an earlier day, to the name's present one in the same region.
func (f *fold) noteRejected(asked, now *server, v *state.Verdict) {
	for _, s := range [...]*server{asked, now} {
		if s.Region == asked.Region && f.Today.Accounts.Has(s.version()) {
			f.noteProof(f.Today.Accounts.Get(s.version()), s, state.Rejected, v)
			return
		}
	}
}

// noteProof adds a moment to a version's account. A statement can cite a verdict only for the enrolment that it was made under.
func (f *fold) noteProof(a *account, s *server, proven state.Standing, v *state.Verdict) {
	atMs := max(f.LatestMs, f.CountedMs)
	incident := a.add(state.Stretch{Standing: proven, FromMs: atMs, ToMs: atMs})
	if incident.Cited.Seq <= f.Today.After && v.Asked.Enrolment == s.Stamp { // A statement of this day alone can cite only one from it.
		incident.Cited = v.Cited
	}
}

// addRedacted takes in a verdict that was erased before it could be counted. It may be of any of some names.
func (f *fold) addRedacted(atMs int64, names []string) {
	f.advance(atMs)
	f.Today.Erased++
	for _, name := range names {
		if s := f.latest[name]; s != nil && f.enrolments[s.Stamp] != nil {
			m, _ := f.settle(s, f.LatestMs)
			m.Unread(f.LatestMs)
			f.flush(s)
		}
	}
}

func (f *fold) outagesOf(s *server) *state.Outages { return f.outages.For(s.Region, s.Stamp) }

// memory returns that of an enrolled server, with its terms. One that 0.2.0 enrolled has no edit to begin it.
func (f *fold) memory(s *server) *state.Server {
	m := f.Memories.Get(s.Stamp)
	if m == nil {
		m = state.New(s.terms(), s.SinceMs)
		f.Memories.Set(s.Stamp, m)
	}
	m.Terms = s.terms()
	return m
}

// removed returns the memory of a server that has been removed, as of now.
func (f *fold) removed(s *server) *state.Server {
	m := f.memory(s)
	m.Wait(f.LatestMs)
	return m
}

// settle brings a server and its account up to a time.
func (f *fold) settle(s *server, toMs int64) (*state.Server, *account) {
	version := s.version()
	m, a := f.memory(s), f.Today.Accounts.Get(version)
	if f.Today.FromMs > f.CountedMs {
		m.Wait(f.Today.FromMs)
	}
	if a == nil {
		a = &account{FromMs: max(m.AtMs, f.CountedMs), Labels: accountLabels(s.Labels)}
		if f.Today.Rules == measuringRules {
			a.Measured = new(measured)
		}
		f.Today.Accounts.Set(version, a)
	}
	f.pass(s, m, min(toMs, s.unmarkedEndMs()), func(next state.Stretch) {
		next.FromMs = max(next.FromMs, f.CountedMs)
		if next.FromMs >= next.ToMs {
			return
		}
		a.add(next)
		switch {
		case s.Data == "":
		case a.Measured != nil:
			a.Measured.addTime(m.Terms.Slots(), next, f.midnightMs())
		default:
			a.add(state.Stretch{Standing: slotsUncounted})
		}
		if next.State == api.StateConfirmed {
			f.Today.use(s.Region, m.Confirmation.Border, m.Confirmation.AtMs)
		}
	})
	return m, a
}

// pass moves a memory on to a time, through the borders that its region has had.
func (f *fold) pass(s *server, m *state.Server, toMs int64, count func(state.Stretch)) {
	if f.RewoundMs != 0 && s.ShortenedMs > toMs { // Wrong clocks dated it.
		m.Terms.ShortenedMs = f.RewoundMs
	}
	if f.RewoundMs != 0 && s.Began.AtMs > toMs {
		m.Terms.EditedMs = f.RewoundMs
	}
	for i, b := range f.borders[s.Region].since(m.AtMs) {
		if i > 0 && b.fromMs > toMs {
			break
		}
		if i > 0 {
			m.Pass(b.fromMs, count)
		}
		m.Redraw(b.Border)
	}
	m.Pass(toMs, count)
}

// close makes Today whole up to a time, or as far as it has come if that is later.
func (f *fold) close(toMs int64) {
	f.advance(toMs)
	f.settleAll(f.LatestMs)
	added := outagesIn(f.record.All, span{cmp.Or(f.Today.ToMs, f.Today.FromMs), f.LatestMs}, f.tenant)
	f.Today.Outages = joinListed(slices.Concat(f.Today.Outages, added))
	f.Today.ToMs = max(f.LatestMs, f.CountedMs)
	f.Today.Last = f.Seq
}

// assumed returns all the outages that the folding so far can have depended on.
func (f *fold) assumed() []state.Outage { return partsIn(f.record.All, span{0, f.LatestMs}) }

func (f *fold) todaysPage() page {
	if f.pageOfMs != f.Today.FromMs {
		f.page = f.calendar.pageAt(f.Today.FromMs)
		f.pageOfMs = f.Today.FromMs
	}
	return f.page
}

// todayEndMs is when Today's page ends, unless the clocks are set before that.
func (f *fold) todayEndMs() int64 { return f.todaysPage().ToMs }

// midnightMs is when it would end if they never were. So no later step changes it.
func (f *fold) midnightMs() int64 {
	p := f.todaysPage()
	return p.dayMs + dayMs - f.calendar.runs[p.run].aheadMs
}
