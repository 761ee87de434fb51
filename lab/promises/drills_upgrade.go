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
		d.note(func(t *trace) { t.Upgraded = never })
		leavers := d.newLeavers(ctx)
		d.eraseAll(leavers[1:3]) // which packs the log
		d.awaitBucket(true, leavers[3:]...)
		d.wait(purgeBegins)
		backup, began := d.backUp()

		d.site.upgrade(d.load.program)
		d.restart(verifierNames...)
		d.normal("with the previous release's coordinators")
		for _, name := range slices.Concat(coordinatorNames, d.names) {
			d.stop(name)
		}
		for _, name := range d.names { // The previous release cannot bear the reads that so small a window causes.
			d.byName[name].flags = d.site.archived("--window", "256KiB")
		}
		d.note(func(t *trace) { t.Upgraded = now() })
		d.revive(slices.Concat(d.names, coordinatorNames)...)
		d.healthy()
		d.normal("after the upgrade")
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
