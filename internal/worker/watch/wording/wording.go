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
	api.StateConfirmed:   "Proven inside the promised region by a check at most two intervals earlier. With data, by a clean slot.",
	api.StateOutside:     "Proven outside it by a check at most two intervals earlier.",
	api.StateUnconfirmed: "Flagged, under earlier rules, for a sign that it or some of its data was not at the stated site.",
	api.StateUnprovable:  "Measured without proof: a check at most two intervals earlier proved neither, or its slot was not clean.",
	api.StateSilent:      "No verdict under its terms in two intervals. The server, the network or the service may be the cause.",
}

// incidents after the first three are only in days that were counted earlier.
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

var editWords = strings.NewReplacer(api.EditReturn, "put it back after a gap", api.EditJoin, "it joined, having had no key")

const unknown = "not recorded"

const limits = `Only time in the state confirmed is assurance, and nothing is known of the moments between checks.
Nothing here says whose fault it was that a check was missing or slow. The service cannot tell.
A proof of a key shows where a holder of the server's key was, and nothing about any data.
A proof of data also shows that enough samples of the committed data were read inside the region.
Not every sample need be: DATA, below, says what share each host could have moved unnoticed.
It covers only the commitments listed below, and nothing written after one was made.
Neither proof shows that there is no other copy, or that the copy inside is the one in use.
One machine can hold the keys of several servers, and one copy of the data can answer for several.
The tenant chose the servers, their labels, intervals and commitments. BORDERS USED says who drew each border.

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
			moment(s.WatchedFrom), length("", uncountedMs(s)))
	}
	for _, b := range s.Borders {
		if b.Owner == api.TenantsBorder {
			fmt.Fprintf(w, "Border\t%s\n", b.Describe())
		}
	}
	fmt.Fprintf(w, "Verdicts\tthose after number %d, up to %d\nCheckpoint\t%d verdicts, with the root %s\n", s.After, s.Last, s.Checkpoint.Size, s.Checkpoint.Root)
	for _, part := range []struct {
		title string
		write func(io.Writer, *api.Statement)
	}{
		{"SUMMARY", summary},
		{"WHAT THIS DOES AND DOES NOT SHOW", func(w io.Writer, _ *api.Statement) { fmt.Fprint(w, limits) }},
		{"INCIDENTS", listIncidents},
		{"TIME COVERED", listCoverage},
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
type whole struct{ data, confirmedByKey, confirmed, outside, flagged, unclean, gap bool }

func summary(w io.Writer, s *api.Statement) {
	// An incident can have lasted no time.
	flagged, outside := map[string]bool{}, map[string]bool{}
	for _, i := range s.Incidents {
		flagged[i.Enrolment], outside[i.Enrolment] = true, outside[i.Enrolment] || i.State == api.StateOutside
	}
	servers, totalMs := map[int]whole{}, sumOf(s.Times)
	for _, r := range s.Servers {
		was, data, confirmed := servers[r.Number], r.Proof == api.ProofData, r.StateMs[api.StateConfirmed] > 0 || r.Confirmed > 0
		servers[r.Number] = whole{
			data: was.data || data, confirmedByKey: was.confirmedByKey || confirmed && !data, confirmed: was.confirmed || confirmed,
			outside: was.outside || r.StateMs[api.StateOutside] > 0 || outside[r.Enrolment],
			flagged: was.flagged || r.FlaggedMs > 0 || flagged[r.Enrolment],
			unclean: was.unclean || data && r.Sampling.UncleanRuns > 0,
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
		{fmt.Sprintf("  of which with %d slots in a row that were not clean", api.UncleanRun), func(s whole) bool { return s.unclean }},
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
	fmt.Fprintln(w, "\nSTATE\tSHARE\tTIME, ALL SERVERS\tMEANING")
	for _, state := range statesIn(s) {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", state, share(state, s.StateMs[state], totalMs), length(state, s.StateMs[state]), meanings[state])
	}
	fmt.Fprintf(w, "gap\t-\t%s\t%s. Nothing is said of it.\n", length("", s.GapMs), gapMeaning(s))
	fmt.Fprintf(w, "\nShares are of the time in which each server %s, which is %s of their time from %s to the end of the period.\n",
		covered(s), share(api.StateConfirmed, totalMs, totalMs+s.GapMs), moment(s.WatchedFrom))
	for _, gap := range s.Unrecorded {
		if gap.To.After(s.WatchedFrom) {
			fmt.Fprintf(w, "The service has no account of any of the tenant's servers from %s to %s.\n", moment(gap.From), moment(gap.To))
		}
	}
	for _, part := range s.CountedEarlier {
		fmt.Fprintf(w, "An earlier release's rules counted the time from %s to %s.\n", moment(part.From), moment(part.To))
	}
	if len(s.CountedEarlier) > 0 {
		fmt.Fprintln(w, "Its states and incidents include alerts, which may outlast a proof or blame a server for a fault of the service.")
	}
	for _, step := range s.ClockSteps {
		fmt.Fprintf(w, "The service's clocks were set from %s to %s. Dates are as they showed, and lengths are true.\n", moment(step.From), moment(step.To))
	}
	if s.Erased > 0 {
		fmt.Fprintf(w, "\nVerdicts that were erased before they could be counted: %d.\n", s.Erased)
	}
}

func sumOf(times api.Times) (totalMs int64) {
	for _, ms := range times.StateMs {
		totalMs += ms
	}
	return totalMs
}

// statesIn leaves out the state that only earlier rules have, unless they counted some days.
func statesIn(s *api.Statement) []api.ServerState {
	return slices.DeleteFunc(slices.Clone(api.ServerStates), func(state api.ServerState) bool {
		return state == api.StateUnconfirmed && len(s.CountedEarlier) == 0
	})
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
		what := editWords.Replace(strings.Join(e.Changed, ", "))
		fmt.Fprintf(w, "%s\t%s\t%s\n", e.Server, moment(e.At), cmp.Or(what, unknown))
	}
	if s.MoreEdits > 0 {
		fmt.Fprintf(w, "And %d later ones.\n", s.MoreEdits)
	}
}

func listSampling(w io.Writer, s *api.Statement) {
	rows := slices.DeleteFunc(slices.Clone(s.Servers), func(r api.ServerStatement) bool { return r.Sampling == nil })
	header(w, len(rows), "SERVER\tFROM\tTO\tSLOTS\tCLEAN\tSLOW\tMISSED\tCOULD HAVE BEEN MOVED UNNOTICED\tLONG RUNS WITH NONE CLEAN")
	for _, r := range rows {
		c := r.Sampling
		clean, unnoticed, runs := unknown, strconv.Itoa(c.UnnoticedPercent), "-"
		if c.UnnoticedPerMille > 0 {
			clean, unnoticed = strconv.Itoa(c.Clean), fmt.Sprint(float64(c.UnnoticedPerMille)/10)
		}
		if c.UncleanRuns > 0 {
			runs = fmt.Sprintf("%d, the longest %s from %s", c.UncleanRuns, length("", c.LongestUncleanMs), moment(c.LongestUncleanFrom))
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%s\t%d\t%d\tup to %s%%\t%s\n", r.Name, moment(r.From), moment(r.To), c.Slots, clean, c.Slow, c.Missed, unnoticed, runs)
	}
	if len(rows) > 0 {
		fmt.Fprintln(w, "\nA slot is clean if a verifier that was fixed beforehand signed that it got no slow answer. A missed one had no verdict,")
		fmt.Fprintf(w, "or was cut short by an edit or the period's end. A long run has %d slots or more. A bad route or an outage makes one too.\n", api.UncleanRun)
		fmt.Fprintln(w, "A slow one had a verdict but was not clean. None is clean until after the server's first confirmation at its site.")
		fmt.Fprintln(w, "A run that spans several of a server's rows is shown in the last.")
		fmt.Fprintf(w, "A host that kept more than that share over %d km outside the region, for all of that time, would have had a worse row,\n", dataproof.MarginKm)
		fmt.Fprintln(w, "99 times in 100. Nearer to the border, or for a part of the time, more could go unnoticed.")
		fmt.Fprintf(w, "So could data that it can guess, or bring back within the %.0f s that it has to answer a challenge.\n", api.ChallengeLife.Seconds())
		fmt.Fprintln(w, "If one of the two verifiers that count its slow answers lied for it, up to 50% could.")
	}
	if slices.ContainsFunc(rows, func(r api.ServerStatement) bool { return r.Sampling.UnnoticedPerMille == 0 }) {
		fmt.Fprintln(w, "\nWhere CLEAN is not recorded, the slots are only those that an earlier release counted. Those that it excused are left out,")
		fmt.Fprintln(w, "and so are all that came after it was replaced, even slow ones. No run is pointed out there: read the confirmed time.")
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
	fmt.Fprintln(w, "\nThese are only the ones that the service noticed. A server gets no credit for them.")
}

func listBorders(w io.Writer, s *api.Statement) {
	header(w, len(s.Borders), "REGION\tFIRST USED\tLAST USED\tVERSION'S HASH\tWHOSE, AND WHERE")
	for _, b := range s.Borders {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", b.Region, moment(b.From), moment(b.To), b.Hash, b.Describe())
	}
}

func listServers(w io.Writer, s *api.Statement) {
	fmt.Fprint(w, "SERVER\tREGION\tSITE\tFROM\tTO\tINTERVAL\tPROOF OF")
	for _, state := range statesIn(s) {
		fmt.Fprint(w, "\t", strings.ToUpper(string(state)))
	}
	fmt.Fprintln(w, "\tFLAGGED\tCHECKS CONFIRMED\tKM OUTSIDE\tCITED VERDICT")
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
		for _, state := range statesIn(s) {
			fmt.Fprint(w, "\t", length(state, r.StateMs[state]))
		}
		distance := "unknown"
		if r.MaxKmOutside != nil {
			distance = fmt.Sprint("at most ", *r.MaxKmOutside)
		}
		fmt.Fprintf(w, "\t%s\t%d of %d\t%s\t%s\n", length("", r.FlaggedMs), r.Confirmed, r.Checks, distance, cmp.Or(r.Challenge, "-"))
	}
	fmt.Fprintln(w, "\nKM OUTSIDE is the least distance beyond the border that a check signed, on the server's worst day with any check.")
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
