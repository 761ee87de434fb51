package console

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/pki/identity"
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
	// own says that the region was the tenant's own, and not the shared one of that name.
	own bool
}

// history is what this coordinator has done lately. It comes from the metrics that are kept anyway,
// so a check does nothing for it.
type history struct {
	started time.Time

	mu     sync.Mutex
	totals map[series]uint64
	rises  []rise // in order of time
	// listed has the end of the last slot in which each coordinator was in the cluster.
	listed map[string]int64
}

// keep ends a slot whenever the ledger's time passes a multiple of slotMs, as every coordinator does.
func (h *history) keep(ctx context.Context, config Config) {
	nowMs := config.Ledger.NowMs
	for {
		endMs := (nowMs()/slotMs + 1) * slotMs
		if sleep.For(ctx, time.Duration(min(endMs-nowMs(), slotMs))*time.Millisecond) != nil {
			return
		}
		snapshot := config.Catalog.Snapshot()
		h.note(endMs, totalsOf(config.Metrics), func(s series) bool {
			_, own := catalog.Regions.Get(snapshot, catalog.RegionID(s.Tenant, s.Region))
			return own
		})
		h.noteListed(endMs, enrol.WithRole(snapshot, identity.Coordinator))
	}
}

func (h *history) note(endMs int64, totals map[series]uint64, ownRegion func(series) bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.rises = slices.DeleteFunc(h.rises, func(r rise) bool {
		return r.EndMs < endMs-keptSlots*slotMs || r.Region != "" && r.EndMs < endMs-regionSlots*slotMs
	})
	for s, total := range totals {
		if total > h.totals[s] {
			h.rises = append(h.rises, rise{s, endMs, total - h.totals[s], ownRegion(s)})
		}
	}
	h.totals = totals
}

func (h *history) noteListed(endMs int64, coordinators []*enrol.Node) {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.listed, func(_ string, lastMs int64) bool { return lastMs < endMs-keptSlots*slotMs })
	for _, node := range coordinators {
		h.listed[node.Spec.Name] = endMs
	}
}

// removed names the coordinators that were in the cluster during the history, and are not among these.
func (h *history) removed(coordinators []*enrol.Node) []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h.listed)), func(name string) bool {
		return slices.ContainsFunc(coordinators, func(node *enrol.Node) bool { return node.Spec.Name == name })
	})
}

// A share is one coordinator's part of the activity.
type share struct {
	Rises []rise `json:"rises"`
	// UpMs is how long it has run. What it did before that is lost.
	UpMs int64 `json:"up_ms"`
}

// of returns one tenant's rises or, with no tenant, the sum of all, and the waits if they are wanted.
// In the sum of all, a tenant's own region is TENANT/NAME.
func (h *history) of(q question) share {
	h.mu.Lock()
	defer h.mu.Unlock()
	sums := map[rise]uint64{}
	for _, r := range h.rises {
		if r.WaitMs > 0 && q.Waits || r.WaitMs == 0 && (q.Tenant == "" || q.Tenant == r.Tenant) {
			if r.own && q.Tenant == "" {
				r.Region = catalog.RegionID(r.Tenant, r.Region)
			}
			sums[rise{series: series{Region: r.Region, Outcome: r.Outcome, Reason: r.Reason, WaitMs: r.WaitMs}, EndMs: r.EndMs}] += r.Count
		}
	}
	answer := share{UpMs: time.Since(h.started).Milliseconds()}
	for r, sum := range sums {
		r.Count = sum
		answer.Rises = append(answer.Rises, r)
	}
	return answer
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
