package herd

// This file prints where the time goes, and the figures that the marks are set in.

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"regioncheck/lab/run/scenario"
)

// figure writes a number with so many decimals, or a dash if it is not known.
func figure(value float64, decimals int) string {
	if math.IsNaN(value) || math.IsInf(value, 0) {
		return "-"
	}
	return strconv.FormatFloat(value, 'f', decimals, 64)
}

// printWaits writes a row for each span. The stages are the leader's, and the outbox and the request are the coordinators'.
func (s *summary) printWaits(table io.Writer, spans []phase) {
	fmt.Fprintln(table, "Mean ms\toutbox\trequest\tgather\tmajority\tsync\tto apply\tattest\tapplier %\tturn %\tduplicates\ttheir log kB\tworst lags, ms")
	for _, p := range spans {
		c, leader := s.Tally.sum(p.from, p.to), leadersGrowth(s.Samples, p)
		var behind []string
		for _, name := range s.replicas {
			behind = append(behind, figure(worstLagMs(s.lags[name], p), 0))
		}
		row := []string{
			p.name, figure(1000*c.InOutbox.Seconds()/float64(c.Answered), 1), figure(1000*c.InRequest.Seconds()/float64(c.Answered), 1),
			figure(leader.meanMs("gather"), 1), figure(leader.meanMs("quorum"), 1), figure(leader.meanMs("sync"), 1),
			figure(leader.meanMs("commit")-leader.meanMs("quorum"), 1), figure(leader.meanMs("attest"), 1),
			figure(100*leader.get(stageSum("apply"))/leader[seconds], 0), figure(100*leader.get(seriesTurn)/leader[seconds], 0),
			strconv.Itoa(c.Hedged + c.Repeated), figure(leader.get(seriesRepeatBytes)/1000, 0), strings.Join(behind, " "),
		}
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
}

func (s *summary) eachSecond() (spans []phase) {
	for i := range s.whole().to {
		spans = append(spans, phase{strconv.Itoa(i), i, i + 1})
	}
	return spans
}

// printMarks writes the block that ends a run's output, from a line that begins with MARKS.
func (s *summary) printMarks(table io.Writer) {
	all, whole := s.Tally.sum(0, len(s.Tally.Seconds)), s.whole()
	var missed, stolen []string
	for _, p := range s.phases() {
		c := s.Tally.sum(p.from, p.to)
		missed = append(missed, fmt.Sprintf("%s %d (p50 %d, p99 %d ms)", p.name, c.missedPerMillion(), c.waitMs(0.5), c.waitMs(0.99)))
	}
	for _, host := range slices.Sorted(maps.Keys(s.Stolen)) {
		stolen = append(stolen, strings.TrimSpace(fmt.Sprintf("%s %.0f", host, s.Stolen[host])))
	}
	outcomes := []string{fmt.Sprintf("%d asked, %d late, %d expired", all.Asked, all.Saved-all.InTime, all.Expired)}
	fmt.Fprintf(table, "\nMARKS missed in a million: %s\n", strings.Join(missed, "; "))
	fmt.Fprintln(table, strings.Join(slices.Concat(outcomes, listCounts(all.Refusals), listCounts(s.Tally.Problems)), "; "))
	fmt.Fprintf(table, "With no fault a follower was over %d ms behind for %.1f s.%s\n", farBehind.Milliseconds(), s.farBehindSeconds(), s.catchingUp())
	leader, duplicates := leadersGrowth(s.Samples, whole), all.Hedged+all.Repeated
	fmt.Fprintf(table, "%d hedged and %d repeated; the leader answered %s as repeats, with %s log bytes for each duplicate\n",
		all.Hedged, all.Repeated, figure(leader.get(seriesRepeats), 0), figure(leader.get(seriesRepeatBytes)/float64(duplicates), 0))
	s.printWaits(table, slices.DeleteFunc(s.phases(), func(p phase) bool { return p == whole }))
	fmt.Fprintf(table, "%d of %d verdicts were read back as they had been returned. Hosts took, in %%: %s\n", s.Found, all.Saved, strings.Join(stolen, ", "))
}

// farBehindSeconds is the longest time that a follower was far behind before any fault.
func (s *summary) farBehindSeconds() float64 {
	fault, _ := s.faultSpan()
	return longestFarBehind(s.lags, phase{from: 0, to: int(fault)}).Seconds()
}

func (s *summary) catchingUp() string {
	_, healed := s.faultSpan()
	if healed >= s.Scenario.Seconds {
		return ""
	}
	if took, ok := caughtUp(s.Looks, scenario.Duration(healed)); ok {
		return fmt.Sprintf(" After the faults all had caught up in %.1f s.", took.Seconds())
	}
	return fmt.Sprintf(" After the faults some had NOT caught up in %.0f s.", s.Scenario.Seconds-healed)
}
