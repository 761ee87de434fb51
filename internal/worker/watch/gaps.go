package watch

import (
	"context"
	"slices"
	"time"

	"regioncheck/api"
)

// gapsOf numbers the servers of rows that are sorted by server and time. It returns the times between from and to in
// which each server was in no state. inPeriod says how much of a time is in the period.
func gapsOf(rows []*row, from, to time.Time, inPeriod func(span) int64) (gaps []api.Gap) {
	lastedMs := func(from, to time.Time) int64 { return inPeriod(span{from.UnixMilli(), to.UnixMilli()}) }
	number, covered := 1, from
	for i, r := range rows {
		gap := func(from, to time.Time, lastedMs int64) {
			if lastedMs > 0 {
				gaps = append(gaps, api.Gap{Server: r.Name, Number: number, From: from, To: to, LastedMs: lastedMs})
			}
		}
		gap(covered, r.From, lastedMs(covered, r.From))
		// The row of a server that 0.2.0 erased spans whole days, since only the length of its time in each is known.
		uncountedMs := r.To.Sub(r.From).Milliseconds()
		for _, ms := range r.StateMs {
			uncountedMs -= ms
		}
		gap(r.From, r.To, uncountedMs)
		if r.Number, covered = number, r.To; i == len(rows)-1 || rows[i+1].Name != r.Name || rows[i+1].owner != r.owner {
			gap(covered, to, lastedMs(covered, to))
			number, covered = number+1, from
		}
	}
	return gaps
}

// absence is a time in which a statement's server was in a gap, and after which it came back. The gap may have begun before the period.
type absence struct {
	row *row
	// before is its last version so far, if one is known, and back the number of the edit that ended the gap.
	before *server
	back   uint64
	// first is the part that follows, if the statement has none before.
	first *part
	// entered says that a version in it has been found.
	entered bool
}

// owner is the same for all the versions of one name, even after its erasure.
func (s *server) owner() [2]string { return [2]string{s.Name, s.ErasedAs} }

// editsOf compares each version of a server with the one before it, in rows that gapsOf has numbered.
func editsOf(rows []*row, label string, from time.Time) (edits []api.Edit, absences map[[2]string][]*absence) {
	var before *part
	absences = map[[2]string][]*absence{}
	for i, r := range rows {
		if i > 0 && r.Number != rows[i-1].Number {
			before = nil
		}
		for _, p := range r.parts {
			if before == nil && p.of != nil && r.From.After(from) {
				absences[p.of.owner()] = []*absence{{row: r, back: p.of.Began.Number, first: p}}
			}
			if before != nil && before.version != p.version {
				if changed, shown := ownChanges(before.of, p.of, label); shown {
					edits = append(edits, api.Edit{Server: r.Name, Number: r.Number, At: instant(p.fromMs), Changed: changed})
				}
				if before.of != nil && p.of != nil && before.of.Ended != p.of.Began {
					absences[p.of.owner()] = append(absences[p.of.owner()], &absence{row: r, before: before.of, back: p.of.Began.Number})
				}
			}
			before = p
		}
	}
	return edits, absences
}

// listEdits gives a statement its servers' edits, the earliest first. Those that were made in a gap begin versions of
// which it has no account, so they are read from the former servers.
func (s *Service) listEdits(ctx context.Context, statement *api.Statement, rows []*row, label string, sinceMs int64) (err error) {
	edits, absences := editsOf(rows, label, statement.WatchedFrom)
	keepEarliest := func() {
		slices.SortStableFunc(edits, func(a, b api.Edit) int { return a.At.Compare(b.At) })
		more := max(0, len(edits)-api.MaxEdits)
		edits, statement.MoreEdits = edits[:len(edits)-more], statement.MoreEdits+more
	}
	visit := func(_ string, version *server) {
		for _, a := range absences[version.owner()] {
			if a.before == nil {
				if version.Ended.AtMs >= statement.WatchedFrom.UnixMilli() && version.Began.Number < a.back {
					a.before = version
				}
				continue
			}
			if number := version.Began.Number; number < a.before.Ended.Number || number >= a.back || number == 0 {
				continue
			}
			changed, shown := ownChanges(a.before, version, label)
			lostLabel := a.first == nil && !a.entered
			changed = slices.DeleteFunc(changed, func(name string) bool { return name == api.EditReturn })
			a.before, a.entered = version, true
			if len(changed) > 0 || version.ErasedAs != "" && (shown || lostLabel) {
				edits = append(edits, api.Edit{Server: a.row.Name, Number: a.row.Number, At: instant(version.Began.AtMs), Changed: changed})
			}
		}
		if len(edits) > 2*api.MaxEdits {
			keepEarliest()
		}
	}
	if len(absences) > 0 {
		returns := edits
		edits = nil // Of two edits at one instant, the one in the gap comes first.
		from, to := formerID(statement.Tenant, max(0, sinceMs-clockSlack.Milliseconds()), ""), formerID(statement.Tenant, lastBegunMs(rows)+1, "")
		err = formerServers.Each(ctx, s.Catalog, from, to, visit)
		edits = append(edits, returns...)
		edits = append(edits, firstReturns(absences)...)
	}
	keepEarliest()
	statement.Edits = edits
	return err
}

// lastBegunMs is when the latest version in some rows began. Every version in one of their gaps had ended by then.
func lastBegunMs(rows []*row) (ms int64) {
	for _, r := range rows {
		for _, p := range r.parts {
			if p.of != nil {
				ms = max(ms, p.of.Began.AtMs)
			}
		}
	}
	return ms
}

// firstReturns returns the edits that ended the gaps with which servers begin, if they were enrolled in those.
func firstReturns(absences map[[2]string][]*absence) (edits []api.Edit) {
	for _, own := range absences {
		if a := own[0]; a.first != nil && a.before != nil {
			edits = append(edits, api.Edit{Server: a.row.Name, Number: a.row.Number, At: instant(a.first.fromMs), Changed: changes(a.before, a.first.of)})
		}
	}
	slices.SortFunc(edits, func(a, b api.Edit) int { return a.Number - b.Number })
	return edits
}

const editLabels = "labels"

// changes names the settings in which two versions differ. It gives no values, since a label may name another customer.
func changes(old, next *server) (names []string) {
	if next == nil || next.ErasedAs != "" {
		return nil
	}
	for _, setting := range []struct {
		name    string
		changed bool
	}{
		{api.EditReturn, old.Ended != next.Began},
		{"region", old.Region != next.Region},
		{"site", old.Site != next.Site},
		{"position", old.Position != next.Position},
		{api.EditJoin, old.Key == "" && next.Key != ""},
		{"key", old.Key != "" && old.Key != next.Key},
		{"data", old.Data != next.Data},
		{"interval", old.IntervalSeconds != next.IntervalSeconds},
		{"expect_address", !slices.Equal(old.ExpectAddress, next.ExpectAddress)},
		{editLabels, !slices.Equal(old.Labels, next.Labels)},
	} {
		if setting.changed {
			names = append(names, setting.name)
		}
	}
	return names
}
