package main

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"time"
)

// startAfterRollback puts every replica's whole machine back, and restarts one coordinator; all of them; all nodes but one coordinator;
// and at last every node. Each starts twice, so that it cannot have erased what the first start learnt from.
func (d *drill) startAfterRollback() {
	rollBack := func(restarted ...string) instant {
		d.settled()
		copied := d.snapshot(d.names...)
		d.wait(2 * copyAge)
		down := slices.Concat(d.names, restarted)
		d.kill(down...)
		d.swap(d.names...)
		d.swapNotes(d.names...)
		return copied
	}
	for _, restarted := range [][]string{coordinatorNames[:1], coordinatorNames, slices.Concat(coordinatorNames[:2], verifierNames)} {
		copied := rollBack(restarted...)
		d.revive(slices.Concat(d.names, restarted)...)
		d.must(until(d.ctx, func() error {
			if printed, _ := d.site.command(d.ctx, nil, "replica", "status", "--credentials", d.site.credentials(d.site.operator)); !bytes.Contains(printed, []byte("rolled back")) {
				return fmt.Errorf("the replicas do not name the rollback: %s", printed)
			}
			return nil
		}))
		when := fmt.Sprintf("%s, and %d nodes new", rolledBack, len(restarted))
		d.hold(d.ctx, period{Kind: when, Stops: true, Copied: copied}, periodLength)
		d.restart(restarted...)
		d.stops(when)
		d.expect(false, when, "status")
		d.kill(d.names...)
		d.swap(d.names...)
		d.swapNotes(d.names...)
		d.revive(d.names...)
		d.settled()
		d.hold(d.ctx, period{Kind: broughtBack, Each: true}, normalWithin)
	}

	// Nobody can know of this loss. The service must go on, and still give no second verdict, nor any number twice.
	others := slices.Concat(coordinatorNames, verifierNames)
	d.copyNotes(others...)
	d.accept(loss{From: rollBack(others...), Unnoticed: true})
	d.swapNotes(others...)
	d.revive(slices.Concat(d.names, others)...)
	d.healthy()
	d.serves("after a rollback that no node outlived")
}

// startAfterVerifiersFail starts coordinators after a verifier was found slow, and after others were cut off.
func (d *drill) startAfterVerifiersFail() {
	fix := d.slowClock("v2")
	d.must(until(d.ctx, func() error {
		for _, name := range coordinatorNames {
			if log, _ := os.ReadFile(d.site.path(name + ".log")); !slices.ContainsFunc(slices.Collect(bytes.Lines(log)), setsAsideV2) {
				return fmt.Errorf("%s has not found that the clock of v2 is slow", name)
			}
		}
		return nil
	}))
	found := now()
	d.wait(copyAge)
	for _, restarted := range [][]string{coordinatorNames[:1], coordinatorNames, coordinatorNames} {
		d.restart(restarted...)
		d.hold(d.ctx, period{Kind: "beside a slow clock, with coordinators new", Each: true}, normalWithin)
	}
	d.noteFault(fault{"v2", foundSlow, found, now()})
	fix()

	for i, restarted := range [][]string{coordinatorNames[:1], coordinatorNames, coordinatorNames} {
		verifier, from := []string{"v1", "v3", "v4"}[i], now()
		d.cut([]string{verifier}, coordinatorNames)
		d.wait(3 * time.Second)
		if i == 2 { // this one is still cut off at the start
			d.restart(restarted...)
			d.wait(3 * time.Second)
		}
		d.noteFault(fault{verifier, cutOff, from, now()})
		d.heal()
		if i < 2 {
			for range 2 {
				d.wait(2 * copyAge)
				d.restart(restarted...)
			}
		}
		d.hold(d.ctx, period{Kind: "after a verifier was cut off, with coordinators new", Each: true}, normalWithin)
	}
}

func setsAsideV2(line []byte) bool {
	return bytes.Contains(line, []byte("its clock runs slow")) && bytes.Contains(line, []byte(`"v2"`))
}
