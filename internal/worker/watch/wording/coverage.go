package wording

import (
	"fmt"
	"io"

	"regioncheck/api"
)

func covered(s *api.Statement) string {
	if s.Label != "" {
		return "had the label"
	}
	return "was enrolled"
}

// uncountedMs is the start of the period, before the record of these servers begins. It is in no gap.
func uncountedMs(s *api.Statement) int64 { return max(0, s.WatchedFrom.Sub(s.From).Milliseconds()) }

// coveredWithoutGap says for how long a server with no gap was covered.
func coveredWithoutGap(s *api.Statement) string {
	if uncountedMs(s) > 0 {
		return fmt.Sprintf("%s from %s to the end of the period", covered(s), moment(s.WatchedFrom))
	}
	return covered(s) + " throughout"
}

// listCoverage has a line for each unbroken time in which a server with a gap was covered. Its first also has the server's shares.
func listCoverage(w io.Writer, s *api.Statement) {
	gapMs := map[int]int64{}
	for _, gap := range s.Gaps {
		gapMs[gap.Number] += gap.LastedMs
	}
	if len(gapMs) == 0 {
		fmt.Fprintf(w, "Each server %s.\n", coveredWithoutGap(s))
		return
	}
	fmt.Fprintln(w, "SERVER\tGAINED\tLOST\tSHARE OF THE PERIOD\tCONFIRMED IN THAT")
	for rows := s.Servers; len(rows) > 0; {
		count := 1
		for count < len(rows) && rows[count].Number == rows[0].Number {
			count++
		}
		if ms := gapMs[rows[0].Number]; ms > 0 {
			writeCoverage(w, s, rows[:count], ms)
		}
		rows = rows[count:]
	}
	fmt.Fprintf(w, "\nThese are the times in which each server %s. Any other %s.\n", covered(s), coveredWithoutGap(s))
}

// writeCoverage is given all the rows of one server.
func writeCoverage(w io.Writer, s *api.Statement, rows []api.ServerStatement, gapMs int64) {
	var coveredMs, confirmedMs int64
	for _, r := range rows {
		coveredMs += sumOf(r.Times)
		confirmedMs += r.StateMs[api.StateConfirmed]
	}
	shares := share(api.StateConfirmed, coveredMs, coveredMs+gapMs+uncountedMs(s)) + "\t" + share(api.StateConfirmed, confirmedMs, coveredMs)
	from := rows[0].From
	for i, r := range rows {
		more := i+1 < len(rows)
		if more && rows[i+1].From.Equal(r.To) {
			continue
		}
		gained, lost := moment(from), moment(r.To)
		if !from.After(s.From) {
			gained = "by the start"
		}
		if !r.To.Before(s.To) {
			lost = "-"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", r.Name, gained, lost, shares)
		shares = "\t"
		if more {
			from = rows[i+1].From
		}
	}
}
