package serving

import (
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/worker/watch/state"
)

// Undone returns in full the outages that Outages cuts short, because clocks that were ahead dated their ends before
// cluster version 2. Whoever counts a verdict with such a date passes through that time, and needs them.
func Undone(snapshot *catalog.Snapshot, tenant string) (all []state.Outage) {
	for _, o := range pastOutages.All(snapshot, "") {
		if o.Undone != (correction{}) {
			all = append(all, o.of(tenant)...)
		}
	}
	return all
}
