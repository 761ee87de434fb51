package herd

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"regioncheck/lab/run/report"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/study/rig"
)

// A phase is the seconds from one up to another.
type phase struct {
	name     string
	from, to int
}

func (p phase) has(at time.Duration) bool {
	return p.from <= int(at/time.Second) && int(at/time.Second) < p.to
}

// A summary is all hosts' accounts together.
type summary struct {
	*plan
	account
	replicas []string
	lags     map[string][]lag
}

func summarise(p *plan, accounts []account) *summary {
	s := &summary{plan: p, replicas: p.Layout.Of(scenario.Replica).Names()}
	s.account = account{Tally: newTally(p.length()), Costs: map[string][]cost{}, Packing: map[string]report.PackingSample{}}
	s.Stolen, s.Samples = map[string]float64{}, map[string][]sample{}
	for _, a := range accounts {
		s.Tally.merge(&a.Tally)
		maps.Copy(s.Costs, a.Costs)
		maps.Copy(s.Packing, a.Packing)
		s.Found += a.Found
		s.Wrong = strings.TrimSpace(s.Wrong + " " + a.Wrong)
		maps.Copy(s.Stolen, a.Stolen)
		maps.Copy(s.Samples, a.Samples)
		s.Looks = append(s.Looks, a.Looks...)
	}
	s.lags = lags(s.Samples)
	return s
}

func (s *summary) whole() phase { return phase{"all", 0, len(s.Tally.Seconds) - 1} }

// calm is the peak until the first fault. If a fault comes sooner, it is all the time before that.
func (s *summary) calm() phase {
	from, to := report.PeakSpan(s.Scenario)
	fault, _ := s.faultSpan()
	if int(fault) <= from {
		from = 0
	}
	return phase{"before faults", from, min(to, int(fault))}
}

func (s *summary) phases() []phase {
	from, to := s.faultSpan()
	healed := int(math.Ceil(to))
	all := []phase{s.calm(), {"during faults", int(from), healed}, {"after faults", healed, s.whole().to}, s.whole()}
	return slices.DeleteFunc(all, func(p phase) bool { return p.from >= p.to })
}

// each returns a process's microseconds and bytes for each save of a phase.
func (s *summary) each(process string, p phase) (micros, bytes float64) {
	from, to, saves := s.Costs[process][p.from], s.Costs[process][p.to], s.Tally.sum(p.from, p.to).Saved
	return rig.Each(to.CPU-from.CPU, saves), float64(to.Sent-from.Sent) / float64(max(1, saves))
}

// print writes tables of the seconds and of the phases, and then the marks.
func (s *summary) print(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer func() { _ = table.Flush() }()
	fmt.Fprintln(table, "Second\tasked\trefused\tsaved\tmissed\tp50 ms\tp99 ms\tleader\tfurthest behind\treplicas' cores\ttheir MB out")
	for i := range s.whole().to {
		c, l := &s.Tally.Seconds[i], s.lookBefore(time.Duration(i+1)*time.Second)
		var cores, out []string
		for _, name := range s.replicas {
			from, to := s.Costs[name][i], s.Costs[name][i+1]
			cores = append(cores, fmt.Sprintf("%.2f", (to.CPU-from.CPU).Seconds()))
			out = append(out, fmt.Sprintf("%.0f", float64(to.Sent-from.Sent)/1e6))
		}
		fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%d\t%d\t%d\t%s\t%d\t%s\t%s\n", i, c.Asked, c.Refused, c.Saved, c.Asked-c.InTime,
			c.waitMs(0.5), c.waitMs(0.99), l.Leader, l.Most-l.Least, strings.Join(cores, " "), strings.Join(out, " "))
	}
	fmt.Fprintln(table)
	s.printWaits(table, s.eachSecond())
	fmt.Fprintln(table)
	s.printLimits(table)
	fmt.Fprintln(table, "\nPhase\tseconds\tasked a second\tsaved a second\tmissed in a million\tp99 ms\tlongest ms")
	for _, p := range s.phases() {
		c, length := s.Tally.sum(p.from, p.to), p.to-p.from
		fmt.Fprintf(table, "%s\t%d to %d\t%d\t%d\t%d\t%d\t%d\n", p.name, p.from, p.to, c.Asked/length, c.Saved/length, c.missedPerMillion(), c.waitMs(0.99), c.waitMs(1))
	}
	s.printCosts(table)
	s.printMarks(table)
}

func (s *summary) printCosts(table io.Writer) {
	fmt.Fprint(table, "\nFor each save")
	for _, p := range s.phases() {
		fmt.Fprint(table, "\t", p.name)
	}
	fmt.Fprintln(table, "\tat the end")
	for _, process := range slices.Sorted(maps.Keys(s.Costs)) {
		fmt.Fprint(table, process)
		for _, p := range s.phases() {
			micros, bytes := s.each(process, p)
			fmt.Fprintf(table, "\t%.1f µs", micros)
			if slices.Contains(s.replicas, process) {
				fmt.Fprintf(table, ", %.0f bytes out", bytes)
			}
		}
		fmt.Fprint(table, "\t")
		if p := s.Packing[process]; p.Packs > 0 || p.BackupAgeMs > 0 {
			fmt.Fprintf(table, "%d packs, %d archived, %d unindexed, backup %d ms behind", p.Packs, p.Archived, p.Unindexed, p.BackupAgeMs)
		}
		fmt.Fprintln(table)
	}
}

func (s *summary) lookBefore(at time.Duration) (last look) {
	for _, l := range s.Looks {
		if l.At <= at {
			last = l
		}
	}
	return last
}

// result has the figures that the marks are set in. Rates and costs are those before the faults.
func (s *summary) result() rig.Result {
	all, calm := s.Tally.sum(0, len(s.Tally.Seconds)), s.calm()
	var cpu, mostCPU, mostBytes float64
	for _, name := range s.replicas {
		micros, bytes := s.each(name, calm)
		cpu += micros
		mostCPU = max(mostCPU, micros)
		mostBytes = max(mostBytes, bytes)
	}
	line := fmt.Sprintf("checks=%d missed_per_million=%d longest_ms=%d saved_per_s=%d most_bytes_out=%.0f replicas_us=%.1f busiest_replica_us=%.1f read_back=%d stolen_percent=%.0f",
		all.Asked, all.missedPerMillion(), all.waitMs(1), s.Tally.sum(calm.from, calm.to).Saved/max(1, calm.to-calm.from), mostBytes, cpu, mostCPU, s.Found, slices.Max(slices.Collect(maps.Values(s.Stolen))))
	line += fmt.Sprintf(" far_behind_s=%.1f duplicates=%d", s.farBehindSeconds(), all.Hedged+all.Repeated)
	if from, healed := s.faultSpan(); healed < s.Scenario.Seconds {
		line += " leader_at_fault=" + s.lookBefore(scenario.Duration(from)).Leader
		if took, ok := caughtUp(s.Looks, scenario.Duration(healed)); ok {
			line += fmt.Sprintf(" caught_up_s=%.1f", took.Seconds())
		} else {
			line += fmt.Sprintf(" caught_up_s=over-%.0f", s.Scenario.Seconds-healed)
		}
	}
	return rig.Result(line)
}
