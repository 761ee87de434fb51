package admin

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"regioncheck/api"
)

// Weighing runs beside the checks, and an intricate border takes seconds. So one region is weighed at a time, and once
// a tenant's have taken weighBurst, they get one part in weighShare of the time.
const (
	weighBurst = 2 * time.Second
	weighShare = 10
)

// weighings remember each border's latest drop. One that is out of date stands until it is weighed again, so that a
// region stays named while verifiers come and go.
type weighings struct {
	mu              sync.Mutex
	listed, serving []api.ListingRecord
	change          int // counts the changes in those
	byShape         map[string]weighing
	running         chan struct{}

	paidUntil map[string]time.Time // by tenant; it belongs to the one run
}

type weighing struct {
	drop   api.Drop
	change int
}

// refresh forgets all other regions, and starts to weigh those that are out of date unless that is under way.
// The channel is closed when it has done what it can.
func (w *weighings) refresh(v *view, regions []centred, weigh func(centred) (api.Drop, error)) <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !slices.Equal(w.listed, v.listed) || !slices.Equal(w.serving, v.serving) {
		w.listed, w.serving, w.change = v.listed, v.serving, w.change+1
	}
	kept := map[string]weighing{}
	for _, r := range regions {
		kept[r.entry.Current()] = w.byShape[r.entry.Current()]
	}
	if w.byShape = kept; w.running == nil {
		changeOf := func(r centred) int { return kept[r.entry.Current()].change }
		due := slices.DeleteFunc(slices.Clone(regions), func(r centred) bool { return changeOf(r) == w.change })
		slices.SortStableFunc(due, func(a, b centred) int { return cmp.Compare(changeOf(a), changeOf(b)) })
		w.running = make(chan struct{})
		go w.run(due, w.change, weigh)
	}
	return w.running
}

func (w *weighings) run(due []centred, change int, weigh func(centred) (api.Drop, error)) {
	if w.paidUntil == nil {
		w.paidUntil = map[string]time.Time{}
	}
	for _, r := range due {
		began := time.Now()
		debt := max(w.paidUntil[r.tenant].Sub(began), 0)
		if debt >= weighShare*weighBurst {
			continue
		}
		drop, err := weigh(r)
		w.paidUntil[r.tenant] = began.Add(debt + weighShare*time.Since(began))
		if err == nil {
			w.mu.Lock()
			w.byShape[r.entry.Current()] = weighing{drop, change}
			w.mu.Unlock()
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	close(w.running)
	w.running = nil
}

// latest is zero for a region that has not been weighed.
func (w *weighings) latest(r centred) api.Drop {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.byShape[r.entry.Current()].drop
}
