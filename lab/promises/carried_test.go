package main

import (
	"crypto/ed25519"
	"encoding/hex"
	"slices"
	"testing"
)

const carriedAnswers = "1 carried answers count only if they are valid"

// confirmCarried has one verifier carry the answers, which spoil may change before they are signed.
func (f *fake) confirmCarried(rule int, spoil func(answers []byte)) {
	c := f.measure(denver, ring...)
	e := &c.Exchanges[2]
	id, _ := hex.DecodeString(c.Challenge.ID)
	var k carried
	for i := range e.Probes {
		nonce := append(e.Probes[i].Nonce, make([]byte, nonceSize)...)[:nonceSize]
		e.Probes[i].Nonce, k = nonce, slices.Concat(k, nonce, ed25519.Sign(testKey, answerMessage(id, nonce, e.Verifier)))
	}
	spoil(k)
	k = append(k, 0)
	r, _ := parseReport(e.Report)
	r.body[1] = statusUnchecked
	e.Report = slices.Concat(r.body, ed25519.Sign(testKey, k.message(c, r.body)), k)
	f.save(c, confirmed, func(v *claims) { v.Rule = rule })
}

var carriedPlants = []violation{
	{carriedAnswers, func(f *fake) { f.confirmCarried(carriedRule, func(k []byte) { k[answerSize+40]++ }) }},
	{carriedAnswers, func(f *fake) { f.confirmCarried(carriedRule, func(k []byte) { copy(k, k[answerSize:]) }) }},
	{carriedAnswers, func(f *fake) { f.confirmCarried(itemisedRule, func(k []byte) { k[answerSize+40]++ }) }},
	{carriedAnswers, func(f *fake) { f.confirmCarried(carriedRule-1, func([]byte) {}) }},
	{carriedAnswers, func(f *fake) {
		f.confirmCarried(carriedRule, func([]byte) {})
		m := &f.log()[2].Evidence.Measurements[2]
		m.Counted, m.Reason = false, badAnswers
	}},
	{"1 a round trip is never too short", func(f *fake) {
		f.confirmCarried(carriedRule, func([]byte) {})
		f.Checks[2].Exchanges[2].Probes[1].Answered += millisecond
	}},
}

func TestValidCarriedAnswersBreakNothing(t *testing.T) {
	f := newFake()
	f.confirmCarried(carriedRule, func([]byte) {})
	if found := judgeTrace(&f.trace); len(found.broken) > 0 || found.seen[carriedConfirmed] != 1 {
		t.Errorf("broken: %v; seen: %v", found.broken, found.seen)
	}
}
