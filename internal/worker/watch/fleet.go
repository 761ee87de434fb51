package watch

import (
	"cmp"
	"slices"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/worker/watch/serving"
	"regioncheck/internal/worker/watch/state"
)

// enrolled shows the servers to package serving. It sums up a tenant's again only when they have changed.
type enrolled struct {
	all      summary
	byTenant map[string]summary
}

// A summary is of some servers, as of a revision of them.
type summary struct {
	serving.Needs
	revision uint64
}

func (e *enrolled) Needs(snapshot *catalog.Snapshot) serving.Needs {
	if e.byTenant != nil && e.all.revision == servers.Revision(snapshot) {
		return e.all.Needs
	}
	next := enrolled{summary{revision: servers.Revision(snapshot)}, map[string]summary{}}
	for tenant := range watchers.All(snapshot, "") {
		own := e.byTenant[tenant]
		if revision := watchers.RevisionOf(snapshot, tenant); own.revision != revision {
			own = summary{needsOf(snapshot, tenant), revision}
		}
		next.byTenant[tenant] = own
		next.all.Join(own.Needs)
	}
	*e = next
	return e.all.Needs
}

func needsOf(snapshot *catalog.Snapshot, tenant string) (needs serving.Needs) {
	var quickest *server
	lastIn := map[string]*server{}
	for _, s := range servers.All(snapshot, scoped(tenant, "")) {
		lastIn[s.Region] = s
		if quickest == nil || s.IntervalSeconds < quickest.IntervalSeconds {
			quickest = s
			needs.Add(tenant, &s.Server)
		}
	}
	for _, s := range lastIn {
		needs.Add(tenant, &s.Server)
	}
	return needs
}

// outagesToFold also has those that leaps of the clocks left before version 2, through which a fold may have to pass.
func outagesToFold(snapshot *catalog.Snapshot, tenant string, nowMs int64) state.OutageRecord {
	record := outageRecordOf(snapshot, tenant, nowMs)
	record.All = append(record.All, undoneOutages(snapshot, tenant)...)
	slices.SortStableFunc(record.All, func(a, b state.Outage) int { return cmp.Compare(a.FromMs, b.FromMs) })
	return record
}

// outageRecordOf returns a tenant's outages up to a steady time.
func outageRecordOf(snapshot *catalog.Snapshot, tenant string, nowMs int64) state.OutageRecord {
	return withSuspensions(serving.Outages(snapshot, tenant, nowMs), snapshot, tenant, nowMs)
}
