package recordtest

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/geo"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/wire"
)

// A Holder has a subject's private key.
type Holder struct {
	Key    sig.SubjectKey
	tb     testing.TB
	signer crypto.Signer
}

// NewHolder makes an Ed25519 key, or a P-256 one.
func NewHolder(tb testing.TB, p256 bool) *Holder {
	tb.Helper()
	h := &Holder{tb: tb}
	var err error
	if p256 {
		h.signer, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	} else {
		_, h.signer, err = ed25519.GenerateKey(nil)
	}
	require.NoError(tb, err)
	h.Key, err = sig.SubjectKeyOf(h.signer.Public())
	require.NoError(tb, err)
	return h
}

// Carrying returns the report as a full verifier would make it, with the holder's answers to two new nonces.
func (h *Holder) Carrying(id wire.ChallengeID, report wire.Report) wire.Report {
	report.Status, report.Carried = wire.Unchecked, new(wire.Carried)
	for i := range report.Carried.Answers {
		a := &report.Carried.Answers[i]
		_, _ = rand.Read(a.Nonce[:]) // never fails
		var err error
		a.Signature, err = h.Key.SignWith(h.signer, wire.AppendAnswerSigned(nil, id, report.Verifier, a.Nonce))
		require.NoError(h.tb, err)
	}
	return report
}

// Carried is Check for the holder's key, where the first verifiers' reports carry their answers, one for each edit. An edit
// that is not nil changes the report before it is signed.
func (c *Colorado) Carried(at geo.Point, h *Holder, edits ...func(*wire.Report)) record.Case {
	check := c.Check(at, func(terms *challenge.Terms) { terms.SubjectKey, terms.KeyForm = h.Key.Bytes, h.Key.Form })
	for i, edit := range edits {
		report := h.Carrying(check.Record.Challenge.ID, c.Report(i, at))
		if edit != nil {
			edit(&report)
		}
		check.Record.Measurements[i].Report = c.Sign(i, &check.Record.Challenge, report)
	}
	check.Record.UseCarriedFormat()
	return check
}
