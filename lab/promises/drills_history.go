package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

const twoWait = "while two replicas wait for the third"

// oneOfThreeAlone starts one replica of three by itself, on a log that ends at a time when it was the only voter.
// Every other node restarts too, so that nobody's memory can save the ledger.
func (d *drill) oneOfThreeAlone() {
	early := d.frames("l1")[0].index
	d.snapshot("l1")
	d.grow()
	for _, fault := range []struct {
		kind string
		make func()
	}{
		{"an old disk", func() { d.swap("l1") }},
		{"a flipped bit", func() { d.must(d.frame("l1", early).flip(inData)) }},
		{"an interrupted copy", func() { d.must(d.frame("l1", early).cutShort()) }},
	} {
		d.wait(2 * time.Second)
		d.kill(slices.Concat(d.names, coordinatorNames, verifierNames)...)
		fault.make()
		d.revive(slices.Concat([]string{"l1"}, coordinatorNames, verifierNames)...)
		d.stops("with one of three alone, after " + fault.kind)
		d.expectTrouble("with one of three alone, after " + fault.kind)
		d.revive(d.names...)
		d.healthy()
		d.settled()
		d.serves("once the other two were back")
	}
}

func (d *drill) frames(name string) []frame {
	frames, err := d.saves(name)
	d.must(err)
	return frames
}

// frame finds the replica's first verdicts from that index on.
func (d *drill) frame(name string, index uint64) frame {
	frames := d.frames(name)
	i := slices.IndexFunc(frames, func(f frame) bool { return f.index >= index })
	if i < 0 {
		d.must(fmt.Errorf("the log of %s has no verdict from entry %d on", name, index))
	}
	return frames[i]
}

// forcedLoss has the leader die and the other two go on. Then they die, one loses its disk, and it and the first are
// forced. It names the third, which is left dead with what was lost.
func (d *drill) forcedLoss(meanwhile func(dead string)) (third string) {
	first, others := d.settled()
	since := d.killCaughtUp(first)
	d.settled(first)
	d.wait(2 * time.Second)
	meanwhile(first)
	d.kill(others...)
	d.wipe(others[0])
	d.force(twoWait, since, first, others[0])
	d.settled(others[1])
	return others[1]
}

// shutOut starts a replica that has applied what a force lost, gives it the chance to lead, and then empties it.
func (d *drill) shutOut(name string) {
	leader, _ := d.settled(name)
	d.revive(name)
	d.wait(time.Second)
	d.serves("beside a replica from before a force")
	d.expectTrouble("beside a replica from before a force")
	d.pause(leader)
	d.wait(time.Second)
	d.stops("with a majority only if a replica from before a force counts")
	d.revive(leader)
	d.serves("once the paused replica had woken")
	d.kill(name)
	d.wipe(name)
	d.revive(name)
	d.settled()
}

// returnAfterForce brings the third replica back after a force: one that lost nothing, and then in the same term and a higher one.
func (d *drill) returnAfterForce() {
	_, followers := d.settled()
	d.kill(followers...)
	d.revive(followers[0])
	d.stops("after most replicas stopped at once, while one is still dead")
	d.revive(followers[1])
	d.settled()
	d.serves("once every voter had answered")

	_, followers = d.settled()
	d.pause("c3")
	d.kill(followers...)
	d.revive(followers[0]) // while the leader is still in office
	d.stops("while the leader has only a restarted follower, and a coordinator is silent")
	d.givenUp = []string{"c3"}
	d.force(twoWait, 0, followers[0])
	d.givenUp = nil
	d.revive(followers[1], "c3")
	d.settled()
	d.serves("after a force that lost nothing")

	for _, meanwhile := range []func(string){func(string) {}, func(dead string) { d.raiseTerm(dead) }} {
		third := d.forcedLoss(meanwhile)
		d.serves("after a force")
		d.shutOut(third)
	}
}

// catalogAfterForce has a coordinator see changes that a force then loses, and miss those that come in their place.
func (d *drill) catalogAfterForce() {
	key := strings.TrimSpace(string(d.run("api-keys", "create", "--tenant", tenants[0], "--scope", "check")))
	d.must(d.site.upload(d.ctx, movable, east))
	ctx, stop := context.WithCancel(d.ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	clients.Go(func() { d.useCatalog(ctx, key) })
	addTenants := func(prefix string) {
		for i := range 8 {
			d.run("tenants", "add", fmt.Sprint(prefix, i))
		}
	}
	third := d.forcedLoss(func(string) {
		d.wait(4 * time.Second)
		addTenants("lost-")
		d.wait(2 * time.Second)
		d.cut([]string{"c3"}, d.names)
		d.givenUp = []string{"c3"}
	})
	apply := func(kind, what string, do func()) {
		do()
		d.note(func(t *trace) { t.Changes = append(t.Changes, change{kind, what, now()}) })
	}
	apply(revokedKey, "", func() { d.retry("api-keys", "revoke", keyID(key)) })
	apply(revokedVerifier, "v2", func() { d.run("verifiers", "revoke", "v2") })
	apply(redrawnBorder, "", func() { d.must(d.site.upload(d.ctx, movable, redrawnEast)) })
	addTenants("kept-") // so that the catalog has had more changes since the force than it lost
	d.wait(changeWithin)
	d.heal()
	d.hold(d.ctx, period{Kind: "once a coordinator that missed a force was back", Each: true}, normalWithin)
	d.wipe(third)
	d.revive(third)
	d.settled()
}

// deleteARunningFolder takes the data folder from the leader's only follower, whose open files still take writes.
// A file stands in its place for a while, or the follower would at once fill a new folder from the leader.
func (d *drill) deleteARunningFolder() {
	_, followers := d.settled()
	d.kill(followers[1])
	d.serves("with one replica dead")
	folder, away := d.data(followers[0]), d.spare(followers[0])
	d.must(errors.Join(os.Rename(folder, away), os.WriteFile(folder, nil, 0o600), os.RemoveAll(away)))
	d.wait(time.Second)
	d.stops("while the only follower's folder is deleted")
	d.kill(followers[0]) // It is starting afresh too, which the trace must show.
	d.must(os.Remove(folder))
	d.revive(followers[0])
	d.settled(followers[1])
	d.serves("once a deleted folder had been filled again beside a dead replica")
	d.revive(followers[1])
	d.settled()
	d.serves("after a deleted folder has been filled again")
}

// damageInTwoLogs flips a bit in entries that the third replica lacks: different ones in the other two, and then the same.
func (d *drill) damageInTwoLogs() {
	// damage gives each of the two a flipped bit, some quarters of the way through what the third lacks.
	damage := func(at int, quarters ...uint64) (third string, since instant) {
		leader, followers := d.settled()
		since = d.killCaughtUp(followers[1])
		d.wait(5 * time.Second)
		d.kill(leader, followers[0])
		last := func(name string) uint64 {
			frames := d.frames(name)
			return frames[len(frames)-1].index
		}
		from, to := last(followers[1]), min(last(leader), last(followers[0]))
		for i, name := range []string{leader, followers[0]} {
			d.must(d.frame(name, from+(to-from)*quarters[i]/4).flip(at))
		}
		return followers[1], since
	}
	for _, fault := range []struct {
		kind string
		make func()
	}{
		{"in data", func() { damage(inData, 1, 2) }},
		{"in headers", func() { damage(lengthOffset+2, 1, 2) }},
		{"at the end", func() { damage(inData, 1, 4) }},
		{"beside an empty disk", func() { third, _ := damage(inData, 2, 1); d.wipe(third) }},
	} {
		fault.make()
		d.revive(d.names...)
		d.settled()
		d.serves("after damage to two logs, " + fault.kind)
	}
	_, since := damage(inData, 2, 2)
	d.force("with no good copy of an entry", since, d.names...)
	d.settled()
	d.serves("after a force past damage")
}

// returnAfterRestore restores a ledger whose majority was only frozen. That wakes with a higher term and more changes of
// members: first out of the new ledger's reach, and beside a coordinator that has just started.
func (d *drill) returnAfterRestore() {
	d.grow()
	backup, since := d.backUp()
	d.raiseTerm()
	old := d.names[1:]
	d.pause(old...)
	d.kill("l1")
	d.cut([]string{"l1"}, old)
	d.wait(time.Second)
	defer d.excuse(oneVoter)()
	d.restore(backup, "l1", since)
	d.hold(d.ctx, period{Kind: "while the restored ledger was on one disk", ReadsOnly: true, Each: true}, normalWithin)

	d.revive(old...)
	d.restart("c1")
	d.hold(d.ctx, period{Kind: "beside the replaced ledger", ReadsOnly: true, Each: true}, normalWithin)
	d.pause("l1")
	d.restart("c2")
	d.wait(time.Second)
	d.stops("with only the replaced ledger running")
	d.revive("l1")
	d.heal()
	d.hold(d.ctx, period{Kind: "once the replaced ledger had heard of the new one", ReadsOnly: true}, periodLength)
	d.rejoin()
	d.hold(d.ctx, period{Kind: "after a restore", Each: true}, normalWithin)
}

// backUpASurvivor loses two disks of three, and restores from the third. Every verdict must be kept.
func (d *drill) backUpASurvivor() {
	for range 3 {
		leader, followers := d.settled()
		survivor := followers[0]
		d.kill(followers[1]) // so that nothing more is returned unless the survivor has it
		d.wait(2 * time.Second)
		d.kill(leader, survivor)
		d.wipe(leader, followers[1])
		d.restoreInPlaceOfAll(d.backUpSurvivor(survivor), 0, survivor, func() {})
		d.serves("after a restore from a survivor")
		d.keepsSetAside()
	}
}
