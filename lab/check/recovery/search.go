package main

import (
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"
	"strings"
	"sync"
	"unsafe"
)

const shards = 1024

// A search goes breadth first, so the path that it finds is a shortest one. It remembers a state by 64 bits of hash:
// among 100 million states, the chance that any two collide is about 1 in 4,000.
type search struct {
	model *model
	goal  func(*state) bool
	// symmetric counts states that differ only in the replicas' names as one. The goal must not depend on names.
	symmetric bool

	seed maphash.Seed
	seen [shards]struct {
		sync.Mutex
		parents map[uint64]uint64 // 0 for a start
	}
}

// A result has the first state that met the goal, if any did, and the steps to it.
type result struct {
	states int
	found  *state
	steps  []string
}

// exhaust looks through all states within the bounds for one with at least the given harm.
func (m *model) exhaust(least harm) result {
	s := search{model: m, symmetric: true, goal: func(s *state) bool { return s.harm() >= least }}
	return s.run(m.starts())
}

func (x *search) key(s *state) uint64 {
	c := *s
	if x.symmetric {
		c = s.canonical(x.model.replicas)
	}
	return maphash.Bytes(x.seed, unsafe.Slice((*byte)(unsafe.Pointer(&c)), unsafe.Sizeof(c))) | 1
}

// add reports whether the state is new.
func (x *search) add(key, parent uint64) bool {
	shard := &x.seen[key>>1%shards]
	shard.Lock()
	defer shard.Unlock()
	if _, known := shard.parents[key]; known {
		return false
	}
	if shard.parents == nil {
		shard.parents = map[uint64]uint64{}
	}
	shard.parents[key] = parent
	return true
}

// A node is a state as it was first reached, with the keys that lead to it in search.seen.
type node struct {
	state state
	key   uint64
}

func (x *search) run(starts []state) (r result) {
	x.seed = maphash.MakeSeed()
	var level []node
	for _, s := range starts {
		level = append(level, node{s, x.key(&s)})
		x.add(x.key(&s), 0)
	}
	for ; len(level) > 0; level = x.expand(level) {
		r.states += len(level)
		for i := range level {
			if x.goal(&level[i].state) {
				r.found = &level[i].state
				r.steps = x.retrace(starts, level[i].key)
				return r
			}
		}
	}
	return r
}

// expand returns the new states that follow a level. A small level has one worker, so that small searches repeat exactly.
func (x *search) expand(level []node) []node {
	workers := min(runtime.GOMAXPROCS(0), len(level)/20_000+1)
	found := make([][]node, workers)
	var all sync.WaitGroup
	for w := range workers {
		all.Go(func() {
			var mine []node
			for i := w; i < len(level); i += workers {
				from := &level[i]
				x.model.moves(&from.state, func(_ step, s *state) {
					if *s == from.state {
						return
					}
					if key := x.key(s); x.add(key, from.key) {
						mine = append(mine, node{*s, key})
					}
				})
			}
			found[w] = mine
		})
	}
	all.Wait()
	return slices.Concat(found...)
}

// retrace plays the path to a key again, to describe it.
func (x *search) retrace(starts []state, key uint64) []string {
	var keys []uint64
	for ; key != 0; key = x.seen[key>>1%shards].parents[key] {
		keys = append(keys, key)
	}
	slices.Reverse(keys)
	at := starts[slices.IndexFunc(starts, func(s state) bool { return x.key(&s) == keys[0] })]
	steps := []string{x.model.describeStart(&at)}
	for _, key := range keys[1:] {
		from, taken := at, false
		x.model.moves(&from, func(how step, s *state) {
			if !taken && x.key(s) == key {
				at, taken = *s, true
				steps = append(steps, x.model.describe(how, s))
			}
		})
	}
	return steps
}

func (m *model) describeStart(s *state) string {
	return "l1 leads, and all have " + m.describeEntry(s, 0)
}

func (m *model) describe(how step, s *state) string {
	e := fmt.Sprint("e", how.e)
	if strings.Contains(how.text, "writes") {
		e = m.describeEntry(s, how.e)
	}
	return strings.NewReplacer(
		"{r}", names("l", only(how.r)), "{p}", names("l", only(how.p)), "{s}", names("l", how.s),
		"{c}", names("c", only(how.c)), "{d}", names("c", only(how.d)), "{e}", e,
	).Replace(how.text)
}

func (m *model) describeEntry(s *state, at ref) string {
	e := s.entries[at]
	text := fmt.Sprintf("e%d (after e%d, term %d.%d", at, e.parent, e.term>>countBits, e.term%(1<<countBits))
	if m.with(replicasOut) {
		text += ", out: " + names("l", e.out)
	}
	if m.with(rosterChanges) {
		text += ", roster: " + names("c", e.roster)
	}
	return text + ")"
}

func names(prefix string, s set) string {
	var all []string
	for i := range maxReplicas {
		if s.has(i) {
			all = append(all, fmt.Sprint(prefix, i+1))
		}
	}
	if all == nil {
		return "none"
	}
	return strings.Join(all, " ")
}
