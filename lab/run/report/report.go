// Package report turns a run's record into figures: report.json, the printed summary and a plot.
package report

import (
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
	// Program is what regioncheck says of its version.
	Program string `json:"program"`
}

// Report is report.json. docs/lab/lab.md says what each figure means.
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
	Costs        []Cost      `json:"costs"`
	Inflation    Inflation   `json:"inflation"`
	ProxiesLate  Spread      `json:"peak_proxies_late"`
	Timeline     []Second    `json:"timeline"`
	SkewMs       Ms          `json:"clock_skew_ms"`
}

// Build works out a run's figures.
func Build(setting Setting, record *history.Record, usage Usage, broken []history.Violation) *Report {
	r := &Report{Version: Version, Setting: setting, Broken: broken, Checks: len(record.Checks), SkewMs: Ms(record.SkewMs)}
	record.Saved() // Built once, before the passes share it.
	var passes sync.WaitGroup
	for _, pass := range []func(*history.Record){
		r.countOutcomes, r.countMissesWithMajority, r.countPicks, r.measureNearness, r.measureWaits, r.buildTimeline, r.measureInflation,
	} {
		passes.Go(func() { pass(record) })
	}
	passes.Wait()
	r.measurePeak()
	r.measureOutages(record)
	r.measureCosts(usage)
	return r
}

// MeasureProxies takes a sample of how late the lab's proxies passed things on at the peak.
func (r *Report) MeasureProxies(late []time.Duration) {
	var sample times
	for _, d := range late {
		sample.add(history.Ms(d))
	}
	r.ProxiesLate = sample.spread()
}
