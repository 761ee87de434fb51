package watch

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/worker/watch/compact"
	"regioncheck/internal/worker/watch/excuse"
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

// fold deals a tenant's verdicts, edits and time to its servers, and keeps their accounts. It does no I/O, and has no rule
// for a server's state. Times are steady.
//
// A server is moved on only when it has an event, or when all are compared. Each event happens at LatestMs, which never
// goes back. So one that is dated earlier, as an edit that was slow to be saved, comes right after what has been counted.
type fold struct {
	*progress
	*timeline
	tenant   string
	snapshot *catalog.Snapshot
	calendar *calendar
	// nowMs is the time of the head that it is to reach, and record has the excuses up to then.
	nowMs   int64
	record  excuse.Record
	excuser *state.Excuser
	// passed, if set, gets the proofs that verdicts end.
	passed passedProofs
	// rest is what todayEndMs last found.
	rest span
	// peeked is what peek last returned.
	peeked state.Server
}

// advance comes before each verdict and edit.
func (f *fold) advance(toMs int64) {
	if dueMs := toMs - toMs%f.compareEveryMs; dueMs > f.SettledMs {
		f.settleAll(dueMs)
		f.compare(dueMs)
	}
	f.LatestMs = max(f.LatestMs, f.SettledMs, toMs)
}

// add takes in the next verdict, which must be of Today. It calls border only if it needs the geometry of the verdict's.
func (f *fold) add(saved ledger.Saved, rec *record.Record, atMs int64, border func() (*region.Region, error)) error {
	f.advance(atMs)
	stamp := strings.TrimSuffix(strings.TrimPrefix(rec.Challenge.Context, api.ServerContext), followUpSuffix)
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
	v, err := verdictOf(f.snapshot, f.excuser, asked, saved, rec, atMs)
	if err != nil {
		return err
	}
	defer f.flush(now)
	if f.enrolments[now.Stamp] == nil {
		f.removed(now).Take(v, f.excuses(now))
		return nil
	}
	m := f.memory(now)
	earlier, _ := m.Proofs.Find(state.Outside)
	repeats := len(earlier.Discs) > 0 && len(v.Discs) > 0 && m.Confirmation.AtMs < earlier.AtMs
	if repeats || m.Proofs.RejudgedUnder(v.Asked.Border) {
		drawn, err := border()
		if err != nil {
			return err
		}
		v.Rejects = func(discs []api.Circle) bool { return drawn != nil && rejects(drawn, discs) }
		if repeats && drawn != nil && onlyVaguer(drawn, earlier.Discs, v.Discs) {
			v.Discs = earlier.Discs
		}
	}
	f.take(now, v)
	return nil
}

// take gives a verdict to a server that is enrolled.
func (f *fold) take(s *server, v *state.Verdict) {
	m, a := f.settle(s, f.LatestMs)
	if m.InForce(&v.Asked) {
		f.Today.use(s.Region, v.Asked.Border, m.AtMs)
	}
	before := passedProof{m.Standing(m.AtMs, f.excuses(s)), m.Last.Cited, m.AtMs}
	counts := m.Take(v, f.excuses(s))
	a.Slots = a.Slots.Plus(counts.Slots)
	if counts.Check {
		a.Checks++
	}
	if counts.Check && v.Outcome == api.Confirmed {
		a.Confirmed++
		a.Confirmation = v.Cited
	}
	standing := m.Standing(m.AtMs, f.excuses(s))
	if f.passed != nil && before.Proven() && before.Standing != standing {
		f.passed.add(xxhash.Sum64String(s.Name), before)
	}
	// A proof is an incident even if no time is ever counted under it.
	if standing.Proven() {
		atMs := max(m.AtMs, f.CountedMs)
		a.add(state.Stretch{Standing: standing, FromMs: atMs, ToMs: atMs}, m, f.Today.After)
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

func (f *fold) excuses(s *server) *state.Excuses { return f.excuser.For(s.Region, s.Stamp) }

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
		a = &account{FromMs: max(m.AtMs, f.CountedMs), Labels: s.Labels}
		f.Today.Accounts.Set(version, a)
	}
	f.pass(s, m, min(toMs, s.unmarkedEndMs()), func(next state.Stretch) {
		next.FromMs = max(next.FromMs, f.CountedMs)
		if next.FromMs >= next.ToMs {
			return
		}
		a.add(next, m, f.Today.After)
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
	f.awaitTerms(s, m, toMs)
	for i, b := range f.borders[s.Region].since(m.AtMs) {
		if i > 0 && b.fromMs > toMs {
			break
		}
		if i > 0 {
			m.Pass(b.fromMs, f.excuses(s), count)
		}
		m.Redraw(b.Border)
	}
	m.Pass(toMs, f.excuses(s), count)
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

// assumed returns all the excuses that the counting so far can have depended on.
func (f *fold) assumed() []excuse.Excuse { return partsIn(f.record.All, span{0, f.LatestMs}) }

// todayEndMs is when Today's page ends, unless the clocks are set before that.
func (f *fold) todayEndMs() int64 {
	if f.rest.FromMs != f.Today.FromMs {
		f.rest = span{f.Today.FromMs, f.calendar.pageAt(f.Today.FromMs).ToMs}
	}
	return f.rest.ToMs
}
