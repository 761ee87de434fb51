package verifier

import (
	"cmp"
	"slices"

	"regioncheck/internal/wire"
)

// settler does the costly part of an exchange: it signs the report. It holds
// only scratch space, for one goroutine.
type settler struct {
	message []byte
}

// settle gives each of out's ended exchanges its signed outcome, and has the
// engine conclude them. It runs without the engine's lock.
func (s *settler) settle(e *engine, out *outbox) {
	if len(out.ended) == 0 {
		return
	}
	for _, x := range out.ended {
		if x.outcome.status == 0 {
			x.choose()
		}
		s.message = x.outcome.report(e.name, e.run, &x.fastest).AppendSigned(s.message[:0], x.pass.Challenge, x.pass.SubjectKey)
		x.outcome.signature = e.signer.Sign(s.message)
	}
	e.conclude(out)
}

// choose takes the two fastest answers, for the report's reader to check. The
// bound is the slower: a clock that stood still can have shortened one trip, but
// not two, since they never overlap.
func (x *exchange) choose() {
	answers := slices.DeleteFunc(x.probes[:x.answered], func(p probe) bool { return p.trip() <= 0 })
	if len(answers) < len(x.fastest) {
		x.outcome.status = wire.TooFewAnswers
		return
	}
	slices.SortFunc(answers, func(a, b probe) int { return cmp.Compare(a.trip(), b.trip()) })
	for i := range x.fastest {
		x.fastest[i] = wire.Answer{Nonce: answers[i].nonce, Signature: answers[i].signature}
	}
	x.outcome.status, x.outcome.rtt = wire.Measured, answers[1].trip()
}
