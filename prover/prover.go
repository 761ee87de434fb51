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
	"crypto/x509"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/parallel"
)

// ErrWrongKey means that the challenge was issued for another key.
var ErrWrongKey = errors.New("the challenge is for a different key")

// longestWait outlasts a resolver's first two tries.
const longestWait, lateWait = 12 * time.Second, 2 * time.Second

// Prover measures over UDP, on the IP version that the system prefers. If that is slow to reach a verifier it also tries
// the other version, and then the verifiers' WebSockets, for which it honours HTTPS_PROXY.
// The zero value is ready to use.
type Prover struct {
	// SourceIP is the local address to send from. By default it is the one that
	// the system would use to reach the verifiers.
	SourceIP netip.Addr
	// Resolver looks up verifiers' names, and RootCAs vouch for their WebSockets. Nil means the system's.
	Resolver *net.Resolver
	RootCAs  *x509.CertPool
	// Data answers a challenge that names a commitment, over UDP. Without it such a challenge cannot be confirmed.
	Data Data
	// KeepAddress is for a watched server, which is flagged if it is seen at a proxy's address. Once UDP has worked, no
	// proxy is used until UDP has failed for 12 s.
	KeepAddress bool
}

// Measure is Prover.Measure with the default settings.
func Measure(ctx context.Context, challenge *api.Challenge, key crypto.Signer) ([][]byte, error) {
	return Prover{}.Measure(ctx, challenge, key)
}

// Measure runs an exchange with each of the challenge's verifiers at once, and
// returns their reports as soon as waiting longer cannot help. The key is an
// ed25519.PrivateKey, or any signer of an Ed25519 or a P-256 key. The time it
// takes to sign counts as distance, at 1 km for 10 µs. So a signer is tried
// first, and a slow one answers near verifiers in turn.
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
	defer checks.enter()()

	if _, err := NewSession(challenge, signer, nil); err != nil {
		return nil, err
	}
	reports, err := p.measure(ctx, challenge, signer)
	if err := cmp.Or(err, signer.err); err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	return reports, nil
}

// forMost does a step for each verifier at once. It is patient with a slow network, but not with one slow verifier:
// once the step has worked for enough to confirm, the rest get only lateWait more.
func forMost(ctx context.Context, targets []api.Target, step func(context.Context, int, api.Target) (worked bool)) {
	ctx, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	var worked atomic.Int32
	parallel.AtMost(len(targets), targets, func(i int, target *api.Target) {
		if step(ctx, i, *target) && worked.Add(1) == api.MinVerifiers {
			time.AfterFunc(lateWait, cancel)
		}
	})
}
