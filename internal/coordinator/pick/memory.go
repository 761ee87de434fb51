package pick

import (
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"sync/atomic"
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
	// memorySlots take 19 MiB. A set may take any of a bucket's ways, or busy cells would keep driving each other out.
	memorySlots, ways = 1 << 17, 4
	// aimSlots hold the second looks of a few turns.
	aimSlots = 1 << 10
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

// Memory spares the search for a set in a cell that has had one, for any number of pickers. It gives what a search might:
// a set is reused only while its members stay as they were, and those that the search found down are still down. It is
// safe for concurrent use.
type Memory struct {
	seed    maphash.Seed
	buckets [memorySlots / ways]bucket
	aims    [aimSlots]atomic.Pointer[aimed]
}

type bucket struct {
	sync.Mutex
	digests [ways]uint64 // of the questions
	usedAt  [ways]uint32 // by the count of its uses
	uses    uint32
	sets    [ways]remembered
}

type question struct {
	picker uint64
	cell
	anchors, discs, quorum uint8
	avoiding               bool // it asks for the set that replaces one with a suspect
}

type remembered struct {
	question
	count   uint8
	loaded  bool // a busy verifier had a part in the choice
	uses    uint8
	busiest float32 // of its members, when it was chosen
	passed  passedOver
	grounds uint64 // if it is avoiding
	roles   [api.MaxVerifiers]Role
	choices [api.MaxVerifiers]struct{ index, neededMicros uint32 }
}

// passedOver lists the verifiers that a search might have taken, had they been usable.
type passedOver struct {
	indexes [4]uint32
	count   uint8
	tooMany bool // to list
}

func (p *passedOver) add(index int) {
	switch {
	case slices.Contains(p.indexes[:p.count], uint32(index)):
	case int(p.count) == len(p.indexes):
		p.tooMany = true
	default:
		p.indexes[p.count] = uint32(index)
		p.count++
	}
}

func (p *passedOver) anyIsBack(load Load) bool {
	return slices.ContainsFunc(p.indexes[:p.count], func(index uint32) bool {
		_, usable := load(int(index))
		return usable
	})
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
	q := d.question(c, policy)
	if known := m.lookUp(q); known.question == q && known.stillGood(load) && d.fleetFault() == nil {
		return known.recall(), nil
	}
	if err := d.choose(hint, policy, load); err != nil {
		return nil, err
	}
	choices := d.choices()
	if !d.passed.tooMany {
		m.keep(remembered{question: q, loaded: d.busiest >= lightLoad, passed: d.passed}, choices, load)
	}
	return choices, nil
}

// Avoiding is p.Avoiding for the middle of the hint's cell. Its result is reused like a set that was chosen under load, while
// the given set and the suspects in both stay the same, or else if it has no suspect and would confirm as well as the given set.
func (m *Memory) Avoiding(p *Picker, given []Choice, hint *geo.Point, policy api.Policy, load Load, suspect func(i int) bool) []Choice {
	if suspectsIn(given, suspect) == 0 {
		return given
	}
	c, middle := p.cellOf(hint)
	if c.hinted {
		hint = &middle
	}
	q := p.question(c, policy)
	q.avoiding = true
	if known := m.lookUp(q); known.question == q && known.stillGood(load) {
		choices := known.recall()
		if known.grounds == m.groundsOf(given, choices, suspect) || suspectsIn(choices, suspect) == 0 && p.asGood(choices, given, hint, policy, load) {
			return choices
		}
	}
	choices := p.Avoiding(given, hint, policy, load, suspect)
	m.keep(remembered{question: q, loaded: true, grounds: m.groundsOf(given, choices, suspect)}, choices, load)
	return choices
}

// groundsOf is a digest of a given set, and of who is a suspect in that and in the set that replaces it.
func (m *Memory) groundsOf(given, choices []Choice, suspect func(i int) bool) uint64 {
	var grounds struct {
		indexes            [api.MaxVerifiers]int
		inGiven, inChoices places
	}
	for i, c := range given {
		grounds.indexes[i] = c.Index + 1
	}
	grounds.inGiven, grounds.inChoices = suspectsIn(given, suspect), suspectsIn(choices, suspect)
	return maphash.Comparable(m.seed, grounds)
}

// suspectsIn leaves out spares, which no proof depends on.
func suspectsIn(set []Choice, suspect func(i int) bool) (found places) {
	for place, c := range set {
		if c.Role != Spare && suspect(c.Index) {
			found |= 1 << place
		}
	}
	return found
}

func (p *Picker) question(c cell, policy api.Policy) question {
	needs, quorum := needsOf(policy), quorumOf(policy)
	return question{picker: p.id, cell: c, anchors: uint8(needs.anchors), discs: uint8(needs.discs), quorum: uint8(quorum)}
}

// lock returns the question's bucket, locked, and its digest.
func (m *Memory) lock(q question) (*bucket, uint64) {
	digest := maphash.Comparable(m.seed, q)
	b := &m.buckets[digest%uint64(len(m.buckets))]
	b.Lock()
	b.uses++
	return b, digest
}

// lookUp counts a use of the question's set, and returns that. If there is none, the result has another question.
func (m *Memory) lookUp(q question) (known remembered) {
	b, digest := m.lock(q)
	defer b.Unlock()
	if way := slices.Index(b.digests[:], digest); way >= 0 {
		known = b.sets[way]
		b.sets[way].uses, b.usedAt[way] = min(known.uses+1, loadedUses), b.uses
	}
	return known
}

func (m *Memory) keep(r remembered, choices []Choice, load Load) {
	r.count = uint8(len(choices))
	for i, choice := range choices {
		r.roles[i] = choice.Role
		r.choices[i].index, r.choices[i].neededMicros = uint32(choice.Index), uint32(choice.Needed.Microseconds())
	}
	r.busiest, _ = r.load(load)
	b, digest := m.lock(r.question)
	defer b.Unlock()
	way := slices.Index(b.digests[:], digest)
	if way < 0 {
		way = slices.Index(b.usedAt[:], slices.Min(b.usedAt[:]))
	}
	b.digests[way], b.usedAt[way], b.sets[way] = digest, b.uses, r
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
	if r.passed.anyIsBack(load) {
		return false
	}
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
