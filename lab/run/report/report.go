// Package report turns a run's record into figures: report.json, the printed summary and a plot.
package report

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"regioncheck/lab/check/history"
	"regioncheck/lab/run/scenario"
)

// Version is the version of report.json's format.
const Version = 1

// Setting is what was run, and on what.
type Setting struct {
	Scenario *scenario.Scenario `json:"scenario"`
	Scale    float64            `json:"scale"`
	Slow     float64            `json:"slow"`
	Hosts    int                `json:"hosts"`
	Cores    int                `json:"cores"`
	// LeftOut says which hosts gave way to spares, since they were slow before the run.
	LeftOut []string `json:"left_out,omitzero"`
	// Program is what regioncheck says of its version.
	Program string `json:"program"`
}

// Report is report.json. README.md says what each figure means.
type Report struct {
	Version int `json:"version"`
	Setting
	Broken []history.Violation `json:"broken"`

	Checks   int `json:"checks"`
	Verdicts int `json:"verdicts"`
	// Rejudged is how many saved verdicts were exported, and judged again offline to the same outcome.
	Rejudged int `json:"rejudged"`
	// Kinds counts how checks ended, by the kind of prover and then by outcome and reason.
	Kinds map[string]map[string]int `json:"kinds"`
	// Picks counts the saved verdicts that each verifier was picked for.
	Picks map[string]int `json:"picks"`
	// Carried is the share of those in which a report carries its answers.
	Carried Share `json:"carried"`
	// Honest covers all honest checks, Tenants each tenant's, and Regions each tenant's in each region.
	Honest  Group   `json:"honest"`
	Tenants []Group `json:"tenants"`
	Regions []Group `json:"regions"`
	// MissedWithMajority leaves out of Honest.Missed the checks from just before a majority was lost until 2 s after it returned.
	MissedWithMajority Share `json:"missed_with_majority"`

	Nearness     Nearness    `json:"nearness"`
	Waits        Waits       `json:"waits"`
	Stages       []StageTime `json:"stages"`
	Peak         Peak        `json:"peak"`
	MostInFlight int         `json:"most_in_flight"`
	RetryLater   RetryLater  `json:"retry_later"`
	Faults       []Outage    `json:"faults"`
	Greedy       []Act       `json:"greedy,omitzero"`
	Packing      *Packing    `json:"packing,omitzero"`
	Spans        []Span      `json:"spans,omitzero"`
	Costs        []Cost      `json:"costs"`
	Machines     []Machine   `json:"machines"`
	Inflation    Inflation   `json:"inflation"`
	ProxiesLate  Spread      `json:"peak_proxies_late"`
	FeedAges     Spread      `json:"feed_ages,omitzero"`
	Timeline     []Second    `json:"timeline"`
	SkewMs       Ms          `json:"clock_skew_ms"`
}

// Readings are what the lab measured beside the checks.
type Readings struct {
	Usage    Usage
	Memory   Memory
	Stages   StageCounts
	Packing  PackingLog
	Chores   Chores
	Machines []Machine
	// ProxiesLate is a sample of the proxies' lateness at the peak.
	ProxiesLate []time.Duration
	// FeedAges has the age of each verdict when the regulator read it.
	FeedAges []time.Duration
}

// NewReadings returns empty ones.
func NewReadings() Readings { return Readings{Usage: Usage{}, Memory: Memory{}, Stages: StageCounts{}} }

// Add counts in another host's, which does no chores and reads no feeds.
func (r *Readings) Add(theirs *Readings) {
	for role, samples := range theirs.Usage {
		for second, sample := range samples {
			r.Usage.Add(role, second, sample)
		}
	}
	for second, sample := range theirs.Packing {
		r.Packing.Add(second, sample)
	}
	maps.Copy(r.Memory, theirs.Memory)
	r.Machines = append(r.Machines, theirs.Machines...)
	r.Stages.Add(theirs.Stages, 1)
	r.ProxiesLate = append(r.ProxiesLate, theirs.ProxiesLate...)
}

// A Tally works out a run's figures from its checks, which it takes in any order and does not keep. Its memory grows
// with the run's seconds, and not with its rate.
//
// Each count method writes only its own fields, here and in the report, so that all can run at once. The measure
// methods then turn counts into figures.
type Tally struct {
	report *Report
	isPeak []bool

	groups   map[groupKey]*Group
	waits    waitTimes
	timeline timeline
	outages  []outageTally
	nearness nearnessTally
	// excesses is by level of load, and levels has the level of each second.
	excesses [loadLevels + 1]excesses
	levels   []int
	actWaits []times
}

// NewTally begins the figures of a run with those faults and acts.
func NewTally(setting Setting, faults []history.Fault, acts []Act) *Tally {
	r := &Report{Version: Version, Setting: setting, Greedy: acts, Kinds: map[string]map[string]int{}, Picks: map[string]int{}}
	r.RetryLater.Causes = map[string]int{}
	r.Faults = outagesOf(faults)
	return &Tally{
		report: r, isPeak: peakSeconds(r.Scenario), levels: levelsOf(r.Scenario), groups: map[groupKey]*Group{{}: {}}, waits: waitTimes{splits: splitTally{}},
		outages: make([]outageTally, len(r.Faults)), actWaits: make([]times, len(acts)), nearness: nearnessTally{others: map[nearKey]nearBin{}},
	}
}

// Add counts in a part of the run.
func (t *Tally) Add(record *history.Record) {
	t.report.Checks += len(record.Checks)
	var passes sync.WaitGroup
	for _, pass := range []func(*history.Record){
		t.countOutcomes, t.report.countMissesWithMajority, t.report.countPicks, t.countNearness, t.countWaits, t.countTimeline,
		t.countInflation, t.countOutages, t.countActs,
	} {
		passes.Go(func() { pass(record) })
	}
	passes.Wait()
}

// Progress sums up the run so far, in a few words.
func (t *Tally) Progress() string {
	honest := t.groups[groupKey{}]
	return fmt.Sprintf("%d checks, %d missed, p99 %v ms", t.report.Checks, honest.Missed.Count, honest.waits.spread().P99)
}

// Finish returns the figures. It may be called once.
func (t *Tally) Finish(readings *Readings) *Report {
	r := t.report
	t.measureOutcomes()
	t.measureNearness()
	t.measureWaits()
	t.measureTimeline()
	t.measureInflation()
	t.measureOutages()
	t.measureActs()
	r.measurePeak()
	r.measureCosts(readings.Usage)
	t.measurePacking(readings.Packing)
	t.measureSpans(readings)
	r.Stages, r.Machines = readings.Stages.Times(), readings.Machines
	r.ProxiesLate, r.FeedAges = spreadOf(readings.ProxiesLate), spreadOf(readings.FeedAges)
	return r
}

func spreadOf(durations []time.Duration) Spread {
	var all times
	for _, d := range durations {
		all.add(history.Ms(d))
	}
	return all.spread()
}
