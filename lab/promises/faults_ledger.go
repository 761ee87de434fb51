package main

import (
	"context"
	"fmt"
	"slices"
	"time"
)

const (
	// periodLength is ten times the slowest failover of docs/ledger.md.
	periodLength = 5 * time.Second
	// normalWithin is the time that the service has to be normal at every coordinator, once clocks are right or nodes have started.
	normalWithin = 10 * time.Second
	// copyAge is twice the age that docs/ledger.md allows a coordinator's mark.
	copyAge = 2 * time.Second
)

// A ledger is the replicas among the nodes. One goroutine harms them all.
type ledger struct {
	*nodes
	*recorder
	site  *site
	names []string
}

// harmDone puts the nodes' faults in the trace.
func (l *ledger) harmDone() error {
	l.note(func(t *trace) { t.Faults = l.faults })
	return l.err
}

// A step is one fault. The followers come in halves: with the leader, either is a majority.
type step func(leader string, a, b []string)

// repeat lets the ledger recover between steps, so that their losses never add up.
func (l *ledger) repeat(ctx context.Context, script []step) {
	for turn := 0; sleep(ctx, 3*time.Second); turn++ {
		leader, ok := l.recovered(ctx)
		if !ok {
			return
		}
		followers := without(l.names, leader)
		half := len(followers) / 2
		script[turn%len(script)](leader, followers[:half:half], followers[half:])
		sleep(ctx, time.Second)
		l.revive(l.names...)
	}
}

// minorityLosses never takes the disks of more than a minority.
func (l *ledger) minorityLosses(ctx context.Context) []step {
	// loneCopy leaves the last second's verdicts on the dead leader alone, while the others could form a majority.
	loneCopy := func(current, behind []string, forget func()) {
		l.pause(behind...)
		sleep(ctx, time.Second)
		l.kill(l.names...)
		forget()
		l.revive(slices.Concat(current, behind)...)
		sleep(ctx, time.Second)
	}
	return []step{
		func(leader string, _, _ []string) { l.kill(leader) },
		func(leader string, _, _ []string) { l.pause(leader) },
		func(_ string, a, b []string) { loneCopy(a, b, func() { l.wipe(a...) }) },
		func(_ string, a, b []string) { l.pause(append(a, b[0])...); sleep(ctx, time.Second) },
		func(leader string, _, _ []string) { l.ageCopies(ctx, leader); l.kill(leader); l.swap(leader) },
		func(string, []string, []string) { l.kill(l.names...) },
		func(leader string, _, _ []string) { l.kill(leader); l.wipe(leader) },
		func(_ string, a, b []string) { l.ageCopies(ctx, a...); loneCopy(a, b, func() { l.swap(a...) }) },
	}
}

// restartsBesideTheDead restarts one of five while the leader is dead, and then kills another, so that no majority
// can do without the one that restarted.
func (l *ledger) restartsBesideTheDead(ctx context.Context) []step {
	restart := func(leader string, a []string, forget func(...string)) {
		l.kill(leader, a[0])
		forget(a[0])
		l.revive(a[0])
		if _, ok := l.recovered(ctx, leader); ok {
			l.kill(a[1])
			l.hold(ctx, period{Kind: twoDead}, periodLength)
		}
	}
	return append([]step{
		func(leader string, a, _ []string) { restart(leader, a, func(...string) {}) },
		func(leader string, a, _ []string) { restart(leader, a, l.wipe) },
		func(leader string, a, _ []string) { l.ageCopies(ctx, a[0]); restart(leader, a, l.swap) },
	}, l.minorityLosses(ctx)...)
}

// rollbacks puts back old copies of every disk and then the newer ones, and next of all but the leader's.
func (l *ledger) rollbacks(ctx context.Context) []step {
	restartOnOthers := func(s period, names ...string) {
		l.kill(l.names...)
		l.swap(names...)
		l.revive(l.names...)
		if s.Stops { // The replicas' own notes keep them from electing a leader.
			l.hold(ctx, s, periodLength)
		} else if _, ok := l.recovered(ctx); ok {
			l.hold(ctx, s, periodLength)
		}
	}
	return []step{
		func(string, []string, []string) {
			if copied := l.ageCopies(ctx, l.names...); ctx.Err() == nil {
				restartOnOthers(period{Kind: rolledBack, Stops: true, Copied: copied}, l.names...)
				restartOnOthers(period{Kind: broughtBack}, l.names...)
			}
		},
		func(_ string, a, b []string) {
			l.ageCopies(ctx, append(a, b...)...)
			restartOnOthers(period{Kind: oneNewDisk}, append(a, b...)...)
		},
	}
}

// hold leaves the replicas as they are, and notes the period unless the run's end cuts it short.
func (l *ledger) hold(ctx context.Context, p period, length time.Duration) {
	if p.From = now(); sleep(ctx, length) {
		p.To = now()
		l.note(func(t *trace) { t.Periods = append(t.Periods, p) })
	}
}

// ageCopies takes a snapshot, and lets it grow old.
func (l *ledger) ageCopies(ctx context.Context, names ...string) (copied instant) {
	copied = l.snapshot(names...)
	sleep(ctx, copyAge)
	return copied
}

// recovered waits for a leader, and for all but the dead to catch up. The run fails if they do not.
func (l *ledger) recovered(ctx context.Context, dead ...string) (leader string, ok bool) {
	err := until(ctx, func() error {
		status, err := l.site.ledgerStatus(ctx)
		if err != nil {
			return err
		}
		for _, m := range status.Members {
			if status.Leader == "" || (!m.Up || m.Recovering || m.Learner) && !slices.Contains(dead, m.Name) {
				return fmt.Errorf("the ledger has not recovered: %+v", status)
			}
		}
		leader = status.Leader
		return nil
	})
	if ctx.Err() != nil {
		return "", false
	}
	l.fail(err)
	return leader, err == nil
}
