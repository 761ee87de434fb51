package main

import (
	"slices"
	"time"
)

const day = 24 * time.Hour

// normal leaves things as they are for the time in which every coordinator must again confirm, with the right date.
func (d *drill) normal(when string) {
	d.hold(d.ctx, period{Kind: when, Each: true}, normalWithin)
	d.must(nil)
}

// endsEpoch notes that what comes next may expire the open challenges.
func (d *drill) endsEpoch() { d.note(func(t *trace) { t.Steps = append(t.Steps, now()) }) }

// wrongClocks plays each row of the table of wrong clocks in docs/ledger.md for 5 s.
func (d *drill) wrongClocks() {
	for _, row := range []struct {
		whose    string
		machines []string
		by       time.Duration
		goesOn   bool
		excuse   string
		restart  bool
	}{
		{whose: "most replicas a day ahead", machines: d.names[:2], by: day},
		{whose: "all replicas a day ahead, and restarted", machines: d.names, by: day, restart: true},
		{whose: "most replicas a day behind", machines: d.names[1:], by: -day},
		{whose: "a minority a day ahead", machines: slices.Concat(d.names[:1], coordinatorNames[:1], verifierNames[:5]), by: day, goesOn: true},
		{whose: "most verifiers a day behind", machines: verifierNames[:8], by: -day},
		{whose: "most verifiers a day ahead", machines: verifierNames[3:], by: day},
		{whose: "replicas and coordinators a day ahead", machines: slices.Concat(d.names, coordinatorNames), by: day},
		{whose: "replicas and coordinators a day ahead, and restarted", machines: slices.Concat(d.names, coordinatorNames), by: day, restart: true},
		{whose: "most replicas 8 s ahead", machines: d.names[1:], by: 8 * time.Second},
		{whose: "all a day ahead", machines: slices.Concat(d.names, coordinatorNames, verifierNames), by: day, excuse: clocksAllWrong},
	} {
		end := func() {}
		if row.excuse != "" {
			end = d.excuse(row.excuse)
		}
		if !row.goesOn {
			d.endsEpoch()
		}
		d.stepClocks(row.by, row.machines...)
		if row.restart {
			d.restart(row.machines...)
		}
		if row.goesOn {
			d.serves("with " + row.whose)
		} else {
			d.wait(periodLength)
			d.endsEpoch()
		}
		d.stepClocks(0, row.machines...)
		d.normal("after " + row.whose)
		end()
	}
}

// startInTheFuture starts nodes at a date when their certificates are due for renewal, and at one when they have expired.
func (d *drill) startInTheFuture() {
	for _, row := range []struct {
		whose    string
		machines []string
		by       time.Duration
	}{
		{"a node of each role 250 days ahead", []string{"l2", "c1", "v1"}, 250 * day},
		{"every coordinator 250 days ahead", coordinatorNames, 250 * day},
		{"a node of each role 800 days ahead", []string{"l3", "c2", "v3"}, 800 * day},
	} {
		d.kill(row.machines...)
		d.stepClocks(row.by, row.machines...)
		d.revive(row.machines...)
		d.wait(2 * periodLength)
		d.stepClocks(0, row.machines...)
		d.normal("after a start with " + row.whose)
		d.restart(row.machines...) // on whatever credentials they have now
		d.normal("after a second start, once there had been " + row.whose)
		d.healthy()
	}
}
