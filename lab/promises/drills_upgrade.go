package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"sync"
)

// A cluster can be upgraded only from the previous release, and its cluster version.
const (
	previousRelease = "0.8.0"
	previousVersion = 4
	newestVersion   = 5
)

// installPrevious makes the site one of the previous release.
func (s *site) installPrevious(ctx context.Context, previous string) error {
	s.latest = s.installed()
	s.upgrade(previous)
	printed, err := exec.CommandContext(ctx, previous, "--version").Output()
	if err != nil {
		return err
	}
	if !bytes.Contains(printed, []byte(previousRelease)) {
		return fmt.Errorf("an upgrade begins at %s, and not at %s", previousRelease, bytes.TrimSpace(printed))
	}
	return nil
}

// An upgrade is a drill that follows docs/operations-upgrade.md, while a customer keeps the previous release's programs.
type upgrade struct {
	*drill
	customer *customer
}

// rollBothWaysAndFinish rolls a cluster of the previous release forward, back and forward again, and finishes the upgrade.
// Then it restores a backup from before that.
func (d *drill) rollBothWaysAndFinish() {
	d.must(d.withServersAndErasures(func(ctx context.Context) error {
		var programs sync.WaitGroup
		defer programs.Wait()
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		u := &upgrade{drill: d, customer: d.newCustomer()}
		programs.Go(func() { u.customer.runAgent(ctx) })
		programs.Go(func() { u.customer.runChecks(ctx) })
		leavers := d.newLeavers(ctx)
		backup, _ := d.backUp()
		d.seamlessly("before the upgrade", u.work)

		// The orders differ, so that each role of each release meets each role of the other.
		u.roll("while rolling forward", d.load.program, u.rollReplicas, u.rollCoordinators, u.rollVerifiers)
		d.eraseAll(leavers[1:3])
		u.roll("while rolling back", d.load.previous, u.rollReplicas, u.rollCoordinators, u.rollVerifiers)
		u.verifyWithThePreviousRelease()
		u.roll("while rolling forward again", d.load.program, u.rollVerifiers, u.rollCoordinators, u.rollReplicas)

		u.expectVersion(previousVersion)
		began := d.addToBackup(backup)
		d.seamlessly("while finishing the upgrade", func() {
			d.run("upgrade", "finish")
			u.expectVersion(newestVersion)
			u.work()
			d.eraseAll(leavers[3:])
			u.replaceDisk(d.names[0])
			u.customer.awaitAgent()
		})
		d.readBackup(backup, began)
		stop()
		programs.Wait()

		for _, name := range d.names { // The last erasures must soon leave the window.
			d.byName[name].flags = d.site.archived("--window", "256KiB")
		}
		d.restoreInPlaceOfAll(backup, began, d.names[1], func() {})
		u.expectVersion(newestVersion)
		d.normal("after a restore of a backup from before the upgrade was finished")
		u.customer.loseEnrolments()
		u.customer.expectOneView()
		return nil
	})(d.ctx))
}

// seamlessly plays steps during which every check must get its verdict.
func (d *drill) seamlessly(when string, steps func()) {
	p := period{Kind: when, From: now(), Seamless: true}
	steps()
	p.To = now()
	d.note(func(t *trace) { t.Periods = append(t.Periods, p) })
}

// roll installs a program, and restarts the nodes. Work is done while a role has both releases.
func (u *upgrade) roll(when, program string, roles ...func()) {
	u.site.upgrade(program)
	u.seamlessly(when, func() {
		for _, roll := range roles {
			roll()
		}
		u.customer.awaitAgent()
	})
}

// rollReplicas lets each release lead the other, and copy the ledger from it.
func (u *upgrade) rollReplicas() {
	u.replaceDisk(u.names[0])
	u.workUnder(u.names[0])
	u.restartGracefully(u.names[1])
	u.workUnder(u.names[2])
	u.restartGracefully(u.names[2])
}

func (u *upgrade) rollCoordinators() {
	u.restartGracefully(coordinatorNames[0])
	u.work()
	for _, name := range coordinatorNames[1:] {
		u.restartGracefully(name)
	}
}

// rollVerifiers restarts a few at a time, which leave the region surrounded. It drains none, so a check may lose a report.
func (u *upgrade) rollVerifiers() {
	for _, together := range [][]string{{"v1", "v5", "v6", "v10"}, {"v2", "v7", "v8"}, {"v3", "v9"}, {"v4", "v11"}} {
		u.restartGracefully(together...)
	}
}

func (u *upgrade) restartGracefully(together ...string) {
	var all sync.WaitGroup
	for _, name := range together {
		all.Go(func() {
			u.stop(name)
			u.revive(name)
		})
	}
	all.Wait()
	u.healthy()
}

// replaceDisk has a replica copy the ledger from the others.
func (u *upgrade) replaceDisk(name string) {
	u.stop(name)
	u.wipe(name)
	u.revive(name)
	u.healthy()
}

// workUnder makes changes while that replica leads.
func (u *upgrade) workUnder(leader string) {
	credentials := u.site.credentials(u.site.operator)
	u.run("replica", "lead", leader, "--credentials", credentials)
	u.customer.change(u.site.described().URLs[0])
	u.run("replica", "lead", "--auto", "--credentials", credentials)
}

// work makes each kind of change through each coordinator.
func (u *upgrade) work() {
	for _, url := range u.site.described().URLs {
		u.customer.change(url)
	}
	u.customer.expectOneView()
}

func (u *upgrade) expectVersion(want int) {
	var status struct{ Upgrade struct{ Active int } }
	u.must(json.Unmarshal(u.retry("status", "--json"), &status))
	u.observe(fmt.Sprint("the cluster version is ", want), status.Upgrade.Active == want, status.Upgrade)
}

// verifyWithThePreviousRelease shows that nothing which it cannot read has been saved.
func (u *upgrade) verifyWithThePreviousRelease() {
	for _, tenant := range tenants {
		file := u.site.path(tenant + "-after-going-back.jsonl")
		u.retry("audit", "export", file, "--tenant", tenant)
		_, err := u.site.commandWith(u.ctx, u.load.previous, nil, "verify", file, "--key", u.site.described().AuditKey, "--lab")
		u.observe("the previous release verifies what this one saved before the upgrade was finished", err == nil, err)
	}
}
