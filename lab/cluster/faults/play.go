// Package faults plays a scenario's faults on a cluster, chooses their victims, and draws random ones.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/lab/check/history"
	"regioncheck/lab/run/scenario"
)

// chooseAhead is how long before a fault its victims are chosen, so that it can begin on time on every host.
const chooseAhead = 200 * time.Millisecond

// Stage is where faults happen. cluster.Cluster is one.
type Stage interface {
	// Injure returns once the fault is in force, and says whether the node runs on this machine.
	Injure(action scenario.Action, node string) (here bool)
	Heal(action scenario.Action, node string) error
	// SlowLink begins that fault, which lasts until heal is called.
	SlowLink(node string, lag scenario.Lag) (here bool, heal func())
}

// Victims returns the nodes that the scenario's nth fault hits.
type Victims func(ctx context.Context, n int) ([]string, error)

// Play does the faults, timed from start, and returns when the last has healed. It lists what it did to nodes on this
// machine. A fault was in force for at least the time that is listed. Faults that ended before the call are left
// out, for a host that has itself been restarted.
func Play(ctx context.Context, s *scenario.Scenario, start time.Time, stage Stage, victims Victims) ([]history.Fault, error) {
	p := &player{start: start, stage: stage}
	var all sync.WaitGroup
	for n, f := range s.Faults {
		due, end := start.Add(scenario.Duration(f.At)), start.Add(scenario.Duration(s.End(f)))
		if time.Now().After(end) {
			continue
		}
		all.Go(func() {
			if sleep.Until(ctx, due.Add(-chooseAhead)) != nil {
				return
			}
			nodes, err := victims(ctx, n)
			if err != nil {
				p.note(nil, fmt.Errorf("%s of %s at %g s: %w", f.Do, f.Who, f.At, err))
			}
			for _, node := range nodes {
				all.Go(func() { p.hit(ctx, f, node, due, end) })
			}
		})
	}
	all.Wait()
	slices.SortFunc(p.done, func(a, b history.Fault) int { return cmp.Compare(a.FromMs, b.FromMs) })
	return p.done, p.err
}

type player struct {
	start time.Time
	stage Stage

	mu   sync.Mutex
	done []history.Fault
	err  error
}

func (p *player) hit(ctx context.Context, f scenario.Fault, node string, due, end time.Time) {
	if sleep.Until(ctx, due) != nil {
		return
	}
	here, heal := p.begin(f, node)
	from := time.Now()
	if f.For > 0 {
		end = from.Add(scenario.Duration(f.For)) // One that began late still lasts its time.
	}
	_ = sleep.Until(ctx, end)
	done := &history.Fault{FromMs: history.Ms(from.Sub(p.start)), ToMs: history.Ms(time.Since(p.start)), Do: string(f.Do), Node: node}
	if !here {
		done = nil
	}
	p.note(done, heal())
}

func (p *player) begin(f scenario.Fault, node string) (here bool, heal func() error) {
	if f.Do == scenario.SlowLink {
		here, end := p.stage.SlowLink(node, f.Lag)
		return here, func() error { end(); return nil }
	}
	return p.stage.Injure(f.OnEach(), node), func() error { return p.stage.Heal(f.OnEach(), node) }
}

func (p *player) note(done *history.Fault, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if done != nil {
		p.done = append(p.done, *done)
	}
	p.err = errors.Join(p.err, err)
}
