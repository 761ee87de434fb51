package watch

import (
	"cmp"
	"slices"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/worker/watch/excuse"
	"regioncheck/internal/worker/watch/serving"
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

func (*enrolled) Server(snapshot *catalog.Snapshot, tenant, name string) (*serving.Server, bool) {
	s, found := servers.Get(snapshot, scoped(tenant, name))
	if !found {
		return nil, false
	}
	return s.served(tenant), true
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

// Submits takes note of a server's submission, for coordinator.Config.
func (s *Service) Submits(terms *challenge.Challenge) (answered func(error)) {
	return s.serving.Submits(terms)
}

// excusesToCount are those for accounts, which must blame no server for a leap of the clocks before version 2.
func excusesToCount(snapshot *catalog.Snapshot, tenant string, nowMs int64) excuse.Record {
	record := excusesOf(snapshot, tenant, nowMs)
	record.All = append(record.All, undoneOutages(snapshot, tenant)...)
	slices.SortStableFunc(record.All, func(a, b excuse.Excuse) int { return cmp.Compare(a.FromMs, b.FromMs) })
	return record
}

// excusesOf returns a tenant's excuses up to a steady time.
func excusesOf(snapshot *catalog.Snapshot, tenant string, nowMs int64) excuse.Record {
	return withSuspensions(serving.Excuses(snapshot, tenant, nowMs), snapshot, tenant, nowMs)
}
