package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/standing"
)

const (
	// Warming is repeated after warmEvery, or after as little as leastWarmGap if a region changes.
	warmEvery, leastWarmGap = 2 * time.Second, 100 * time.Millisecond
	// These bound the memory of regions that nobody has asked for. The rest are planned at their first ask.
	mostWarm, mostWarmOfATenant, mostWarmBytes = 256, 32, 2 << 20
	// warmRest is how many times longer warming rests than it works.
	warmRest = 4
	// firstWarming is the most that a coordinator which has just started keeps clients off while it plans, without rest.
	firstWarming = 2 * time.Second
)

var errWarming = errors.New("this coordinator has just started, and is planning for its regions")

// KeepWarm plans for regions before they are asked for, until ctx ends. Clients keep to the nearest coordinators, so a
// far one gets its first asks all at once, just when a zone is lost and the ledger may have no leader to give it a border.
func (c *Coordinator) KeepWarm(ctx context.Context) {
	c.cold.Store(true)
	defer time.AfterFunc(firstWarming, func() { c.cold.Store(false) }).Stop()
	for ctx.Err() == nil && c.cold.Load() && !c.Roster.Ready() { // Plans depend on who is up.
		_ = sleep.For(ctx, firstWarming/100)
	}
	var regions uint64
	for warmed := [2]uint64{}; ctx.Err() == nil; c.awaitNextWarming(ctx, regions) {
		regions = catalog.Regions.Revision(c.Catalog.Snapshot())
		if err := enrol.RespellMetros(ctx, c.Catalog); err != nil {
			slog.Warn("cannot give each metro one spelling", "error", err)
		}
		if err := enrol.EndLapsedDrains(ctx, c.Catalog, time.UnixMilli(c.Ledger.Now().Ms)); err != nil {
			slog.Warn("cannot end the drains of a roll that has stopped", "error", err)
		}
		if err := c.Catalog.JoinZones(ctx); err != nil {
			slog.Warn("cannot join tenants' exclusion zones with the shared ones", "error", err)
		}
		if err := c.Catalog.MigrateRegions(ctx); err != nil {
			slog.Warn("cannot rewrite the regions of an earlier release", "error", err)
			continue
		}
		snapshot := c.Catalog.Snapshot()
		if revisions := [2]uint64{standing.Revision(snapshot), catalog.Regions.Revision(snapshot)}; revisions != warmed && c.warm(ctx, snapshot) {
			warmed = revisions
		}
		c.cold.Store(false)
	}
}

// awaitNextWarming waits for warmEvery, or until the regions have changed from that revision.
func (c *Coordinator) awaitNextWarming(ctx context.Context, regions uint64) {
	ctx, cancel := context.WithTimeout(ctx, warmEvery)
	defer cancel()
	_ = sleep.For(ctx, leastWarmGap)
	for snapshot := c.Catalog.Snapshot(); catalog.Regions.Revision(snapshot) == regions; snapshot = c.Catalog.Snapshot() {
		select {
		case <-snapshot.Superseded():
		case <-ctx.Done():
			return
		}
	}
}

// warm reports whether nothing is left to try again. Shared regions sort first.
func (c *Coordinator) warm(ctx context.Context, snapshot *catalog.Snapshot) bool {
	left, taken := mostWarm, map[string]int{}
	for id, entry := range catalog.Regions.All(snapshot, "") {
		tenant, name, _ := strings.Cut(id, "/")
		if entry.ShapeBytes > mostWarmBytes || tenant != "" && taken[tenant] == mostWarmOfATenant {
			continue
		}
		began := time.Now()
		plan, err := c.planFor(ctx, tenant, name)
		if err != nil {
			return false
		}
		// The plan for asks with no hint is the costly one.
		_, _ = plan.picker.Pick(nil, api.Policy{}, plan.load)
		taken[tenant]++
		if left--; left == 0 || !c.cold.Load() && sleep.For(ctx, warmRest*time.Since(began)) != nil {
			break
		}
	}
	return true
}
