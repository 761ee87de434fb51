package verifier

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
)

// A time slot's passes all name one challenge, so the report must say which of them bought the exchange.
func TestAReportSignsTheDeadlineIfItsPassSaysSo(t *testing.T) {
	r := newRig(t)
	c, key := r.client(5*ms), r.account.signer.Public()
	c.pass.Data, c.pass.SignDeadline = true, true
	first := c.pass
	for range 2 {
		report, err := wire.ParseReport(c.greet().Report)
		require.NoError(t, err)
		fits := func(p wire.Pass) bool {
			return ed25519.Verify(key[:], report.AppendSigned(p.AppendSigned(nil), p.Challenge, p.SubjectKey), report.Signature[:])
		}
		c.pass.Deadline += time.Millisecond
		assert.True(t, fits(first))
		assert.False(t, fits(c.pass), "a later pass gets the first one's report")
	}
}

// The first pass is dated from a beat that is a whole rest old, and the host keeps a second until the challenge is about to expire.
func TestASlotBuysOneExchangeOfAVerifierThatWasResting(t *testing.T) {
	r := newRig(t)
	c := r.client(5 * ms)
	c.pass.Data, c.pass.SignDeadline = true, true
	c.pass.Deadline = wire.SlotDeadline(r.status().Clock)
	r.run(beat.RestInterval)
	expiry := r.Now + api.ChallengeLife
	c.greet()
	c.pass.Deadline = wire.SlotDeadline(r.status().Clock)

	r.run(expiry - r.Now - ms)
	assert.False(t, r.status().Resting)
	c.greet()
	assert.EqualValues(t, 1, r.status().Exchanges)
}
