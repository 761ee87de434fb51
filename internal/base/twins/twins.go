// Package twins notices a node that runs twice, as when its machine or its credentials have been copied.
package twins

import (
	"slices"
	"sync"
	"time"
)

const (
	// overlap is how long two runs must be heard side by side, with no silence as long. The last messages of a run
	// that has ended can arrive very late, but they arrive together.
	overlap = 2 * time.Second
	// memory is how long a twin is named for after it was last heard.
	memory = 10 * time.Second
	// runsKept bounds what is remembered of one name.
	runsKept = 8
)

// A Watch is told which runs are heard. The zero value is ready, and it is safe for concurrent use.
type Watch struct {
	mu    sync.Mutex
	runs  map[string][]run // in the order in which they were first heard
	until map[string]time.Time
}

type run struct {
	id          uint64
	since, last time.Time // of the time for which it has been heard without a break
}

// Hear notes a sign of life from one run of the named node.
func (w *Watch) Hear(now time.Time, name string, id uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.runs == nil {
		w.runs, w.until = map[string][]run{}, map[string]time.Time{}
	}
	runs := w.runs[name]
	switch i := slices.IndexFunc(runs, func(r run) bool { return r.id == id }); {
	case i < 0:
		w.runs[name] = append(runs[max(len(runs)+1-runsKept, 0):], run{id, now, now})
	default:
		if now.Sub(runs[i].last) > overlap {
			runs[i].since = now
		}
		runs[i].last = now
		for _, other := range runs {
			beside := other.id != id && other.last.Sub(other.since) > overlap && other.last.Sub(runs[i].since) > overlap
			if until := other.last.Add(memory); beside && until.After(w.until[name]) {
				w.until[name] = until
			}
		}
	}
}

// Names returns, in order, the nodes of which two runs have lately been heard side by side.
func (w *Watch) Names(now time.Time) (names []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for name, until := range w.until {
		if now.Before(until) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
