package record

import (
	"slices"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/wire"
)

// CarryFeature guards CarriedFormat and the passes that lead to it. Release 0.7.0 can read neither it nor such a report.
var CarryFeature = version.Since(version.V4, "rule 6, by which the judge checks answers for a full verifier")

// MayCarry reports whether a challenge's record can have CarriedFormat. Its rule includes api.DiscsRule, so the terms must
// have been made for that one wherever it differs from the earlier.
func MayCarry(terms *challenge.Terms) bool {
	return terms.Data == nil && (terms.ByDiscs || terms.Device == nil && terms.Origin == nil)
}

// UseCarriedFormat follows UseNewestFormat, and has the judge check carried answers if the terms allow that. In any other
// format, a report that carries them is one with a bad signature.
func (rec *Record) UseCarriedFormat() { rec.carries = rec.Tag != 0 && MayCarry(&rec.Challenge.Terms) }

// JudgeAnswersApart follows UseCarriedFormat, and has a bad answer cost only its own report. It needs challenge.ItemisedFeature.
func (rec *Record) JudgeAnswersApart() { rec.answersApart = rec.carries }

func (rec *Record) hasBadAnswers() bool {
	return slices.ContainsFunc(rec.Measurements, func(w Measurement) bool { return w.Discard == api.DiscardBadAnswers })
}

// Unchecked counts the reports that claim to carry their answers.
func (rec *Record) Unchecked() (count int) {
	for i := range rec.Measurements {
		if wire.StatusOf(rec.Measurements[i].Report) == wire.Unchecked {
			count++
		}
	}
	return count
}

// addAnswers queues the answers that the signed reports of some picks carry.
func (s *scratch) addAnswers(terms *challenge.Challenge, p *part, of picks) {
	if p.claims.answered == 0 {
		return
	}
	subject, err := terms.Key().Checker()
	if err != nil {
		s.answers.AddKnown(false) // No answer is valid under a key for which anyone can sign.
		return
	}
	for i := range p.reports {
		report := &p.reports[i]
		if p.places[i]&of == 0 {
			continue
		}
		for _, answer := range &report.Carried.Answers {
			s.message = wire.AppendAnswerSigned(s.message[:0], terms.ID, report.Verifier, answer.Nonce)
			s.answers.Add(subject, s.message, answer.Signature)
		}
	}
}

// soundAnswers is for a case in which some carried answer is not valid, and returns the picks whose answers may count all the
// same. Before api.ItemisedRule there are none, so one lying verifier could void the others' reports. A prover gains nothing by
// spoiling some, since it could have withheld those reports.
func (s *scratch) soundAnswers(rec *Record, p *part) (sound picks) {
	if !rec.answersApart && !rec.Challenge.Itemised {
		return 0
	}
	for _, place := range p.places {
		if place&p.claims.answered == 0 {
			continue
		}
		s.answers.Reset()
		s.addAnswers(&rec.Challenge, p, place)
		if s.answers.CheckGroups([]int{s.answers.Len()})[0] {
			sound |= place
		}
	}
	return sound
}
