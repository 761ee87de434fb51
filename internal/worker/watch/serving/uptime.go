package serving

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"regioncheck/internal/cluster/catalog"
)

// An outage cannot be recorded while it lasts, so the opposite is: any coordinator that can serve checks, and has just been
// answered at its own public address, writes an uptime entry to the ledger. The time from an entry to a late one is an outage.
// The entry also has the areas in which a coordinator has failed to pay its debts, or lacks verifiers. Times are steady.
const (
	// TickEvery is the time between two calls of Tick.
	TickEvery   = 250 * time.Millisecond
	uptimeID    = "pulse"
	uptimeWait  = 2 * time.Second
	slowestBeat = 10 * time.Second
	// beatsPerInterval keeps an outage that is too short to notice from making any server silent.
	beatsPerInterval = 5
	// failuresEveryMs is the least time between two entries that a coordinator writes for its failures, and between two failed probes.
	failuresEveryMs = 1000
)

var uptimes = catalog.NewKind[uptime]("fleetpulse").Unlisted()

type uptime struct {
	AtMs int64 `json:"at_ms"`
	// DueMs is when the next entry is late.
	DueMs int64 `json:"due_ms"`
	// Open says since when each area has lacked verifiers, Loaded since when its agents have been refused for load, and
	// Slots since when its slots have.
	Open   map[string]int64 `json:"open,omitzero"`
	Loaded map[string]int64 `json:"loaded,omitzero"`
	Slots  map[string]int64 `json:"slots,omitzero"`
}

func newUptime(atMs, dueMs int64) uptime {
	return uptime{AtMs: atMs, DueMs: dueMs, Open: map[string]int64{}, Loaded: map[string]int64{}, Slots: map[string]int64{}}
}

// since returns the map for one of the refusalKinds.
func (p *uptime) since(kind outageKind) map[string]int64 {
	switch kind {
	case overload:
		return p.Loaded
	case lostSlots:
		return p.Slots
	}
	return p.Open
}

// with returns a copy that has more refusals, each dated no later than the entry.
func (p *uptime) with(unserved map[refusal]int64) uptime {
	next := newUptime(p.AtMs, p.DueMs)
	for _, kind := range refusalKinds {
		maps.Copy(next.since(kind), p.since(kind))
	}
	for each, fromMs := range unserved {
		since := next.since(each.kind)
		since[each.area] = min(fromMs, cmp.Or(since[each.area], p.AtMs))
	}
	return next
}

// refusal is one way in which an area was not served.
type refusal struct {
	area string
	kind outageKind
}

// Recorder belongs to one goroutine.
type Recorder struct {
	*Service
	// wroteMs is when it last wrote an entry, and lookedMs when it last looked for a loss of UDP.
	wroteMs, lookedMs int64
	// away says that it has been unable to serve since its last tick.
	away bool
	// unreachable is why its public address last failed it, at probedMs.
	unreachable error
	probedMs    int64
	// cuts are the unsaved losses of UDP, with when they began.
	cuts map[string]int64
	// Needs are as of the latest tick.
	Needs
}

// NewRecorder returns a recorder. A coordinator has one.
func (s *Service) NewRecorder() *Recorder { return &Recorder{Service: s} }

func (p *Recorder) survey(snapshot *catalog.Snapshot) { p.Needs = p.Fleet.Needs(snapshot) }

// beat is the time between two uptime entries.
func (p *Recorder) beat() time.Duration { return min(slowestBeat, p.interval/beatsPerInterval) }

// due reports whether nobody has written an uptime entry lately.
func (p *Recorder) due(last *uptime) bool {
	nowMs := p.Catalog.SteadyMs()
	return last == nil || last.AtMs <= nowMs-p.beat().Milliseconds() || nowMs > (last.AtMs+last.DueMs)/2
}

// waited reports whether so long has passed since a time, or the time has gone back.
func (p *Recorder) waited(sinceMs, lengthMs int64) bool {
	nowMs := p.Catalog.SteadyMs()
	return nowMs < sinceMs || nowMs >= sinceMs+lengthMs
}

// Tick records what is due. Call it every TickEvery.
func (p *Recorder) Tick(ctx context.Context) error {
	if p.Checks.Ready() != nil { // It says why elsewhere.
		p.away = true
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, uptimeWait)
	defer cancel()
	p.survey(p.Catalog.Snapshot())
	p.debts.sweep(p.Catalog.SteadyMs())
	p.collect(ctx)
	return errors.Join(p.correct(ctx), p.note(ctx), p.record(ctx), p.withdraw(ctx))
}

func (p *Recorder) record(ctx context.Context) error {
	last, _ := uptimes.Get(p.Catalog.Snapshot(), uptimeID)
	if len(p.areas) == 0 {
		return p.stopRecording(ctx, last)
	}
	due := p.due(last)
	if due || p.waited(p.lookedMs, failuresEveryMs) {
		p.lookForCuts(ctx)
	}
	failed := p.debts.take()
	hasNews := len(failed.areas)+len(p.cuts) > 0 && p.waited(p.wroteMs, p.beat().Milliseconds()) ||
		len(failed.slots) > 0 && p.waited(p.wroteMs, failuresEveryMs)
	if !due && !hasNews {
		p.debts.putBack(failed)
		p.away = p.unreachable != nil
		return nil
	}
	if !p.reachable(ctx) { // Either another coordinator serves, or no uptime is recorded.
		p.cuts = nil
		p.away = true
		if hasNews {
			return p.recordFailures(ctx, failed)
		}
		p.debts.putBack(failed)
		return nil
	}
	unserved := p.unserved(ctx, failed)
	err := p.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		unserved := maps.Clone(unserved)
		p.putLost(tx, failed.slots, unserved)
		if last, known := uptimes.Read(tx, uptimeID); !known {
			nowMs := p.Catalog.SteadyMs()
			p.write(tx, uptime{AtMs: nowMs, DueMs: nowMs + p.beat().Milliseconds()}, unserved)
		} else if len(unserved) > 0 || p.due(&last) {
			p.write(tx, p.shortened(last), unserved)
		}
		return nil
	})
	if err != nil {
		p.debts.putBack(failed)
		return err
	}
	p.wroteMs = p.Catalog.SteadyMs()
	p.away = false
	p.cuts = nil
	return nil
}

// recordFailures adds failures to the last uptime entry, and leaves its times as they are. It is for a coordinator that has
// failed its probe, as one that is short of CPU does. Agents that it still answers stay with it, so no other sees them refused.
func (p *Recorder) recordFailures(ctx context.Context, failed failures) error {
	err := p.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		unserved := maps.Clone(failed.areas)
		p.putLost(tx, failed.slots, unserved)
		if last, known := uptimes.Read(tx, uptimeID); known && len(unserved) > 0 {
			uptimes.Put(tx, uptimeID, last.with(unserved))
		}
		return nil
	})
	if err != nil {
		p.debts.putBack(failed)
		return err
	}
	p.wroteMs = p.Catalog.SteadyMs()
	return nil
}

// shortened takes away an entry's allowance for a slow write, if this coordinator has been away. Had another been serving, it
// would have written the next by then. So no outage goes unrecorded that is long enough to cost a slot.
func (p *Recorder) shortened(last uptime) uptime {
	if p.away {
		last.DueMs = min(last.DueMs, (last.AtMs+last.DueMs)/2+2*TickEvery.Milliseconds())
	}
	return last
}

// stopRecording is for a service with no servers.
func (p *Recorder) stopRecording(ctx context.Context, last *uptime) error {
	p.debts.take()
	if last == nil {
		return nil
	}
	return p.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		uptimes.Delete(tx, uptimeID)
		return nil
	})
}

// reachable reports whether this coordinator is answered at its public address, as an agent would be.
func (p *Recorder) reachable(ctx context.Context) bool {
	if p.unreachable != nil && !p.waited(p.probedMs, failuresEveryMs) {
		return false
	}
	err := p.Probe(ctx)
	if err != nil && p.unreachable == nil && !errors.Is(ctx.Err(), context.Canceled) {
		p.Log.Warn("watch: agents cannot use this coordinator, so it records no uptime", "error", err)
	}
	p.unreachable = err
	p.probedMs = p.Catalog.SteadyMs()
	return err == nil
}

// unserved returns the watched areas' failures, each with when it began if that is known.
func (p *Recorder) unserved(ctx context.Context, failed failures) map[refusal]int64 {
	unserved := map[refusal]int64{}
	// A late entry is an outage for every tenant. So areas are tried in random order, while there is time.
	enough := time.Now().Add(TickEvery)
	for area, s := range p.areas {
		for _, kind := range refusalKinds {
			if atMs, refused := failed.areas[refusal{area, kind}]; refused {
				unserved[refusal{area, kind}] = atMs
			} else if kind == fault && time.Now().Before(enough) && p.uncovered(ctx, s) {
				unserved[refusal{area, kind}] = never
			}
		}
		if fromMs, cut := p.cuts[area]; cut {
			unserved[refusal{area, fault}] = min(fromMs, cmp.Or(unserved[refusal{area, fault}], never))
		}
	}
	return unserved
}

// uncovered reports whether the service lacks the verifiers for an area, through no doing of its tenant.
func (p *Recorder) uncovered(ctx context.Context, s sample) bool {
	before := p.Catalog.Snapshot()
	if notedArea(before, s.tenant, s.region).Untried && p.Checks.Coverable(ctx, s.tenant, s.region, s.at) && !redrawn(before, p.Catalog.Snapshot(), s.tenant, s.region) {
		p.tried.Store(scoped(s.tenant, s.region), settingsOf(before, s.tenant, s.region).Border)
	}
	return p.owed(before, s.tenant, s.region) && !p.Checks.Covers(ctx, s.tenant, s.region, s.at) && p.owed(p.Catalog.Snapshot(), s.tenant, s.region)
}

// lookForCuts finds the areas whose verifiers have lacked UDP since it last looked, and when that began.
func (p *Recorder) lookForCuts(ctx context.Context) {
	nowMs, enough := p.Catalog.SteadyMs(), time.Now().Add(TickEvery)
	within := min(max(0, time.Duration(nowMs-p.lookedMs)*time.Millisecond), slowestBeat) + TickEvery
	p.lookedMs = nowMs
	for area, s := range p.areas {
		if _, known := p.cuts[area]; known || time.Now().After(enough) {
			continue
		}
		if ago := p.Checks.CutOff(ctx, s.tenant, s.region, s.at, within); ago > 0 && p.owed(p.Catalog.Snapshot(), s.tenant, s.region) {
			if p.cuts == nil {
				p.cuts = map[string]int64{}
			}
			p.cuts[area] = nowMs - ago.Milliseconds()
		}
	}
}

// recordEpoch records that an epoch began after the last uptime entry. That ended the open challenges, however brief the outage.
func recordEpoch(tx *catalog.Tx, nowMs int64) {
	if last, known := uptimes.Get(tx.Snapshot(), uptimeID); known && nowMs <= last.DueMs && last.AtMs < nowMs {
		outage{Area: everywhere, FromMs: last.AtMs, ToMs: nowMs}.put(tx)
	}
}

// write dates each new refusal from the last entry, or from its time in unserved if that is earlier.
func (p *Recorder) write(tx *catalog.Tx, last uptime, unserved map[refusal]int64) {
	now := max(p.Catalog.SteadyMs(), last.AtMs)
	next := newUptime(now, now+(2*p.beat()+TickEvery).Milliseconds())
	for each, fromMs := range unserved {
		next.since(each.kind)[each.area] = min(last.AtMs, fromMs)
	}
	ended := 0
	for _, o := range last.openAt(now) {
		if fromMs, goesOn := next.since(o.outageKind)[o.Area]; goesOn {
			next.since(o.outageKind)[o.Area] = min(fromMs, o.FromMs)
		} else {
			o.put(tx)
			ended++
		}
	}
	if ended > 0 {
		forgetOutages(tx)
	}
	uptimes.Put(tx, uptimeID, next)
}

// openAt returns the outages that have not been seen to end.
func (p *uptime) openAt(nowMs int64) (open []outage) {
	if nowMs > p.DueMs {
		open = append(open, outage{Area: everywhere, FromMs: p.AtMs, ToMs: nowMs})
	}
	for _, kind := range refusalKinds {
		for _, area := range slices.Sorted(maps.Keys(p.since(kind))) {
			open = append(open, outage{Area: area, FromMs: p.since(kind)[area], ToMs: max(nowMs, p.AtMs), outageKind: kind})
		}
	}
	return open
}
