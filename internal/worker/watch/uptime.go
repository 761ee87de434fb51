package watch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
)

// An outage cannot be recorded while it lasts, so the opposite is: any coordinator that can serve
// checks writes an uptime entry to the ledger, and the time from an entry to a late one is an outage.
const (
	uptimeTick  = 250 * time.Millisecond
	uptimeID    = "pulse"
	uptimeWait  = 2 * time.Second
	slowestBeat = 10 * time.Second
	// beatsPerInterval keeps an outage that is too short to notice from making any server silent.
	beatsPerInterval = 5
	keptOutages      = 5000
	// everywhere is the area of an outage in all regions. Any other is a tenant and a region.
	everywhere = ""
)

var (
	uptimes = catalog.NewKind[uptime]("fleetpulse").Unlisted()
	// pastOutages have ids that sort by their ends.
	pastOutages = catalog.NewKind[outage]("fleetoutage").Unlisted()
)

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

// refusal is one way in which an area was not served.
type refusal struct {
	area string
	kind outageKind
}

// uptimeRecorder belongs to one goroutine.
type uptimeRecorder struct {
	*Service
	wroteMs int64

	// What the servers need, as of a revision of them.
	revision uint64
	beat     time.Duration
	areas    map[string]sample
	needs    map[string]need // by tenant
}

// need is what one tenant's servers need, as of a revision of them.
type need struct {
	revision uint64
	beat     time.Duration
	areas    map[string]sample
}

// sample is one place in an area that has servers.
type sample struct {
	tenant, region string
	at             api.Point
}

func (p *uptimeRecorder) survey(snapshot *catalog.Snapshot) {
	if p.areas != nil && p.revision == servers.Revision(snapshot) {
		return
	}
	p.revision, p.beat, p.areas = servers.Revision(snapshot), slowestBeat, map[string]sample{}
	needs := map[string]need{}
	for tenant := range watchers.All(snapshot, "") {
		n := p.needs[tenant]
		if revision := watchers.RevisionOf(snapshot, tenant); n.revision != revision {
			n = need{revision, slowestBeat, map[string]sample{}}
			for _, s := range servers.All(snapshot, scoped(tenant, "")) {
				n.beat, n.areas[s.Region] = min(n.beat, s.Interval()/beatsPerInterval), sample{tenant, s.Region, s.Position}
			}
		}
		needs[tenant], p.beat = n, min(p.beat, n.beat)
		for region, s := range n.areas {
			p.areas[scoped(tenant, region)] = s
		}
	}
	p.needs = needs
}

// due reports whether nobody has written an uptime entry lately, or this coordinator has refusals to own up to.
func (p *uptimeRecorder) due(last *uptime) bool {
	lately := p.Ledger.NowMs() - p.beat.Milliseconds()
	if last == nil || last.AtMs <= lately || p.Ledger.NowMs() > (last.AtMs+last.DueMs)/2 {
		return true
	}
	for range p.refused.Range {
		return p.wroteMs <= lately
	}
	return false
}

func (p *uptimeRecorder) tick(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, uptimeWait)
	defer cancel()
	p.survey(p.Catalog.Snapshot())
	p.forgetGiven()
	return errors.Join(p.correct(ctx), p.note(ctx), p.record(ctx))
}

func (p *uptimeRecorder) record(ctx context.Context) error {
	snapshot := p.Catalog.Snapshot()
	last, _ := uptimes.Get(snapshot, uptimeID)
	switch {
	case len(p.areas) == 0 && last != nil:
		return p.Catalog.Update(ctx, func(tx *catalog.Tx) error {
			uptimes.Delete(tx, uptimeID)
			return nil
		})
	case len(p.areas) == 0 || !p.due(last):
		return nil
	}
	unserved := map[refusal]int64{}
	// A late entry is an outage for every tenant. So areas are tried in random order, while there is time.
	enough := time.Now().Add(uptimeTick)
	for area, s := range p.areas {
		for _, kind := range refusalKinds {
			if _, refused := p.refused.LoadAndDelete(refusal{area, kind}); refused || kind == fault && time.Now().Before(enough) && p.uncovered(ctx, s) {
				unserved[refusal{area, kind}] = never
			}
		}
		if last != nil && last.Open[area] == 0 && time.Now().Before(enough) {
			if fromMs, lost := p.cutOff(ctx, s, last.AtMs); lost {
				unserved[refusal{area, fault}] = fromMs
			}
		}
	}
	p.refused.Range(func(key, _ any) bool {
		if _, watched := p.areas[key.(refusal).area]; !watched {
			p.refused.Delete(key)
		}
		return true
	})
	return p.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		if last, known := uptimes.Read(tx, uptimeID); !known {
			p.write(tx, uptime{AtMs: p.Ledger.NowMs(), DueMs: p.Ledger.NowMs() + p.beat.Milliseconds()}, unserved)
		} else if len(unserved) > 0 || p.due(&last) {
			p.write(tx, last, unserved)
		}
		return nil
	})
}

// uncovered reports whether the service lacks the verifiers for an area, through no doing of its tenant.
func (p *uptimeRecorder) uncovered(ctx context.Context, s sample) bool {
	before := p.Catalog.Snapshot()
	if notedArea(before, s.tenant, s.region).Untried && p.Checks.Coverable(ctx, s.tenant, s.region, s.at) && !redrawn(before, p.Catalog.Snapshot(), s.tenant, s.region) {
		p.tried.Store(scoped(s.tenant, s.region), settingsOf(before, s.tenant, s.region).Border)
	}
	return p.owed(before, s.tenant, s.region) && !p.Checks.Covers(ctx, s.tenant, s.region, s.at) && p.owed(p.Catalog.Snapshot(), s.tenant, s.region)
}

// cutOff returns when an area's verifiers lost UDP, if they have lacked it since an entry. That entry may have been too early to know.
func (p *uptimeRecorder) cutOff(ctx context.Context, s sample, sinceMs int64) (fromMs int64, lost bool) {
	nowMs := p.Ledger.NowMs()
	ago := p.Checks.CutOff(ctx, s.tenant, s.region, s.at, time.Duration(nowMs-sinceMs)*time.Millisecond)
	return nowMs - ago.Milliseconds(), ago > 0 && p.owed(p.Catalog.Snapshot(), s.tenant, s.region)
}

// recordEpoch records that an epoch began after the last uptime entry. That ended the open challenges, however brief the outage.
func (p *uptimeRecorder) recordEpoch(tx *catalog.Tx, nowMs int64) {
	if last, known := uptimes.Get(tx.Snapshot(), uptimeID); known && nowMs <= last.DueMs && last.AtMs < nowMs {
		outage{Area: everywhere, FromMs: last.AtMs, ToMs: nowMs}.put(tx)
	}
}

func (o outage) put(tx *catalog.Tx) {
	id := fmt.Sprintf("%015d/%s", o.ToMs, o.Area)
	switch o.outageKind {
	case overload:
		id += "/load"
	case lostSlots:
		id += "/slots"
	case pause:
		id += "/terms"
	}
	pastOutages.Put(tx, id, o)
}

// write dates each new refusal from the last entry, or from its time in unserved if that is earlier.
func (p *uptimeRecorder) write(tx *catalog.Tx, last uptime, unserved map[refusal]int64) {
	now := max(p.Ledger.NowMs(), last.AtMs)
	next := uptime{AtMs: now, DueMs: now + (2*p.beat + uptimeTick).Milliseconds(), Open: map[string]int64{}, Loaded: map[string]int64{}, Slots: map[string]int64{}}
	for each, fromMs := range unserved {
		next.since(each.kind)[each.area] = min(last.AtMs, fromMs)
	}
	ended := 0
	for _, o := range last.openAt(now) {
		if _, goesOn := next.since(o.outageKind)[o.Area]; goesOn {
			next.since(o.outageKind)[o.Area] = o.FromMs
		} else {
			o.put(tx)
			ended++
		}
	}
	if ended > 0 {
		forgetOutages(tx)
	}
	uptimes.Put(tx, uptimeID, next)
	p.wroteMs = now
}

// forgetOutages keeps the record to keptOutages. Whoever has the most loses the oldest.
func forgetOutages(tx *catalog.Tx) {
	byTenant, excess := map[string][]string{}, -keptOutages
	for id, o := range pastOutages.All(tx.Snapshot(), "") {
		tenant, _, _ := strings.Cut(o.Area, "/")
		byTenant[tenant], excess = append(byTenant[tenant], id), excess+1
	}
	for lists := slices.Collect(maps.Values(byTenant)); excess > 0; excess-- {
		longest := 0
		for i := range lists {
			if len(lists[i]) > len(lists[longest]) {
				longest = i
			}
		}
		pastOutages.Delete(tx, lists[longest][0])
		lists[longest] = lists[longest][1:]
	}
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
