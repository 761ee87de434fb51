package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"regioncheck/lab/run/scenario"
)

// This file shows whether a long run stays as it began.

// SpanSeconds is the length of the spans that a run is divided into: five minutes, or a quarter of a run under twenty.
func SpanSeconds(s *scenario.Scenario) int { return min(300, int(math.Ceil(s.Seconds/4))) }

// Memory has each process's most resident MB in each span. A coordinator's includes its worker's.
type Memory map[string][]float64

// Add takes a reading.
func (m Memory) Add(process string, span int, mb float64) {
	spans := m[process]
	most := grown(&spans, span)
	*most = max(*most, mb)
	m[process] = spans
}

// Chores has a ChoreSample for each second.
type Chores []ChoreSample

// ChoreSample is how a tenant's chores stood at the end of a second.
type ChoreSample struct {
	// FeedBehind is how many saved verdicts the feed's reader had yet to get.
	FeedBehind int `json:"feed_behind"`
	// Erased counts the erasures so far, and Purged those that were complete.
	Erased int `json:"erased"`
	Purged int `json:"purged"`
	// Failed counts the chores' requests so far that got an error.
	Failed int `json:"failed"`
}

// Span is one part of a run. Of what is sampled, it has the highest readings.
type Span struct {
	ToSecond int `json:"to_second"`
	// Wait and Missed are of the honest checks that were due in it.
	Wait   Spread `json:"wait"`
	Missed Share  `json:"missed"`
	// MemoryMB is by process.
	MemoryMB map[string]float64 `json:"memory_mb"`
	Packing  PackingSample      `json:"packing,omitzero"`
	Chores   ChoreSample        `json:"chores,omitzero"`

	// verifierMB is the memory of the largest verifier.
	verifierMB float64
}

func (t *Tally) measureSpans(readings *Readings) {
	const longSeconds = 600
	r := t.report
	if r.Scenario.Chores == nil && r.Scenario.Seconds < longSeconds {
		return
	}
	length, end := SpanSeconds(r.Scenario), int(math.Ceil(r.Scenario.Seconds))
	for from := 0; from < end; from += length {
		span := Span{ToSecond: min(from+length, end), MemoryMB: map[string]float64{}}
		var waits times
		for second := from; second < span.ToSecond; second++ {
			s := r.second(float64(1000 * second))
			waits.merge(&grown(&t.timeline.seconds, second).waits)
			span.Missed.merge(s.Missed)
			span.verifierMB = max(span.verifierMB, s.Roles[string(scenario.Verifier)].MemoryMB)
			span.Packing.raise(*grown(&readings.Packing, second))
			span.Chores.raise(*grown(&readings.Chores, second))
		}
		span.Wait = waits.spread()
		for process, mb := range readings.Memory {
			span.MemoryMB[process] = *grown(&mb, len(r.Spans))
		}
		r.Spans = append(r.Spans, span)
	}
}

func (s *ChoreSample) raise(to ChoreSample) {
	s.FeedBehind = max(s.FeedBehind, to.FeedBehind)
	s.Erased = max(s.Erased, to.Erased)
	s.Purged = max(s.Purged, to.Purged)
	s.Failed = max(s.Failed, to.Failed)
}

// printSpans has a column for each span, and one that compares the last with the second, which is the first without the warm-up.
func (r *Report) printSpans(row printer) {
	if len(r.Spans) < 2 {
		return
	}
	second, last := &r.Spans[1], &r.Spans[len(r.Spans)-1]
	cells := func(figure func(*Span) float64) string {
		var text []byte
		for i := range r.Spans {
			text = fmt.Appendf(text, "\t%.0f", figure(&r.Spans[i]))
		}
		return string(text)
	}
	line := func(name string, figure func(*Span) float64) {
		change := "-"
		if ratio := figure(last) / figure(second); ratio > 0 && ratio < endless {
			change = fmt.Sprintf("%+.1f%%", 100*(ratio-1))
		}
		row("%s%s\t%s", name, cells(figure), change)
	}
	count := func(name string, figure func(*Span) int) {
		line(name, func(s *Span) float64 { return float64(figure(s)) })
	}
	row("\nUntil second%s\tlast over second", cells(func(s *Span) float64 { return float64(s.ToSecond) }))
	line("wait at p99, ms", func(s *Span) float64 { return float64(s.Wait.P99) })
	count("missed in a million", func(s *Span) int { return s.Missed.perMillion() })
	for _, process := range slices.Sorted(maps.Keys(last.MemoryMB)) {
		if role, _, _ := strings.Cut(process, "-"); role == string(scenario.Coordinator) || role == string(scenario.Replica) || role == Lab {
			line(process+", MB", func(s *Span) float64 { return s.MemoryMB[process] })
		}
	}
	line("the largest verifier, MB", func(s *Span) float64 { return s.verifierMB })
	backlogs := r.backlogs()
	for _, b := range backlogs {
		count(b.unit, b.size)
	}
	if r.Scenario.Chores != nil {
		count("erasures so far", func(s *Span) int { return s.Chores.Erased })
		count("  purged", func(s *Span) int { return s.Chores.Purged })
		count("chores' failed requests so far", func(s *Span) int { return s.Chores.Failed })
	}
	for _, b := range backlogs {
		row("%s %s.", b.work, b.judge(second, last))
	}
}

// A backlog is what some work beside the checks has yet to do.
type backlog struct {
	work, unit string
	size       func(*Span) int
	ran        bool
	// slack is a size that is never a worry.
	slack int
}

func (r *Report) backlogs() []backlog {
	const slackSeconds = 10
	last, verdicts := &r.Spans[len(r.Spans)-1], int(slackSeconds*r.Peak.Verdicts)
	return []backlog{
		{"Packing", "verdicts not yet packed", func(s *Span) int { return s.Packing.Unpacked }, last.Packing.Packs > 0, verdicts},
		{"Archiving", "a pack's wait for the archive, s", func(s *Span) int { return s.Packing.ArchiveWait }, last.Packing.Archived > 0, 60},
		{"The backup", "the backup's age, ms", func(s *Span) int { return s.Packing.BackupAgeMs }, last.Packing.BackupAgeMs > 0, slackSeconds * 1000},
		{"The feed", "verdicts not yet read from the feed", func(s *Span) int { return s.Chores.FeedBehind }, r.Scenario.Chores != nil, verdicts},
	}
}

// judge says that work kept up if its backlog ended small, or grew by at most a tenth.
func (b backlog) judge(second, last *Span) string {
	switch {
	case !b.ran:
		return "did not run"
	case b.size(last) <= max(b.slack, b.size(second)*11/10):
		return "kept up"
	}
	return "FELL BEHIND"
}
