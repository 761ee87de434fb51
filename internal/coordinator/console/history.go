package console

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
	"unique"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/tally"
	"regioncheck/internal/pki/identity"
)

const (
	slotMs    = 5000
	keptSlots = 120
	// Each region's own counts are kept for regionSlots, and the last recentSlots of them are set against the rest.
	regionSlots, recentSlots = 24, 3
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

// A keptSlot has the series that rose in it.
type keptSlot struct {
	endMs          int64
	sums, byRegion []count
}

// A count is a rise as it is kept, since there may be millions.
type count struct {
	series unique.Handle[series]
	n      uint64
	own    bool
}

// history is what this coordinator has done lately.
type history struct {
	started time.Time
	waits   map[float64]uint64 // at the last note

	mu    sync.Mutex
	slots []keptSlot // in order of time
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
		checks, waits := config.Counts()
		h.note(endMs, checks.Take(), waitsOf(waits), func(s series) bool {
			_, own := catalog.Regions.Get(snapshot, catalog.RegionID(s.Tenant, s.Region))
			return own
		})
		h.noteListed(endMs, enrol.WithRole(snapshot, identity.Coordinator))
	}
}

// note adds a slot. The counts of checks are those within it, and those of waits are totals.
func (h *history) note(endMs int64, checks map[tally.Key]uint64, waits map[float64]uint64, ownRegion func(series) bool) {
	next, sums := keptSlot{endMs: endMs}, map[series]uint64{}
	for key, n := range checks {
		s := series{Tenant: key.Tenant, Outcome: key.Outcome, Reason: key.Reason}
		sums[s] += n
		if key.Region != "" {
			s.Region = key.Region
			next.byRegion = append(next.byRegion, count{unique.Make(s), n, ownRegion(s)})
		}
	}
	for ms, total := range waits {
		if total > h.waits[ms] {
			sums[series{WaitMs: ms}] = total - h.waits[ms]
		}
	}
	for s, n := range sums {
		next.sums = append(next.sums, count{series: unique.Make(s), n: n})
	}
	h.waits = waits

	h.mu.Lock()
	defer h.mu.Unlock()
	h.slots = append(slices.DeleteFunc(h.slots, func(s keptSlot) bool { return s.endMs < endMs-keptSlots*slotMs }), next)
	for i := range h.slots {
		if h.slots[i].endMs < endMs-regionSlots*slotMs {
			h.slots[i].byRegion = nil
		}
	}
}

// rises yields all that is kept. The caller holds h.mu.
func (h *history) rises(yield func(rise) bool) {
	for _, s := range h.slots {
		for _, counts := range [...][]count{s.sums, s.byRegion} {
			for _, c := range counts {
				if !yield(rise{c.series.Value(), s.endMs, c.n, c.own}) {
					return
				}
			}
		}
	}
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
	for r := range h.rises {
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

// waitsOf returns how many submissions have been in each bucket, by its bound in milliseconds.
func waitsOf(histogram prometheus.Metric) map[float64]uint64 {
	var metric dto.Metric
	_ = histogram.Write(&metric) // A histogram never fails.
	waits := map[float64]uint64{}
	var quicker uint64
	for _, bucket := range metric.GetHistogram().GetBucket() {
		waits[math.Round(bucket.GetUpperBound()*1e6)/1e3] = bucket.GetCumulativeCount() - quicker
		quicker = bucket.GetCumulativeCount()
	}
	// No submission waits for longer than a challenge lives.
	waits[float64(api.ChallengeLife.Milliseconds())] = metric.GetHistogram().GetSampleCount() - quicker
	return waits
}
