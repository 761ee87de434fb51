// Package wording writes a residency statement for a person to read. Nothing parses it: its token has the same facts.
package wording

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/dataproof"
)

var meanings = map[api.ServerState]string{
	api.StateConfirmed:   "Proven inside the promised region, by a check at most two intervals earlier, as the interval then was.",
	api.StateOutside:     "Proven outside it.",
	api.StateUnconfirmed: "Flagged for a sign that it, or some of its data, is not at the stated site. Its checks may have passed.",
	api.StateUnprovable:  "No current proof, and no such sign: a slow link, a near border, or the service's outage.",
	api.StateSilent:      "Not checked: since it was enrolled or edited, or for two intervals in which the service worked.",
}

var incidents = map[api.Cause]string{
	"":                         "proven outside its region",
	api.CauseNotAtSite:         "proven away from its stated site",
	api.CauseTwoPlaces:         "its key answered from two places",
	api.CauseSharedAddress:     "had the address of a distant site",
	api.CauseDataNotProven:     "did not prove its data",
	api.CauseSlowAnswers:       "too often slow or absent in proving its data",
	api.CauseTooFar:            "too slow for its stated site",
	api.CauseSlower:            "much slower than usual",
	api.CauseUnreachable:       "did not answer the verifiers, or those nearest to its site",
	api.CauseAddressMismatch:   "seen at unexpected addresses",
	api.CauseFlaggedBeforeEdit: "flagged before an edit, and not confirmed since",
	api.CauseStopped:           "stopped being checked",
	api.CauseNeverChecked:      "had never been checked",
	api.CauseNoKey:             "had no key to be checked by",
}

const unknown = "not recorded"

const limits = `Only time in the state confirmed is assurance, and nothing is known of the moments between checks.
A proof of a key shows where a holder of the server's key was, and nothing about any data.
A proof of data also shows that enough samples of the committed data were read inside the region.
Not every sample need be: DATA, below, says what share each host could have moved unnoticed.
It covers only the commitments listed below, and nothing written after one was made.
Neither proof shows that there is no other copy, or that the copy inside is the one in use.
One machine can hold the keys of several servers, and one copy of the data can answer for several.
The tenant chose the servers, their labels, intervals and commitments, and the regions' borders.

To check this file, with the audit key from the service's operator and no access to the service:

    regioncheck verify FILE --key ed25519:...

That proves that the service signed this text, for the log with the checkpoint above, and that each
cited verdict is in that log and follows from its verifiers' signed reports. It does not prove the
times, the counts or that the list of incidents is complete: those are the service's signed word.
`

// Text returns the statement as lines of plain text.
func Text(s *api.Statement) string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, api.StatementTitle)
	if s.Speed < api.LeastSpeed {
		fmt.Fprintln(w, "FROM A LAB, where signals are taken to be slower than in real fibre. It proves nothing of real places.")
	}
	group := "all"
	if s.Label != "" {
		group = "each while it had the label " + s.Label
	}
	fmt.Fprintf(w, "\nTenant\t%s\nServers\t%s\nPeriod\t%s to %s (all times are UTC)\nSigned\t%s\n", s.Tenant, group, moment(s.From), moment(s.To), moment(s.SignedAt))
	if s.WatchedFrom.After(s.From) {
		fmt.Fprintf(w, "Covered\tonly from %s, when the record of these servers begins. Nothing is said of the %s before.\n",
			moment(s.WatchedFrom), length("", s.WatchedFrom.Sub(s.From).Milliseconds()))
	}
	fmt.Fprintf(w, "Verdicts\tthose after number %d, up to %d\nCheckpoint\t%d verdicts, with the root %s\n", s.After, s.Last, s.Checkpoint.Size, s.Checkpoint.Root)
	for _, part := range []struct {
		title string
		write func(io.Writer, *api.Statement)
	}{
		{"SUMMARY", summary},
		{"WHAT THIS DOES AND DOES NOT SHOW", func(w io.Writer, _ *api.Statement) { fmt.Fprint(w, limits) }},
		{"INCIDENTS", listIncidents},
		{"GAPS", listGaps},
		{"EDITS", listEdits},
		{"THE SERVICE'S OWN OUTAGES", listOutages},
		{"BORDERS USED", listBorders},
		{"SERVERS", listServers},
		{"DATA", listSampling},
		{"COMMITMENTS", listCommitments},
	} {
		fmt.Fprintf(w, "\n%s\n\n", part.title)
		part.write(w, s)
	}
	_ = w.Flush() // A builder never fails.
	return text.String()
}

// whole is what all of one server's rows show.
type whole struct{ data, confirmedByKey, confirmed, outside, flagged, gap bool }

func summary(w io.Writer, s *api.Statement) {
	// An incident can have lasted no time.
	flagged, outside := map[string]bool{}, map[string]bool{}
	for _, i := range s.Incidents {
		flagged[i.Enrolment], outside[i.Enrolment] = true, outside[i.Enrolment] || i.State == api.StateOutside
	}
	servers, totalMs := map[int]whole{}, s.GapMs
	for _, r := range s.Servers {
		was, data, confirmed := servers[r.Number], r.Proof == api.ProofData, r.StateMs[api.StateConfirmed] > 0 || r.Confirmed > 0
		servers[r.Number] = whole{
			data: was.data || data, confirmedByKey: was.confirmedByKey || confirmed && !data, confirmed: was.confirmed || confirmed,
			outside: was.outside || r.StateMs[api.StateOutside] > 0 || outside[r.Enrolment],
			flagged: was.flagged || r.FlaggedMs > 0 || flagged[r.Enrolment],
		}
	}
	for _, gap := range s.Gaps {
		server := servers[gap.Number]
		server.gap = true
		servers[gap.Number] = server
	}
	for _, line := range []struct {
		what  string
		holds func(whole) bool
	}{
		{"Servers", func(whole) bool { return true }},
		{"Checked for their data and their key", func(s whole) bool { return s.data }},
		{"  of which at times confirmed by their key alone", func(s whole) bool { return s.data && s.confirmedByKey }},
		{"Checked for their key only", func(s whole) bool { return !s.data }},
		{"Proven outside at some time", func(s whole) bool { return s.outside }},
		{"With an incident of any kind", func(s whole) bool { return s.flagged }},
		{"With a gap", func(s whole) bool { return s.gap }},
		{"Never confirmed", func(s whole) bool { return !s.confirmed }},
	} {
		count := 0
		for _, server := range servers {
			if line.holds(server) {
				count++
			}
		}
		fmt.Fprintf(w, "%s\t%d\n", line.what, count)
	}
	for _, ms := range s.StateMs {
		totalMs += ms
	}
	fmt.Fprintln(w, "\nSTATE\tSHARE\tTIME, ALL SERVERS\tMEANING")
	for _, state := range api.ServerStates {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", state, share(state, s.StateMs[state], totalMs), length(state, s.StateMs[state]), meanings[state])
	}
	fmt.Fprintf(w, "gap\t%s\t%s\t%s. Nothing is said of it.\n", share("", s.GapMs, totalMs), length("", s.GapMs), gapMeaning(s))
	fmt.Fprintf(w, "\nShares are of all these servers' time from %s to the end of the period.\n", moment(s.WatchedFrom))
	for _, gap := range s.Unrecorded {
		if gap.To.After(s.WatchedFrom) {
			fmt.Fprintf(w, "The service has no account of any of the tenant's servers from %s to %s.\n", moment(gap.From), moment(gap.To))
		}
	}
	for _, part := range s.CountedEarlier {
		fmt.Fprintf(w, "An earlier release counted the time from %s to %s. Its bugs may have made those figures wrong.\n", moment(part.From), moment(part.To))
	}
	for _, step := range s.ClockSteps {
		fmt.Fprintf(w, "The service's clocks were set from %s to %s. Dates are as they showed, and lengths are true.\n", moment(step.From), moment(step.To))
	}
	if s.Erased > 0 {
		fmt.Fprintf(w, "\nVerdicts that were erased before they could be counted: %d.\n", s.Erased)
	}
}

func listIncidents(w io.Writer, s *api.Statement) {
	header(w, len(s.Incidents), "SERVER\tWHAT\tFROM\tTO\tLASTED\tSTRETCHES\tCITED VERDICT")
	for _, i := range s.Incidents {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%d\t%s\n",
			i.Server, cmp.Or(incidents[i.Cause], string(i.Cause)), moment(i.From), moment(i.To), length("", i.LastedMs), i.Stretches, cmp.Or(i.Challenge, "-"))
	}
	if s.MoreIncidents > 0 {
		fmt.Fprintf(w, "And %d more, none graver than the last. Each server's FLAGGED time counts them all.\n", s.MoreIncidents)
	}
}

func gapMeaning(s *api.Statement) string {
	if s.Label != "" {
		return "Not enrolled, or without the label"
	}
	return "Not enrolled"
}

func listGaps(w io.Writer, s *api.Statement) {
	header(w, len(s.Gaps), "SERVER\tWHAT\tFROM\tTO\tLASTED")
	for _, g := range s.Gaps {
		what := strings.ToLower(gapMeaning(s))
		if g.LastedMs < g.To.Sub(g.From).Milliseconds() {
			what += ", for a part of this time"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", g.Server, what, moment(g.From), moment(g.To), length("", g.LastedMs))
	}
}

func listEdits(w io.Writer, s *api.Statement) {
	header(w, len(s.Edits), "SERVER\tAT\tWHAT THE TENANT CHANGED")
	for _, e := range s.Edits {
		what := strings.Replace(strings.Join(e.Changed, ", "), api.EditReturn, "put it back after a gap", 1)
		fmt.Fprintf(w, "%s\t%s\t%s\n", e.Server, moment(e.At), cmp.Or(what, unknown))
	}
	if s.MoreEdits > 0 {
		fmt.Fprintf(w, "And %d later ones.\n", s.MoreEdits)
	}
}

func listSampling(w io.Writer, s *api.Statement) {
	rows := slices.DeleteFunc(slices.Clone(s.Servers), func(r api.ServerStatement) bool { return r.Sampling == nil })
	header(w, len(rows), "SERVER\tFROM\tTO\tSLOTS\tSLOW\tMISSED\tCOULD HAVE BEEN MOVED UNNOTICED")
	for _, r := range rows {
		c := r.Sampling
		fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%d\t%d\tup to %d%%\n", r.Name, moment(r.From), moment(r.To), c.Slots, c.Slow, c.Missed, c.UnnoticedPercent)
	}
	if len(rows) > 0 {
		fmt.Fprintf(w, "\nA host that kept more than that over %d km outside the region, for all of that time, would have been flagged\n", dataproof.MarginKm)
		fmt.Fprintln(w, "or not confirmed, 99 times in 100. Nearer to the border, or for a part of the time, more could go unnoticed.")
		fmt.Fprintf(w, "So could data that it can guess, or bring back within the %.0f s that it has to answer a challenge.\n", api.ChallengeLife.Seconds())
		fmt.Fprintln(w, "If one of the two verifiers that count its slow answers lied for it, up to 50% could.")
	}
}

func listCommitments(w io.Writer, s *api.Statement) {
	var lines []string
	for _, r := range s.Servers {
		if r.Proof == api.ProofData && len(r.Commitments) == 0 {
			lines = append(lines, fmt.Sprintf("%s\t%s\t%s\t%[4]s\t%[4]s\t%[4]s\n", r.Name, moment(r.From), moment(r.To), unknown))
		}
		for _, c := range r.Commitments {
			age := unknown
			if !c.EnrolledAt.IsZero() {
				age = length("", max(1, c.To.Sub(c.EnrolledAt).Milliseconds())) + " or more"
			}
			lines = append(lines, fmt.Sprintf("%s\t%s\t%s\t%d bytes\t%s\t%s\n", r.Name, moment(c.From), moment(c.To), c.Bytes, age, c.Data))
		}
	}
	header(w, len(lines), "SERVER\tFROM\tTO\tSIZE, AT MOST\tAGE BY THEN\tCOMMITMENT")
	fmt.Fprint(w, strings.Join(lines, ""))
}

func listOutages(w io.Writer, s *api.Statement) {
	header(w, len(s.Outages), "REGION\tFROM\tTO\tLASTED")
	for _, o := range s.Outages {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", cmp.Or(o.Region, "all"), moment(o.From), moment(o.To), length("", o.To.Sub(o.From).Milliseconds()))
	}
}

func listBorders(w io.Writer, s *api.Statement) {
	header(w, len(s.Borders), "REGION\tFIRST USED\tLAST USED\tVERSION'S HASH")
	for _, b := range s.Borders {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", b.Region, moment(b.From), moment(b.To), b.Hash)
	}
}

func listServers(w io.Writer, s *api.Statement) {
	fmt.Fprint(w, "SERVER\tREGION\tSITE\tFROM\tTO\tINTERVAL\tPROOF OF")
	for _, state := range api.ServerStates {
		fmt.Fprint(w, "\t", strings.ToUpper(string(state)))
	}
	fmt.Fprintln(w, "\tFLAGGED\tCHECKS CONFIRMED\tCITED VERDICT")
	for _, r := range s.Servers {
		// The site is the tenant's text, which must not reorder or hide what stands beside it.
		site := r.Site
		if strings.ContainsFunc(site, func(c rune) bool { return !strconv.IsPrint(c) }) {
			site = strconv.Quote(site)
		}
		interval := unknown
		if r.IntervalSeconds != 0 {
			interval = length("", 1000*int64(r.IntervalSeconds))
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s", r.Name, r.Region, site, moment(r.From), moment(r.To), interval, r.Proof)
		for _, state := range api.ServerStates {
			fmt.Fprint(w, "\t", length(state, r.StateMs[state]))
		}
		fmt.Fprintf(w, "\t%s\t%d of %d\t%s\n", length("", r.FlaggedMs), r.Confirmed, r.Checks, cmp.Or(r.Challenge, "-"))
	}
}

func header(w io.Writer, rows int, columns string) {
	if rows == 0 {
		columns = "None."
	}
	fmt.Fprintln(w, columns)
}

func moment(t time.Time) string { return t.UTC().Format(time.DateTime) }

// divide rounds down for the state confirmed, and up for all else.
func divide(state api.ServerState, n, by int64) int64 {
	if state != api.StateConfirmed {
		n += by - 1
	}
	return n / by
}

func share(state api.ServerState, ms, totalMs int64) string {
	hundredths := divide(state, 10_000*ms, max(totalMs, 1))
	return fmt.Sprintf("%d.%02d%%", hundredths/100, hundredths%100)
}

func length(state api.ServerState, ms int64) string {
	var parts []string
	seconds := divide(state, ms, 1000)
	for _, unit := range []struct {
		name    string
		seconds int64
	}{{"d", 86400}, {"h", 3600}, {"m", 60}, {"s", 1}} {
		if n := seconds / unit.seconds; n > 0 {
			parts, seconds = append(parts, fmt.Sprint(n, unit.name)), seconds%unit.seconds
		}
	}
	return cmp.Or(strings.Join(parts, " "), "-")
}
