package load

import (
	"regioncheck/api"
	"regioncheck/internal/pki/sig"
	"regioncheck/lab/load/cheat"
)

// SetLiar has a verifier lie for every cheater but those with copies, with its own report key. A nil key ends that.
func (g *Generator) SetLiar(verifier string, key *sig.Signer) {
	if key == nil {
		g.liars.Delete(verifier)
	} else {
		g.liars.Store(verifier, cheat.Liar{Verifier: verifier, Key: key})
	}
}

// takeLies lets the liars among the challenge's verifiers rewrite the cheater's submissions.
func (c *check) takeLies(cheater *cheat.Cheater, challenge *api.Challenge) {
	if cheater == nil || cheater.Kind == cheat.Copies {
		return
	}
	for _, target := range challenge.Verifiers {
		if liar, lies := c.generator.liars.Load(target.ID); lies && liar.(cheat.Liar).Help(cheater, c.generator.config.Fleet, challenge, c.submissions) {
			c.line.Liars = append(c.line.Liars, target.ID)
		}
	}
}
