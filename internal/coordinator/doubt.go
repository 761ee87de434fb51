package coordinator

import (
	"regioncheck/api"
	"regioncheck/internal/protocol/record"
)

// doubt has the verifiers tested that a verdict's prover may have been unable to use.
func (c *Coordinator) doubt(rec *record.Record) {
	for i, w := range rec.Measurements {
		if !mayHaveSpoiled(w.Discard, rec.Judgement.Reason) {
			continue
		}
		if v := c.Reach.Verifier(rec.Challenge.Picks[i].Verifier); w.Discard == api.DiscardNotCalled {
			v.DoubtSpare()
		} else {
			v.Doubt()
		}
	}
}

func mayHaveSpoiled(discard api.Discard, reason api.Reason) bool {
	// A spare that was called in vain looks like one that was not needed.
	return discard == api.DiscardMissing || discard == api.DiscardTooFewAnswers || reason == api.ReasonAddressMismatch ||
		discard == api.DiscardNotCalled && reason != ""
}
