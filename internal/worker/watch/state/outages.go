package state

// Outages only keep alerts from being raised. Nothing that a statement counts depends on them.

import (
	"cmp"
	"maps"
	"slices"
)

// An Outage is a time in which the service was not shown to work. It lasts from FromMs to ToMs, both included.
type Outage struct {
	// Region is empty if it holds in all regions.
	Region string
	// Stamp, if set, names the one enrolment that it holds for. Such an outage is not listed.
	Stamp        string
	FromMs, ToMs int64
}

// An OutageRecord has one tenant's outages up to some moment. Those of its last minute may still appear or grow.
type OutageRecord struct {
	// All is in the order of FromMs. Outages may overlap.
	All []Outage
	// Open has the listed outages that go on, one for each region at most.
	Open []Outage
	// KnownMs is when the service was last shown to work, or 0. An outage may yet turn out to have begun then.
	KnownMs int64
}

// Outages are those that bear on one server. The zero value has none.
type Outages struct {
	down    downtime
	knownMs int64
}

// An OutageIndex sorts a tenant's outages by server. It belongs to one goroutine.
type OutageIndex struct {
	record OutageRecord
	// named has the places in the record of each enrolment's own outages, and under "" of the rest. Enrolments with none have the same in a region.
	named map[string][]int
	known map[[2]string]*Outages
}

// NewOutageIndex keeps the record, which must not change.
func NewOutageIndex(record OutageRecord) *OutageIndex {
	index := &OutageIndex{record: record, named: map[string][]int{}, known: map[[2]string]*Outages{}}
	for i, each := range record.All {
		index.named[each.Stamp] = append(index.named[each.Stamp], i)
	}
	return index
}

// Fork returns the same for another goroutine.
func (index *OutageIndex) Fork() *OutageIndex {
	return &OutageIndex{record: index.record, named: index.named, known: maps.Clone(index.known)}
}

// For returns those of an enrolment in a region. With no enrolment, it returns those that hold for all there.
func (index *OutageIndex) For(region, enrolment string) *Outages {
	if index.named[enrolment] == nil {
		enrolment = ""
	}
	if x := index.known[[2]string{region, enrolment}]; x != nil {
		return x
	}
	x := &Outages{knownMs: index.record.KnownMs}
	places := slices.Concat(index.named[""], index.named[enrolment])
	slices.Sort(places)
	for _, i := range slices.Compact(places) {
		if each := index.record.All[i]; each.Region == "" || each.Region == region {
			x.down = x.down.with(each)
		}
	}
	index.known[[2]string{region, enrolment}] = x
	return x
}

// DownMs returns how much of a period was an outage.
func (x *Outages) DownMs(fromMs, toMs int64) int64 { return x.down.between(fromMs, toMs) }

// touchSlot reports whether an outage has touched the slot that has some time, as far as it has come by then.
func (x *Outages) touchSlot(slots Slots, untilMs int64) bool {
	return x.down.between(slots.Start(slots.At(untilMs)), untilMs+1) > 0
}

// untouched counts the slots from first until just before end that no outage has touched.
func (x *Outages) untouched(slots Slots, first, end int64) int {
	var count int64
	for _, o := range x.down.within(slots.Start(first), slots.Start(end)) {
		count += max(0, slots.At(o.fromMs)-first)
		first = max(first, slots.At(o.toMs)+1)
	}
	return int(count + max(0, end-first))
}

// downtime is times in order, with no two touching.
type downtime []stoppage

type stoppage struct {
	fromMs, toMs int64
	// earlierMs is the length of all before it.
	earlierMs int64
}

// with adds an outage that begins no earlier than any so far.
func (d downtime) with(o Outage) downtime {
	if last := len(d) - 1; last >= 0 && o.FromMs <= d[last].toMs {
		d[last].toMs = max(d[last].toMs, o.ToMs)
		return d
	}
	return append(d, stoppage{o.FromMs, o.ToMs, d.before(o.FromMs)})
}

// since leaves out those that ended before a time.
func (d downtime) since(ms int64) downtime {
	first, _ := slices.BinarySearchFunc(d, ms, func(o stoppage, ms int64) int { return cmp.Compare(o.toMs, ms) })
	return d[first:]
}

// within also leaves out those that begin at the end of a period, or later.
func (d downtime) within(fromMs, toMs int64) downtime {
	d = d.since(fromMs)
	end, _ := slices.BinarySearchFunc(d, toMs, func(o stoppage, ms int64) int { return cmp.Compare(o.fromMs, ms) })
	return d[:end]
}

// covers reports whether the millisecond that ends at a time is in it.
func (d downtime) covers(ms int64) bool { return len(d.within(ms, ms)) > 0 }

// disturbs reports whether a time is in an outage, or in the rush that follows one: for as long again, up to mostMs.
func (d downtime) disturbs(ms, mostMs int64) bool {
	return slices.ContainsFunc(d.within(ms-mostMs, ms+1), func(o stoppage) bool { return ms <= o.toMs+min(o.toMs-o.fromMs, mostMs) })
}

// before returns how much of it there was before a time.
func (d downtime) before(ms int64) int64 {
	if len(d) == 0 {
		return 0
	}
	o := d[min(len(d)-len(d.since(ms)), len(d)-1)]
	return o.earlierMs + max(0, min(o.toMs, ms)-o.fromMs)
}

// between returns how much of a period was in it.
func (d downtime) between(fromMs, toMs int64) int64 { return max(0, d.before(toMs)-d.before(fromMs)) }

// working returns how much was not.
func (d downtime) working(fromMs, toMs int64) int64 { return toMs - fromMs - d.between(fromMs, toMs) }

// after returns the last time at which the service had worked for no more than so long since another.
func (d downtime) after(fromMs, workedMs int64) int64 {
	toMs := fromMs + workedMs
	for _, o := range d.since(fromMs) {
		if o.fromMs > toMs {
			break
		}
		toMs += o.toMs - max(o.fromMs, fromMs)
	}
	return toMs
}

// unbroken returns when the service had first worked for so long without a break since some time, or latestMs if that is sooner.
func (d downtime) unbroken(fromMs, lengthMs, latestMs int64) int64 {
	for _, o := range d.since(fromMs) {
		if o.fromMs > min(fromMs+lengthMs, latestMs) {
			break
		}
		fromMs = o.toMs
	}
	return min(fromMs+lengthMs, latestMs)
}
