package watch

import (
	"cmp"
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"regioncheck/api"
)

// total adds up the days of a statement, which it is given in order.
type total struct {
	label string
	// begun says that a day has been added, and untilMs is where the last one ends.
	begun       bool
	untilMs     int64
	after, last uint64
	erased      int
	histories   map[string]*history // by stamp
	parts       int
	borders     []borderUse
	outages     []outage
	unrecorded  []api.Outage
}

func (t *total) add(d *day) {
	if t.skipTo(d.FromMs); !t.begun {
		t.begun, t.after = true, d.After
	}
	t.untilMs, t.last, t.erased = cmp.Or(d.ToMs, d.endMs()), d.Last, t.erased+d.Erased
	for _, use := range d.Borders {
		t.borders = withUse(t.borders, use)
	}
	t.outages = append(t.outages, d.Outages...)
	var versions []string
	for version, a := range d.Accounts {
		if len(a.Spans)+a.Checks > 0 && (t.label == "" || slices.Contains(a.Labels, t.label)) {
			versions = append(versions, version)
		}
	}
	// A version ends in its number, and all stamps are of one length.
	slices.SortFunc(versions, func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) })
	for _, version := range versions {
		stamp := stampOf(version)
		if t.histories[stamp] == nil {
			t.histories[stamp] = &history{stamp: stamp}
		}
		if t.histories[stamp].add(version, d.Accounts[version], d) {
			t.parts++
		}
	}
}

func (t *total) skipTo(ms int64) {
	if ms > t.untilMs {
		t.unrecorded = append(t.unrecorded, api.Outage{From: instant(t.untilMs), To: instant(ms)})
	}
}

// gravity orders incidents: proof of being outside, proof of something else, suspicion, and silence.
func gravity(s span) int {
	switch {
	case s.State == api.StateOutside:
		return 0
	case s.Cause == api.CauseTwoPlaces, s.Cause == api.CauseNotAtSite:
		return 1
	case s.State != api.StateSilent:
		return 2
	}
	return 3
}

// statement returns the facts of the days that were added, but for the edits, and their rows. It cites no verdict up to
// the number that gone gives for its server, as the ledger no longer has those whole.
func (t *total) statement(toMs int64, gone func(name string) uint64) (*api.Statement, []*row) {
	type incident struct {
		span
		of *row
	}
	t.skipTo(toMs)
	s := &api.Statement{After: t.after, Last: t.last, Erased: t.erased, Unrecorded: t.unrecorded}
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
	s.WatchedFrom = slices.MinFunc(rows, func(a, b *row) int { return a.From.Compare(b.From) }).From
	s.Times, s.Gaps = sum.Times, gapsOf(rows, s.WatchedFrom, instant(toMs))
	for _, gap := range s.Gaps {
		s.GapMs += gap.LastedMs
	}
	slices.SortStableFunc(incidents, func(a, b incident) int {
		return cmp.Or(gravity(a.span)-gravity(b.span), cmp.Compare(a.FromMs, b.FromMs), a.of.Number-b.of.Number)
	})

	// Incidents get up to half of the citations, and the rest are spread evenly over the servers.
	room := api.MaxCited
	cite := func(c citation, of *row, may bool) string {
		if !may || c.Seq <= gone(of.Name) || of.Name == api.ErasedServer {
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
	for _, o := range joined(t.outages) {
		if _, region, _ := strings.Cut(o.Area, "/"); o.Area == everywhere || regions[region] {
			s.Outages = append(s.Outages, api.Outage{Region: region, From: instant(o.FromMs), To: instant(o.ToMs)})
		}
	}
	return s, rows
}
