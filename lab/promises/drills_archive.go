package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

// The ids of the keys with which the real ledger and a rehearsed one reach the bucket.
const realLedger, rehearsal = "real", "rehearsal"

// archiveAmidFaults has a replica return with packs of an erased subject, and another catch up while the bucket hangs.
// Then a rehearsed recovery erases a subject, and a restored ledger takes the archive over.
func (d *drill) archiveAmidFaults() {
	b := d.site.bucket
	_, followers := d.settled()
	stale := followers[0]
	b.down.Store(true)
	leavers := d.savedLeavers()
	d.serves("while the archive was down")
	d.wait(3 * periodLength) // Packing waits 20 s for the backup, as docs/ledger-storage.md says.
	d.expect(false, "while the archive was down", "status")
	d.kill(stale)
	b.down.Store(false)
	d.awaitBucket(true, leavers...)
	d.eraseAll(leavers[1:3])
	d.awaitBucket(false, leavers[1:3]...)
	for _, v := range b.search(leavers[1].checks) {
		if v.Holds != nil { // It then looks to the replica as if it had expired, or was never sent.
			b.hidden.Store(v.Name, true)
		}
	}
	d.cut([]string{stale}, slices.Concat(d.names, coordinatorNames))
	d.revive(stale)
	d.wait(periodLength)
	b.hidden.Clear()
	d.heal()
	d.settled()

	b.frozen.Store(true)
	d.kill(stale)
	d.wipe(stale)
	d.revive(stale)
	d.awaitCatchUp(stale)
	b.frozen.Store(false)
	d.healthy()

	backup, began := d.backUp()
	d.rehearse(backup, leavers[0])
	d.lookAt(d.ctx, leavers[0])
	lost := d.savedLeavers() // whose packs the restored ledger will not know
	d.awaitBucket(true, lost...)
	d.eraseAll(slices.Concat(leavers[3:], lost))
	d.restoreInPlaceOfAll(backup, began, d.names[0], func() { d.wait(purgeBegins) })
	d.serves("once a restored ledger had the archive")
}

// purgeBegins is the 5 s that docs/erasure.md has a purge wait, and time for its first writes.
const purgeBegins = 8 * time.Second

// savedLeavers gives new leavers who each have a returned verdict. All of one's checks may be refused, as in an election.
func (d *drill) savedLeavers() []*leaver {
	leavers := d.newLeavers(d.ctx)
	d.must(until(d.ctx, func() error {
		for _, l := range leavers {
			if !d.hasVerdict(l) {
				d.checkLeaver(d.ctx, l)
			}
			if !d.hasVerdict(l) {
				return fmt.Errorf("no check of %s has returned a verdict", l.name)
			}
		}
		return nil
	}))
	return leavers
}

func (d *drill) hasVerdict(l *leaver) (has bool) {
	d.note(func(*trace) {
		for _, c := range l.checks {
			for _, s := range c.Submissions {
				has = has || s.Verdict != nil
			}
		}
	})
	return has
}

func (d *drill) eraseAll(leavers []*leaver) {
	for _, l := range leavers {
		d.askErasure(d.ctx, l)
	}
}

// awaitBucket waits until the bucket has some verdict of the leavers, or has none.
func (d *drill) awaitBucket(has bool, leavers ...*leaver) {
	d.must(until(d.ctx, func() error {
		for _, l := range leavers {
			if slices.ContainsFunc(d.site.bucket.search(l.checks), func(v version) bool { return v.Deleted == never && v.Holds != nil }) != has {
				return fmt.Errorf("that the bucket has %s is still not %v", l.name, has)
			}
		}
		return nil
	}))
}

// bar begins a time in which a ledger may only read the bucket, and gives the function that ends it.
func (d *drill) bar(writer, when string) (end func()) {
	var i int
	d.note(func(t *trace) { i, t.Barred = len(t.Barred), append(t.Barred, fault{writer, when, now(), never}) })
	return func() { d.note(func(t *trace) { t.Barred[i].To = now() }) }
}

// rehearse recovers a second cluster beside the real one, with a key that can write to its bucket. That reads the whole log and erases a subject.
func (d *drill) rehearse(backup string, l *leaver) {
	copied := &site{dir: d.site.path("rehearsal"), program: d.site.installed(), operator: "l1", bucket: d.site.bucket, writer: rehearsal}
	n := newNodes(copied, scenario{})
	hosts := []string{loopback(1)}
	d.must(errors.Join(os.Mkdir(copied.dir, 0o700), os.WriteFile(copied.path("plan.json"), planOf(hosts, hosts, hosts), 0o600)))
	d.bar(rehearsal, "in a rehearsal")
	d.must(copied.describe(d.recovery("recover", backup, copied.path("cluster"), "--recovery-key", d.site.path("cluster/recovery.key"),
		"--data", n.data("l1"), "--plan", copied.path("plan.json"), "--erasures", d.joinLists())))
	all := append([]string{"l1", "c1"}, verifierNames...)
	n.revive(all...)
	defer n.kill(all...)
	d.must(until(d.ctx, func() error {
		_, err := copied.command(d.ctx, nil, "audit", "export", copied.path("log.jsonl"), "--tenant", l.tenant)
		return err
	}))
	d.must(until(d.ctx, func() error { return copied.requireShown(d.ctx, l, true) }))
	d.must(until(d.ctx, func() error {
		erasing, stop := context.WithTimeout(d.ctx, erasureRefusedIn)
		defer stop()
		_, err := copied.command(erasing, nil, "audit", "erase", "--subject", l.name, "--yes", "--tenant", l.tenant)
		d.observe("a rehearsal's erasure is not answered as if the archive had it", err != nil, l.name)
		return copied.requireShown(d.ctx, l, false)
	}))
	d.wait(purgeBegins)
	d.must(n.err)
}

// erasureRefusedIn is longer than one request waits for the archive. The command would go on trying for minutes.
const erasureRefusedIn = 6 * time.Second

// requireShown returns nil if a search finds some verdict of the leaver, or finds none.
func (s *site) requireShown(ctx context.Context, l *leaver, shown bool) error {
	found, err := s.command(ctx, nil, "audit", "--subject", l.name, "--json", "--tenant", l.tenant)
	if err == nil && len(bytes.TrimSpace(found)) > 0 != shown {
		return fmt.Errorf("that %s has verdicts is still not %v", l.name, shown)
	}
	return err
}
