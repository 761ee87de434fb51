package state

// A server is outside while one of its rejections proves it outside the border in force. That is a function of the verdict's
// discs and of that border, so no time, edit, removal or order of borders changes it. A rejection ends only with an erasure,
// or with a confirmation under a border that it rejects. Later checks do not end it, because a server that is outside can make
// them all INCONCLUSIVE by adding delay.
//
// A rejection holds its verdict's number and not its discs, which would outlive an erasure.

import (
	"cmp"
	"slices"
)

// MostRejections is for how many of the latest borders a server keeps one. With one in all, a REJECTED under a border that was drawn
// for the purpose could push out the one that matters. It also keeps as many of the first that a statement still counts.
const MostRejections = 5

// A Rejudge reports whether a rejection's discs prove a key outside the border in force. known is false if they cannot be read.
type Rejudge func(Proof) (outside, known bool)

// IsRejection reports whether it stands for a REJECTED.
func (p *Proof) IsRejection() bool { return p.Kind == Outside || p.Kind == Overruled }

func (all Proofs) rejectionUnder(border Hash) (Proof, bool) {
	i := slices.IndexFunc(all, func(p Proof) bool { return p.IsRejection() && p.Border == border })
	if i < 0 || border == (Hash{}) {
		return Proof{}, false
	}
	return all[i], true
}

// HasRejectionToJudge reports whether any is from under another border than the one in force.
func (s *Server) HasRejectionToJudge() bool {
	return slices.ContainsFunc(s.Proofs, func(p Proof) bool { return p.IsRejection() && p.Border != s.Border.Hash })
}

// rejectsBorder reports whether a proof puts the server outside the border in force. One that cannot be judged again does,
// unless it is Overruled.
func (s *Server) rejectsBorder(p Proof) bool {
	if !p.IsRejection() {
		return false
	}
	if p.Border == s.Border.Hash && p.Border != (Hash{}) {
		return true
	}
	if s.Rejudge != nil {
		if outside, known := s.Rejudge(p); known {
			return outside
		}
	}
	return p.Kind == Outside
}

func (s *Server) outside() bool {
	return slices.ContainsFunc(s.Proofs, func(p Proof) bool {
		confirmedSince := s.Confirmation.Border == s.Border.Hash && s.Confirmation.AtMs > p.AtMs
		return !confirmedSince && s.rejectsBorder(p)
	})
}

// reject takes in a REJECTED as Outside or Overruled.
func (s *Server) reject(kind Kind, v *Verdict) {
	rejection := s.proof(kind)
	rejection.Border = v.Asked.Border
	rejection.Cited = v.Cited
	if v.Asked.Enrolment != s.Terms.Enrolment {
		rejection.Cited = v.Cited.onlySeq()
	}
	if v.Sharper != nil {
		rejection.Cited = v.Sharper.Cited
		rejection.Discs = v.Sharper.Discs
	}
	if earlier, found := s.Proofs.rejectionUnder(rejection.Border); found {
		// It takes that one's place. If it could end sooner, a host would shorten its interval and be rejected once more.
		rejection.proveUntil(max(rejection.provesUntilMs(), earlier.provesUntilMs()))
	}
	if kind == Outside {
		s.Proofs = s.Proofs.overruled()
	}
	s.Proofs = s.Proofs.with(&rejection).uncrowded(&rejection)
	s.Site.Refuted = true
	s.cutConfirmation(0)
}

// with puts a rejection last, or in the place of its border's if a statement still counts that.
func (all Proofs) with(rejection *Proof) Proofs {
	isReplaced := func(p Proof) bool { return p.IsRejection() && p.Border == rejection.Border }
	others := slices.DeleteFunc(slices.Clone(all), isReplaced)
	place := slices.IndexFunc(all, isReplaced)
	if place < 0 || all[place].provesUntilMs() <= rejection.AtMs {
		place = len(others)
	}
	return slices.Insert(others, place, *rejection)
}

// uncrowded keeps the latest rejections, and the first that a statement still counts. No later one comes before those in the list,
// so a host cannot end their time by having the server rejected under other borders.
func (all Proofs) uncrowded(newest *Proof) Proofs {
	others := all.each(func(p *Proof) bool { return p.IsRejection() && p.Border != newest.Border })
	slices.SortStableFunc(others, func(a, b Proof) int { return cmp.Compare(a.AtMs, b.AtMs) })
	pushedOut := others[:max(0, len(others)-(MostRejections-1))]
	counting := 0
	return all.each(func(p *Proof) bool {
		if !p.IsRejection() {
			return true
		}
		if p.provesUntilMs() > newest.AtMs && counting < MostRejections {
			counting++
			return true
		}
		return !slices.ContainsFunc(pushedOut, func(out Proof) bool { return out.Border == p.Border })
	})
}

// endRejections takes in a confirmation. Releases before 0.5.0 did not keep a rejection's border.
func (s *Server) endRejections() {
	s.Proofs = s.Proofs.overruled().each(func(p *Proof) bool { return !p.IsRejection() || p.Border != Hash{} && !s.rejectsBorder(*p) })
}

func (all Proofs) overruled() Proofs {
	return all.each(func(p *Proof) bool {
		if p.Kind == Outside {
			p.Kind = Overruled
		}
		return true
	})
}

// onlySeq is for another enrolment, for which no statement may cite the verdict.
func (cited *Citation) onlySeq() Citation { return Citation{Seq: cited.Seq} }
