package admin

import (
	"fmt"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/worker/watch"
)

// unwatched reports the tenants whose servers' states stand still at a steady time. It waits until every node is upgraded,
// because only the finish ends this, and a rolling upgrade stops while status fails.
func (v *view) unwatched(nowMs int64) []api.NodeTrouble {
	tenants := watch.TenantsAhead(v.snapshot, nowMs)
	if tenants == 0 {
		return nil
	}
	for name := range enrol.Nodes.All(v.snapshot, "") {
		if report, found := releaseReport(v.heard, name); !found || report.Supports < version.Newest {
			return nil
		}
	}
	return []api.NodeTrouble{{Node: v.Coordinator, Problem: fmt.Sprintf(
		"clocks were once ahead, so the watched servers of some tenants (%d) can be neither confirmed nor found silent: finish the upgrade", tenants)}}
}
