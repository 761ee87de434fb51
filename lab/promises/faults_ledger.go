package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"
)

const (
	// spellLength is ten times the slowest failover of docs/ledger.md.
	spellLength = 5 * time.Second
	// copyAge is twice the age that docs/ledger.md allows a coordinator's mark.
	copyAge = 2 * time.Second
)

// A ledger is the replicas among the nodes. One goroutine harms them all.
type ledger struct {
	*nodes
	names  []string
	spells []spell
}

// A step is one fault. The followers come in halves: with the leader, either is a majority.
type step func(leader string, a, b []string)

// follow lets the ledger recover between steps, so that their losses never add up.
func (l *ledger) follow(ctx context.Context, script []step) {
	for turn := 0; sleep(ctx, 3*time.Second); turn++ {
		leader, ok := l.recovered(ctx)
		if !ok {
			return
		}
		followers := slices.DeleteFunc(slices.Clone(l.names), func(name string) bool { return name == leader })
		half := len(followers) / 2
		script[turn%len(script)](leader, followers[:half:half], followers[half:])
		sleep(ctx, time.Second)
		l.mend(l.names...)
	}
}

// minorityLosses never takes the disks of more than a minority.
func (l *ledger) minorityLosses(ctx context.Context) []step {
	// loneCopy leaves the last second's verdicts on the dead leader alone, while the others could form a majority.
	loneCopy := func(witnesses, behind []string, forget func()) {
		l.pause(behind...)
		sleep(ctx, time.Second)
		l.kill(l.names...)
		forget()
		l.mend(slices.Concat(witnesses, behind)...)
		sleep(ctx, time.Second)
	}
	return []step{
		func(leader string, _, _ []string) { l.kill(leader) },
		func(leader string, _, _ []string) { l.pause(leader) },
		func(_ string, a, b []string) { loneCopy(a, b, func() { l.wipe(a...) }) },
		func(_ string, a, b []string) { l.pause(append(a, b[0])...); sleep(ctx, time.Second) },
		func(leader string, _, _ []string) { l.backUp(ctx, leader); l.kill(leader); l.swap(leader) },
		func(string, []string, []string) { l.kill(l.names...) },
		func(leader string, _, _ []string) { l.kill(leader); l.wipe(leader) },
		func(_ string, a, b []string) { l.backUp(ctx, a...); loneCopy(a, b, func() { l.swap(a...) }) },
	}
}

// restartsBesideTheDead restarts one of five while the leader is dead, and then kills another, so that no majority
// can do without the one that restarted.
func (l *ledger) restartsBesideTheDead(ctx context.Context) []step {
	restart := func(leader string, a []string, forget func(...string)) {
		l.kill(leader, a[0])
		forget(a[0])
		l.mend(a[0])
		if _, ok := l.recovered(ctx, leader); ok {
			l.kill(a[1])
			l.hold(ctx, spell{Kind: twoDead})
		}
	}
	return append([]step{
		func(leader string, a, _ []string) { restart(leader, a, func(...string) {}) },
		func(leader string, a, _ []string) { restart(leader, a, l.wipe) },
		func(leader string, a, _ []string) { l.backUp(ctx, a[0]); restart(leader, a, l.swap) },
	}, l.minorityLosses(ctx)...)
}

// rollbacks puts back old copies of every disk and then the newer ones, and next of all but the leader's.
func (l *ledger) rollbacks(ctx context.Context) []step {
	restartOnOthers := func(s spell, names ...string) {
		l.kill(l.names...)
		l.swap(names...)
		l.mend(l.names...)
		if _, ok := l.recovered(ctx); ok {
			l.hold(ctx, s)
		}
	}
	return []step{
		func(string, []string, []string) {
			if copied := l.backUp(ctx, l.names...); ctx.Err() == nil {
				restartOnOthers(spell{Kind: rolledBack, Copied: copied}, l.names...)
				restartOnOthers(spell{Kind: broughtBack}, l.names...)
			}
		},
		func(_ string, a, b []string) {
			l.backUp(ctx, append(a, b...)...)
			restartOnOthers(spell{Kind: oneNewDisk}, append(a, b...)...)
		},
	}
}

// hold leaves the replicas as they are, and notes the spell unless the run's end cuts it short.
func (l *ledger) hold(ctx context.Context, s spell) {
	if s.From = now(); sleep(ctx, spellLength) {
		s.To = now()
		l.spells = append(l.spells, s)
	}
}

func (l *ledger) wipe(names ...string) {
	for _, name := range names {
		l.fail(os.RemoveAll(l.data(name)))
	}
}

func (l *ledger) spare(name string) string { return l.data(name) + ".spare" }

// backUp copies the replicas' disks to their spares, all as of one moment, and lets the copies grow old.
func (l *ledger) backUp(ctx context.Context, names ...string) (copied instant) {
	l.pause(names...)
	for _, name := range names {
		l.fail(os.RemoveAll(l.spare(name)))
		l.fail(os.CopyFS(l.spare(name), os.DirFS(l.data(name))))
	}
	copied = now()
	l.mend(names...)
	sleep(ctx, copyAge)
	return copied
}

// swap exchanges dead replicas' disks with their spares.
func (l *ledger) swap(names ...string) {
	for _, name := range names {
		aside := l.data(name) + ".aside"
		l.fail(os.Rename(l.data(name), aside))
		l.fail(os.Rename(l.spare(name), l.data(name)))
		l.fail(os.Rename(aside, l.spare(name)))
	}
}

// recovered waits for a leader, and for all but the dead to catch up. The run fails if they do not.
func (l *ledger) recovered(ctx context.Context, dead ...string) (leader string, ok bool) {
	err := until(ctx, func() error {
		status, err := l.site.ledgerStatus(ctx)
		if err != nil {
			return err
		}
		for _, m := range status.Members {
			if status.Leader == "" || (!m.Up || m.Recovering) && !slices.Contains(dead, m.Name) {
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
