package state

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"regioncheck/internal/worker/watch/excuse"
)

// Excuses are the service's own faults, as they bear on one server. The zero value has none.
type Excuses struct {
	// down is the outages, and unserved the time that is no silence: those, and the refusals of this server. A refusal says
	// nothing of a check that was served.
	down, unserved downtime
	// faults excuses each slot that it touches, and lost each that begins in it or next after it.
	faults, lost downtime
	knownMs      int64
}

// An Excuser sorts a tenant's excuses by server. It belongs to one goroutine.
type Excuser struct {
	record excuse.Record
	// named has the places in the record of each enrolment's own excuses, and under "" of the rest. Enrolments with none have the same in a region.
	named map[string][]int
	known map[[2]string]*Excuses
	// noUDP is by verifier.
	noUDP map[string]downtime
}

// NewExcuser keeps the record, which must not change.
func NewExcuser(record excuse.Record) *Excuser {
	e := &Excuser{record: record, named: map[string][]int{}, known: map[[2]string]*Excuses{}, noUDP: map[string]downtime{}}
	for i, each := range record.All {
		if each.Kind == excuse.NoUDP {
			e.noUDP[each.Verifier] = e.noUDP[each.Verifier].with(each)
			continue
		}
		e.named[each.Stamp] = append(e.named[each.Stamp], i)
	}
	return e
}

// Fork returns the same for another goroutine.
func (e *Excuser) Fork() *Excuser {
	return &Excuser{record: e.record, named: e.named, known: maps.Clone(e.known), noUDP: e.noUDP}
}

// LackedUDP reports whether a verifier did at any time from one to another.
func (e *Excuser) LackedUDP(verifier string, fromMs, toMs int64) bool {
	return len(e.noUDP[verifier].within(fromMs, toMs+1)) > 0
}

// For returns those of an enrolment in a region. With no enrolment, it returns those that hold for all there.
func (e *Excuser) For(region, enrolment string) *Excuses {
	if e.named[enrolment] == nil {
		enrolment = ""
	}
	if x := e.known[[2]string{region, enrolment}]; x != nil {
		return x
	}
	x := &Excuses{knownMs: e.record.KnownMs}
	places := slices.Concat(e.named[""], e.named[enrolment])
	slices.Sort(places)
	for _, i := range slices.Compact(places) {
		each := e.record.All[i]
		if each.Region != "" && each.Region != region {
			continue
		}
		if each.Kind == excuse.LostSlots {
			x.lost = x.lost.with(each)
			continue
		}
		x.unserved = x.unserved.with(each)
		if each.Kind == excuse.Down {
			x.faults = x.faults.with(each)
		}
		if each.Kind == excuse.Down || each.Stamp == "" {
			x.down = x.down.with(each)
		}
	}
	e.known[[2]string{region, enrolment}] = x
	return x
}

// DownMs returns how much of a period was an outage.
func (x *Excuses) DownMs(fromMs, toMs int64) int64 { return x.down.between(fromMs, toMs) }

// excusesSlot reports whether the slot that has some time is excused, as far as it has come by then.
func (x *Excuses) excusesSlot(slots Slots, untilMs int64) bool {
	startMs := slots.Start(slots.At(untilMs))
	return x.faults.between(startMs, untilMs+1) > 0 || len(x.lost.within(startMs-slots.LengthMs, startMs+1)) > 0
}

// unexcused counts the slots from first until just before end that are not excused.
func (x *Excuses) unexcused(slots Slots, first, end int64) int {
	type run struct{ first, end int64 }
	runs := []run{{end, end}}
	for _, o := range x.faults.within(slots.Start(first), slots.Start(end)) {
		runs = append(runs, run{slots.At(o.fromMs), slots.At(o.toMs) + 1})
	}
	for _, o := range x.lost.within(slots.Start(first-1), slots.Start(end)) {
		runs = append(runs, run{slots.At(o.fromMs-1) + 1, slots.At(o.toMs) + 2})
	}
	slices.SortFunc(runs, func(a, b run) int { return cmp.Compare(a.first, b.first) })
	var count int64
	for _, r := range runs {
		count += max(0, r.first-first)
		first = max(first, r.end)
	}
	return int(count)
}

// downtime is times in order, with no two touching.
type downtime []stoppage

type stoppage struct {
	fromMs, toMs int64
	// refusing says that it began with refusals, and earlierMs is the length of all before it.
	refusing  bool
	earlierMs int64
	// own says that this very server was refused in it.
	own bool
}

// with adds an excuse that begins no earlier than any so far.
func (d downtime) with(e excuse.Excuse) downtime {
	own := e.Kind == excuse.Refusing && e.Stamp != ""
	if last := len(d) - 1; last >= 0 && e.FromMs <= d[last].toMs {
		d[last].toMs = max(d[last].toMs, e.ToMs)
		d[last].own = d[last].own || own
		return d
	}
	return append(d, stoppage{e.FromMs, e.ToMs, e.Kind != excuse.Down, d.before(e.FromMs), own})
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

// nextEdge returns the last time for which covers says what it does for ms.
func (d downtime) nextEdge(ms int64) int64 {
	switch rest := d.since(ms); {
	case len(rest) == 0:
		return math.MaxInt64
	case rest[0].fromMs < ms:
		return rest[0].toMs
	default:
		return rest[0].fromMs
	}
}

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

// unbroken returns when the service had first worked for so long without a break since some time, or latestMs if that is
// sooner. Refusals are recorded only around each, and may have gone on between them, so they put latestMs off.
func (d downtime) unbroken(fromMs, lengthMs, latestMs int64) int64 {
	for _, o := range d.since(fromMs) {
		if o.fromMs > min(fromMs+lengthMs, latestMs) {
			break
		}
		fromMs = o.toMs
		if o.refusing {
			latestMs = max(latestMs, fromMs+lengthMs)
		}
	}
	return min(fromMs+lengthMs, latestMs)
}
