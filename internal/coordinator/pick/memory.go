package pick

import (
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo"
)

const (
	// A hint is moved to the middle of its cell, which is cellKm wide, or in a small region a share of its reach.
	cellKm, cellShare = 2.0, 0.02
	// A set that was chosen under load is reused for at most loadedUses picks, and only while the load of its busiest member
	// has changed by less than loadDrift. So the work of a crowded cell is still spread, and moves as the load does.
	loadedUses, loadDrift = 16, 0.15
	// memorySlots take 15 MiB.
	memorySlots = 1 << 17
)

// cell is a square of the map. The zero cell stands for no hint.
type cell struct {
	row, column int32
	hinted      bool
}

// cellOf returns a hint's cell, and the hint that stands for all in it.
func (p *Picker) cellOf(hint *geo.Point) (c cell, middle geo.Point) {
	if hint == nil || !hint.Valid() {
		return c, middle
	}
	row, column := math.Round(hint.Lat/p.cellSize.Lat), math.Round(hint.Lon/p.cellSize.Lon)
	return cell{int32(row), int32(column), true},
		geo.Point{Lat: min(max(row*p.cellSize.Lat, -90), 90), Lon: min(max(column*p.cellSize.Lon, -180), 180)}
}

// cellSizeAt is in degrees.
func cellSizeAt(centre geo.Point, reachKm float64) geo.Point {
	degrees := min(cellKm, max(cellShare*reachKm, 0.01)) / geo.EarthRadiusKm / geo.RadiansPerDegree
	return geo.Point{Lat: degrees, Lon: degrees / max(math.Cos(centre.Lat*geo.RadiansPerDegree), 0.2)}
}

// Memory spares the search for a set in a cell that has had one, for any number of pickers. It keeps only sets that were
// chosen with no verifier down in the way, so it gives what a search might while their members stay as they were. It is
// safe for concurrent use.
type Memory struct {
	seed  maphash.Seed
	slots [memorySlots]struct {
		sync.Mutex
		remembered
	}
}

type question struct {
	picker uint64
	cell
	anchors, discs, quorum uint8
}

type remembered struct {
	question
	count   uint8
	loaded  bool // a busy verifier had a part in the choice
	uses    uint8
	busiest float32 // of its members, when it was chosen
	roles   [api.MaxVerifiers]Role
	choices [api.MaxVerifiers]struct{ index, neededMicros uint32 }
}

// NewMemory returns an empty memory.
func NewMemory() *Memory { return &Memory{seed: maphash.MakeSeed()} }

// Choose is p.Choose for the middle of the hint's cell. It prefers the verifiers at the prepared indexes.
// Its error may be an UncoveredError.
func (m *Memory) Choose(p *Picker, hint *geo.Point, policy api.Policy, load Load, prepared ...int) ([]Choice, error) {
	d := p.drafts.Get().(*draft)
	defer p.drafts.Put(d)
	c, middle := d.cellOf(hint)
	if c.hinted {
		hint = &middle
	}
	choices, err := m.usual(d, c, hint, policy, load)
	unprepared := func(c Choice) bool { return c.Role != Spare && !slices.Contains(prepared, c.Index) }
	if err == nil && len(prepared) > 0 && slices.ContainsFunc(choices, unprepared) {
		d.prepared = prepared
		defer func() { d.prepared = nil }()
		if err = d.choose(hint, policy, load); err == nil {
			choices = d.choices()
		}
	}
	if err != nil {
		return nil, d.despite(err, policy)
	}
	return choices, nil
}

// usual returns the cell's set, and searches for one if it has none that is still good.
func (m *Memory) usual(d *draft, c cell, hint *geo.Point, policy api.Policy, load Load) ([]Choice, error) {
	d.reset(policy, load)
	q := question{d.id, c, uint8(d.needs.anchors), uint8(d.needs.discs), uint8(d.quorum)}
	slot := &m.slots[maphash.Comparable(m.seed, q)%memorySlots]
	slot.Lock()
	known := slot.remembered
	slot.uses = min(slot.uses+1, loadedUses)
	slot.Unlock()
	if known.question == q && known.stillGood(load) && d.fleetFault() == nil {
		return known.recall(), nil
	}
	if err := d.choose(hint, policy, load); err != nil {
		return nil, err
	}
	choices := d.choices()
	if !d.metDown {
		known = remembered{question: q, count: uint8(len(choices)), loaded: d.busiest >= lightLoad}
		for i, choice := range choices {
			known.roles[i] = choice.Role
			known.choices[i].index, known.choices[i].neededMicros = uint32(choice.Index), uint32(choice.Needed.Microseconds())
		}
		known.busiest, _ = known.load(load)
		slot.Lock()
		slot.remembered = known
		slot.Unlock()
	}
	return choices, nil
}

// load is that of the set's busiest member, and says whether all are usable.
func (r *remembered) load(load Load) (busiest float32, usable bool) {
	for _, c := range r.choices[:r.count] {
		busy, usable := load(int(c.index))
		if !usable {
			return 0, false
		}
		busiest = max(busiest, float32(busy))
	}
	return busiest, true
}

func (r *remembered) stillGood(load Load) bool {
	busiest, usable := r.load(load)
	if r.loaded {
		return usable && r.uses < loadedUses && max(busiest-r.busiest, r.busiest-busiest) < loadDrift
	}
	return usable && busiest < lightLoad
}

func (r *remembered) recall() []Choice {
	choices := make([]Choice, r.count)
	for i, c := range r.choices[:r.count] {
		choices[i] = Choice{int(c.index), time.Duration(c.neededMicros) * time.Microsecond, r.roles[i]}
	}
	return choices
}
