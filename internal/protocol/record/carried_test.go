package record_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
)

type reportEdit = func(*wire.Report)

func discardsOf(c record.Case) (discards []api.Discard) {
	for _, w := range c.Record.Measurements {
		discards = append(discards, w.Discard)
	}
	return discards
}

func TestValidCarriedAnswersProveWhatCheckedOnesDo(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	plain := colorado.Check(recordtest.Denver)
	record.Decide(plain)
	for _, p256 := range []bool{false, true} {
		for carried := 1; carried <= 6; carried++ {
			c := colorado.Carried(recordtest.Denver, recordtest.NewHolder(t, p256), make([]reportEdit, carried)...)
			record.Decide(c)
			assert.Equal(t, plain.Record.Judgement, c.Record.Judgement)
			assert.Equal(t, api.CarriedRule, c.Record.Finding().Rule)
			assert.Equal(t, plain.Record.Finding().Addresses, c.Record.Finding().Addresses)
		}
	}
}

// A relay in Denver has no key. It echoes each nonce at once, so every verifier signs the round trip of a prover there.
func TestOneBadAnswerCostsItsOwnChecksCarriedReportsAndNoOthers(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	for _, p256 := range []bool{false, true} {
		holder := recordtest.NewHolder(t, p256)
		var first wire.Report
		for name, spoil := range map[string]reportEdit{
			"the faster":        func(r *wire.Report) { r.Carried.Answers[0].Signature[40]++ },
			"the slower":        func(r *wire.Report) { r.Carried.Answers[1].Signature[40]++ },
			"blank":             func(r *wire.Report) { r.Carried.Answers[1].Signature = [sig.Size]byte{} },
			"out of range":      func(r *wire.Report) { copy(r.Carried.Answers[1].Signature[32:], slices.Repeat([]byte{0xff}, 32)) },
			"another nonce":     func(r *wire.Report) { r.Carried.Answers[1].Nonce[0]++ },
			"another verifier":  func(r *wire.Report) { r.Carried = first.Carried },
			"another challenge": func(r *wire.Report) { *r = holder.Carrying(wire.ChallengeID{}, *r) },
			"errors that cancel": func(r *wire.Report) {
				r.Carried.Answers[0].Signature[40]++
				r.Carried.Answers[1].Signature[40]--
			},
		} {
			relay := colorado.Carried(recordtest.Denver, holder, func(r *wire.Report) { first = *r }, nil, spoil, nil, nil)
			before, after := colorado.Carried(recordtest.Denver, holder, nil, nil), colorado.Carried(recordtest.Denver, holder, nil)
			record.Decide(before, relay, after)
			assert.Equal(t, append(slices.Repeat([]api.Discard{api.DiscardBadAnswers}, 5), ""), discardsOf(relay), name)
			assert.Equal(t, record.Judgement{Outcome: api.Inconclusive, Reason: api.ReasonTooFewVerifiers}, relay.Record.Judgement, name)
			assert.Equal(t, make([]api.Discard, 12), append(discardsOf(before), discardsOf(after)...), name)
		}
	}
}

func TestALiarsBadAnswerCostsOnlyItsOwnReportByTheSeventhRule(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	for _, p256 := range []bool{false, true} {
		holder := recordtest.NewHolder(t, p256)
		spoil := func(r *wire.Report) { r.Carried.Answers[1].Signature[40]++ }
		lied := colorado.Carried(recordtest.Denver, holder, nil, nil, nil, nil, nil, spoil)
		honest := colorado.Carried(recordtest.Denver, holder, nil, nil)
		relay := colorado.Carried(recordtest.Denver, holder, spoil, spoil, spoil, spoil, spoil, spoil)
		for _, c := range []record.Case{lied, honest, relay} {
			c.Record.JudgeAnswersApart()
		}
		record.Decide(lied, honest, relay)
		assert.Equal(t, slices.Repeat([]api.Discard{api.DiscardBadAnswers}, 6), discardsOf(relay))
		assert.Equal(t, api.CarriedRule, honest.Record.Finding().Rule)

		saved, err := record.Decode(lied.Record.Encode())
		require.NoError(t, err)
		offline := record.Case{Record: saved, Region: lied.Region, Verifiers: lied.Verifiers}
		record.Decide(offline)
		for _, c := range []record.Case{lied, offline} {
			assert.Equal(t, append(make([]api.Discard, 5), api.DiscardBadAnswers), discardsOf(c))
			assert.Equal(t, []any{api.Confirmed, api.ItemisedRule}, []any{c.Record.Judgement.Outcome, c.Record.Finding().Rule})
		}
	}
}

func TestNoCarriedAnswerIsValidUnderAWeakKey(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	identity := sig.PublicKey{1}
	c := colorado.Check(recordtest.Denver, func(terms *challenge.Terms) { terms.SubjectKey = identity })
	report := colorado.Report(0, recordtest.Denver)
	report.Status, report.Carried = wire.Unchecked, &wire.Carried{Answers: [2]wire.Answer{{Signature: [sig.Size]byte{1}}, {Nonce: wire.Nonce{1}, Signature: [sig.Size]byte{1}}}}
	c.Record.Measurements[0].Report = colorado.Sign(0, &c.Record.Challenge, report)
	c.Record.UseCarriedFormat()
	record.Decide(c)
	assert.Equal(t, api.DiscardBadAnswers, c.Record.Measurements[0].Discard)
}

func TestTheVerifierSignsTheAnswersThatItTimed(t *testing.T) {
	colorado, holder := recordtest.NewColorado(t), recordtest.NewHolder(t, false)
	c := colorado.Carried(recordtest.Denver, holder, func(r *wire.Report) { r.Carried.Answers[0].Signature[40]++ }, nil)
	w := &c.Record.Measurements[0]
	timed, err := wire.ParseReport(w.Report)
	require.NoError(t, err)
	checked := timed
	checked.Status = wire.Measured
	for _, forged := range []wire.Report{holder.Carrying(c.Record.Challenge.ID, timed), checked} {
		w.Report = forged.Append(nil)
		record.Decide(c)
		assert.Equal(t, []api.Discard{api.DiscardBadSignature, "", "", "", "", ""}, discardsOf(c))
	}
}

func TestACarriedReportGivesNoDiscByAnEarlierRule(t *testing.T) {
	colorado, holder := recordtest.NewColorado(t), recordtest.NewHolder(t, false)
	for name, c := range map[string]struct {
		edit func(*challenge.Terms)
		use  bool
	}{
		"in the usual format":   {func(*challenge.Terms) {}, false},
		"in a proof of data":    {func(terms *challenge.Terms) { terms.Data = &enrolled }, true},
		"with an older device":  {withDevice(recordtest.Denver, 0.05), true},
		"with an older journey": {func(terms *challenge.Terms) { terms.Origin = &api.Origin{} }, true},
	} {
		check := colorado.Check(recordtest.Denver, c.edit, func(terms *challenge.Terms) { terms.SubjectKey, terms.ByDiscs = holder.Key.Bytes, false })
		rec := check.Record
		rec.Measurements[0].Report = colorado.Sign(0, &rec.Challenge, holder.Carrying(rec.Challenge.ID, colorado.Report(0, recordtest.Denver)))
		if c.use {
			rec.UseCarriedFormat()
		}
		record.Decide(check)
		saved, err := record.Decode(rec.Encode())
		require.NoError(t, err, name)
		assert.Equal(t, rec.Measurements, saved.Measurements, name)
		assert.Equal(t, api.DiscardBadSignature, saved.Measurements[0].Discard, name)
		assert.Less(t, saved.Finding().Rule, api.DiscsRule, name)
	}
}

// BenchmarkCarried is the judge's time for a check of five reports, in batches of 16, and the size of its record.
func BenchmarkCarried(b *testing.B) {
	colorado := recordtest.NewColorado(b)
	for _, v := range []struct {
		p256         bool
		carried, bad int
	}{{false, 0, 0}, {false, 1, 0}, {false, 2, 0}, {false, 5, 0}, {false, 5, 1}, {false, 5, 16}, {true, 2, 0}, {true, 5, 0}, {true, 5, 16}} {
		b.Run(fmt.Sprintf("p256=%t/carried=%d/bad=%d", v.p256, v.carried, v.bad), func(b *testing.B) {
			cases := make([]record.Case, 16)
			for n := range cases {
				edits := make([]reportEdit, v.carried)
				if n < v.bad {
					edits[v.carried-1] = func(r *wire.Report) { r.Carried.Answers[1].Signature[40]++ }
				}
				cases[n] = colorado.Carried(recordtest.Denver, recordtest.NewHolder(b, v.p256), edits...)
				cases[n].Record.Measurements[5].Report = nil
			}
			for b.Loop() {
				for i, known := range colorado.Verifiers { // or they would remember their signatures
					colorado.Verifiers[i], _ = record.NewVerifier(known.Listing)
				}
				record.Decide(cases...)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(cases)), "µs/check")
			b.ReportMetric(float64(len(cases[0].Record.Encode())), "B/record")
		})
	}
}
