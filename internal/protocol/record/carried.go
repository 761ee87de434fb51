package record

import (
	"slices"

	"regioncheck/internal/base/version"
	"regioncheck/internal/pki/sig"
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

// HasUnchecked reports whether any report claims to carry its answers.
func (rec *Record) HasUnchecked() bool {
	return slices.ContainsFunc(rec.Measurements, func(w Measurement) bool { return wire.StatusOf(w.Report) == wire.Unchecked })
}

// UseCarriedFormat follows UseNewestFormat, and has the judge check carried answers if the terms allow that. In any other
// format, a report that carries them is one with a bad signature.
func (rec *Record) UseCarriedFormat() { rec.carries = rec.Tag != 0 && MayCarry(&rec.Challenge.Terms) }

// answersHold reports whether every answer in a case's signed reports is valid. One that is not costs all the reports that
// carry any, which a prover could have withheld anyway. So it is never searched for, and costs no more than a valid one.
func (s *scratch) answersHold(terms *challenge.Challenge, reports []wire.Report, signed []bool) bool {
	var subject *sig.Checker
	s.answers.Reset()
	for i := range reports {
		report := &reports[i]
		if !signed[i] || report.Status != wire.Unchecked {
			continue
		}
		if subject == nil {
			var err error
			if subject, err = terms.Key().Checker(); err != nil {
				return false // No answer is valid under a key for which anyone can sign.
			}
		}
		for _, answer := range &report.Carried.Answers {
			s.message = wire.AppendAnswerSigned(s.message[:0], terms.ID, report.Verifier, answer.Nonce)
			s.answers.Add(subject, s.message, answer.Signature)
		}
	}
	return s.answers.All()
}
