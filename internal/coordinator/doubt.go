package coordinator

import (
	"regioncheck/api"
	"regioncheck/internal/protocol/record"
)

// doubt has the verifiers tested that a verdict's prover may have been unable to use.
func (c *Coordinator) doubt(rec *record.Record) {
	for i, w := range rec.Measurements {
		if w.Discard == api.DiscardMissing || w.Discard == api.DiscardTooFewAnswers || rec.Judgement.Reason == api.ReasonAddressMismatch {
			c.Reach.Verifier(rec.Challenge.Picks[i].Verifier).Doubt()
		}
	}
}
