package serving

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/worker/watch/state"
)

const (
	keptOutages = 5000
	// everywhere is the area of an outage in all regions. Any other is a tenant and a region, or was a verifier in release 0.7.0.
	everywhere = ""
)

// pastOutages have ids that sort by their ends.
var pastOutages = catalog.NewKind[outage]("fleetoutage").Unlisted()

// outage is a time in which the service could not be relied on in an area.
type outage struct {
	Area   string `json:"area"`
	FromMs int64  `json:"from_ms"`
	ToMs   int64  `json:"to_ms"`
	outageKind
	// Undone is set if clocks that were ahead dated its end.
	Undone correction `json:"undone,omitzero"`
}

// outageKind is the zero value for a fault. Only releases up to 0.6.0 wrote others.
type outageKind struct {
	// Load says that agents were refused for load, and Slots that this kept some from the challenges of their slots.
	Load  bool `json:"load,omitzero"`
	Slots bool `json:"slots,omitzero"`
	// Terms marks no outage. Release 0.5.1 noted so that the terms of slots were changing.
	Terms bool `json:"terms,omitzero"`
}

var (
	fault     = outageKind{}
	overload  = outageKind{Load: true}
	lostSlots = outageKind{Load: true, Slots: true}
	pause     = outageKind{Terms: true}
	// widened stands for refused slots that are no longer kept one by one.
	widened = outageKind{Slots: true}
)

// Outages returns a tenant's, up to a steady time.
func Outages(snapshot *catalog.Snapshot, tenant string, nowMs int64) (record state.OutageRecord) {
	for _, o := range pastOutages.All(snapshot, "") {
		record.All = append(record.All, o.corrected().of(tenant)...)
	}
	if last, found := uptimes.Get(snapshot, uptimeID); found {
		record.KnownMs = last.AtMs
		for _, o := range last.openAt(nowMs) {
			record.All = append(record.All, o.of(tenant)...)
		}
	}
	slices.SortStableFunc(record.All, func(a, b state.Outage) int { return cmp.Compare(a.FromMs, b.FromMs) })
	record.Open = goingOn(record.All, nowMs)
	return record
}

// goingOn joins the outages of each region, which must be in order, and returns those that have not ended by a time.
func goingOn(all []state.Outage, nowMs int64) (open []state.Outage) {
	latest := map[string]int{}
	for _, e := range all {
		switch i, known := latest[e.Region]; {
		case e.FromMs > nowMs+skewMs:
		case known && e.FromMs <= open[i].ToMs+1:
			open[i].ToMs = max(open[i].ToMs, e.ToMs)
		default:
			latest[e.Region] = len(open)
			open = append(open, e)
		}
	}
	return slices.DeleteFunc(open, func(e state.Outage) bool { return e.ToMs < nowMs })
}

// of returns the outage, if it is one to a tenant.
func (o outage) of(tenant string) []state.Outage {
	region, own := strings.CutPrefix(o.Area, scoped(tenant, ""))
	if !own && o.Area != everywhere || o.ToMs < o.FromMs || o.outageKind == pause || o.outageKind == widened {
		return nil
	}
	return []state.Outage{{Region: region, FromMs: o.FromMs, ToMs: o.ToMs}}
}

// touches reports whether two make one outage together.
func (o outage) touches(other outage) bool {
	return o.Area == other.Area && o.outageKind == other.outageKind && o.Undone == other.Undone && o.FromMs <= other.ToMs+1 && other.FromMs <= o.ToMs+1
}

// joined makes one of the outages that touch.
func joined(all []outage) (few []outage) {
	type sort struct {
		area string
		outageKind
	}
	latest := map[sort]int{}
	for _, o := range slices.SortedFunc(slices.Values(all), func(a, b outage) int { return cmp.Compare(a.FromMs, b.FromMs) }) {
		if i, known := latest[sort{o.Area, o.outageKind}]; known && few[i].touches(o) {
			few[i].ToMs = max(few[i].ToMs, o.ToMs)
		} else {
			latest[sort{o.Area, o.outageKind}] = len(few)
			few = append(few, o)
		}
	}
	return few
}

// putOutages saves some, each as one with any on record that it touches.
func putOutages(tx *catalog.Tx, added []outage) {
	if len(added) == 0 {
		return
	}
	forgetOutages(tx)
	added = joined(added)
	replaced := map[string]outage{}
	for id, o := range pastOutages.All(tx.Snapshot(), "") {
		if slices.ContainsFunc(added, o.touches) {
			replaced[id], _ = pastOutages.Read(tx, id)
		}
	}
	for _, o := range joined(slices.AppendSeq(added, maps.Values(replaced))) {
		pastOutages.Read(tx, o.id()) // Another coordinator may be saving one with the same end.
		o.put(tx)
		delete(replaced, o.id())
	}
	for id := range replaced {
		pastOutages.Delete(tx, id)
	}
}

func (o outage) put(tx *catalog.Tx) { pastOutages.Put(tx, o.id(), o) }

func (o outage) id() string {
	id := fmt.Sprintf("%015d/%s", o.ToMs, o.Area)
	switch o.outageKind {
	case overload:
		id += "/load"
	case lostSlots:
		id += "/slots"
	case pause:
		id += "/terms"
	case widened:
		id += fmt.Sprintf("/slots/%d", o.FromMs)
	}
	return id
}

// forgetOutages keeps the record to keptOutages.
func forgetOutages(tx *catalog.Tx) {
	byTenant := map[string][]string{}
	for id, o := range pastOutages.All(tx.Snapshot(), "") {
		tenant, _, _ := strings.Cut(o.Area, "/")
		byTenant[tenant] = append(byTenant[tenant], id)
	}
	for _, id := range oldestBeyond(byTenant, keptOutages) {
		pastOutages.Delete(tx, id)
	}
}

// oldestBeyond returns the ids to drop so that so many are left. Whichever tenant has the most loses its first.
func oldestBeyond(byTenant map[string][]string, kept int) (dropped []string) {
	lists, excess := slices.Collect(maps.Values(byTenant)), -kept
	for _, list := range lists {
		excess += len(list)
	}
	for ; excess > 0; excess-- {
		longest := 0
		for i := range lists {
			if len(lists[i]) > len(lists[longest]) {
				longest = i
			}
		}
		dropped = append(dropped, lists[longest][0])
		lists[longest] = lists[longest][1:]
	}
	return dropped
}
