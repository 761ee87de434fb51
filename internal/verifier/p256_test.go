package verifier

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
)

func TestOnlyTheHolderOfAP256KeyIsMeasured(t *testing.T) {
	r := newRig(t)
	holder, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	other, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	key, err := sig.SubjectKeyOf(holder.Public())
	require.NoError(t, err)
	answeredBy := func(signer *ecdsa.PrivateKey) wire.Report {
		c := r.client(0)
		c.pass.SubjectKey, c.pass.KeyForm = key.Bytes, key.Form
		c.onProbe = func(p wire.Packet) {
			p.Kind = wire.KindAnswer
			p.Signature, err = key.SignWith(signer, wire.AppendAnswerSigned(nil, p.Challenge, name, p.Nonce))
			require.NoError(t, err)
			c.send(p, 10*ms)
		}
		return c.measure()
	}
	requireMeasured(t, 10*ms, answeredBy(holder))
	assert.NotEqual(t, wire.Measured, answeredBy(other).Status)
}

func TestAProverCannotChooseHowItsKeyIsRead(t *testing.T) {
	c := newRig(t).client(ms) // It answers with the Ed25519 key that has the same bytes.
	c.pass.KeyForm = sig.P256Even
	hello := c.hello()
	hello.Pass[0] = 0
	c.send(hello, 0)
	c.rig.run(10 * ms)
	assert.Equal(t, wire.BadPass, c.last().Refusal)
	assert.NotEqual(t, wire.Measured, c.measure().Status)
}
