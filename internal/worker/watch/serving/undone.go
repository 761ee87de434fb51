package serving

import (
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/worker/watch/excuse"
)

// Undone returns in full the excuses that Excuses cuts short, because clocks that were ahead dated their ends before
// cluster version 2. Whoever counts a verdict with such a date passes through that time, and needs them.
func Undone(snapshot *catalog.Snapshot, tenant string) (all []excuse.Excuse) {
	for _, o := range pastOutages.All(snapshot, "") {
		if o.Undone != (correction{}) {
			all = append(all, o.excuses(tenant)...)
		}
	}
	return all
}
