package main

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"
)

// A keeper is a tenant that sets a retention period. The others set none, and so must keep everything.
type keeper struct {
	*drill
	name, key string
	verdicts  []erasable
}

// expireAmidFaults lets days pass on every clock. One tenant's period takes its oldest verdicts while a replica is dead,
// another's is too new to, and a third has a hold. Then a backup from before is restored.
func (d *drill) expireAmidFaults() {
	skipTo := func(ahead time.Duration, dead ...string) {
		d.endsEpoch()
		d.kill(dead...)
		d.passTime(ahead, slices.Concat(d.names, coordinatorNames, verifierNames, []string{commandLine})...)
		d.settled(dead...)
		d.serves("once days had passed")
	}
	early, late, held := d.addKeeper("early"), d.addKeeper("late"), d.addKeeper("held")
	d.run("audit", "holds", "add", "--subject", "anybody", "--tenant", held.name)
	d.excuse(clocksAllWrong)
	skipTo(10 * day)
	early.save()
	late.save()
	d.retry("tenants", "set", early.name, "--retention-days", "5")
	d.retry("tenants", "set", held.name, "--retention-days", "5")
	backup, began := d.backUp()
	skipTo(12*day, "l3")
	d.retry("tenants", "set", late.name, "--retention-days", "5")
	for deadline := time.Now().Add(3 * time.Minute); early.expired() == 0 && time.Now().Before(deadline); {
		d.wait(200 * time.Millisecond)
	}
	early.see("once the period is in effect", 2)
	d.revive("l3")
	d.settled()
	late.see("on the period's first day", 0)
	held.see("under a hold", 0)

	d.restoreInPlaceOfAll(backup, began, "l3", func() { early.see("after a restore", 2) })
}

// addKeeper gives a tenant with two verdicts, and a checkpoint of them.
func (d *drill) addKeeper(name string) *keeper {
	d.run("tenants", "add", name)
	k := &keeper{drill: d, name: name, key: strings.TrimSpace(string(d.run("api-keys", "create", "--tenant", name, "--scope", "check,audit")))}
	k.save()
	k.save()
	d.must(os.WriteFile(d.site.path(name+".checkpoint"), d.run("audit", "checkpoint", "--tenant", name), 0o600))
	return k
}

func (k *keeper) save() {
	e := erasable{ask: idleVisit(rand.New(rand.NewPCG(uint64(len(k.verdicts)), 1))).drawAsk()}
	k.answer("/v1/challenges", k.key, e.ask, &e.challenge)
	k.answer("/v1/verdicts", "", submitBody{Token: e.challenge.Token}, &e.verdict)
	k.verdicts = append(k.verdicts, e)
}

func (k *keeper) expired() int {
	var head struct{ Expired int }
	k.answer("/v1/audit/head", k.key, nil, &head)
	return head.Expired
}

// see notes whether exactly that many of the first verdicts are gone from every read.
func (k *keeper) see(when string, gone int) {
	var p page
	k.answer("/v1/audit", k.key, nil, &p)
	same := func(v verdict, e erasable) bool { return v.Token == e.verdict.Token }
	k.observe("the log starts where retention says, "+when, k.expired() == gone && slices.EqualFunc(p.Verdicts, k.verdicts[gone:], same), p)
	for i, e := range k.verdicts {
		var again verdict
		var found, repeated reply
		k.must(until(k.ctx, func() error {
			found = k.service.call(k.ctx, "/v1/verdicts/"+e.challenge.ID, k.key, nil, &verdict{})
			repeated = k.service.call(k.ctx, "/v1/verdicts", "", submitBody{Token: e.challenge.Token}, &again)
			if !found.definite() || !repeated.definite() {
				return fmt.Errorf("%+v, %+v", found, repeated)
			}
			return nil
		}))
		held := found.ok() && same(again, e)
		if i < gone {
			held = found.Status == http.StatusNotFound && repeated.Code == "challenge_expired"
		}
		k.observe("only expired verdicts are gone, and get no other, "+when, held, fmt.Sprint(i, found, repeated))
	}
	export := k.site.path("retained.jsonl")
	k.must(os.RemoveAll(export))
	k.retry("audit", "export", export, "--tenant", k.name)
	err := k.verify(k.ctx, export, "--kept", k.site.path(k.name+".checkpoint"))
	k.observe("an export fits the checkpoint of the oldest verdicts, "+when, err == nil, err)
}
