package main

import (
	"slices"
	"testing"
)

const rushBegins, rushEnds = 1000 * second, 1010 * second

// rush has ten checks a second of the small tenant, through a rush and for as long after. They are not in its log, which breaks another rule.
func (f *fake) rush() {
	f.Rushes = []rush{{rushBegins, rushEnds, [2]uint64{3, 3}}}
	for at := rushBegins; at < 2*rushEnds-rushBegins; at += 100 * millisecond {
		f.Checks = append(f.Checks, &check{Tenant: tenants[1], Asked: replyAt(at), Submissions: []submission{{reply: replyAt(at)}}})
	}
}

// refuse turns away that many asks of the tenant.
func (f *fake) refuse(n int, tenant string, at instant) {
	f.Refused = append(f.Refused, slices.Repeat([]reply{{Sent: at, Ended: at, Status: 429, Code: "overloaded", RetryAfter: true, Asker: tenant}}, n)...)
}

func TestAGoodRushPasses(t *testing.T) {
	f := newFake()
	f.rush()
	f.refuse(1000, tenants[0], rushBegins+second)
	found := judgeTrace(&f.trace)
	for _, p := range rushPlants {
		if examples := found.broken[p.rule]; examples != nil {
			t.Errorf("%s: %v", p.rule, examples)
		}
	}
	if found.seen[rushRefused] != 1000 {
		t.Errorf("it saw %v", found.seen)
	}
}

var rushPlants = []violation{
	{"2 a check that got a challenge finishes", func(f *fake) { f.measure(denver).Kind = rushKind }},
	{"2 overload causes no election", func(f *fake) { f.rush(); f.Rushes[0].Terms[1]++ }},
	{"2 overload never stops the verdicts", func(f *fake) { f.rush(); f.Rushes[0].Steady = 0 }},
	{"2 overload never stops the verdicts", func(f *fake) { f.rush(); f.Checks = slices.Delete(f.Checks, 22, 28) }},
	{"2 overload leaves no queue standing", func(f *fake) {
		f.rush()
		for _, c := range f.Checks[2:30] {
			c.Submissions[0].Sent -= second
		}
	}},
	{"2 one tenant's rush leaves another its share", func(f *fake) { f.rush(); f.refuse(12, tenants[1], rushBegins+second) }},
	{"2 the service is normal once the load falls", func(f *fake) { f.rush(); f.refuse(4, tenants[0], rushEnds+3*second) }},
}

func TestARushThatTheLedgerCanNearlySaveTestsNothing(t *testing.T) {
	f := newFake()
	f.rush()
	for at := rushBegins; at < rushEnds; at += leastOverload * second / rushRate {
		f.Checks = append(f.Checks, &check{Tenant: tenants[0], Asked: replyAt(at), Submissions: []submission{{reply: replyAt(at)}}})
	}
	if found := judgeTrace(&f.trace); len(found.broken["0 the run tests every promise"]) != 1 {
		t.Errorf("it found %v", found.broken["0 the run tests every promise"])
	}
}
