// Package probe makes whole checks against a running cluster, as a tenant's backend and its provers would.
// Ramp is a load test, and Watch a prober.
package probe

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"time"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
)

const (
	// Tenant is the only one whose checks it makes.
	Tenant = "regioncheck-probe"
	// MissedAfter is how long a check may wait for its verdict.
	MissedAfter = time.Second
	// giveUpAfter bounds the checks that are open during an outage.
	giveUpAfter = 3 * MissedAfter
)

// An Ending says how a check ended. Each but OK is a miss.
type Ending string

// The endings.
const (
	OK         Ending = "ok"
	Late       Ending = "late"       // no verdict within MissedAfter
	Refused    Ending = "refused"    // retry-later
	Unmeasured Ending = "unmeasured" // too few verifiers answered the prover
	Failed     Ending = "failed"     // any other error
)

var endings = []Ending{OK, Late, Refused, Unmeasured, Failed}

// A Phase is a part of a check's wait.
type Phase int

// The phases, in order.
const (
	Start   Phase = iota // from when the check was due until this machine began it
	Ask                  // until the challenge
	Measure              // until the verifiers' reports
	Submit               // until the verdict
	phases
)

func (p Phase) String() string { return [phases]string{"start", "ask", "measure", "submit"}[p] }

// Service is the part of a client.Client that a check needs.
type Service interface {
	Challenge(context.Context, api.Ask) (*api.Challenge, error)
	Submit(context.Context, api.Submission) (*api.Verdict, error)
}

// A Checker makes checks, each of a new subject with a new key.
type Checker struct {
	Service Service
	Measure func(context.Context, *api.Challenge, crypto.Signer) ([][]byte, error)
	// Regions take turns.
	Regions []string
	Hint    *api.Point
}

// A result describes one check.
type result struct {
	region  string
	ending  Ending
	outcome api.Outcome // if it got a verdict
	err     error
	took    [phases]time.Duration
	wait    time.Duration
}

// check makes the nth check. Its wait counts from when it was due, so a busy machine cannot hide a slow service.
func (c *Checker) check(ctx context.Context, n int, due time.Time) result {
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	r := result{region: c.Regions[n%len(c.Regions)]}
	verdict, err := c.play(ctx, r.region, func(p Phase) {
		r.took[p] = time.Since(due) - r.wait
		r.wait += r.took[p]
	})
	if r.err = err; err == nil {
		r.outcome = verdict.Outcome
	}
	problem, answered := errors.AsType[*api.Problem](err)
	switch {
	case answered && problem.Temporary():
		r.ending = Refused
	case err != nil && ctx.Err() == nil:
		r.ending = Failed
	case err == nil && verdict.Reason == api.ReasonTooFewVerifiers:
		r.ending = Unmeasured
	case err != nil || r.wait > MissedAfter:
		r.ending = Late
	default:
		r.ending = OK
	}
	return r
}

// play calls done at the end of each phase that it reaches.
func (c *Checker) play(ctx context.Context, region string, done func(Phase)) (*api.Verdict, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if done(Start); err != nil {
		return nil, err
	}
	challenge, err := c.Service.Challenge(ctx, api.Ask{Region: region, Subject: rand.Text(), SubjectKey: sig.NewSigner(key).Public().String(), Hint: c.Hint})
	if done(Ask); err != nil {
		return nil, err
	}
	reports, err := c.Measure(ctx, challenge, key)
	if done(Measure); err != nil {
		return nil, err
	}
	defer done(Submit)
	return c.Service.Submit(ctx, api.Submission{Token: challenge.Token, Reports: reports})
}
