package report

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"regioncheck/lab/check/history"
	"regioncheck/lab/run/scenario"
)

// These bound the summary's timeline and its lists of verifiers and tenants. report.json has them whole.
const maxRows, mostPicked, mostTenants = 30, 5, 8

// Summary returns the report for people. Its last line starts with "RESULT", and has the headline figures.
func (r *Report) Summary() []byte {
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	row := func(format string, args ...any) { _, _ = fmt.Fprintf(table, format+"\n", args...) }
	row("%d checks and %d verdicts in %g s, on the %s map at scale %g and slowed %g times. Hosts: %d. Cores: %d. %s.",
		r.Checks, r.Verdicts, r.Scenario.Seconds, r.Scenario.Map, r.Scale, r.Slow, r.Hosts, r.Cores, r.Program)
	for _, section := range []func(printer){r.printGroups, r.printKinds, r.printNearness, r.printTimes, r.printSplits, r.printStages, r.printTimeline, r.printFaults, r.printActs, r.printPacking, r.printSpans, r.printCosts, r.printMachines, r.printBroken} {
		section(row)
	}
	row("\n%s", r.headline())
	_ = table.Flush() // A buffer takes every write.
	return text.Bytes()
}

type printer func(format string, args ...any)

func (r *Report) printGroups(row printer) {
	row("\nHonest\tchecks\tverdicts\tconfirmed\tprovable\tof provable\thinted\tno hint\tp50 ms\tp99 ms\tmissed in a million")
	line := func(name string, g Group) {
		row("%s\t%d\t%v\t%v\t%v\t%v\t%v\t%v\t%v\t%v\t%d",
			name, g.Confirmed.Of, g.Verdicts, g.Confirmed, g.Provable, g.OfProvable, g.Hinted, g.Unhinted, g.Wait.P50, g.Wait.P99, g.MissedPerMillion)
	}
	tenants, few := r.Tenants, len(r.Tenants) <= mostTenants
	if !few {
		tenants = slices.SortedStableFunc(slices.Values(tenants), func(a, b Group) int {
			return cmp.Or(b.MissedPerMillion-a.MissedPerMillion, cmp.Compare(b.Wait.P99, a.Wait.P99))
		})[:mostTenants]
	}
	for _, tenant := range tenants {
		line(tenant.Tenant, tenant)
		for _, g := range r.Regions {
			if few && g.Tenant == tenant.Tenant {
				line("  "+g.Region, g)
			}
		}
	}
	line("all", r.Honest)
	if !few {
		row("Those are the %d of %d tenants that fared worst.", mostTenants, len(r.Tenants))
	}
	row("Missed: %d of %d honest checks, or %d in a million, had no verdict within 1 s (2 s for a server).",
		r.Honest.Missed.Count, r.Honest.Missed.Of, r.Honest.MissedPerMillion)
	if m := r.MissedWithMajority; m.Of < r.Honest.Missed.Of {
		row("Missed while a majority of the replicas ran: %d of %d, or %d in a million.", m.Count, m.Of, m.perMillion())
	}
	if g := r.Honest; g.OfWorking.Of < g.OfProvable.Of {
		row("Leaving out %d checks that only a verifier which was down could prove, %v of the provable were confirmed.", g.OfProvable.Of-g.OfWorking.Of, g.OfWorking)
	}
	row("Of those that got a challenge, %v got a verdict. Of the provable that got a verdict, %v were confirmed.",
		r.Honest.OfIssued, r.Honest.OfJudged)
}

// byCount returns the names, the commonest first.
func byCount(counts map[string]int) []string {
	return slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
}

func (r *Report) printKinds(row printer) {
	row("\nProver\thow its checks ended")
	for _, kind := range slices.Sorted(maps.Keys(r.Kinds)) {
		counts := r.Kinds[kind]
		endings := byCount(counts)
		for i, ending := range endings {
			endings[i] = fmt.Sprint(counts[ending], " ", ending)
		}
		row("%s\t%s", kind, strings.Join(endings, ", "))
	}
	const mostCauses = 8
	causes := byCount(r.RetryLater.Causes)
	for _, cause := range causes[:min(len(causes), mostCauses)] {
		row("%d asks were told: %s", r.RetryLater.Causes[cause], cause)
	}
}

func (r *Report) printTimes(row printer) {
	row("\nTimes in ms\tcount\tmin\tp50\tp90\tp99\tp99.9\tmax")
	line := func(name string, s Spread) {
		if s.Count > 0 {
			row("%s\t%d\t%v\t%v\t%v\t%v\t%v\t%v", name, s.Count, s.Min, s.P50, s.P90, s.P99, s.P999, s.Max)
		}
	}
	line("wait, cheaters too", r.Waits.Everyone)
	line("wait, honest", r.Waits.Honest)
	line("  at the peak", r.Waits.Peak)
	line("    over flight time", r.Waits.PeakOverFlight)
	line("    asking", r.Waits.Ask)
	line("      the generator's lateness", r.Waits.Late)
	line("    measuring, over flight time", r.Waits.Measure)
	line("      in the lab", r.Waits.InLab)
	line("      in the verifier that reported last", r.Waits.InVerifier)
	line("      in the prover: repeats, spares, patience", r.Waits.InProver)
	line("    submitting", r.Waits.Submit)
	if len(r.Faults) > 0 {
		line("  at the peak, outside faults", r.Waits.OutsideFaults)
		line("    over flight time", r.Waits.OutsideFaultsOverFlight)
	}
	line("from saving until the regulator read it", r.FeedAges)
	line("wait for a retry-later", r.RetryLater.Wait)
	line("  its Retry-After", r.RetryLater.After)
	line("measured less injected round trip", r.Inflation.Total)
	line("  the lab's lateness", r.Inflation.Lab)
	line("  the product's", r.Inflation.Product)
	line("queued for the lab's link", r.Waits.Queued)
	line("the proxies' lateness, sampled at the peak", r.ProxiesLate)
	row("In %d s at the peak, %.0f checks a second were due and %.0f got verdicts (worst second %d, best %d). At most %d were in flight.",
		r.Peak.Seconds, r.Peak.Due, r.Peak.Verdicts, r.Peak.Worst, r.Peak.Best, r.MostInFlight)
	if r.Waits.Unused.Of > 0 {
		row("Of %d connections that were opened ahead, %v went unused.", r.Waits.Unused.Of, r.Waits.Unused)
	}
}

// printTimeline shows, of each few seconds, the one with the longest waits.
func (r *Report) printTimeline(row printer) {
	loaded := slices.DeleteFunc(slices.Clone(r.Timeline), func(s Second) bool { return s.Due == 0 })
	each := max(1, (len(loaded)+maxRows-1)/maxRows)
	title := "Second"
	if each > 1 {
		title = fmt.Sprintf("Worst second in %d", each)
	}
	row("\n%s\tdue\tverdicts\tretry-later\tno verdict\tin flight\thinted, provable\tp50 ms\tp99 ms\tp99 of verdicts\tsubmitting p50", title)
	for seconds := range slices.Chunk(loaded, each) {
		s := slices.MaxFunc(seconds, func(a, b Second) int {
			return cmp.Or(cmp.Compare(a.Wait.P99, b.Wait.P99), a.RetryLater+a.NoVerdict-b.RetryLater-b.NoVerdict)
		})
		row("%d\t%d\t%d\t%d\t%d\t%d\t%v\t%v\t%v\t%v\t%v", s.Second, s.Due, s.Verdicts, s.RetryLater, s.NoVerdict, s.InFlight,
			s.Hinted, s.Wait.P50, s.Wait.P99, s.Served.P99, s.Submit.P50)
	}
}

func (r *Report) printFaults(row printer) {
	if len(r.Faults) > 0 {
		row("\nFault\tfrom s\tto s\tmissed\tof\tof provable\tlongest pause ms\thinted, provable\tnormal after ms\tanswered\tp99 before\tduring\tafter")
	}
	for _, o := range r.Faults {
		nodes := slices.Min(o.Nodes)
		if len(o.Nodes) > 1 {
			nodes += fmt.Sprintf(" and %d more", len(o.Nodes)-1)
		}
		row("%s %s\t%.2f\t%.2f\t%d\t%d\t%v\t%v\t%v\t%v\t%v\t%v\t%v\t%v",
			o.Do, nodes, o.FromMs/1000, o.ToMs/1000, o.Missed.Count, o.Missed.Of, o.OfProvable,
			o.Pause, o.Hinted, o.NormalAfter, o.Answered, o.Before.P99, o.During.P99, o.After.P99)
	}
}

func (r *Report) printCosts(row printer) {
	row("\nRole\tCPU µs a check\tat the peak\tcores at the peak\tbusiest process\tpeak MB")
	for _, c := range r.Costs {
		row("%s\t%.0f\t%.0f\t%.2f\t%.2f\t%.0f", c.Role, c.CPUMicros, c.PeakCPUMicros, c.PeakCores, c.BusiestCores, c.MemoryMB)
	}
	var most []string
	for _, verifier := range byCount(r.Picks)[:min(len(r.Picks), mostPicked)] {
		most = append(most, fmt.Sprint(verifier, " ", Share{r.Picks[verifier], max(r.Verdicts, r.Picks[verifier])}))
	}
	row("%d verifiers were picked. The most often: %s.", len(r.Picks), strings.Join(most, ", "))
	if r.Carried.Count > 0 {
		row("In %v of the verdicts, a full verifier left its answers for the judge to check.", r.Carried)
	}
}

func (r *Report) printBroken(row printer) {
	if len(r.Broken) == 0 {
		row("\nAll four promises held. %d verdicts were judged again offline.", r.Rejudged)
	}
	for _, v := range r.Broken {
		if v.Promise > 0 {
			row("\nPROMISE %d BROKEN: %s, %d times", v.Promise, v.Name, v.Count)
		} else {
			row("\nRUN FAILED: %s, %d times", v.Name, v.Count)
		}
		for _, example := range v.Examples {
			row("  %s", example)
		}
	}
}

func (r *Report) headline() string {
	status, cheated, pause := "ok", 0, Ms(0)
	if len(r.Broken) > 0 {
		status = "FAILED"
	}
	for kind, endings := range r.Kinds {
		if kind != history.Honest {
			cheated += endings[history.Confirmed]
		}
	}
	for _, o := range r.Faults {
		pause = max(pause, o.Pause)
	}
	line := fmt.Appendf(nil, "RESULT %s checks=%d missed_per_million=%d peak_due=%.0f peak_verdicts=%.0f p50_ms=%v p99_ms=%v calm_over_flight_p50_ms=%v calm_over_flight_p99_ms=%v "+
		"confirmed=%v hinted_provable=%v cheaters_confirmed=%d in_flight=%d pause_ms=%v excess_p99_ms=%v product_excess_p99_ms=%v",
		status, r.Checks, r.Honest.MissedPerMillion, r.Peak.Due, r.Peak.Verdicts, r.Waits.Peak.P50, r.Waits.Peak.P99, r.Waits.OutsideFaultsOverFlight.P50, r.Waits.OutsideFaultsOverFlight.P99,
		r.Honest.Confirmed, r.Honest.Hinted, cheated, r.MostInFlight, pause, r.Inflation.Total.P99, r.Inflation.Product.P99)
	for _, c := range r.Costs {
		line = fmt.Appendf(line, " %s_us=%.0f", c.Role, c.PeakCPUMicros)
	}
	line = fmt.Appendf(line, " missed_with_majority=%d proxies_late_p99_ms=%v", r.MissedWithMajority.perMillion(), r.ProxiesLate.P99)
	cores := r.coresOf(scenario.Coordinator) + r.coresOf(scenario.Replica)
	return string(fmt.Appendf(line, " of_provable=%v coordinator_and_replica_cores=%.2f of_provable_by_working=%v", r.Honest.OfProvable, cores, r.Honest.OfWorking))
}
