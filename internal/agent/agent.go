// Package agent has an enrolled server checked on its tenant's interval. It holds only the server's
// own key, opens no port, and reads no wall clock.
package agent

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/pki/sig"
)

const (
	// startSpread keeps servers that start together from asking at one instant.
	startSpread = 2 * time.Second
	// A failed check is repeated after a pause that doubles from firstPause to three quarters of the interval, and at
	// most to LongestPause. After an outage agents then return at about their usual rate, and before any server turns silent.
	firstPause = 500 * time.Millisecond
	// LongestPause is the longest after a failure, unless the service asks for more.
	LongestPause = 4 * time.Minute
	// LongestSleep is how long an agent waits for its next check without asking whether its interval has changed.
	LongestSleep = 50 * time.Second
	// If that question fails, it is asked again within pollPause, up to pollRepeats times in a row. A longer failure is an
	// outage, for which the service allows.
	pollPause   = 3 * time.Second
	pollRepeats = 2
	// refusedPause is the longest for an agent that is refused before it has had a challenge.
	refusedPause = 30 * time.Second
)

// Service is the part of a client.Client that an agent needs.
type Service interface {
	JoinFleet(ctx context.Context, join api.FleetJoin) (api.Server, error)
	ServiceTime(ctx context.Context) (api.ServiceTime, error)
	AgentChallenge(ctx context.Context, ask api.AgentAsk) (api.AgentChallenge, error)
	Submit(ctx context.Context, submission api.Submission) (*api.Verdict, error)
	Close()
}

// Key is the server's own.
type Key interface {
	Public() sig.PublicKey
	Sign(message []byte) [sig.Size]byte
}

// Agent is one server's agent. It is not safe for concurrent use.
type Agent struct {
	Service      Service
	Tenant, Name string
	Key          Key
	// JoinToken, if set, enrols the key should the service not know it. Once the service does,
	// the agent forgets the token, so that a server that is removed stays so.
	JoinToken string
	// Measure lets a challenge's verifiers time the key, as prover.Measure does.
	Measure func(ctx context.Context, challenge *api.Challenge) ([][]byte, error)
	Log     *slog.Logger

	interval time.Duration // zero until the service has told it
	// slotted says that the service sets the times of its checks, as it must prove data. It has none before nextSlot.
	slotted  bool
	nextSlot time.Time
	// noPolls says that it learns of another interval only at its next check.
	noPolls bool
}

// Run checks until ctx ends. No failure stops it, as even a refusal may end: the tenant may
// enrol the server later.
func (a *Agent) Run(ctx context.Context) {
	var doubts int
	var backoff time.Duration
	settled := false
	for wait := rand.N(startSpread); a.rest(ctx, wait, backoff == 0) == nil; {
		began := time.Now()
		verdict, err := a.Check(ctx)
		if err != nil {
			if backoff, wait = a.pause(backoff, err); ctx.Err() == nil {
				a.Log.Warn("no verdict", "error", err, "retry_in", wait.Round(time.Millisecond).String())
			}
			continue
		}
		if doubts++; verdict.Outcome == api.Confirmed {
			doubts = 0
		}
		switch {
		case a.slotted:
			wait = a.nextSlot.Sub(began)
		case doubts == 1: // One slow check says little.
			wait = between(a.interval/20, a.interval/10)
		case !settled: // After a common start or outage, this spreads agents over the whole interval.
			wait, settled = between(a.interval/10, a.interval), true
		default:
			wait = between(a.interval*8/10, a.interval)
		}
		wait = max(0, wait-time.Since(began))
		settled, backoff = settled && backoff == 0, 0
		a.Log.Info("checked", "outcome", verdict.Outcome, "reason", verdict.Reason, "region", verdict.Region,
			"challenge", verdict.Challenge, "next_in", wait.Round(time.Millisecond).String())
	}
}

// rest waits until the next check. After one that went well, it stops early if the server gets another interval.
func (a *Agent) rest(ctx context.Context, wait time.Duration, well bool) error {
	end, failures := time.Now().Add(wait), 0
	for pause := between(LongestSleep*9/10, LongestSleep); well && !a.slotted && !a.noPolls && time.Until(end) > pause; {
		if err := sleep.For(ctx, pause); err != nil {
			return err
		}
		changed, failed, retryAfter := a.intervalChanged(ctx, end)
		if changed {
			return nil
		}
		pause = between(LongestSleep*9/10, LongestSleep)
		if failures++; !failed {
			failures = 0
		} else if failures <= pollRepeats {
			pause = between(pollPause/2, pollPause)
		}
		if pause = max(retryAfter, pause); time.Until(end) < retryAfter {
			end = time.Now().Add(retryAfter)
		}
	}
	return sleep.Until(ctx, end)
}

// pause returns the next backoff, and how long to wait after a failure.
func (a *Agent) pause(backoff time.Duration, err error) (next, wait time.Duration) {
	problem, answered := errors.AsType[*api.Problem](err)
	switch next = max(2*backoff, firstPause); {
	case a.slotted && a.interval != 0: // It must not sleep through its moment, and the moments spread the agents.
		next = min(next, api.SlotPoll(a.interval))
	case a.interval != 0 && answered && !problem.Temporary(): // It may be enrolled again, with another interval.
		next = min(next, a.interval*3/4, LongestSleep)
	case a.interval != 0:
		next = min(next, a.interval*3/4, LongestPause)
	case !answered || problem.Temporary(): // The interval may be the shortest.
		next = min(next, api.MinInterval)
	default:
		next = min(next, refusedPause)
	}
	if wait = between(next/2, next); answered {
		wait = max(wait, problem.RetryAfter())
	}
	return next, wait
}

// Check makes one check, after joining if it must and can, and follows it up if it fails. For a server with data it
// waits until one is due.
func (a *Agent) Check(ctx context.Context) (*api.Verdict, error) {
	// Left open, agents' idle connections would be most of a coordinator's memory.
	defer a.Service.Close()
	challenge, err := a.askWhenDue(ctx)
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Code == api.CodeUnauthorized && a.JoinToken != "" {
		join := api.FleetJoin{Token: a.JoinToken, Tenant: a.Tenant, Name: a.Name, Key: a.Key.Public().String()}
		var server api.Server
		if server, err = a.Service.JoinFleet(ctx, join); err == nil {
			a.Log.Info("joined", "site", server.Site, "region", server.Region)
			challenge, err = a.askWhenDue(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	a.JoinToken, a.interval = "", max(time.Duration(challenge.IntervalSeconds)*time.Second, api.MinInterval)
	a.slotted, a.nextSlot = challenge.NextSlotMs > 0, time.Now().Add(time.Duration(challenge.NextSlotMs)*time.Millisecond)
	a.noPolls = challenge.NoPolls
	verdict, err := a.answer(ctx, challenge)
	if err != nil || verdict.Outcome != api.Inconclusive {
		return verdict, err
	}
	return a.followUp(ctx, verdict), nil
}

// followUp lets other verifiers time the key, for as long as the service thinks that they may place it. It returns the
// verdict of the failed check, unless a follow-up gives REJECTED.
func (a *Agent) followUp(ctx context.Context, failed *api.Verdict) *api.Verdict {
	for chain := []string{failed.Challenge}; len(chain) <= api.MaxFollowUps; {
		var verdict *api.Verdict
		challenge, err := a.ask(ctx, api.AgentAsk{FollowUp: chain})
		if err == nil {
			verdict, err = a.answer(ctx, challenge)
		}
		if err != nil {
			if problem, ok := errors.AsType[*api.Problem](err); ctx.Err() == nil && (!ok || problem.Code != api.CodeNotFound) {
				a.Log.Warn("no follow-up", "error", err)
			}
			break
		}
		if verdict.Outcome == api.Rejected {
			return verdict
		}
		chain = append(chain, verdict.Challenge)
	}
	return failed
}

func (a *Agent) answer(ctx context.Context, challenge *api.AgentChallenge) (*api.Verdict, error) {
	reports, err := a.Measure(ctx, &challenge.Challenge)
	if err != nil {
		return nil, err
	}
	return a.Service.Submit(ctx, api.Submission{Token: challenge.Token, Reports: reports})
}

func between(least, most time.Duration) time.Duration { return least + rand.N(most-least) }
