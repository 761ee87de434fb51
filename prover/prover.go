// Package prover lets the verifiers of a challenge time the subject's key, and
// collects their signed reports.
//
// Most programs need only Measure. Session is the same logic without sockets or
// a clock, for programs that bring their own.
package prover

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/netip"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
)

// ErrWrongKey means that the challenge was issued for another key.
var ErrWrongKey = errors.New("the challenge is for a different key")

// Prover measures over UDP. The zero value is ready to use.
type Prover struct {
	// SourceIP is the local address to send from. By default it is the one that
	// the system would use to reach the verifiers.
	SourceIP netip.Addr
}

// Measure is Prover.Measure with the default settings.
func Measure(ctx context.Context, challenge *api.Challenge, key crypto.Signer) ([][]byte, error) {
	return Prover{}.Measure(ctx, challenge, key)
}

// Measure runs an exchange with each of the challenge's verifiers at once, and
// returns their reports as soon as waiting longer cannot help. The key is an
// ed25519.PrivateKey, or a signer for such a key kept elsewhere; the time it
// takes to sign counts as distance, at 1 km for 10 µs.
//
// Verifiers that are silent or busy give no report, and that is not an error:
// submit what there is, even nothing, and the verdict says what was missing.
func (p Prover) Measure(ctx context.Context, challenge *api.Challenge, key crypto.Signer) ([][]byte, error) {
	signer, err := newKeySigner(key, challenge.SubjectKey)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, api.ChallengeLife)
	defer cancel()

	var link *udpLink
	session, err := NewSession(challenge, signer, func(verifier int, packet []byte) { link.send(verifier, packet) })
	if err != nil {
		return nil, err
	}
	if link, err = openLink(ctx, p.SourceIP, challenge.Verifiers); err != nil {
		return nil, err
	}
	defer link.conn.Close()
	defer context.AfterFunc(ctx, func() { link.conn.Close() })()

	if err := cmp.Or(link.drive(session), signer.err); err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	return session.Reports(), nil
}

// keySigner adapts a crypto.Signer, and keeps its first error.
type keySigner struct {
	key  crypto.Signer
	fast *sig.Signer // set if the key is in memory
	err  error
}

func newKeySigner(key crypto.Signer, subjectKey string) (*keySigner, error) {
	public, ok := key.Public().(ed25519.PublicKey)
	if !ok || len(public) != ed25519.PublicKeySize || sig.PublicKey(public).String() != subjectKey {
		return nil, ErrWrongKey
	}
	s := &keySigner{key: key}
	if private, ok := key.(ed25519.PrivateKey); ok {
		s.fast = sig.NewSigner(private)
	}
	return s, nil
}

func (s *keySigner) Sign(message []byte) (signature [sig.Size]byte) {
	if s.fast != nil {
		return s.fast.Sign(message)
	}
	b, err := s.key.Sign(nil, message, crypto.Hash(0))
	if err != nil && s.err == nil {
		s.err = fmt.Errorf("sign an answer: %w", err)
	}
	copy(signature[:], b)
	return signature
}
