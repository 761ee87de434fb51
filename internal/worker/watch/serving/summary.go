package serving

// Failures that are too many to keep one by one are summed up for each server. So the record is bounded by the number of servers,
// and however often some of them are refused, that excuses no other.

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/worker/watch/excuse"
	"regioncheck/internal/worker/watch/state"
)

const (
	// mostPeriods is how many of each kind a summary has.
	mostPeriods = 4
	// summaryKeptMs outlasts the wait for a silence at the longest interval, and the day in which that is counted.
	summaryKeptMs = int64((state.ProofLasts + 1) * api.MaxInterval / time.Millisecond)
	// summariesSweptMs is the time between two searches for those that have expired.
	summariesSweptMs = 60_000
)

// summaries are kept by tenant and stamp.
var summaries = catalog.NewKind[summary]("fleetrefused").Unlisted()

// A summary has the times in which one server was refused, and those in which it lost slots.
type summary struct {
	Region  string   `json:"region"`
	Refused []period `json:"refused,omitempty"`
	Lost    []period `json:"lost,omitempty"`
	LastMs  int64    `json:"last_ms"`
}

type period struct {
	FromMs int64 `json:"from_ms"`
	ToMs   int64 `json:"to_ms"`
}

func addToSummary(tx *catalog.Tx, id string, all []lostSlot) {
	sum, _ := summaries.Read(tx, id)
	refused, lost := slices.Clone(sum.Refused), slices.Clone(sum.Lost)
	for _, each := range all {
		if each.Refused {
			refused = append(refused, period{each.FromMs, each.ToMs})
		}
		if !each.Counts {
			lost = append(lost, period{each.StartMs, each.ToMs})
		}
		sum.LastMs = max(sum.LastMs, each.ToMs)
	}
	summaries.Put(tx, id, summary{all[0].Region, coarsened(refused), coarsened(lost), sum.LastMs})
}

// coarsened covers some periods with at most mostPeriods, by closing the shortest gaps between them.
func coarsened(all []period) (few []period) {
	slices.SortFunc(all, func(a, b period) int { return cmp.Compare(a.FromMs, b.FromMs) })
	gapBefore := func(i int) int64 { return few[i].FromMs - few[i-1].ToMs }
	for _, next := range all {
		few = append(few, next)
		shortest := len(few) - 1
		for i := 1; i < len(few); i++ {
			if gapBefore(i) < gapBefore(shortest) {
				shortest = i
			}
		}
		if len(few) > mostPeriods || shortest > 0 && gapBefore(shortest) <= 1 {
			few[shortest-1].ToMs = max(few[shortest-1].ToMs, few[shortest].ToMs)
			few = slices.Delete(few, shortest, shortest+1)
		}
	}
	return few
}

// summariesOf returns the excuses in a tenant's summaries.
func summariesOf(snapshot *catalog.Snapshot, tenant string) (all []excuse.Excuse) {
	for id, sum := range summaries.All(snapshot, scoped(tenant, "")) {
		_, stamp, _ := strings.Cut(id, "/")
		add := func(kind excuse.Kind, periods []period) {
			for _, each := range periods {
				all = append(all, excuse.Excuse{Kind: kind, Region: sum.Region, Stamp: stamp, FromMs: each.FromMs, ToMs: each.ToMs})
			}
		}
		add(excuse.Refusing, sum.Refused)
		add(excuse.LostSlots, sum.Lost)
	}
	return all
}

// expireSummaries deletes some of those that can no longer bear on any server's state.
func (p *Recorder) expireSummaries(ctx context.Context) error {
	if !p.waited(p.sweptMs, summariesSweptMs) {
		return nil
	}
	p.sweptMs = p.Catalog.SteadyMs()
	expired := func(sum *summary) bool { return sum.LastMs < p.sweptMs-summaryKeptMs }
	var ids []string
	for id, sum := range summaries.All(p.Catalog.Snapshot(), "") {
		if expired(sum) && len(ids) < rowsAtOnce*slotsPerRow {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return p.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		for _, id := range ids {
			if sum, found := summaries.Read(tx, id); found && expired(&sum) {
				summaries.Delete(tx, id)
			}
		}
		return nil
	})
}
