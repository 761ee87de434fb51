// Package mobile is the prover for apps. It uses only types that gobind can bind for Java and Objective-C.
//
// The app's backend asks for a challenge and sends its JSON to the app. The app calls Measure, and sends back the reports.
package mobile

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/go-json-experiment/json"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
	"regioncheck/prover"
)

// maxChallengeBytes is many times the size of any real challenge.
const maxChallengeBytes = 64 << 10

// Prover lets verifiers time one key.
type Prover struct {
	// SourceIP, if set, is the local address to send from. By default the system chooses.
	SourceIP string

	key        crypto.Signer
	subjectKey string
}

// NewProver returns a prover for a key that the app keeps, such as one in secure hardware.
// The public key is an X.509 SubjectPublicKeyInfo of P-256 or Ed25519, as Android gives it,
// or an uncompressed P-256 point, as iOS does.
func NewProver(publicKey []byte, signer Signer) (*Prover, error) {
	if signer == nil {
		return nil, errors.New("a public key needs a signer")
	}
	public, err := parsePublicKey(publicKey)
	if err != nil {
		return nil, fmt.Errorf("read the public key: %w", err)
	}
	return proverOf(appKey{public, signer})
}

// FromSeed returns a prover for the Ed25519 key with that seed of 32 random bytes.
// It answers within microseconds, but whoever copies the seed has the key.
func FromSeed(seed []byte) (*Prover, error) {
	if len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("a seed has %d bytes, not %d", ed25519.SeedSize, len(seed))
	}
	return proverOf(ed25519.NewKeyFromSeed(seed))
}

func proverOf(key crypto.Signer) (*Prover, error) {
	public, err := sig.SubjectKeyOf(key.Public())
	if err != nil {
		return nil, err
	}
	return &Prover{key: key, subjectKey: public.String()}, nil
}

// SubjectKey returns the public key as an ask takes it.
func (p *Prover) SubjectKey() string { return p.subjectKey }

// Measure takes a challenge's JSON, which needs no token, and returns a submission's reports as a JSON array.
// It blocks, so keep it off the main thread. The timeout is at most a challenge's life, which 0 stands for.
// Silent verifiers are no error: submit what there is, and the verdict says what was missing.
func (p *Prover) Measure(challengeJSON string, timeoutMs int32) (string, error) {
	if len(challengeJSON) > maxChallengeBytes {
		return "", fmt.Errorf("the challenge is over the limit of %d bytes", maxChallengeBytes)
	}
	var challenge api.Challenge
	if err := json.Unmarshal([]byte(challengeJSON), &challenge); err != nil {
		return "", fmt.Errorf("read the challenge: %w", err)
	}
	source, err := netip.ParseAddr(p.SourceIP)
	if err != nil && p.SourceIP != "" {
		return "", fmt.Errorf("read the source address: %w", err)
	}
	timeout := api.ChallengeLife
	if timeoutMs != 0 {
		timeout = time.Duration(timeoutMs) * time.Millisecond
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	reports, err := prover.Prover{SourceIP: source}.Measure(ctx, &challenge, p.key)
	if err != nil {
		return "", err
	}
	encoded, err := json.Marshal(reports)
	return string(encoded), err
}
