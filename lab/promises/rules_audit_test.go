package main

import (
	"encoding/base64"
	"fmt"
	"slices"
	"testing"

	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

func (f *fake) tree() *tree {
	t := &tree{}
	for _, v := range f.log() {
		t.add(v.Seq, entryOf(v).Chain)
	}
	return t
}

func signNote(tenant string, size int64, root tlog.Hash) string {
	origin := "regioncheck/k/" + tenant
	public, _ := note.NewEd25519VerifierKey(origin, publicKey(testPublic))
	verifier, _ := note.NewVerifier(public)
	signer, _ := note.NewSigner(fmt.Sprintf("PRIVATE+KEY+%s+%08x+%s", origin, verifier.KeyHash(), base64.StdEncoding.EncodeToString(append([]byte{1}, testKey.Seed()...))))
	text, _ := note.Sign(&note.Note{Text: fmt.Sprintf("%s\n%d\n%s\n", origin, size, root)}, signer)
	return string(text)
}

func (f *fake) checkpointOf(size int64) *checkpoint {
	c, last := &checkpoint{Size: size, Root: f.tree().root(size)}, entryOf(f.log()[size-1])
	c.Note, c.Head.Token = signNote(tenants[0], size, c.Root), sign(claims{Seq: last.Seq, Chain: last.Chain})
	return c
}

// audited makes a read late in the trace, and gives it to be doctored.
func (f *fake) audited(r read) *read {
	r.reply, r.Tenant = replyAt(0), tenants[0]
	f.lateRead(r)
	return &f.Reads[len(f.Reads)-1]
}

func (f *fake) checkpoint(size int64) *read {
	return f.audited(read{Kind: readCheckpoint, Checkpoint: f.checkpointOf(size)})
}

func (f *fake) consistency() *read {
	hashes, _ := tlog.ProveTree(2, 1, f.tree())
	return f.audited(read{Kind: readConsistency, Proof: &treeProof{Old: 1, Size: 2, Hashes: hashes}})
}

func (f *fake) inclusion() *read {
	hashes, _ := tlog.ProveRecord(2, 1, f.tree())
	return f.audited(read{Kind: readInclusion, Proof: &treeProof{Seq: 2, Index: 1, Size: 2, Hashes: hashes, PreviousChain: entryOf(f.log()[0]).Chain}})
}

func (f *fake) extract() *read {
	return f.audited(read{Kind: readExtract, Subject: "alice", Note: f.checkpointOf(2).Note, Entries: slices.Clone(f.Reads[0].Entries)})
}

// otherHistory is a signed checkpoint of two other verdicts.
var otherHistory = signNote(tenants[0], 2, tlog.Hash{1})

// erase redacts both verdicts at 160 s, and gives the first as it was.
func (f *fake) erase() (whole verdict) {
	whole = f.log()[0]
	f.Erasures = []erasure{{replyAt(160 * second), tenants[0], "alice", 2}}
	for i, v := range f.log() {
		c := unverified(v.Token)
		c.Subject, c.SubjectKey, c.Proof = "", "", ""
		f.log()[i] = verdict{Challenge: v.Challenge, Tenant: v.Tenant, Seq: v.Seq, Outcome: v.Outcome, Redacted: &redaction{sign(c)}}
	}
	return whole
}

func (f *fake) lookUp(v verdict) { f.audited(read{Kind: readOne, Challenge: v.Challenge}).add(v) }

// state takes alice for a server, and has a statement of her that edit may doctor.
func (f *fake) state(edit func(*statement, *statementRow)) *read {
	f.Servers = []server{{Name: "alice"}}
	s := statement{Checkpoint: *f.checkpointOf(2), Last: 2, Servers: []statementRow{
		{"alice", "key", map[string]int64{"confirmed": 10_000, "outside": 1}, 2, 1, f.log()[0].Challenge},
	}}
	edit(&s, &s.Servers[0])
	return f.audited(read{Kind: readStatement, Statement: sign(s)})
}

func (f *fake) confirmData(kind, proof, data string) {
	c := f.measure(denver, ring...)
	c.Kind, c.Ask.Data = kind, committed.String()
	for i, e := range c.Exchanges {
		r, _ := parseReport(e.Report)
		c.Exchanges[i].Report = signedReport(c, e.Verifier, statusMeasured, instant(r.rttUs))
	}
	f.save(c, confirmed, func(c *claims) { c.Proof, c.Data = proof, data })
}

var noMajority = []fault{{"l1", paused, 190 * second, 210 * second}, {"l3", killed, 190 * second, 210 * second}}

// The doctored records below are each one step from these.
func TestGoodAuditsPass(t *testing.T) {
	for name, audit := range map[string]func(*fake){
		"checkpoints and proofs": func(f *fake) { f.checkpoint(2); f.consistency(); f.inclusion(); f.extract() },
		"links": func(f *fake) {
			f.Links = []link{{tenants[0], f.checkpointOf(1).Note, 0, ""}, {tenants[0], otherHistory, 3, ""}}
		},
		"a checkpoint of lost verdicts": func(f *fake) {
			f.restored()
			f.audited(read{Kind: readExtract, Subject: "bob", Note: signNote(tenants[0], 3, tlog.Hash{1})})
		},
		"an erasure": func(f *fake) {
			f.erase()
			f.lookUp(f.log()[0])
			f.resubmit(submission{reply: replyAt(170 * second), Verdict: &f.log()[0]})
			f.confirm(denver, ring, asIs)
			f.audited(read{Kind: readSubject, Subject: "alice", Next: 3}).add(f.log()[2])
		},
		"a statement": func(f *fake) { f.state(func(*statement, *statementRow) {}) },
		"data":        func(f *fake) { f.confirmData(dataInside, "data", committed.String()) },
	} {
		f := newFake()
		audit(f)
		if found := judgeTrace(&f.trace); len(found.broken) > 0 {
			t.Errorf("%s: %v", name, found.broken)
		}
	}
}

const (
	oneHistory   = "4 every checkpoint is of one history"
	proofFits    = "4 a proof fits the log"
	goneAtOnce   = "4 an erased subject is gone from every read"
	onlyErasures = "4 only an erasure redacts"
	showsNothing = "4 a redacted verdict shows nothing of its subject"
	followsLog   = "4 a statement follows from the log"
)

var auditPlants = []violation{
	{oneHistory, func(f *fake) { f.extract().Note = otherHistory }},
	{oneHistory, func(f *fake) { f.extract().Note = signNote(tenants[0], 3, tlog.Hash{}) }},
	{oneHistory, func(f *fake) { f.restored(); f.audited(read{Kind: readExtract, Subject: "bob", Note: otherHistory}) }},
	{oneHistory, func(f *fake) { f.checkpoint(2).Checkpoint.Head = f.checkpointOf(1).Head }},
	{oneHistory, func(f *fake) { f.state(func(s *statement, _ *statementRow) { s.Checkpoint.Note = otherHistory }) }},
	{"4 a checkpoint holds every returned verdict", func(f *fake) { f.checkpoint(1) }},
	{"4 a checkpoint is signed for its tenant's log", func(f *fake) { f.extract().Note = signNote(tenants[1], 2, f.tree().root(2)) }},
	{"4 a checkpoint is signed for its tenant's log", func(f *fake) { r := f.extract(); r.Note = r.Note[:len(r.Note)-8] + "AAAAAA=\n" }},
	{proofFits, func(f *fake) { f.consistency().Proof.Hashes[0][0]++ }},
	{proofFits, func(f *fake) { r := f.consistency(); r.Status, r.Code = 404, "not_found" }},
	{proofFits, func(f *fake) { f.inclusion().Proof.Hashes[0][0]++ }},
	{proofFits, func(f *fake) { f.inclusion().Proof.PreviousChain = "" }},
	{"4 the commands tell a fork from one history", func(f *fake) { f.Links = []link{{Tenant: tenants[0], Note: otherHistory}} }},
	{"4 the commands tell a fork from one history", func(f *fake) { f.Links = []link{{tenants[0], f.checkpointOf(1).Note, 3, ""}} }},
	{"4 the export verifies", func(f *fake) { f.extract().Failure = "exit status 3" }},
	{"4 a read holds every returned verdict", func(f *fake) { r := f.extract(); r.Entries = r.Entries[:1] }},
	{"4 what was read stays in the log", func(f *fake) { f.extract().Subject = "bob" }},
	{"4 what was read stays in the log", func(f *fake) { f.extract().Region = movable }},

	{goneAtOnce, func(f *fake) { f.lookUp(f.erase()) }},
	{goneAtOnce, func(f *fake) { f.resubmit(submission{reply: replyAt(170 * second), Verdict: new(f.erase())}) }},
	{goneAtOnce, func(f *fake) { f.erase(); f.extract().Redacted = f.log() }},
	{goneAtOnce, func(f *fake) { f.log()[0] = f.erase(); f.Losses = []loss{{From: 155 * second, To: 170 * second}} }},
	{goneAtOnce, func(f *fake) { // it has no answer, but has been seen
		f.lookUp(f.erase())
		f.Erasures[0].Status = 0
		f.resubmit(submission{reply: replyAt(170 * second), Verdict: &f.log()[0]})
	}},
	{onlyErasures, func(f *fake) { f.erase(); f.Erasures[0].Subject = "bob" }},
	{onlyErasures, func(f *fake) { f.erase(); f.Erasures[0].Tenant = tenants[1] }},
	{onlyErasures, func(f *fake) { f.erase(); f.Erasures[0].reply, f.Erasures[0].UpTo = replyAt(100*second), 1 }},
	{"4 an erasure covers every returned verdict", func(f *fake) { f.erase(); f.Erasures[0].UpTo = 1 }},
	{showsNothing, func(f *fake) { f.erase(); f.log()[0].Addresses = []string{"127.0.0.1"} }},
	{showsNothing, func(f *fake) { f.erase(); f.log()[0].Record = publicKey(testPublic) }},
	{showsNothing, func(f *fake) { whole := f.erase(); f.log()[0].Redacted.Token = whole.Token }},
	{"4 the chain covers every record", func(f *fake) {
		f.erase()
		c := unverified(f.log()[0].signed())
		c.EvidenceHash = c.Chain
		f.log()[0].Redacted.Token = sign(c)
	}},
	{"3 a challenge has one verdict", func(f *fake) {
		again := f.erase()
		c := unverified(again.Token)
		c.IssuedAt = &jwt.NumericDate{}
		again.Token = sign(c)
		f.resubmit(submission{reply: replyAt(100 * second), Verdict: &again})
	}},

	{"4 a repeat or a read needs a majority", func(f *fake) {
		f.Faults = noMajority
		f.resubmit(submission{reply: replyAt(200 * second), Verdict: &f.log()[0]})
	}},
	{"4 a repeat or a read needs a majority", func(f *fake) { f.Faults = noMajority; f.checkpoint(2) }},
	{"4 a repeat or a read needs a majority", func(f *fake) { f.erase(); f.Faults, f.Erasures[0].reply = noMajority, replyAt(200*second) }},

	{"1 moved data is never confirmed", func(f *fake) { f.confirmData(dataMostOut, "data", committed.String()) }},
	{"1 a verdict says what was proven", func(f *fake) { f.confirmData(dataInside, "key", committed.String()) }},
	{"1 a verdict says what was proven", func(f *fake) { f.confirmData(dataInside, "data", otherData.String()) }},
	{"1 a verdict says what was proven", func(f *fake) { f.save(f.measure(denver, ring...), confirmed, func(c *claims) { c.Proof = "data" }) }},
	{"1 a report is measured and signed, never estimated", func(f *fake) { f.confirm(denver, ring, func(c *check) { c.Ask.Data = committed.String() }) }},

	{followsLog, func(f *fake) { f.state(func(s *statement, _ *statementRow) { s.Servers = nil }) }},
	{followsLog, func(f *fake) {
		f.Excuses = []period{{Kind: clocksBehind, To: never}}
		f.state(func(_ *statement, r *statementRow) { r.Confirmed++ })
	}},
	{followsLog, func(f *fake) { f.state(func(_ *statement, r *statementRow) { r.Proof = "data" }) }},
	{followsLog, func(f *fake) { f.state(func(_ *statement, r *statementRow) { r.Checks-- }) }},
	{followsLog, func(f *fake) { f.state(func(_ *statement, r *statementRow) { r.Confirmed++ }) }},
	{followsLog, func(f *fake) { f.state(func(_ *statement, r *statementRow) { r.Challenge = f.log()[1].Challenge }) }},
	{"1 a statement claims no more than was proven", func(f *fake) { f.state(func(_ *statement, r *statementRow) { r.StateMs["confirmed"]++ }) }},
	{"1 a statement claims no more than was proven", func(f *fake) { f.state(func(s *statement, r *statementRow) { s.Last, r.Checks = 1, 1 }) }},
	{"4 tokens are signed by an endorsed key", func(f *fake) { r := f.state(func(*statement, *statementRow) {}); r.Statement += "A" }},
}
