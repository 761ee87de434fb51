package fleet

import (
	"cmp"
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"regioncheck/api"
)

// total is a statement while its days are added, in order.
type total struct {
	label       string
	untilMs     int64
	after, last uint64
	erased      int
	rows        map[string]*row // by stamp
	borders     []borderUse
	outages     []outage
	unrecorded  []api.Outage
}

type row struct {
	api.ServerStatement
	confirmation citation
	incidents    []span
}

func (t *total) add(d *day, toMs int64) {
	if t.skipTo(d.FromMs); len(t.rows) == 0 {
		t.after = d.After
	}
	t.untilMs, t.last, t.erased = toMs, d.Last, t.erased+d.Erased
	for _, use := range d.Borders {
		t.borders = withUse(t.borders, use)
	}
	t.outages = append(t.outages, d.Outages...)
	for stamp, a := range d.Accounts {
		if t.label != "" && !slices.Contains(a.Labels, t.label) {
			continue
		}
		if t.rows[stamp] == nil {
			t.rows[stamp] = &row{ServerStatement: api.ServerStatement{
				Name: api.ErasedServer, Enrolment: stamp, Proof: api.ProofKey, Times: api.Times{StateMs: map[api.ServerState]int64{}},
			}}
		}
		t.rows[stamp].add(a, d.FromMs)
	}
}

func (t *total) skipTo(ms int64) {
	if ms > t.untilMs {
		t.unrecorded = append(t.unrecorded, api.Outage{From: instant(t.untilMs), To: instant(ms)})
	}
}

func (r *row) add(a *account, dayFromMs int64) {
	r.Checks, r.Confirmed, r.confirmation = r.Checks+a.Checks, r.Confirmed+a.Confirmed, cmp.Or(a.Confirmation, r.confirmation)
	for _, s := range a.Spans {
		if r.StateMs[s.State] += s.Ms; !flagged(s.State, s.Cause) {
			continue
		}
		r.FlaggedMs += s.Ms
		i := slices.IndexFunc(r.incidents, func(open span) bool {
			return open.ToMs > dayFromMs-dayMs && open.State == s.State && open.Cause == s.Cause
		})
		if i < 0 {
			r.incidents = append(r.incidents, s)
			continue
		}
		open := &r.incidents[i]
		if open.Stretches += s.Stretches; open.ToMs == s.FromMs {
			open.Stretches--
		}
		open.ToMs, open.Ms = s.ToMs, open.Ms+s.Ms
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

// statement cites no verdict up to expired, as the ledger no longer has those.
func (t *total) statement(toMs int64, expired uint64) *api.Statement {
	type incident struct {
		span
		of *row
	}
	t.skipTo(toMs)
	s := &api.Statement{After: t.after, Last: t.last, Erased: t.erased, Unrecorded: t.unrecorded, Times: api.Times{StateMs: map[api.ServerState]int64{}}}
	rows := slices.SortedFunc(maps.Values(t.rows), func(a, b *row) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Enrolment, b.Enrolment))
	})
	var incidents []incident
	regions := map[string]bool{}
	for _, r := range rows {
		for _, each := range r.incidents {
			incidents = append(incidents, incident{each, r})
		}
		for state, ms := range r.StateMs {
			s.StateMs[state] += ms
		}
		s.FlaggedMs, regions[r.Region] = s.FlaggedMs+r.FlaggedMs, true
	}
	slices.SortStableFunc(incidents, func(a, b incident) int {
		return cmp.Or(gravity(a.span)-gravity(b.span), cmp.Compare(a.FromMs, b.FromMs))
	})

	// Incidents get up to half of the citations, and the rest are spread evenly over the servers.
	room := api.MaxCited
	cite := func(c citation, of *row, may bool) string {
		if !may || c.Seq <= expired || of.Name == api.ErasedServer {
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
		r.Challenge = cite(r.confirmation, r, i%every == 0)
		s.Servers = append(s.Servers, r.ServerStatement)
	}

	for _, use := range t.borders {
		if regions[use.Region] {
			s.Borders = append(s.Borders, api.BorderUse{Region: use.Region, Hash: hex.EncodeToString(use.Hash[:]), From: instant(use.FromMs), To: instant(use.ToMs)})
		}
	}
	slices.SortStableFunc(s.Borders, func(a, b api.BorderUse) int { return cmp.Compare(a.Region, b.Region) })
	s.Outages = outagesIn(regions, t.outages)
	return s
}

// outagesIn keeps the outages of some regions, and joins those that midnight divided.
func outagesIn(regions map[string]bool, all []outage) (kept []api.Outage) {
	latest := map[string]int{}
	for _, o := range all {
		_, region, _ := strings.Cut(o.Area, "/")
		if i, known := latest[region]; known && kept[i].To.UnixMilli() >= o.FromMs {
			kept[i].To = instant(max(o.ToMs, kept[i].To.UnixMilli()))
		} else if o.Area == everywhere || regions[region] {
			latest[region], kept = len(kept), append(kept, api.Outage{Region: region, From: instant(o.FromMs), To: instant(o.ToMs)})
		}
	}
	return kept
}
