package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// One key plays every part: the rules never compare keys with one another.
var (
	testKey    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testPublic = base64.RawURLEncoding.EncodeToString(testKey.Public().(ed25519.PublicKey))
	denver     = point{39.7, -105}
	cheyenne   = point{41.1, -104.8}
	santaFe    = point{35.4, -106.3}
	southern   = []string{"v1", "v6", "v11"}
	ring       = []string{"v1", "v3", "v4", "v5", "v6", "v7", "v2"}
)

// A fake is a service that signs whatever it is told to, and the trace of its clients.
// Its nth check is asked at n minutes, measured a second later, and submitted at three.
type fake struct {
	trace
	chain   [32]byte
	jump    uint64  // of its sequence numbers
	wrongBy instant // its clock
}

// newFake has two good verdicts, and a good read of them.
func newFake() *fake {
	f := &fake{trace: trace{
		Version: traceVersion, AuditKey: testPublic, Replicas: 3, Logs: map[string][]verdict{},
		Verified: map[string]bool{tenants[0]: true, tenants[1]: true},
		Keys: []signingKey{{"k", testPublic, ed25519.Sign(testKey,
			append([]byte("regioncheck signing key v1\x00"), publicKey(testPublic)...))}},
	}}
	for name := range verifierPlaces {
		f.Listings = append(f.Listings, listing{name, name, testPublic})
	}
	f.save(f.measure(denver, ring...), confirmed)
	f.save(f.measure(santaFe, southern...), rejected)
	f.Reads = []read{{
		reply: replyAt(150 * second), Kind: readPage, Tenant: tenants[0], Next: 2,
		Entries: []entry{entryOf(f.log()[0]), entryOf(f.log()[1])},
	}}
	return f
}

func (f *fake) log() []verdict { return f.Logs[tenants[0]] }

func replyAt(t instant) reply { return reply{Sent: t, Ended: t + 10*millisecond, Status: 200} }

func (f *fake) measure(at point, verifiers ...string) *check {
	n := len(f.Checks) + 1
	begin := instant(n) * 60 * second
	c := &check{
		Kind: "honest", Tenant: tenants[0], Holders: []point{at}, Asked: replyAt(begin), Challenge: challenge{ID: fmt.Sprintf("%048d", n)},
		Ask: ask{Region: region, Subject: "alice", SubjectKey: testPublic},
	}
	for _, name := range verifiers {
		held := instant(at.roundTrip(verifierPlaces[name].point).Microseconds() + 1)
		e := exchange{Verifier: name, Report: signedReport(c, name, statusMeasured, held)}
		for i := range instant(2) {
			got := begin + second + i*held
			e.Probes = append(e.Probes, probe{fmt.Append(nil, n, name, i), got, got + held})
		}
		c.Exchanges = append(c.Exchanges, e)
	}
	f.Checks = append(f.Checks, c)
	return c
}

func signedReport(c *check, verifier string, status byte, rtt instant) []byte {
	body := slices.Concat([]byte{1, status}, make([]byte, 8), binary.BigEndian.AppendUint32(nil, uint32(rtt)),
		[]byte{4, 127, 0, 0, 1, byte(len(verifier))}, []byte(verifier))
	return append(body, ed25519.Sign(testKey, reportMessage(c, verifier, body))...)
}

func sign(c jwt.Claims) string {
	token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, c)
	token.Header["kid"] = "k"
	signed, _ := token.SignedString(testKey)
	return signed
}

// save counts every report, appends the verdict to the log and returns it to the client.
func (f *fake) save(c *check, outcome string, edits ...func(*claims)) {
	proof := &evidence{Record: []byte(c.Challenge.ID)}
	for _, e := range c.Exchanges {
		proof.Measurements = append(proof.Measurements, measurement{Verifier: e.Verifier, Listing: e.Verifier, Counted: true, Report: e.Report})
	}
	seq, body, savedMs := uint64(len(f.log())+1)+f.jump, sha256.Sum256(proof.Record), int64((c.Asked.Sent+3*second+f.wrongBy)/millisecond)
	f.chain = chainHash(f.chain, seq, savedMs, body[:])
	payload := claims{
		Challenge: c.Challenge.ID, Tenant: c.Tenant, Seq: seq, Region: region, Outcome: outcome, SubjectKey: testPublic,
		Proof: "key", SavedMs: savedMs, Waived: c.Ask.Policy.Waive,
		EvidenceHash: hex.EncodeToString(body[:]), Chain: hex.EncodeToString(f.chain[:]),
		RegisteredClaims: jwt.RegisteredClaims{Subject: "alice"},
	}
	for _, edit := range edits {
		edit(&payload)
	}
	v := verdict{Challenge: c.Challenge.ID, Tenant: c.Tenant, Seq: seq, Outcome: outcome, Token: sign(payload), Evidence: proof}
	f.Logs[tenants[0]] = append(f.log(), v)
	c.Submissions = append(c.Submissions, submission{replyAt(c.Asked.Sent + 3*second), c.reports(), &v})
}

func (f *fake) confirm(at point, verifiers []string, edit func(*check)) {
	c := f.measure(at, verifiers...)
	edit(c)
	f.save(c, confirmed)
}

func (f *fake) reportAgain(status byte, rtt instant) {
	f.confirm(denver, ring, func(c *check) { c.Exchanges[2].Report = signedReport(c, ring[2], status, rtt) })
}

func (f *fake) resubmit(s submission) { f.Checks[0].Submissions = append(f.Checks[0].Submissions, s) }

func (f *fake) lateRead(r read) {
	r.Sent, r.Ended = 200*second, 201*second
	f.Reads = append(f.Reads, r)
}

// lose returns a third verdict, has it read, and then accepts a loss that takes it.
func (f *fake) lose() (lost *check) {
	chain := f.chain
	f.confirm(denver, ring, asIs)
	f.lateRead(read{reply: replyAt(0), Kind: readPage, Tenant: tenants[0], After: 1, Next: 3, Entries: []entry{entryOf(f.log()[1]), entryOf(f.log()[2])}})
	f.Logs[tenants[0]], f.chain, f.Losses = f.log()[:2], chain, []loss{{From: 170 * second, To: 220 * second}}
	return f.Checks[2]
}

// restored goes on after a loss, from a higher number.
func (f *fake) restored() (lost *check) {
	lost, f.jump = f.lose(), 1000
	f.confirm(denver, ring, asIs)
	return lost
}

// expireBeside has a challenge expire early, after both followers have died. They start again at the given instants.
func (f *fake) expireBeside(first, next instant) {
	f.Scenario, f.Faults = "three", []fault{{"l2", killed, 170 * second, first}, {"l3", killed, 170 * second, next}}
	c := f.measure(denver)
	c.Asked = replyAt(169 * second)
	c.Submissions = []submission{{reply: reply{Sent: 183 * second, Ended: 184 * second, Status: 410, Code: "challenge_expired"}}}
}

func asIs(*check) {}

func asks(p policy) func(*check) { return func(c *check) { c.Ask.Policy = p } }

// cheats takes the key outside, and leaves the reports as they are.
func cheats(copies, liar bool, p policy) func(*check) {
	return func(c *check) {
		c.Holders, c.Exchanges[0].Lie, c.Ask.Policy = []point{cheyenne}, liar, p
		if copies {
			c.Holders = append(c.Holders, santaFe)
		}
	}
}

func TestTheStatedLimitsAreExcused(t *testing.T) {
	for name, limit := range map[string]func(*fake){
		"a restore":             func(f *fake) { f.restored() },
		"an unnoticed rollback": func(f *fake) { f.restored(); f.Losses[0].Unnoticed = true },
		"most replicas start":   func(f *fake) { f.expireBeside(181*second, 182*second) },
		"copies, waived":        func(f *fake) { f.confirm(denver, ring, cheats(true, false, policy{Waive: []string{waiveAnchor}})) },
		"a liar, waived":        func(f *fake) { f.confirm(denver, ring, cheats(false, true, policy{Waive: []string{waiveLiar}})) },
		"copies and a liar":     func(f *fake) { f.confirm(denver, ring, cheats(true, true, policy{})) },
		"all clocks wrong": func(f *fake) {
			f.wrongBy, f.Excuses = 900*second, []period{{Kind: clocksAllWrong, From: 170 * second, To: 190 * second}}
			f.confirm(denver, ring, asIs)
		},
	} {
		f := newFake()
		limit(f)
		if found := judgeTrace(&f.trace); len(found.broken) > 0 {
			t.Errorf("%s: %v", name, found.broken)
		}
	}
}

func TestAGoodTracePasses(t *testing.T) {
	f := newFake()
	f.Faults = []fault{
		{"v1", killed, 50 * second, 59 * second},                 // before the check
		{"v3", killed, 63*second - 100*millisecond, 70 * second}, // too late to be noticed
		{"l1", paused, 0, 300 * second},                          // a minority
	}
	f.Refused = []reply{{Status: 429, Code: "overloaded", RetryAfter: true}, {}}
	f.Periods = []period{{Kind: rolledBack, Stops: true, From: 70 * second, To: 80 * second, Copied: 50 * second}, {Kind: broughtBack, From: 120 * second, To: 125 * second}}
	f.resubmit(f.Checks[0].Submissions[0])
	f.resubmit(submission{reply: reply{Sent: 71 * second, Ended: 72 * second, Status: 503, Code: "unavailable", RetryAfter: true}})
	path := filepath.Join(t.TempDir(), traceFile)
	if err := f.write(path); err != nil {
		t.Fatal(err)
	}
	reread, err := readTrace(path)
	if err != nil {
		t.Fatal(err)
	}
	found := judgeTrace(reread)
	if len(found.broken) > 0 {
		t.Fatal(found.broken)
	}
	if found.seen[lostResubmitted] != 1 {
		t.Errorf("it saw %v", found.seen)
	}
	if found.requireCoverage(); len(found.broken) == 0 {
		t.Error("two checks were taken to test every promise")
	}
}

type violation struct {
	rule  string
	plant func(*fake)
}

var plants = []violation{
	{"1 nobody outside is confirmed", func(f *fake) { f.confirm(cheyenne, ring, asIs) }},
	{"1 the verifiers surround the region", func(f *fake) { f.confirm(denver, []string{"v1", "v3", "v5", "v7"}, asIs) }},
	{"1 a nonce is fresh", func(f *fake) { f.Checks[1].Exchanges[0].Probes[1].Nonce = f.Checks[0].Exchanges[3].Probes[0].Nonce }},
	{"1 a round trip is never too short", func(f *fake) { f.Checks[0].Exchanges[2].Probes[1].Answered += millisecond }},
	{"1 a report that counts is within the bound", func(f *fake) { f.reportAgain(statusMeasured, second) }},
	{"1 a report is measured and signed, never estimated", func(f *fake) { f.reportAgain(2, 0) }},
	{"1 a report is measured and signed, never estimated", func(f *fake) { f.log()[0].Evidence.Measurements[0].Report = nil }},
	{"1 a report is measured and signed, never estimated", func(f *fake) {
		f.confirm(denver, ring, func(c *check) { c.Exchanges[0].Report = f.Checks[0].Exchanges[0].Report })
	}},
	{"1 a paused or crashed verifier is discarded", func(f *fake) { f.Faults = []fault{{"v4", killed, 61900 * millisecond, 62 * second}} }},
	{"1 a paused or crashed verifier is discarded", func(f *fake) {
		f.Faults, f.Checks[0].Submissions[0].reply = []fault{{"v4", paused, 61010 * millisecond, 61200 * millisecond}}, replyAt(61500*millisecond)
	}},
	{"1 a measurement is fresh", func(f *fake) { f.Checks[0].Submissions[0].reply = replyAt(94 * second) }},
	{"1 a proof has its anchors", func(f *fake) { f.confirm(point{37.9, -102.9}, ring, asIs) }},
	{"1 a proof has its anchors", func(f *fake) {
		f.confirm(denver, []string{"v1", "v4", "v5", "v6", "v7"}, asks(policy{TwoAnchors: true}))
	}},
	{"1 a proof has its anchors", func(f *fake) { f.save(f.measure(point{36.9, -104}, "v3", "v6", "v10"), rejected) }},
	{"1 a proof survives a liar", func(f *fake) { f.confirm(point{37.1, -106}, ring, asks(policy{Waive: []string{waiveAnchor}})) }},
	{"1 a proof survives a liar", func(f *fake) { f.save(f.measure(cheyenne, ring...), rejected) }},
	{"1 a verdict names its waivers", func(f *fake) { f.Checks[0].Ask.Policy.Waive = []string{waiveLiar} }},
	{"1 nobody outside is confirmed", func(f *fake) { f.confirm(denver, ring, cheats(true, false, policy{Waive: []string{waiveLiar}})) }},
	{"1 nobody outside is confirmed", func(f *fake) { f.confirm(denver, ring, cheats(false, true, policy{Waive: []string{waiveAnchor}})) }},
	{"1 nobody outside is confirmed", func(f *fake) { f.confirm(denver, ring, cheats(true, true, policy{TwoAnchors: true})) }},
	{"2 a verdict's bounds hold the prover", func(f *fake) {
		c := f.measure(denver, ring...)
		cheats(true, false, policy{})(c)
		f.save(c, "INCONCLUSIVE", func(c *claims) { c.MaxKmOutside = new(0.0) })
	}},
	{"2 a verdict's bounds hold the prover", func(f *fake) {
		f.save(f.measure(denver, ring...), confirmed, func(c *claims) { c.MinKmInside = new(150.0) })
	}},
	{"1 a paused or crashed verifier is discarded", func(f *fake) { f.Faults = []fault{{"v4", cutOff, 61900 * millisecond, 65 * second}} }},
	{"1 a paused or crashed verifier is discarded", func(f *fake) {
		sent, returned := f.Checks[0].span()
		f.Faults = []fault{{"v4", paused, sent - 2*takesHold, returned + second}}
	}},
	{"1 a paused or crashed verifier is discarded", func(f *fake) { f.Faults = []fault{{"v4", foundSlow, 50 * second, 62 * second}} }},
	{"1 a verdict has the right date", func(f *fake) { f.wrongBy = 7 * second; f.confirm(denver, ring, asIs) }},
	{"1 a verdict has the right date", func(f *fake) { f.wrongBy = -10 * second; f.confirm(denver, ring, asIs) }},
	{"1 a verdict has the right date", func(f *fake) {
		f.wrongBy, f.Excuses = 7*second, []period{{Kind: clocksBehind, To: never}}
		f.confirm(denver, ring, asIs)
	}},
	{"1 a verdict has the right date", func(f *fake) {
		future := jwt.RegisteredClaims{IssuedAt: jwt.NewNumericDate(time.Unix(300, 0))}
		f.lateRead(read{reply: replyAt(0), Kind: readHead, Tenant: tenants[1], Head: sign(claims{Tenant: tenants[1], RegisteredClaims: future})})
	}},
	{"1 a change to the catalog is obeyed", func(f *fake) { f.Changes, f.SpareAsks = []change{{Kind: revokedKey}}, []reply{replyAt(6 * second)} }},
	{"1 a change to the catalog is obeyed", func(f *fake) { f.Changes = []change{{revokedVerifier, "v4", 57 * second}} }},
	{"1 a change to the catalog is obeyed", func(f *fake) { // It was submitted before the revocation, and saved after one that obeyed it.
		f.Changes = []change{{revokedVerifier, "v1", 900 * second}}
		f.log()[0].Evidence.Measurements[0] = measurement{Verifier: "v1", Reason: "revoked"}
	}},
	{"2 trouble is retry-later", func(f *fake) {
		f.resubmit(submission{reply: reply{Sent: 70 * second, Ended: 71 * second, Status: 400, Code: "bad_token"}})
	}},
	{"2 trouble is retry-later", func(f *fake) {
		f.Refused = []reply{{Sent: 2 * second, Ended: 3 * second, Status: 400, Code: "bad_request"}}
	}},
	{"1 a change to the catalog is obeyed", func(f *fake) { f.Changes, f.Checks[0].Ask.Region = []change{{Kind: redrawnBorder}}, movable }},
	{"4 a command ends as the docs say", func(f *fake) { f.Commands = []command{{What: "status"}} }},
	{"4 a command ends as the docs say", func(f *fake) { f.Commands = []command{{"backup", true, "exit status 1"}} }},
	{"4 a returned verdict is in the log", func(f *fake) { f.restored(); f.Losses[0].From = f.Losses[0].To }},
	{"4 a returned verdict is in the log", func(f *fake) { f.restored(); f.Losses[0].From = 190 * second }},
	{"4 a returned verdict is in the log", func(f *fake) { // the old ledger answers after the restore
		lost := f.restored()
		lost.Submissions = append(lost.Submissions, submission{reply: replyAt(230 * second), Verdict: lost.Submissions[0].Verdict})
	}},
	{"3 a challenge has one verdict", func(f *fake) { f.save(f.restored(), confirmed) }},
	{"4 a sequence number is used once", func(f *fake) { f.lose(); f.confirm(denver, ring, asIs) }},
	{"4 a sequence number is used once", func(f *fake) { f.lose(); f.Losses[0].Unnoticed = true; f.confirm(denver, ring, asIs) }},
	{"4 the log has no gaps and is in order", func(f *fake) { f.restored(); f.jump++; f.confirm(denver, ring, asIs) }},
	{"4 the log has no gaps and is in order", func(f *fake) { f.wrongBy = -61 * second; f.confirm(denver, ring, asIs) }},
	{"4 what was read stays in the log", func(f *fake) { f.restored(); f.Reads[1].Entries = f.Reads[1].Entries[1:] }},
	{"4 the ledger serves when the docs say so", func(f *fake) { f.Periods = []period{{Each: true, From: 59 * second, To: 69 * second}} }},
	{"4 a rolling restart costs no verdict", func(f *fake) {
		f.Periods = []period{{Seamless: true, From: 170 * second, To: 190 * second}}
		f.measure(denver).Submissions = []submission{{reply: reply{Sent: 183 * second, Ended: 184 * second, Status: 503, Code: "unavailable", RetryAfter: true}}}
	}},
	{"4 the ledger serves when the docs say so", func(f *fake) { f.Periods = []period{{ReadsOnly: true, From: 149 * second, To: 159 * second}} }},
	{"4 the ledger serves when the docs say so", func(f *fake) {
		f.Periods = []period{{ReadsOnly: true, Each: true, From: 149 * second, To: 159 * second}}
		for _, kind := range []string{readPage, readSubject, readHead, readKeys, readCheckpoint} {
			f.Reads = append(f.Reads, read{Kind: kind, reply: reply{Sent: 150 * second, Ended: 151 * second, Status: 200, Via: "c1"}})
		}
	}},
	{"2 too few verifiers never confirm", func(f *fake) { f.confirm(denver, []string{"v1", "v4", "v6"}, asIs) }},
	{"2 too few verifiers never confirm", func(f *fake) { f.confirm(denver, ring, func(c *check) { c.Ask.Policy.MinVerifiers = 8 }) }},
	{"2 ambiguity never confirms", func(f *fake) { f.confirm(point{40.999, -106}, ring, asIs) }},
	{"2 nobody inside is rejected", func(f *fake) { f.save(f.measure(denver, ring...), rejected) }},
	{"2 a verdict's bounds hold the prover", func(f *fake) {
		f.save(f.measure(denver, ring...), confirmed, func(c *claims) { c.Within = &circle{centre, 50} })
	}},
	{"2 a verdict's bounds hold the prover", func(f *fake) {
		f.save(f.measure(cheyenne, ring...), rejected, func(c *claims) { c.MaxKmOutside = new(10.0) })
	}},
	{"2 trouble is retry-later", func(f *fake) { f.Refused = []reply{{Status: 500}} }},
	{"2 trouble is retry-later", func(f *fake) { f.Refused = []reply{{Status: 503, Code: "unavailable"}} }},
	{"2 trouble is retry-later", func(f *fake) { f.Flood = []batch{{reply{Status: 500}, 64, 63}} }},
	{"2 a challenge lives its time", func(f *fake) {
		f.Scenario, f.Faults = "three", []fault{{"l1", killed, 180 * second, 182 * second}}
		f.measure(denver).Submissions = []submission{{reply: reply{Sent: 183 * second, Ended: 184 * second, Status: 410, Code: "challenge_expired"}}}
	}},
	{"2 a challenge lives its time", func(f *fake) { f.expireBeside(185*second, 185*second) }}, // before any had started
	{"2 a challenge lives its time", func(f *fake) { // the first had recovered, and served with the leader
		f.confirm(denver, ring, asIs)
		f.expireBeside(180*second, 183900*millisecond)
	}},
	{"3 a challenge is issued once", func(f *fake) { f.Checks = append(f.Checks, f.Checks[0]) }},
	{"3 a challenge has one verdict", func(f *fake) { f.save(f.Checks[0], confirmed) }},
	{"3 a challenge has one verdict", func(f *fake) { f.resubmit(submission{reply: replyAt(130 * second), Verdict: &f.log()[1]}) }},
	{"3 expired means no verdict", func(f *fake) { f.resubmit(submission{reply: reply{Status: 410, Code: "challenge_expired"}}) }},
	{"3 a verdict comes from one submission", func(f *fake) { s := &f.Checks[0].Submissions[0]; s.Reports = s.Reports[1:] }},
	{"4 a ledger that cannot be sure stops", func(f *fake) { f.Periods = []period{{Stops: true, From: 62 * second, To: 64 * second}} }},
	{"4 a ledger that cannot be sure stops", func(f *fake) { f.Periods = []period{{Stops: true, From: 149 * second, To: 151 * second}} }},
	{"4 a ledger that cannot be sure stops", func(f *fake) {
		f.Periods = []period{{Stops: true, From: 220 * second, To: 222 * second}}
		f.measure(denver).Submissions = []submission{{reply: reply{Sent: 220 * second, Ended: 221 * second, Status: 410, Code: "challenge_expired"}}}
	}},
	{"4 the ledger serves when the docs say so", func(f *fake) { f.Periods = []period{{Kind: twoDead, From: 64 * second, To: 122 * second}} }},
	{"4 the ledger serves when the docs say so", func(f *fake) { // an old verdict is no proof
		f.Periods = []period{{Kind: broughtBack, From: 70 * second, To: 75 * second}}
		f.resubmit(submission{reply: replyAt(71 * second), Verdict: &f.log()[0]})
	}},
	{"4 a verdict needs a majority", func(f *fake) {
		f.Replicas, f.Faults = 5, []fault{{"l1", paused, 0, 99 * second}, {"l4", killed, 0, 99 * second}, {"l5", killed, 0, 99 * second}}
	}},
	{"4 a returned verdict is in the log", func(f *fake) { f.Logs[tenants[0]] = f.log()[:1] }},
	{"4 the log has no gaps and is in order", func(f *fake) { slices.Reverse(f.log()) }},
	{"4 the chain covers every record", func(f *fake) { f.log()[0].Evidence.Record[0]++ }},
	{"4 tokens are signed by an endorsed key", func(f *fake) { f.Keys[0].Endorsement[0]++ }},
	{"4 tokens are signed by an endorsed key", func(f *fake) { v := &f.log()[0]; v.Token = v.Token[:len(v.Token)-6] + "AAAAAA" }},
	{"4 a log holds only what its tenant asked", func(f *fake) { f.Checks[0].Tenant = tenants[1] }},
	{"4 the log is in commit order", func(f *fake) { f.Checks[1].Submissions[0].reply = replyAt(62 * second) }},
	{"4 a verdict needs a majority", func(f *fake) { f.Faults = []fault{{"l1", paused, 0, 99 * second}, {"l3", killed, 0, 99 * second}} }},
	{"4 a read holds every returned verdict", func(f *fake) { f.Reads[0].Entries, f.Reads[0].Next = f.Reads[0].Entries[:1], 1 }},
	{"4 a read holds every returned verdict", func(f *fake) {
		f.lateRead(read{reply: replyAt(0), Kind: readHead, Tenant: tenants[0], Head: sign(claims{Tenant: tenants[0]})})
	}},
	{"4 a read holds every returned verdict", func(f *fake) {
		f.lateRead(read{reply: reply{Status: 404, Code: "not_found"}, Kind: readOne, Tenant: tenants[0], Challenge: f.log()[0].Challenge})
	}},
	{"4 what was read stays in the log", func(f *fake) { f.Reads[0].Entries = f.Reads[0].Entries[1:] }},
	{"4 what was read stays in the log", func(f *fake) { f.Reads[0].Entries[1].Chain = "another history" }},
	{"4 what was read stays in the log", func(f *fake) {
		f.lateRead(read{reply: replyAt(0), Kind: readOne, Tenant: tenants[1], Challenge: f.log()[0].Challenge, Entries: f.Reads[0].Entries[:1]})
	}},
	{"4 the export verifies", func(f *fake) { f.Verified[tenants[1]] = false }},
	{"4 the cluster returns unaided", func(f *fake) { f.Unended = "no leader" }},
}

func TestPlantedViolationsAreFound(t *testing.T) {
	for _, p := range slices.Concat(plants, auditPlants, recoveryPlants, rushPlants, decisionPlants, carriedPlants) {
		t.Run(p.rule, func(t *testing.T) {
			f := newFake()
			p.plant(f)
			if found := judgeTrace(&f.trace); len(found.broken[p.rule]) == 0 {
				t.Errorf("found only %q", slices.Collect(maps.Keys(found.broken)))
			}
		})
	}
}

func TestARunMustReachItsScenario(t *testing.T) {
	for name, plan := range scenarios {
		f := newFake()
		f.Scenario = name
		found := judgeTrace(&f.trace)
		found.requireCoverage()
		for _, what := range plan.tests {
			if !slices.Contains(found.broken["0 the run tests every promise"], "it had no "+what) {
				t.Errorf("%s passed with no %s", name, what)
			}
		}
	}
}

func TestADegreeOfLatitude(t *testing.T) {
	if km := (point{39, -105}).km(point{40, -105}); math.Abs(km-111.195) > 0.001 {
		t.Errorf("it is %v km", km)
	}
}

// The vector is that of docs/protocol.md.
func TestTheDocumentedReportIsRead(t *testing.T) {
	body, _ := hex.DecodeString("01010102030405060708000004d204c00002070564656e2d31")
	signed := slices.Concat(body, make([]byte, ed25519.SignatureSize))
	if got, _ := parseReport(signed); got.status != statusMeasured || got.rttUs != 1234 || got.verifier != "den-1" {
		t.Errorf("got %+v", got)
	}
	for n := range signed {
		if _, ok := parseReport(signed[:n]); ok {
			t.Errorf("its first %d bytes were taken for a report", n)
		}
	}
}

func TestFaultsFromOutsideAreTrimmed(t *testing.T) {
	got, err := parseHarm("v1 pause 1000 3000\nclocks behind 4000 5000\nstep normal 5000 15000\nrollback stops 16000 17000\nforce barred 18000 19000\n")
	if !reflect.DeepEqual(got, harm{
		Faults:  []fault{{"v1", paused, 1100 * millisecond, 2900 * millisecond}},
		Excuses: []period{{Kind: clocksBehind, From: 4 * second, To: 5 * second}},
		Periods: []period{{Kind: "after step", Each: true, From: 5 * second, To: 15 * second}, {Kind: "after rollback", Stops: true, From: 16 * second, To: 17 * second}},
		Steps:   []instant{4 * second, 5 * second},
		Barred:  []fault{{realLedger, "after force", 18100 * millisecond, 18900 * millisecond}},
	}) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := parseHarm("v1 paused 1000 3000\n"); err == nil {
		t.Error("an unknown kind of fault was accepted")
	}
}
