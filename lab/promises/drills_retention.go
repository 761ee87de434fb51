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

// expiringTenant is apart from the others, which have set no period and so must keep everything.
const expiringTenant = "expiring"

// expireAmidFaults lets days pass on every clock. A period is set, waits its day, and takes the oldest verdicts while a replica
// is dead. Then a backup from before is restored.
func (d *drill) expireAmidFaults() {
	d.run("tenants", "add", expiringTenant)
	key := strings.TrimSpace(string(d.run("api-keys", "create", "--tenant", expiringTenant, "--scope", "check,audit")))
	save := func() (e erasable) {
		e.ask = idleVisit(rand.New(rand.NewPCG(rand.Uint64(), 1))).drawAsk()
		d.must(until(d.ctx, func() error { // A step of the clocks expires open challenges.
			e.verdict = verdict{}
			d.answer("/v1/challenges", key, e.ask, &e.challenge)
			if r := d.service.call(d.ctx, "/v1/verdicts", "", submitBody{Token: e.challenge.Token}, &e.verdict); !r.ok() {
				return fmt.Errorf("submitting: %+v", r)
			}
			return nil
		}))
		return e
	}
	skipTo := func(days time.Duration, dead ...string) {
		all := slices.Concat(d.names, coordinatorNames, verifierNames)
		d.endsEpoch()
		d.kill(dead...)
		d.stepClocks(days*day, append(all, commandLine)...)
		d.settled(dead...)
		d.restart(coordinatorNames...)
	}
	var head struct{ Expired uint64 }
	see := func(when string, expired int, all ...erasable) {
		var p page
		d.answer("/v1/audit", key, nil, &p)
		d.answer("/v1/audit/head", key, nil, &head)
		d.observe("the log starts where retention says, "+when, len(p.Verdicts) > 0 && p.Verdicts[0].Token == all[expired].verdict.Token && head.Expired == p.Verdicts[0].Seq-1, head)
		for i, e := range all {
			var again verdict
			var found, repeated reply
			d.must(until(d.ctx, func() error {
				found = d.service.call(d.ctx, "/v1/verdicts/"+e.challenge.ID, key, nil, &verdict{})
				if repeated = d.service.call(d.ctx, "/v1/verdicts", "", submitBody{Token: e.challenge.Token}, &again); !found.definite() || !repeated.definite() {
					return fmt.Errorf("%+v, %+v", found, repeated)
				}
				return nil
			}))
			held := found.ok() && again.Token == e.verdict.Token
			if i < expired {
				held = found.Status == http.StatusNotFound && repeated.Code == "challenge_expired"
			}
			d.observe("only expired verdicts are gone, and get no other, "+when, held, fmt.Sprint(i, found, repeated))
		}
		export := d.site.path("expiring.jsonl")
		d.must(os.RemoveAll(export))
		d.retry("audit", "export", export, "--tenant", expiringTenant)
		err := d.verify(d.ctx, export, "--kept", d.site.path("expiring.checkpoint"))
		d.observe("an export fits a checkpoint of the last verdict to expire, "+when, err == nil, err)
	}

	all := []erasable{save(), save()}
	d.must(os.WriteFile(d.site.path("expiring.checkpoint"), d.run("audit", "checkpoint", "--tenant", expiringTenant), 0o600))
	d.excuse(clocksAllWrong)
	skipTo(10)
	all = append(all, save(), save())
	d.retry("tenants", "set", expiringTenant, "--retention-days", "5")
	d.restart(coordinatorNames...)
	d.serves("with a retention period that is not yet in effect")
	see("on the period's first day", 0, all...)

	backup, began := d.backUp()
	skipTo(12, "l3")
	d.must(until(d.ctx, func() error {
		if d.answer("/v1/audit/head", key, nil, &head); head.Expired == 0 {
			return fmt.Errorf("nothing of %s has expired", expiringTenant)
		}
		return nil
	}))
	see("once it is in effect", 2, all...)
	d.revive("l3")
	d.settled()

	d.kill(d.names...)
	end := d.excuse(oneVoter)
	d.restore(backup, d.names[0], began)
	see("after a restore", 2, all...)
	d.rejoin()
	end()
}
