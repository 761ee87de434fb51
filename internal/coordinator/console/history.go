package console

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
)

const (
	slotMs    = 5000
	keptSlots = 120
	// Each region's own counts are kept for regionSlots, and the last recentSlots of them are set against the rest.
	regionSlots, recentSlots = 24, 3
	// refused stands in place of an outcome for an ask that got no challenge.
	refused = "refused"
	// waived stands in place of CONFIRMED for a verdict that went without a protection.
	waived = "waived"
)

// A series is one counter of the coordinator's: a tenant's checks with one outcome and reason, or with
// only WaitMs set, the submissions of all tenants that were answered in at most that time.
// Checks are counted twice: with their Region, and without.
type series struct {
	Tenant  string  `json:"-"`
	Region  string  `json:"region,omitzero"`
	Outcome string  `json:"outcome,omitzero"`
	Reason  string  `json:"reason,omitzero"`
	WaitMs  float64 `json:"wait_ms,omitzero"`
}

// A rise is how much a series grew in the slot that ends at EndMs.
type rise struct {
	series
	EndMs int64  `json:"end_ms"`
	Count uint64 `json:"count"`
}

// history is what this coordinator has done lately. It comes from the metrics that are kept anyway,
// so a check does nothing for it.
type history struct {
	mu     sync.Mutex
	totals map[series]uint64
	rises  []rise // in order of time
}

// keep ends a slot whenever the ledger's time passes a multiple of slotMs, as every coordinator does.
func (h *history) keep(ctx context.Context, metrics prometheus.Gatherer, nowMs func() int64) {
	for {
		endMs := (nowMs()/slotMs + 1) * slotMs
		if sleep.For(ctx, time.Duration(min(endMs-nowMs(), slotMs))*time.Millisecond) != nil {
			return
		}
		h.note(endMs, totalsOf(metrics))
	}
}

func (h *history) note(endMs int64, totals map[series]uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.rises = slices.DeleteFunc(h.rises, func(r rise) bool {
		return r.EndMs < endMs-keptSlots*slotMs || r.Region != "" && r.EndMs < endMs-regionSlots*slotMs
	})
	for s, total := range totals {
		if total > h.totals[s] {
			h.rises = append(h.rises, rise{s, endMs, total - h.totals[s]})
		}
	}
	h.totals = totals
}

// of returns one tenant's rises or, with no tenant, the sum of all, and the waits if they are wanted.
func (h *history) of(q question) (rises []rise) {
	h.mu.Lock()
	defer h.mu.Unlock()
	sums := map[rise]uint64{}
	for _, r := range h.rises {
		if r.WaitMs > 0 && q.Waits || r.WaitMs == 0 && (q.Tenant == "" || q.Tenant == r.Tenant) {
			sums[rise{series: series{Region: r.Region, Outcome: r.Outcome, Reason: r.Reason, WaitMs: r.WaitMs}, EndMs: r.EndMs}] += r.Count
		}
	}
	for r, sum := range sums {
		rises = append(rises, rise{r.series, r.EndMs, sum})
	}
	return rises
}

func totalsOf(metrics prometheus.Gatherer) map[series]uint64 {
	totals := map[series]uint64{}
	families, _ := metrics.Gather() // One collector's failure leaves the others' metrics good.
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			labels := map[string]string{}
			for _, label := range metric.GetLabel() {
				labels[label.GetName()] = label.GetValue()
			}
			add := func(outcome, reason string) {
				for _, region := range slices.Compact([]string{"", labels["region"]}) {
					totals[series{Tenant: labels["tenant"], Region: region, Outcome: outcome, Reason: reason}] += uint64(metric.GetCounter().GetValue())
				}
			}
			switch name := family.GetName(); {
			case name == "regioncheck_verdicts_total" && labels["outcome"] == string(api.Confirmed) && labels["waived"] != "":
				add(waived, "")
			case name == "regioncheck_verdicts_total":
				add(labels["outcome"], labels["reason"])
			case name == "regioncheck_asks_total" && labels["result"] != "ok":
				add(refused, labels["result"])
			case name == "regioncheck_submission_seconds":
				var quicker uint64
				for _, bucket := range metric.GetHistogram().GetBucket() {
					totals[series{WaitMs: math.Round(bucket.GetUpperBound()*1e6) / 1e3}] = bucket.GetCumulativeCount() - quicker
					quicker = bucket.GetCumulativeCount()
				}
				// No submission waits for longer than a challenge lives.
				totals[series{WaitMs: float64(api.ChallengeLife.Milliseconds())}] = metric.GetHistogram().GetSampleCount() - quicker
			}
		}
	}
	return totals
}
