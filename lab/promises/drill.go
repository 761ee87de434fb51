package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
)

// A drill plays an operator, who follows the runbooks while clients work. It ends at the first step that cannot be done.
type drill struct {
	*ledger
	ctx     context.Context
	backups int
	// leaderless says that the last backup was of a survivor, and so may have unconfirmed verdicts.
	leaderless bool
	setAside   []string // the challenges that recoveries have set aside
	takeOver   func()   // ends the time in which the ledger may only read its archive

	// givenUp names the coordinators that the drill keeps from the replicas, so that a force must go without their marks.
	givenUp []string
}

// longestDrill fails a drill that waits for a cluster which never answers.
const longestDrill = 5 * time.Minute

func (l *ledger) perform(ctx context.Context, steps func(*drill)) error {
	ctx, stop := context.WithTimeout(ctx, longestDrill)
	defer stop()
	var one sync.WaitGroup
	one.Go(func() {
		d := &drill{ledger: l, ctx: ctx}
		d.wait(4 * time.Second)
		steps(d)
		d.wait(2 * time.Second)
	})
	one.Wait()
	l.heal()
	l.revive(slices.Concat(l.names, coordinatorNames, verifierNames)...)
	return l.harmDone()
}

// must ends the drill if anything has gone wrong.
func (d *drill) must(err error) {
	if d.fail(errors.Join(err, d.ctx.Err())); d.err != nil {
		runtime.Goexit()
	}
}

func (d *drill) wait(length time.Duration) {
	sleep(d.ctx, length)
	d.must(nil)
}

// run gives a command once, which must succeed.
func (d *drill) run(args ...string) []byte {
	printed, err := d.site.command(d.ctx, nil, args...)
	d.must(err)
	return printed
}

// retry repeats a command until it succeeds, as the runbooks do just after a start.
func (d *drill) retry(args ...string) (printed []byte) {
	d.must(until(d.ctx, func() (err error) {
		printed, err = d.site.command(d.ctx, nil, args...)
		return err
	}))
	return printed
}

// expect notes how a command ended, for the rules to judge.
func (d *drill) expect(succeeds bool, when string, args ...string) {
	_, err := d.site.command(d.ctx, nil, args...)
	if exit := new(*exec.ExitError); err != nil && !errors.As(err, exit) {
		d.must(err)
	}
	c := command{What: strings.Join(args[:min(2, len(args))], " ") + ", " + when, MustSucceed: succeeds}
	if err != nil {
		c.Failure = err.Error()
	}
	d.note(func(t *trace) { t.Commands = append(t.Commands, c) })
}

func (d *drill) expectTrouble(when string) {
	d.expect(false, when, "replica", "status", "--credentials", d.site.credentials(d.site.operator))
}

// stops leaves things as they are for a period in which the ledger must give no answer.
func (d *drill) stops(when string) {
	d.hold(d.ctx, period{Kind: when, Stops: true}, periodLength)
	d.must(nil)
}

// serves leaves things as they are for a period in which a new verdict must come.
func (d *drill) serves(when string) {
	d.hold(d.ctx, period{Kind: when}, periodLength)
	d.must(nil)
}

// excuse begins a period in which a rule does not apply, and gives the function that ends it.
func (d *drill) excuse(kind string) (end func()) {
	var i int
	d.note(func(t *trace) {
		i, t.Excuses = len(t.Excuses), append(t.Excuses, period{Kind: kind, From: now(), To: never})
	})
	return func() { d.note(func(t *trace) { t.Excuses[i].To = now() }) }
}

// accept notes a new history, while the old ledger is stopped and before the new one starts.
func (d *drill) accept(l loss) {
	l.To = now()
	if l.From == 0 {
		l.From = l.To
	}
	d.note(func(t *trace) { t.Losses = append(t.Losses, l) })
}

// settled waits for all but the dead to catch up, and names the leader and the others.
func (d *drill) settled(dead ...string) (leader string, followers []string) {
	leader, _ = d.recovered(d.ctx, dead...)
	d.must(nil)
	return leader, without(d.names, append(dead, leader)...)
}

func (d *drill) healthy() { d.must(d.site.awaitHealth(d.ctx)) }

func (d *drill) restart(names ...string) {
	d.kill(names...)
	d.revive(names...)
}

// awaitCatchUp waits until a replica has every verdict returned before the instant that it gives.
func (d *drill) awaitCatchUp(name string) instant {
	since, wanted := now(), uint64(0)
	d.must(until(d.ctx, func() error {
		status, err := d.site.ledgerStatus(d.ctx)
		if wanted == 0 {
			wanted = status.applied(status.Leader)
		}
		if wanted == 0 || status.applied(name) < wanted {
			return errors.Join(fmt.Errorf("%s has not caught up: %+v", name, status), err)
		}
		return nil
	}))
	return since
}

// killCaughtUp kills a replica that has every verdict returned before the instant that it gives.
func (d *drill) killCaughtUp(name string) instant {
	defer d.kill(name)
	return d.awaitCatchUp(name)
}

// raiseTerm has the leader deposed twice, by pausing it.
func (d *drill) raiseTerm(dead ...string) {
	for range 2 {
		leader, _ := d.settled(dead...)
		d.pause(leader)
		d.wait(2500 * time.Millisecond)
		d.revive(leader)
		d.wait(1500 * time.Millisecond)
	}
}

// join starts a replica on a new machine, with the token that the command prints.
func (d *drill) join(name string, command ...string) {
	d.kill(name)
	d.wipe(name)
	token := d.site.path("token")
	d.must(errors.Join(os.WriteFile(token, d.retry(command...), 0o600), os.RemoveAll(d.site.credentials(name))))
	d.run("join", d.site.credentials(name), "--token-file", token)
	d.revive(name)
}

// grow makes three replicas of one.
func (d *drill) grow() {
	d.names = replicaNames[:3]
	for _, name := range d.names[1:] {
		d.join(name, "replica", "add", name, "--address", fmt.Sprint(loopback(0), ":", replicaPort+number(name)))
	}
	d.healthy()
	d.settled()
	d.note(func(t *trace) { t.Replicas = len(d.names) })
}

func without(names []string, these ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(these, name) })
}
