package admin

import (
	"fmt"

	"regioncheck/api"
	"regioncheck/internal/worker/watch"
)

// unwatched reports the tenants whose servers' states stand still at a steady time.
func (v *view) unwatched(nowMs int64) []api.NodeTrouble {
	tenants := watch.TenantsAhead(v.snapshot, nowMs)
	if tenants == 0 {
		return nil
	}
	return []api.NodeTrouble{{Node: v.Coordinator, Problem: fmt.Sprintf(
		"clocks were once ahead, so the watched servers of some tenants (%d) can be neither confirmed nor found silent: finish the upgrade", tenants)}}
}
