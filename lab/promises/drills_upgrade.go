package main

import (
	"context"
	"slices"
	"time"
)

// upgradeUnderLoad lets the previous release pack, archive, erase and back up. Then it upgrades the verifiers, stops every
// coordinator and replica, starts them with this release, and has that use what the previous one stored.
func (d *drill) upgradeUnderLoad() {
	d.must(d.withServersAndErasures(func(ctx context.Context) error {
		leavers := d.newLeavers(ctx)
		d.eraseAll(leavers[1:3]) // which packs the log
		d.awaitBucket(true, leavers[3:]...)
		d.wait(purgeBegins)
		backup, began := d.backUp()

		d.upgradeNodes("--window", "256KiB") // The previous release cannot bear the reads that so small a window causes.
		d.readBackup(backup, began)
		d.eraseAll(leavers[3:])

		leader, _ := d.settled()
		d.kill(leader)
		d.wipe(leader)
		d.revive(leader)
		d.settled()
		began = d.addToBackup(backup)
		d.wait(time.Second)
		d.restoreInPlaceOfAll(backup, began, leader, func() {})
		d.normal("after a restore of a backup that the previous release began")
		return nil
	})(d.ctx))
}

// upgradeAndGoBack follows both halves of docs/operations-upgrade.md. Subjects are erased in between, and must stay erased.
func (d *drill) upgradeAndGoBack() {
	d.must(d.withServersAndErasures(func(ctx context.Context) error {
		leavers := d.newLeavers(ctx)
		backup, began := d.backUp()
		d.upgradeNodes()
		d.addToBackup(backup)
		d.eraseAll(leavers[1:])
		d.wait(2 * time.Second)

		d.addToBackup(backup)
		d.kill(slices.Concat(coordinatorNames, d.names, verifierNames)...)
		lists := d.joinLists()
		d.run("backup", "lists", lists)
		d.site.upgrade(d.load.previous)
		d.wipe(d.names...)
		d.accept(loss{From: began})
		defer d.excuse(oneVoter)()
		d.run("restore", backup+"/version-4", "--credentials", d.site.credentials("l1"), "--data", d.data("l1"), "--erasures", lists)
		d.takeOver = func() {}
		d.revive(slices.Concat([]string{"l1"}, coordinatorNames, verifierNames)...)
		d.rejoin()
		for _, l := range leavers {
			d.lookAt(ctx, l)
		}
		d.normal("after going back to the previous release")
		return nil
	})(d.ctx))
}

// upgradeNodes upgrades the verifiers, stops every coordinator and replica, and starts them with this release. The replicas get these flags.
func (d *drill) upgradeNodes(flags ...string) {
	d.site.upgrade(d.load.program)
	d.restart(verifierNames...)
	d.normal("with the previous release's coordinators")
	for _, name := range slices.Concat(coordinatorNames, d.names) {
		d.stop(name)
	}
	for _, name := range d.names {
		d.byName[name].flags = d.site.archived(flags...)
	}
	d.revive(slices.Concat(d.names, coordinatorNames)...)
	d.healthy()
	d.normal("after the upgrade")
}
