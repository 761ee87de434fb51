package main

import (
	"slices"
	"testing"
)

// setAside loses a third verdict, which is later listed as set aside.
func (f *fake) setAside() *setAside {
	lost := f.restored()
	f.SetAside = []setAside{{replyAt(300 * second), tenants[0], []verdict{{Challenge: lost.Challenge.ID, particulars: particulars{Subject: "alice"}}}}}
	return &f.SetAside[0]
}

// purge archives the first verdict at 100 s, erases it at 160 s, and writes its pack again at 170 s.
func (f *fake) purge() {
	f.erase()
	f.Bucket = []version{
		{Name: "pack", Writer: realLedger, Put: 100 * second, Deleted: 171 * second, Deleter: realLedger, Holds: []string{f.log()[0].Challenge}},
		{Name: "pack", Writer: realLedger, Put: 170 * second, Deleted: never},
	}
}

// slots gives a server with data that many verdicts within one slot.
func (f *fake) slots(n int) {
	for range n {
		f.confirmData(dataInside, "data", committed.String())
		c := f.Checks[len(f.Checks)-1]
		c.ByAgent, c.Asked.Ended = true, 600*second
	}
}

func (f *fake) stateTwice(edit func(*statement, *statementRow)) {
	f.state(func(*statement, *statementRow) {})
	f.state(edit)
}

// lookAgain makes each check the second look of the one before, from the nth on.
func (f *fake) lookAgain(n int) {
	f.confirm(denver, ring, asIs)
	for i, c := range f.Checks {
		if c.Challenge.Token = c.Challenge.ID; i >= n {
			c.Ask.After = &submitBody{Token: f.Checks[i-1].Challenge.Token}
		}
	}
}

// refuseLook refuses at 130 s a second look at the check that was asked at 120 s.
func (f *fake) refuseLook(code string) {
	f.NoLooks = []refusedLook{{reply{Sent: 130 * second, Ended: 131 * second, Status: 400, Code: code}, f.Checks[1].Challenge.ID}}
}

// refuseAsSetAside resubmits a verdict that a loss has taken.
func (f *fake) refuseAsSetAside() *check {
	lost := f.restored()
	lost.Submissions = append(lost.Submissions, submission{reply: reply{Sent: 230 * second, Ended: 231 * second, Status: 410, Code: "verdict_set_aside"}})
	return lost
}

func TestGoodRecoveriesPass(t *testing.T) {
	for seen, make := range map[string]func(*fake){
		asideWithAnother: func(f *fake) { f.setAside() },
		lostExpired:      func(f *fake) { f.refuseAsSetAside() },
		purgedFromBucket: func(f *fake) { f.purge(); f.Barred = []fault{{Node: rehearsal, To: never}} },
		statedAgain:      func(f *fake) { f.stateTwice(func(*statement, *statementRow) {}) },
		secondLooks:      func(f *fake) { f.lookAgain(2) },
	} {
		f := newFake()
		make(f)
		if found := judgeTrace(&f.trace); len(found.broken) > 0 || found.seen[seen] == 0 {
			t.Errorf("%s: %v, and it saw %v", seen, found.broken, found.seen)
		}
	}
}

const onlyItsLedger, neverSigned = "4 only the ledger that has the archive changes it", "3 what is set aside is never signed"

var recoveryPlants = []violation{
	{neverSigned, func(f *fake) { f.setAside().Verdicts[0].Seq = 3 }},
	{neverSigned, func(f *fake) { f.setAside().Verdicts[0].Token = "signed" }},
	{neverSigned, func(f *fake) { f.setAside().Verdicts[0].Challenge = f.log()[0].Challenge }},
	{"4 a log holds only what its tenant asked", func(f *fake) { f.setAside().Tenant = tenants[1] }},
	{goneAtOnce, func(f *fake) {
		f.setAside()
		f.Erasures = []erasure{{replyAt(290 * second), tenants[0], "alice", 3}}
		f.Checks[0].Ask.Subject, f.Checks[1].Ask.Subject, f.Checks[3].Ask.Subject = "bob", "bob", "bob"
	}},
	{onlyItsLedger, func(f *fake) { f.purge(); f.Barred = []fault{{Node: realLedger, From: 99 * second, To: 101 * second}} }},
	{onlyItsLedger, func(f *fake) {
		f.purge()
		f.Barred, f.Bucket[0].Deleter = []fault{{Node: rehearsal, To: never}}, rehearsal
	}},
	{"4 a purge leaves nothing in the bucket", func(f *fake) { f.purge(); f.Bucket[0].Deleted = never }},
	{"4 a purge leaves nothing in the bucket", func(f *fake) { // of a verdict that was lost
		f.Bucket = []version{{Name: "stray", Put: 200 * second, Deleted: never, Holds: []string{f.restored().Challenge.ID}}}
		f.Erasures = []erasure{{replyAt(210 * second), tenants[0], "alice", 3}}
	}},
	{"4 erased data never returns to the bucket", func(f *fake) {
		f.purge()
		f.Bucket = append(f.Bucket, version{Name: "pack", Put: 180 * second, Deleted: 190 * second, Holds: slices.Clone(f.Bucket[0].Holds)})
	}},
	{"4 a statement's past does not change", func(f *fake) { f.stateTwice(func(_ *statement, r *statementRow) { delete(r.StateMs, "outside") }) }},
	{"1 a server with data has one challenge in each slot", func(f *fake) { f.slots(3) }},
	{"1 a verdict has the right date", func(f *fake) { f.wrongBy = -10 * second; f.slots(1) }},
	{"2 trouble is retry-later", func(f *fake) { c := f.refuseAsSetAside(); c.Submissions = c.Submissions[1:] }}, // first sent after the loss
	{"2 trouble is retry-later", func(f *fake) { f.refuseAsSetAside().Submissions[0].Ended = 169 * second }},     // returned before it
	{"2 trouble is retry-later", func(f *fake) { f.refuseAsSetAside().Asked.Ended = 130 * second }},              // expired before it
	{"2 a second look leads to no third", func(f *fake) { f.lookAgain(1) }},
	{"2 trouble is retry-later", func(f *fake) { f.refuseLook("bad_request") }},
	{"2 trouble is retry-later", func(f *fake) { f.refuseLook("bad_token") }},
}
