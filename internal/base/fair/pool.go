// Package fair shares what a process has among its callers, so that the one who asks for too much
// is the one who goes without. A Pool shares space, and Turns share the processor.
package fair

import (
	"container/list"
	"sync"
)

// Pool bounds the total size of some holdings. When it is full, the owner that holds the most
// loses the holding that it used longest ago. It is safe for concurrent use.
type Pool struct {
	capacity int64

	mu        sync.Mutex
	owners    map[string]*holder
	held      int64
	leaving   int64            // evicted, and not yet released
	leavingOf map[string]int64 // the same by owner
}

type holder struct {
	name     string
	held     int64
	holdings list.List // the one used longest ago is first
}

// Holding is some of a pool's space.
type Holding struct {
	pool  *Pool
	owner *holder
	size  int64
	evict func()
	place *list.Element // nil once evicted or released
}

// NewPool returns an empty pool.
func NewPool(capacity int64) *Pool {
	return &Pool{capacity: capacity, owners: map[string]*holder{}, leavingOf: map[string]int64{}}
}

// Hold returns an empty holding. If the pool takes it back, it calls evict, which must not wait
// and must lead to Release.
func (p *Pool) Hold(owner string, evict func()) *Holding {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.owners[owner] == nil {
		p.owners[owner] = &holder{name: owner}
	}
	h := &Holding{pool: p, owner: p.owners[owner], evict: evict}
	h.place = h.owner.holdings.PushBack(h)
	return h
}

// Grow adds to the holding, and evicts others until the pool is within its capacity. It fails if
// the holding was evicted, or if too much of what was evicted is still to be released.
func (h *Holding) Grow(size int64) bool {
	p := h.pool
	p.mu.Lock()
	if h.place == nil || size > 0 && p.mustWait(h.owner.name, size) {
		p.mu.Unlock()
		return false
	}
	h.size, h.owner.held, p.held = h.size+size, h.owner.held+size, p.held+size
	var evicted []*Holding
	for p.held > p.capacity {
		victim := p.victim(h)
		if victim == nil {
			break
		}
		victim.remove()
		p.countLeaving(victim.owner.name, victim.size)
		evicted = append(evicted, victim)
	}
	p.mu.Unlock()
	for _, victim := range evicted {
		victim.evict()
	}
	return true
}

// mustWait bounds what is leaving. The owners that it belongs to are stopped well before the others, who wait only if they
// would add to it.
func (p *Pool) mustWait(owner string, size int64) bool {
	if p.leavingOf[owner] > 0 {
		return p.leaving > p.capacity/4
	}
	return p.leaving > p.capacity/2 && p.held+size > p.capacity
}

func (p *Pool) countLeaving(owner string, size int64) {
	p.leaving += size
	if p.leavingOf[owner] += size; p.leavingOf[owner] == 0 {
		delete(p.leavingOf, owner)
	}
}

func (p *Pool) victim(spared *Holding) (victim *Holding) {
	for _, owner := range p.owners {
		oldest := owner.holdings.Front()
		if oldest == spared.place {
			oldest = oldest.Next()
		}
		if oldest != nil && (victim == nil || owner.held > victim.owner.held) {
			victim = oldest.Value.(*Holding)
		}
	}
	return victim
}

func (h *Holding) remove() {
	h.owner.holdings.Remove(h.place)
	h.place, h.owner.held, h.pool.held = nil, h.owner.held-h.size, h.pool.held-h.size
	if h.owner.holdings.Len() == 0 {
		delete(h.pool.owners, h.owner.name)
	}
}

// Touch makes the holding the last that its owner would lose.
func (h *Holding) Touch() {
	h.pool.mu.Lock()
	defer h.pool.mu.Unlock()
	if h.place != nil {
		h.owner.holdings.MoveToBack(h.place)
	}
}

// Release gives the space back. It may be called more than once.
func (h *Holding) Release() {
	h.pool.mu.Lock()
	defer h.pool.mu.Unlock()
	if h.place != nil {
		h.remove()
	} else {
		h.pool.countLeaving(h.owner.name, -h.size)
	}
	h.size = 0
}
