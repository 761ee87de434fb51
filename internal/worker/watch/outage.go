package watch

import (
	"cmp"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/worker/watch/excuse"
	"regioncheck/internal/worker/watch/serving"
)

// outage is a time in which the service could not be relied on in an area.
type outage struct {
	Area   string `json:"area"`
	FromMs int64  `json:"from_ms"`
	ToMs   int64  `json:"to_ms"`
	outageKind
	// Undone is set if clocks that were ahead dated its end.
	Undone correction `json:"undone,omitzero"`
}

// outageKind is the zero value for a fault.
type outageKind struct {
	// Load says that agents were refused for load, and Slots that this kept some from the challenges of their slots.
	Load  bool `json:"load,omitzero"`
	Slots bool `json:"slots,omitzero"`
	// Terms marks no outage, but a pause in which slots had no challenges because their terms were changing.
	Terms bool `json:"terms,omitzero"`
}

var (
	fault    = outageKind{}
	overload = outageKind{Load: true}
	pause    = outageKind{Terms: true}
)

func byStart(a, b outage) int {
	return cmp.Or(cmp.Compare(a.FromMs, b.FromMs), cmp.Compare(a.Area, b.Area))
}

// outages is the record of one tenant's outages, up to some moment.
type outages struct {
	tenant   string
	all      []outage // by start
	open     []api.Outage
	byRegion map[string]downtime
	byKind   map[refusal]downtime
	// knownMs is the last uptime entry, if there is one. An outage may yet turn out to have begun then, or for a loss of UDP some seconds before.
	knownMs int64
	// recorded is all as it was dated, and corrections are those that have cut some short. misdated has the record as it
	// stood before some of them, by the wrong dates that those have in common.
	recorded    []outage
	corrections []correction
	misdated    map[[2]int64]*outages
}

func outagesOf(snapshot *catalog.Snapshot, tenant string, nowMs int64) *outages {
	record := &outages{tenant: tenant, misdated: map[[2]int64]*outages{}}
	excuses := excusesOf(snapshot, tenant, nowMs)
	record.knownMs = excuses.KnownMs
	for _, e := range excuses.All {
		record.recorded = append(record.recorded, outageOf(tenant, e))
	}
	for _, e := range serving.Undone(snapshot, tenant) {
		o := outageOf(tenant, e.Excuse)
		o.Undone = correction{e.BackMs, e.WrongFromMs, e.WrongToMs}
		record.recorded = append(record.recorded, o)
		if !slices.Contains(record.corrections, o.Undone) {
			record.corrections = append(record.corrections, o.Undone)
		}
	}
	slices.SortStableFunc(record.recorded, byStart)
	var open []outage
	for _, e := range excuses.Open {
		open = append(open, outageOf(tenant, e))
	}
	for _, o := range joined(open) {
		record.open = append(record.open, api.Outage{Region: strings.TrimPrefix(o.Area, scoped(tenant, "")), From: instant(o.FromMs), To: instant(o.ToMs)})
	}
	return record.without(nil)
}

func outageOf(tenant string, e excuse.Excuse) outage {
	o := outage{FromMs: e.FromMs, ToMs: e.ToMs}
	if e.Region != "" {
		o.Area = scoped(tenant, e.Region)
	}
	switch {
	case e.Stamp != "":
		o.Area, o.outageKind = scoped(tenant, "/"+e.Stamp), pause
	case e.Kind == excuse.LostSlots:
		o.Area, o.outageKind = scoped(tenant, "/"+e.Region), pause
	case e.Kind == excuse.Refusing:
		o.outageKind = overload
	}
	return o
}

// refusal is one way in which an area was not served.
type refusal struct {
	area string
	kind outageKind
}

// everywhere is the area of an outage in all regions. Any other is a tenant and a region.
const everywhere = ""

// in returns the times when one region was not served.
func (record *outages) in(region string) downtime {
	down, known := record.byRegion[region]
	if !known {
		affects := record.affects(region)
		down = downtimeOf(record.all, func(o outage) bool { return affects(o) && o.outageKind != pause })
		record.byRegion[region] = down
	}
	return down
}

// of is in, for one kind.
func (record *outages) of(kind outageKind, region string) downtime {
	down, known := record.byKind[refusal{region, kind}]
	if !known {
		affects := record.affects(region)
		down = downtimeOf(record.all, func(o outage) bool { return affects(o) && o.outageKind == kind })
		record.byKind[refusal{region, kind}] = down
	}
	return down
}

func (record *outages) affects(region string) func(outage) bool {
	area := scoped(record.tenant, region)
	return func(o outage) bool { return o.Area == everywhere || o.Area == area }
}

// downtimeOf joins some of the outages, which are in order.
func downtimeOf(all []outage, counts func(outage) bool) (down downtime) {
	for _, o := range all {
		switch n := len(down) - 1; {
		case !counts(o):
		case n >= 0 && o.FromMs <= down[n].ToMs:
			down[n].ToMs = max(down[n].ToMs, o.ToMs)
		default:
			down = append(down, stoppage{o, down.before(o.FromMs)})
		}
	}
	return down
}

// within returns the parts of the tenant's outages and pauses that lie in a period.
func (record *outages) within(fromMs, toMs int64) []outage {
	return record.partsOf(record.all, fromMs, toMs)
}

// until returns all that the counting of time up to some moment can have depended on.
func (record *outages) until(ms int64) []outage { return record.partsOf(record.recorded, 0, ms) }

func (record *outages) partsOf(all []outage, fromMs, toMs int64) (parts []outage) {
	for _, o := range all {
		if o.FromMs, o.ToMs = max(o.FromMs, fromMs), min(o.ToMs, toMs); o.FromMs < o.ToMs && (o.Area == everywhere || strings.HasPrefix(o.Area, scoped(record.tenant, ""))) {
			parts = append(parts, o)
		}
	}
	return parts
}

// joined makes one of the outages in an area that touch. They must be in order within each area.
func joined(all []outage) (kept []outage) {
	latest := map[string]int{}
	for _, o := range all {
		if i, known := latest[o.Area]; known && kept[i].ToMs >= o.FromMs {
			kept[i].ToMs = max(o.ToMs, kept[i].ToMs)
		} else {
			latest[o.Area], kept = len(kept), append(kept, o)
		}
	}
	return kept
}

// downtime is outages in order, with no two touching.
type downtime []stoppage

type stoppage struct {
	outage
	// earlierMs is the length of all before it.
	earlierMs int64
}

// since leaves out the outages that ended before a time.
func (d downtime) since(ms int64) downtime {
	first, _ := slices.BinarySearchFunc(d, ms, func(o stoppage, ms int64) int { return cmp.Compare(o.ToMs, ms) })
	return d[first:]
}

func (d downtime) covers(ms int64) bool {
	rest := d.since(ms)
	return len(rest) > 0 && rest[0].FromMs <= ms
}

// disturbs reports whether a time is in an outage, or in the rush that follows one: for as long again, up to mostMs.
func (d downtime) disturbs(ms, mostMs int64) bool {
	for _, o := range d.since(ms - mostMs) {
		if o.FromMs > ms {
			break
		}
		if ms <= o.ToMs+min(o.ToMs-o.FromMs, mostMs) {
			return true
		}
	}
	return false
}

// before returns how much outage there was before a time.
func (d downtime) before(ms int64) int64 {
	if len(d) == 0 {
		return 0
	}
	o := d[min(len(d)-len(d.since(ms)), len(d)-1)]
	return o.earlierMs + max(0, min(o.ToMs, ms)-o.FromMs)
}

// between returns how much of a period was outage.
func (d downtime) between(fromMs, toMs int64) int64 { return max(0, d.before(toMs)-d.before(fromMs)) }

// working returns how much of it was not.
func (d downtime) working(fromMs, toMs int64) int64 { return toMs - fromMs - d.between(fromMs, toMs) }

// after returns the last time at which the service had worked for no more than so long since another.
func (d downtime) after(fromMs, workedMs int64) int64 {
	toMs := fromMs + workedMs
	for _, o := range d.since(fromMs) {
		if o.FromMs > toMs {
			break
		}
		toMs += o.ToMs - max(o.FromMs, fromMs)
	}
	return toMs
}

// unbroken returns when the service had first worked for so long without a break since some time, or latestMs if that is
// sooner. An overload is recorded only around each refusal, and may have gone on between them, so it puts latestMs off.
func (d downtime) unbroken(fromMs, lengthMs, latestMs int64) int64 {
	for _, o := range d.since(fromMs) {
		if o.FromMs > min(fromMs+lengthMs, latestMs) {
			break
		}
		if fromMs = o.ToMs; o.Load {
			latestMs = max(latestMs, fromMs+lengthMs)
		}
	}
	return min(fromMs+lengthMs, latestMs)
}
