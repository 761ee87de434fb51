package watch

import (
	"slices"
	"time"

	"regioncheck/api"
)

// gapsOf numbers the servers of rows that are sorted by server and time. It returns the times between from and to in
// which each server was in no state.
func gapsOf(rows []*row, from, to time.Time) (gaps []api.Gap) {
	number, covered := 1, from
	for i, r := range rows {
		gap := func(from, to time.Time, lastedMs int64) {
			if lastedMs > 0 {
				gaps = append(gaps, api.Gap{Server: r.Name, Number: number, From: from, To: to, LastedMs: lastedMs})
			}
		}
		gap(covered, r.From, r.From.Sub(covered).Milliseconds())
		// The row of a server that 0.2.0 erased spans whole days, since only the length of its time in each is known.
		uncountedMs := r.To.Sub(r.From).Milliseconds()
		for _, ms := range r.StateMs {
			uncountedMs -= ms
		}
		gap(r.From, r.To, uncountedMs)
		if r.Number, covered = number, r.To; i == len(rows)-1 || rows[i+1].Name != r.Name || rows[i+1].owner != r.owner {
			gap(covered, to, to.Sub(covered).Milliseconds())
			number, covered = number+1, from
		}
	}
	return gaps
}

// editsOf compares each version of a server with the one before it, in rows that gapsOf has numbered. The earliest edit
// comes first.
func editsOf(rows []*row) (edits []api.Edit) {
	var before *part
	for i, r := range rows {
		if i > 0 && r.Number != rows[i-1].Number {
			before = nil
		}
		for _, p := range r.parts {
			if before != nil && before.version != p.version {
				edits = append(edits, api.Edit{Server: r.Name, Number: r.Number, At: instant(p.fromMs), Changed: changes(before.of, p.of)})
			}
			before = p
		}
	}
	slices.SortStableFunc(edits, func(a, b api.Edit) int { return a.At.Compare(b.At) })
	return edits
}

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
		{"key", old.Key != next.Key},
		{"data", old.Data != next.Data},
		{"interval", old.IntervalSeconds != next.IntervalSeconds},
		{"expect_address", !slices.Equal(old.ExpectAddress, next.ExpectAddress)},
		{"labels", !slices.Equal(old.Labels, next.Labels)},
	} {
		if setting.changed {
			names = append(names, setting.name)
		}
	}
	return names
}
