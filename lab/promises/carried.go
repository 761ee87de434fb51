package main

// Carried answers, as docs/judge.md and the protocol's "Unchecked reports" describe them, and patient checks.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
)

const (
	takesUnchecked  = 2 // a hello's flag
	statusUnchecked = 6
	answerSize      = nonceSize + ed25519.SignatureSize
	carriedRule     = 6
	itemisedRule    = 7
	// mostImpatient is the most probes that a verifier makes unasked, without patience.
	mostImpatient = 16

	badAnswers       = "bad_answers"
	carriedConfirmed = "verdicts confirmed with carried answers"
	sharedSignature  = "carried reports that share a signature"
	patientExchanges = "exchanges that patience prolonged"
	relayKind        = "relay"
	patientKind      = "patient"
)

// carryingClients join the others where verifiers carry.
var carryingClients = []client{
	{relayKind, 8, 1, (*visit).relay},
	{patientKind, 10, 0.4, func(v *visit) { v.prover.jitters = true; v.submit(v.measured()) }},
}

var carryingTests = []string{
	"clients " + relayKind, "clients " + patientKind, carriedConfirmed, sharedSignature, patientExchanges, "reports discarded as " + badAnswers,
}

// relay has a friend without the key answer the first probes, or all of them, from where the prover claims to be.
func (v *visit) relay() {
	v.prover.echoes = []byte{1, 2, 32}[v.random.IntN(3)]
	v.submit(v.measured())
}

// carried is what follows an unchecked report's signature.
type carried []byte

func (k carried) answers() []byte { return k[:2*answerSize] }
func (k carried) leaves() int     { return int(k[2*answerSize]%8) + 1 }

// message returns what the verifier must have signed, or nil if the path has the wrong length.
func (k carried) message(c *check, body []byte) []byte {
	hash := func(parts ...[]byte) []byte { return new(sha256.Sum256(slices.Concat(parts...)))[:nodeSize] }
	id, _ := hex.DecodeString(c.Challenge.ID)
	node, path := hash([]byte{0}, id, publicKey(c.Ask.SubjectKey), body, k.answers()), k[2*answerSize+1:]
	for place, last := int(k[2*answerSize]/8), k.leaves()-1; last > 0; place, last = place/2, last/2 {
		switch {
		case place^1 > last:
			continue
		case len(path) < nodeSize:
			return nil
		case place%2 == 0:
			node = hash([]byte{1}, node, path[:nodeSize])
		default:
			node = hash([]byte{1}, path[:nodeSize], node)
		}
		path = path[nodeSize:]
	}
	if len(path) > 0 {
		return nil
	}
	return binary.BigEndian.AppendUint64(append([]byte("regioncheck unchecked reports v1\x00"), node...), uint64(k.leaves()))
}

// holds reports whether the subject's key signed both answers, for two different probes of that exchange.
func (k carried) holds(c *check, e exchange) bool {
	id, _ := hex.DecodeString(c.Challenge.ID)
	for answer := range slices.Chunk(k.answers(), answerSize) {
		nonce := answer[:nonceSize]
		if !slices.ContainsFunc(e.Probes, func(p probe) bool { return bytes.Equal(p.Nonce, nonce) }) ||
			!ed25519.Verify(publicKey(c.Ask.SubjectKey), answerMessage(id, nonce, e.Verifier), answer[nonceSize:]) {
			return false
		}
	}
	return !bytes.Equal(k[:nonceSize], k[answerSize:][:nonceSize])
}

// timesTheKey reports whether the round trip is one of the subject's key, by the verifier's word or by the answers that it carries.
func (r report) timesTheKey(c *check, e exchange) bool {
	return r.status == statusMeasured || r.status == statusUnchecked && r.carried.holds(c, e)
}

// judgeCarried requires that carried reports are used only by their own rule, and discarded exactly if an answer is bad.
func (f *findings) judgeCarried(c *check, s *saved) {
	var used, discarded, bad, misjudged bool
	for _, m := range s.evidence.Measurements {
		r, ok := parseReport(m.Report)
		i := slices.IndexFunc(c.Exchanges, func(e exchange) bool { return e.Verifier == m.Verifier })
		discarded = discarded || m.Reason == badAnswers
		if !ok || i < 0 || r.status != statusUnchecked || !f.signed(c, m) {
			continue
		}
		holds := r.carried.holds(c, c.Exchanges[i])
		used, bad = used || m.used(), bad || !holds
		misjudged = misjudged || m.used() && !holds || m.Reason == badAnswers && holds
		if r.carried.leaves() > 1 {
			f.seen[sharedSignature]++
		}
	}
	if s.Rule < itemisedRule { // One bad answer then costs every carried report.
		misjudged = used && (bad || s.Rule < carriedRule)
	}
	if misjudged || discarded && !bad {
		f.breaks("1 carried answers count only if they are valid", "%s, by rule %d: used %v, discarded %v, with a bad answer %v", s.Challenge, s.Rule, used, discarded, bad)
	}
	if used && s.Outcome == confirmed {
		f.seen[carriedConfirmed]++
	}
}
