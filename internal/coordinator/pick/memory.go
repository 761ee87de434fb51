package pick

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo"
)

const (
	// A set that was chosen under load is reused for at most loadedUses picks, and only while the load of its busiest member
	// has changed by less than loadDrift. So the work of a crowded cell is still spread, and moves as the load does.
	loadedUses, loadDrift = 16, 0.15
	// memorySlots take 19 MiB.
	memorySlots = 1 << 17
	// aimSlots hold the second looks of a few turns.
	aimSlots = 1 << 10
)

// Memory spares the search for a set in a cell that has had one, for any number of pickers. It gives what a search might:
// a set is reused only while its members stay as they were, and those that the search found down are still down. It is
// safe for concurrent use.
type Memory struct {
	seed  maphash.Seed
	slots [memorySlots]memorySlot
	aims  [aimSlots]atomic.Pointer[aimed]
}

type memorySlot struct {
	sync.Mutex
	remembered
}

type question struct {
	picker uint64
	cell
	anchors, discs, quorum uint8
	kind                   kind
}

// A kind of question asks for a cell's usual set, or for the one that replaces a set with a suspect or a full verifier.
type kind uint8

const (
	usualSet kind = iota
	withoutSuspects
	withRoom
)

type remembered struct {
	question
	count   uint8
	loaded  bool // a busy verifier had a part in the choice
	split   bool // the set is too close a call for so wide a cell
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
	c := p.widestCell(hint)
	choices, err := m.usual(d, c, policy, load)
	for choices == nil && err == nil {
		c = p.cellOf(*hint, c.halvings+1)
		choices, err = m.usual(d, c, policy, load)
	}
	unprepared := func(c Choice) bool { return c.Role != Spare && !slices.Contains(prepared, c.Index) }
	if err == nil && len(prepared) > 0 && slices.ContainsFunc(choices, unprepared) {
		d.prepared = prepared
		defer func() { d.prepared = nil }()
		if err = d.choose(p.middleOf(c), policy, load); err == nil {
			choices = d.choices()
		}
	}
	if err != nil {
		return nil, d.despite(err, policy)
	}
	return choices, nil
}

// usual returns the cell's set, and searches for one if it has none that is still good. It returns none if the cell is split.
func (m *Memory) usual(d *draft, c cell, policy api.Policy, load Load) ([]Choice, error) {
	d.reset(policy, load)
	q := d.question(c, policy)
	if known := m.lookUp(q); known.question == q && known.stillGood(load) {
		if known.split {
			return nil, nil
		}
		if d.fleetFault() == nil {
			return known.recall(), nil
		}
	}
	if err := d.choose(d.middleOf(c), policy, load); err != nil {
		return nil, err
	}
	choices, split := d.choices(), c.canSplit() && d.closeCall(c)
	if split || !d.passed.tooMany { // A split that outlives its cause costs only searches.
		m.keep(remembered{question: q, loaded: d.busiest >= lightLoad, split: split, passed: d.passed}, choices, load)
	}
	if split {
		return nil, nil
	}
	return choices, nil
}

// questionAt is of the cell in which Choose last found the hint's set.
func (m *Memory) questionAt(p *Picker, hint *geo.Point, policy api.Policy, of kind) question {
	q := p.question(p.widestCell(hint), policy)
	for q.canSplit() && m.isSplit(q) {
		q.cell = p.cellOf(*hint, q.halvings+1)
	}
	q.kind = of
	return q
}

// Avoiding is p.Avoiding for the middle of the hint's cell. Its result is reused like a set that was chosen under load, while
// the given set and the suspects in both stay the same.
func (m *Memory) Avoiding(p *Picker, given []Choice, hint *geo.Point, policy api.Policy, load Load, suspect func(i int) bool) []Choice {
	if suspectsIn(given, suspect) == 0 {
		return given
	}
	q := m.questionAt(p, hint, policy, withoutSuspects)
	if known := m.lookUp(q); known.question == q && known.stillGood(load) {
		if choices := known.recall(); known.grounds == m.groundsOf(given, choices, suspect) {
			return choices
		}
	}
	choices := p.Avoiding(given, p.middleOf(q.cell), policy, load, suspect)
	m.keep(remembered{question: q, loaded: true, grounds: m.groundsOf(given, choices, suspect)}, choices, load)
	return choices
}

// Instead is p.Instead for the middle of the hint's cell. Its result is reused like a set that was chosen under load, while
// the given set stays the same and all of the result have room.
func (m *Memory) Instead(p *Picker, given []Choice, hint *geo.Point, policy api.Policy, load Load, hasRoom func(i int) bool) []Choice {
	q := m.questionAt(p, hint, policy, withRoom)
	grounds := m.groundsOf(given, nil, func(int) bool { return false })
	if known := m.lookUp(q); known.question == q && known.grounds == grounds && known.stillGood(load) {
		if choices := known.recall(); !slices.ContainsFunc(choices, func(c Choice) bool { return !hasRoom(c.Index) }) {
			return choices
		}
	}
	choices := p.Instead(given, p.middleOf(q.cell), policy, load, hasRoom)
	if choices != nil {
		m.keep(remembered{question: q, loaded: true, grounds: grounds}, choices, load)
	}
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

func (m *Memory) slotOf(q question) *memorySlot {
	return &m.slots[maphash.Comparable(m.seed, q)%memorySlots]
}

func (m *Memory) isSplit(q question) bool {
	slot := m.slotOf(q)
	slot.Lock()
	defer slot.Unlock()
	return slot.question == q && slot.split
}

// lookUp counts a use of the question's slot, and returns what that held, which may answer another question.
func (m *Memory) lookUp(q question) remembered {
	slot := m.slotOf(q)
	slot.Lock()
	defer slot.Unlock()
	known := slot.remembered
	slot.uses = min(slot.uses+1, loadedUses)
	return known
}

func (m *Memory) keep(r remembered, choices []Choice, load Load) {
	r.count = uint8(len(choices))
	for i, choice := range choices {
		r.roles[i] = choice.Role
		r.choices[i].index, r.choices[i].neededMicros = uint32(choice.Index), uint32(choice.Needed.Microseconds())
	}
	r.busiest, _ = r.load(load)
	slot := m.slotOf(r.question)
	slot.Lock()
	defer slot.Unlock()
	slot.remembered = r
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
	if r.split {
		return usable
	}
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
