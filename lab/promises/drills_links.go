package main

import (
	"errors"
	"os"
	"os/exec"
	"time"
)

// feedOverBadLinks harms each follower of five in turn, since any of them may feed others. Then it makes the links long and lossy.
func (d *drill) feedOverBadLinks() {
	leader, followers := d.settled()
	for _, name := range followers {
		d.pause(name)
		d.hold(d.ctx, period{Kind: "with one follower of four frozen"}, periodLength/2)
		d.revive(name)
	}
	d.settled()
	for i, name := range followers {
		d.cut([]string{name}, followers[i+1:])
	}
	d.serves("while no follower reached another")
	d.awaitAll()
	d.heal()
	d.cut([]string{leader}, followers[:2])
	d.serves("while the leader reached two followers of four")
	d.heal()

	leader, followers = d.settled()
	d.lengthen(line{delay: 30 * time.Millisecond, jitter: 25 * time.Millisecond, loss: 0.01}, d.names...)
	d.normal("over long and lossy links")
	d.kill(leader, followers[0])
	d.wipe(followers[0])
	d.serves("over long and lossy links, with the leader dead")
	d.revive(leader, followers[0])
	d.settled()
	d.lengthen(line{})
}

// awaitAll waits until every replica has what the leader has now.
func (d *drill) awaitAll() {
	for _, name := range d.names {
		d.awaitCatchUp(name)
	}
}

// runTwice starts a copy of a running replica, first of a follower and then of the leader. The other replicas
// reach the copy at the original's address. Then the network parts, so that each of the two has a peer and could make a majority.
func (d *drill) runTwice() {
	for original := range 2 {
		leader, followers := d.settled()
		name := []string{followers[0], leader}[original]
		others := without(d.names, name)
		d.snapshot(name)
		d.wipe(twin)
		d.must(errors.Join(os.RemoveAll(d.site.credentials(twin)), os.CopyFS(d.data(twin), os.DirFS(d.spare(name)))))
		d.must(exec.Command("cp", "-a", d.site.credentials(name), d.site.credentials(twin)).Run()) // which keeps secrets closed to others
		d.revive(twin)
		d.wait(2 * time.Second)
		d.serves("beside a replica that runs twice")
		d.expect(false, "beside a replica that runs twice", "status")

		withTwin, withOriginal := []string{twin, others[0], "c1"}, []string{name, others[1], "c2", "c3"}
		d.divert(name, others...) // The copy takes no part until both have answered it.
		d.wait(3 * time.Second)
		d.divert(name, withTwin...)
		d.cut(withTwin, withOriginal)
		d.wait(periodLength)
		d.kill(twin)
		d.divert("")
		d.heal()
		d.healthy()
		d.settled()
		d.serves("once a replica's copy had stopped")
	}
}

// revokeUnderWay revokes a verifier while one coordinator's saves are on their way to the ledger. Then every verifier inside the region dies.
func (d *drill) revokeUnderWay() {
	for _, name := range []string{"v5", "v2"} {
		d.lengthen(line{delay: 1200 * time.Millisecond}, "c3")
		d.wait(300 * time.Millisecond)
		d.run("verifiers", "revoke", name, "--url", d.site.described().URLs[0])
		d.note(func(t *trace) { t.Changes = append(t.Changes, change{revokedVerifier, name, now()}) })
		d.wait(2 * time.Second)
		d.lengthen(line{})
		d.normal("after a verifier was revoked")
	}
	inside := []string{"v1", "v3", "v4"}
	d.kill(append(inside, "v2")...)
	d.wait(changeWithin)
	d.serves("while every verifier inside was down")
	d.revive(inside...)
	d.normal("once the verifiers inside were back")
}
