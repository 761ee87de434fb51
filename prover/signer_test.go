package prover

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
)

// A signature's nonce that exists before its message can be cloned with the machine, and two signatures with it reveal the key.
// RFC 8032 derives it from the message, so that there is only one signature of each.
func TestAnAnswersSignatureDependsOnlyOnTheKeyAndTheMessage(t *testing.T) {
	key, id := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), wire.ChallengeID{1}
	challenge := &api.Challenge{
		ID: id.String(), SubjectKey: sig.NewSigner(key).Public().String(), Verifiers: []api.Target{{ID: "v", Pass: make([]byte, wire.PassSize)}},
	}
	signer, err := newKeySigner(key, challenge.SubjectKey)
	require.NoError(t, err)
	var sent []byte
	session, err := signer.session(challenge, nil, func(_ int, packet []byte) { sent = packet })
	require.NoError(t, err)

	session.Tick(0)
	probe := wire.Packet{Kind: wire.KindProbe, Challenge: id, Number: 1, Nonce: wire.Nonce{7}}
	session.Receive(1, 0, probe.Append(nil))
	answer, err := wire.ParsePacket(sent)
	require.NoError(t, err)
	require.Equal(t, wire.KindAnswer, answer.Kind)
	require.Equal(t, ed25519.Sign(key, wire.AppendAnswerSigned(nil, id, "v", probe.Nonce)), answer.Signature[:])
}
