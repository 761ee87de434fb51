package serving

// The slots that the service has refused are saved one by one, so that a refusal excuses no other slot. A host may ask a
// second coordinator for a challenge that it has seen, and be refused there. So whichever gave it out withdraws the excuse.

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/worker/watch/excuse"
)

const (
	// lostSpanMs is how much of a slot is excused on each side of its refusal. That is all of the shortest, which a server has none
	// to spare of. All of a long one would excuse the many that an edit of the interval can put in its place.
	lostSpanMs = 5000
	// A row has up to slotsPerRow, and one change saves up to rowsAtOnce.
	slotsPerRow, rowsAtOnce = 200, 20
	// keptRows bounds the coordinators' memory. Older refusals excuse all slots of their time and region.
	keptRows = 1000
)

var (
	// lostRows are kept by tenant, in the order in which they were saved.
	lostRows = catalog.NewKind[lostRow]("fleetlost").Unlisted()

	slotsOneByOne = version.Since(version.V2, "refused slots are recorded one by one, and a new border costs no slot")
)

type lostRow struct {
	AtMs  int64      `json:"at_ms"`
	Slots []lostSlot `json:"slots"`
}

type lostSlot struct {
	slotID
	Region string `json:"region"`
	FromMs int64  `json:"from_ms"`
	ToMs   int64  `json:"to_ms"`
	// Final says that the slot could have no verdict even if its challenge had been given out.
	Final bool `json:"final,omitzero"`
}

// lostSlotsOf returns a tenant's refused slots.
func lostSlotsOf(snapshot *catalog.Snapshot, tenant string) (all []excuse.Excuse) {
	for _, row := range lostRows.All(snapshot, scoped(tenant, "")) {
		for _, lost := range row.Slots {
			all = append(all, excuse.Excuse{Kind: excuse.Down, Region: lost.Region, Stamp: lost.Stamp, FromMs: lost.FromMs, ToMs: lost.ToMs})
		}
	}
	return all
}

// served reports whether this coordinator knows that a refusal cost the server nothing.
func (p *Recorder) served(lost lostSlot) bool { return !lost.Final && p.debts.paid(lost.slotID) }

// putLost saves as many refused slots as fit in one change. The others, and all before cluster version 2, become failures of
// their areas.
func (p *Recorder) putLost(tx *catalog.Tx, byTenant map[string][]lostSlot, unserved map[refusal]int64) {
	nowMs, rows := p.Catalog.SteadyMs(), 0
	for tenant, all := range byTenant {
		for part := range slices.Chunk(slices.DeleteFunc(slices.Clone(all), p.served), slotsPerRow) {
			if rows < rowsAtOnce && slotsOneByOne.On(tx.Version()) {
				lostRows.Put(tx, scoped(tenant, fmt.Sprintf("%015d/%.8s", nowMs, rand.Text())), lostRow{nowMs, part})
				rows++
				continue
			}
			for _, lost := range part {
				unserved[refusal{scoped(tenant, lost.Region), lostSlots}] = never
			}
		}
	}
	if rows > 0 {
		forgetLost(tx, rows)
	}
}

// forgetLost makes room for some rows. It widens their excuses, since a coordinator may have yet to count that time.
func forgetLost(tx *catalog.Tx, room int) {
	byTenant := map[string][]string{}
	for id := range lostRows.All(tx.Snapshot(), "") {
		tenant, _, _ := strings.Cut(id, "/")
		byTenant[tenant] = append(byTenant[tenant], id)
	}
	dropped := oldestBeyond(byTenant, keptRows-room)
	if len(dropped) > 0 {
		forgetOutages(tx)
	}
	for _, id := range dropped {
		row, _ := lostRows.Read(tx, id)
		lostRows.Delete(tx, id)
		tenant, _, _ := strings.Cut(id, "/")
		spans := map[string]outage{}
		for _, lost := range row.Slots {
			o, seen := spans[lost.Region]
			if !seen {
				o = outage{Area: scoped(tenant, lost.Region), FromMs: never, outageKind: widened}
			}
			o.FromMs = min(o.FromMs, lost.StartMs)
			o.ToMs = max(o.ToMs, lost.ToMs)
			spans[lost.Region] = o
		}
		for _, o := range spans {
			o.put(tx)
		}
	}
}

// withdraw takes back the recent excuses for slots that this coordinator has served.
func (p *Recorder) withdraw(ctx context.Context) error {
	var ids []string
	sinceMs := p.Catalog.SteadyMs() - debtsKeptMs
	for id, row := range lostRows.All(p.Catalog.Snapshot(), "") {
		if row.AtMs >= sinceMs && len(ids) < rowsAtOnce && slices.ContainsFunc(row.Slots, p.served) {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return p.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		for _, id := range ids {
			row, _ := lostRows.Read(tx, id)
			row.Slots = slices.DeleteFunc(slices.Clone(row.Slots), p.served)
			if len(row.Slots) == 0 {
				lostRows.Delete(tx, id)
			} else {
				lostRows.Put(tx, id, row)
			}
		}
		return nil
	})
}
