package watch

import (
	"cmp"
	"encoding/hex"
	"maps"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/worker/watch/compact"
	"regioncheck/internal/worker/watch/state"
)

// total adds up the pages of a statement, which it is given in order. It works in steady time, and date then labels the result.
type total struct {
	label string
	// held says that it is for a key which is held to the label.
	held     bool
	calendar *calendar
	// dates are those of the period, and pages the ones so far.
	dates span
	pages []page
	// usedBefore says that the label was in use before the period. It is set only if no server had it at the start.
	usedBefore bool
	// begun says that a day has been added.
	begun bool
	// citesEarlier says that a release up to 0.5.1 counted one, and kept no dates of the verdicts to cite.
	citesEarlier bool
	after, last  uint64
	erased       int
	histories    map[string]*history // by stamp
	parts        int
	borders      []borderUse
	// These are by run of the calendar, so that none spans a leap.
	outages, unrecorded, earlier map[int][]listedOutage
}

func newTotal(label string, c *calendar, dates span) *total {
	return &total{
		label: label, calendar: c, dates: dates, histories: map[string]*history{},
		outages: map[int][]listedOutage{}, unrecorded: map[int][]listedOutage{}, earlier: map[int][]listedOutage{},
	}
}

// add takes in the next page, with its day if it has one.
func (t *total) add(p page, d *day) {
	t.pages = append(t.pages, p)
	if d == nil {
		t.unrecorded[p.run] = append(t.unrecorded[p.run], listedOutage{FromMs: p.FromMs, ToMs: p.ToMs})
		return
	}
	t.unrecorded[p.run] = append(t.unrecorded[p.run], listedOutage{FromMs: p.FromMs, ToMs: d.FromMs}, listedOutage{FromMs: d.endMs(), ToMs: p.ToMs})
	t.citesEarlier = t.citesEarlier || d.Rules < excusingRules
	if d.Rules < measuringRules {
		t.earlier[p.run] = append(t.earlier[p.run], listedOutage{FromMs: d.FromMs, ToMs: d.endMs()})
	}
	if !t.begun {
		t.begun, t.after = true, d.After
	}
	t.last = d.Last
	t.erased += d.Erased
	for _, use := range d.Borders {
		t.borders = withUse(t.borders, use)
	}
	t.outages[p.run] = append(t.outages[p.run], d.Outages...)
	var versions []string
	var labels labelsOfAccount
	for version, record := range d.Accounts.Records() {
		if compact.MustDecode(record, &labels); labels.have(t.label) {
			versions = append(versions, version)
		}
	}
	// A version ends in its number, and all stamps are of one length.
	slices.SortFunc(versions, func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) })
	var a account
	for _, version := range versions {
		if compact.MustDecode(d.Accounts.Record(version), &a); len(a.Spells)+a.Checks == 0 {
			continue
		}
		stamp := stampOf(version)
		if t.histories[stamp] == nil {
			t.histories[stamp] = &history{stamp: stamp}
		}
		if t.histories[stamp].add(version, &a, d, t.citable) {
			t.parts++
		}
	}
}

// citable returns a citation if it is from the period, and otherwise none.
func (t *total) citable(c state.Citation) state.Citation {
	if c.DateMs == 0 && c.Seq > t.after || t.dates.FromMs <= c.DateMs && c.DateMs <= t.dates.ToMs {
		return c
	}
	return state.Citation{}
}

// firstMs is when the earliest of its accounts begins.
func (t *total) firstMs() int64 {
	firstMs := never
	for _, h := range t.histories {
		firstMs = min(firstMs, h.parts[0].fromMs)
	}
	return firstMs
}

// lastedMs returns how much of a span is in the period.
func (t *total) lastedMs(s span) (ms int64) {
	for _, p := range t.pages {
		ms += p.overlapMs(s)
	}
	return ms
}

// shown dates those in a list by run that are in all regions, or in one of some.
func (t *total) shown(byRun map[int][]listedOutage, regions map[string]bool) (all []api.Outage) {
	for _, run := range slices.Sorted(maps.Keys(byRun)) {
		for _, o := range joinListed(byRun[run]) {
			if o.FromMs < o.ToMs && (o.Area == "" || regions[o.region()]) {
				all = append(all, o.shown(t.calendar))
			}
		}
	}
	return all
}

// gravity orders incidents: proof of being outside, proof of something else, suspicion, and silence.
func gravity(s spell) int {
	switch {
	case s.State == api.StateOutside:
		return 0
	case s.Proven():
		return 1
	case s.State != api.StateSilent:
		return 2
	}
	return 3
}

// statement returns the facts of the days that were added, but for the edits, and their rows. It cites no verdict up to
// the number that gone gives for its server, as the ledger no longer has those whole.
func (t *total) statement(gone func(name string) uint64) (*api.Statement, []*row) {
	type incident struct {
		spell
		of *row
	}
	s := &api.Statement{After: t.after, Last: t.last, Erased: t.erased}
	var rows []*row
	var incidents []incident
	for _, stamp := range slices.Sorted(maps.Keys(t.histories)) {
		own := t.histories[stamp].rows()
		for _, each := range t.histories[stamp].incidents {
			incidents = append(incidents, incident{each, own[0]})
		}
		rows = append(rows, own...)
	}
	slices.SortStableFunc(rows, func(a, b *row) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.owner, b.owner), a.From.Compare(b.From), a.To.Compare(b.To))
	})
	var sum counts
	regions := map[string]bool{}
	for _, r := range rows {
		sum.add(r.counts)
		regions[r.Region] = true
	}
	// The tenant's other servers have no bearing on where the count begins.
	s.WatchedFrom = instant(t.firstMs())
	if t.usedBefore {
		s.WatchedFrom = instant(t.pages[0].FromMs)
	}
	s.Times, s.Gaps = sum.Times, gapsOf(rows, s.WatchedFrom, instant(t.pages[len(t.pages)-1].ToMs), t.lastedMs)
	for _, gap := range s.Gaps {
		s.GapMs += gap.LastedMs
	}
	pointOutRuns(rows)
	slices.SortStableFunc(incidents, func(a, b incident) int {
		return cmp.Or(gravity(a.spell)-gravity(b.spell), cmp.Compare(a.FromMs, b.FromMs), a.of.Number-b.of.Number)
	})

	// Incidents get up to half of the citations, and the rest are spread evenly over the servers.
	room := api.MaxCited
	cite := func(c state.Citation, of *row, may bool) string {
		if !may || c.Seq <= gone(of.Name) || of.Name == api.ErasedServer || !t.mayCite(of.Enrolment, c.Seq) {
			return ""
		}
		room--
		return c.Challenge
	}
	s.MoreIncidents = max(0, len(incidents)-api.MaxIncidents)
	for _, each := range incidents[:len(incidents)-s.MoreIncidents] {
		s.Incidents = append(s.Incidents, api.Incident{
			Server: each.of.Name, Enrolment: each.of.Enrolment, State: each.State, Cause: each.Cause,
			From: instant(each.FromMs), To: instant(each.ToMs), LastedMs: each.Ms, Stretches: each.Stretches,
			Challenge: cite(each.Cited, each.of, room > api.MaxCited/2),
		})
	}
	every := (len(rows) + room - 1) / room
	for i, r := range rows {
		r.Challenge = cite(r.counts.confirmation, r, i%every == 0)
		s.Servers = append(s.Servers, r.ServerStatement)
	}

	for _, use := range t.borders {
		if regions[use.Region] {
			s.Borders = append(s.Borders, api.BorderUse{Region: use.Region, Hash: hex.EncodeToString(use.Hash[:]), From: instant(use.FromMs), To: instant(use.ToMs)})
		}
	}
	slices.SortFunc(s.Borders, func(a, b api.BorderUse) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), a.From.Compare(b.From), cmp.Compare(a.Hash, b.Hash))
	})
	s.Outages, s.Unrecorded, s.CountedEarlier = t.shown(t.outages, regions), t.shown(t.unrecorded, nil), t.shown(t.earlier, nil)
	s.CitesOnlyPeriod = !t.citesEarlier
	return s, rows
}

// date turns the steady times of a finished statement into dates, and lists the leaps of the clocks that its pages meet.
func (t *total) date(s *api.Statement) {
	moment := func(at *time.Time) { *at = t.calendar.date(at.UnixMilli()) }
	both := func(from, to *time.Time) { *from, *to = t.calendar.dates(span{from.UnixMilli(), to.UnixMilli()}) }
	moment(&s.WatchedFrom)
	for i := range s.Servers {
		r := &s.Servers[i]
		both(&r.From, &r.To)
		if r.Sampling != nil && r.Sampling.UncleanRuns > 0 {
			moment(&r.Sampling.LongestUncleanFrom)
		}
		for j := range r.Commitments {
			both(&r.Commitments[j].From, &r.Commitments[j].To)
		}
	}
	for i := range s.Incidents {
		both(&s.Incidents[i].From, &s.Incidents[i].To)
	}
	for i := range s.Gaps {
		both(&s.Gaps[i].From, &s.Gaps[i].To)
	}
	for i := range s.Borders {
		moment(&s.Borders[i].From)
		moment(&s.Borders[i].To)
	}
	for i := range s.Edits {
		moment(&s.Edits[i].At)
	}
	for number, r := range t.calendar.runs {
		meets := func(p page) bool {
			return p.run == number && p.FromMs == r.FromMs || p.run == number-1 && p.ToMs == r.FromMs
		}
		if number > 0 && slices.ContainsFunc(t.pages, meets) {
			s.ClockSteps = append(s.ClockSteps, api.ClockStep{From: instant(r.FromMs + t.calendar.runs[number-1].aheadMs), To: instant(r.FromMs + r.aheadMs)})
		}
	}
}
