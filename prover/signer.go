package prover

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
)

// trialMessage is signed only to try the key, and is never sent.
const trialMessage = "regioncheck trial v1\x00"

// ErrBadSigner means that a signer's signatures do not fit the public key that it gives.
var ErrBadSigner = errors.New("the signer's signature is not one by its public key")

// keySigner adapts a crypto.Signer, which it calls for one signature at a time, and keeps its first error.
type keySigner struct {
	key    crypto.Signer
	public sig.SubjectKey
	takes  time.Duration // for one signature, or 0 for an ed25519.PrivateKey, which is too quick to matter

	mu  sync.Mutex
	err error
}

func newKeySigner(key crypto.Signer, subjectKey string) (*keySigner, error) {
	public, err := sig.SubjectKeyOf(key.Public())
	if err != nil || public.String() != subjectKey {
		return nil, ErrWrongKey
	}
	s := &keySigner{key: key, public: public}
	if _, inMemory := key.(ed25519.PrivateKey); inMemory {
		return s, nil
	}
	return s, s.try()
}

// try finds a faulty signer before any pass is spent. The first signature also wakes the key's hardware, and so the
// quicker of two stands for its speed.
func (s *keySigner) try() error {
	var signature [sig.Size]byte
	s.takes = never
	for range 2 {
		began := time.Now()
		signature = s.Sign([]byte(trialMessage))
		s.takes = min(s.takes, time.Since(began))
	}
	if s.err != nil {
		return s.err
	}
	if checker, err := s.public.Checker(); err != nil || !checker.Check([]byte(trialMessage), signature) {
		return ErrBadSigner
	}
	return nil
}

// session starts one for a challenge that Measure has checked, with the data that it may have to prove.
func (s *keySigner) session(challenge *api.Challenge, data Data, send func(verifier int, packet []byte)) (*Session, error) {
	var signer Signer = s
	if private, inMemory := s.key.(ed25519.PrivateKey); inMemory {
		signer = sig.NewSigner(private)
	}
	session, _ := NewSession(challenge, signer, send)
	session.SigningTakes(s.takes)
	if data != nil && challenge.Data != "" {
		if err := session.Prove(challenge.Data, data); err != nil {
			return nil, err
		}
	}
	return session, nil
}

// Sign leaves a key alone once it has failed, since each try may prompt its user.
func (s *keySigner) Sign(message []byte) (signature [sig.Size]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil {
		return signature
	}
	signature, err := s.public.SignWith(s.key, message)
	if err != nil {
		s.err = fmt.Errorf("sign an answer: %w", err)
	}
	return signature
}
