package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// These are the runbooks of docs/operations-recovery.md and docs/operations-ledger.md.

// backUp begins a new backup. It holds every verdict returned before the instant that it gives.
func (d *drill) backUp(flags ...string) (folder string, began instant) {
	d.backups++
	folder = d.site.path(fmt.Sprint("backup-", d.backups))
	return folder, d.addToBackup(folder, flags...)
}

func (d *drill) addToBackup(folder string, flags ...string) (began instant) {
	began, d.leaderless = now(), false
	d.run(append(d.site.archived("backup", folder, "--credentials", d.site.credentials(d.site.operator)), flags...)...)
	d.run("backup", "check", folder)
	return began
}

// backUpSurvivor starts the one replica that has a disk, and backs it up.
func (d *drill) backUpSurvivor(name string) (folder string) {
	d.revive(name)
	d.site.operator = name
	d.stops("with one disk of three left")
	folder, _ = d.backUp("--survivor")
	d.leaderless = true
	return folder
}

func (d *drill) list(replica string) string {
	return filepath.Join(d.site.credentials(replica), "ledger-erasures.json")
}

// joinLists gives a file with every replica's list of erasures.
func (d *drill) joinLists() (file string) {
	var joined []byte
	for _, name := range d.names {
		list, err := os.ReadFile(d.list(name))
		d.must(err)
		joined = append(joined, list...)
	}
	file = d.site.path("erasures.json")
	d.must(os.WriteFile(file, joined, 0o600))
	return file
}

// recovery gives `restore` or `recover` as the runbook has it, and again with --accept-loss if it exits with 3.
// It must do so if it would set verdicts aside, and must not for a backup that a leader confirmed, unless it is not given the ledger's archive.
func (d *drill) recovery(command, backup string, args ...string) []byte {
	setsAside := d.leaderless && d.hasNewSetAside(backup)
	args = slices.Concat([]string{command, backup, "--json"}, args)
	printed, err := d.site.command(d.ctx, nil, args...)
	exit, ended := errors.AsType[*exec.ExitError](err)
	refused := ended && exit.ExitCode() == 3
	lacksArchive := refused && d.site.bucket != nil && !slices.Contains(args, "--archive") && strings.Contains(err.Error(), "had the archive "+d.site.bucket.url)
	wentOn := refused && command == "restore" && strings.Contains(err.Error(), "The ledger went on after the backup")
	if setsAside || !d.leaderless {
		d.observe(command+" needs --accept-loss only to set verdicts aside, to give up later entries, or to go without its archive",
			refused == (setsAside || lacksArchive || wentOn), err)
	}
	if refused {
		return d.run(append(args, "--accept-loss")...)
	}
	d.must(err)
	return printed
}

// hasNewSetAside says that the backup lists a verdict as set aside which no earlier backup of a survivor did. The list
// has what earlier recoveries set aside too.
func (d *drill) hasNewSetAside(backup string) (found bool) {
	for _, tenant := range tenants {
		for line := range bytes.Lines(d.run(d.site.archived("backup", "audit", backup, "--tenant", tenant, "--set-aside", "--json")...)) {
			var v struct{ Challenge string }
			if d.must(json.Unmarshal(line, &v)); !slices.Contains(d.setAside, v.Challenge) {
				d.setAside, found = append(d.setAside, v.Challenge), true
			}
		}
	}
	return found
}

// keepsSetAside requires that the ledger lists every verdict which this restore or an earlier one was to set aside. No subject may have been erased.
func (d *drill) keepsSetAside() {
	var earlier int
	d.note(func(t *trace) { earlier = len(t.SetAside) })
	d.readSetAside(d.ctx)
	missing := d.setAside
	d.note(func(t *trace) {
		for _, page := range t.SetAside[earlier:] {
			for _, v := range page.Verdicts {
				missing = without(missing, v.Challenge)
			}
		}
	})
	if len(d.setAside) > 0 {
		d.observe("a restore keeps all that was set aside", len(missing) == 0, missing)
	}
}

// restore starts a dead replica as a new ledger, which may lack what was returned after since. It gives no verdict until others rejoin.
func (d *drill) restore(backup, name string, since instant) {
	d.wipe(name)
	d.site.operator = name
	args := []string{"--credentials", d.site.credentials(name), "--data", d.data(name)}
	if d.relayed { // One drill says this of replicas that are only frozen.
		args = append(args, "--stopped", strings.Join(replicaNames, ","))
	}
	d.expect(false, "without the other replicas' lists of erasures", append([]string{"restore", backup}, args...)...)
	for _, other := range without(d.names, name) {
		args = append(args, "--erasures", d.list(other))
	}
	d.accept(loss{From: since})
	d.recovery("restore", backup, args...)
	d.takeOver = d.bar(realLedger, "after a restore")
	d.revive(name)
}

// rejoin brings the other replicas back after a restore.
func (d *drill) rejoin() {
	if d.takeOver(); d.site.bucket != nil {
		d.retry(d.site.archived("replica", "take-archive", "--credentials", d.site.credentials(d.site.operator), "--yes", "--accept-loss")...)
	}
	others := without(d.names, d.site.operator)
	d.kill(others...)
	for _, name := range others {
		d.join(name, "replica", "replace", name)
	}
	d.healthy()
	if d.settled(); d.site.bucket != nil {
		d.retry(d.site.archived("replica", "stray-packs", "--credentials", d.site.credentials(d.site.operator), "--delete")...)
	}
}

// restoreInPlaceOfAll kills every replica and restores the ledger. It calls alone before the others rejoin.
func (d *drill) restoreInPlaceOfAll(backup string, since instant, name string, alone func()) {
	d.kill(d.names...)
	defer d.excuse(oneVoter)()
	d.restore(backup, name, since)
	alone()
	d.rejoin()
}

// destroyCluster leaves only the recovery key, the backups, and the lists of erasures, which it gives.
func (d *drill) destroyCluster() (lists string) {
	d.kill(slices.Concat(d.names, coordinatorNames, verifierNames)...)
	lists = d.joinLists()
	d.wipe(d.names...)
	d.must(errors.Join(os.Rename(d.site.path("cluster/recovery.key"), d.site.path("recovery.key")), os.RemoveAll(d.site.path("cluster"))))
	return lists
}

// recoverCluster makes the cluster again, on clocks that are that far ahead.
func (d *drill) recoverCluster(backup string, since instant, ahead time.Duration, lists string, args ...string) {
	d.accept(loss{From: since, NewKeys: true})
	defer d.excuse(oneVoter)()
	printed := d.recovery("recover", backup, append(args, d.site.path("cluster"),
		"--recovery-key", d.site.path("recovery.key"), "--data", d.data("l1"), "--erasures", lists)...)
	d.must(errors.Join(d.site.describe(printed), d.service.connect(d.site, ahead)))
	d.revive(slices.Concat(d.names, coordinatorNames, verifierNames)...)
	d.healthy()
}

// force starts the replicas, sees that they do not go on, and accepts the loss.
func (d *drill) force(when string, since instant, names ...string) {
	d.revive(names...)
	d.wait(time.Second)
	d.stops(when)
	d.expectTrouble(when)
	d.accept(loss{From: since})
	command := []string{"replica", "force", "--credentials", d.site.credentials(d.site.operator), "--accept-loss"}
	for _, name := range d.givenUp {
		command = append(command, "--without-coordinator", name)
	}
	d.retry(command...)
}
