package client

import (
	"context"
	"sync"

	"regioncheck/api"
)

// Challenge asks for a challenge. It does not wait out a retry-later: whether to is the caller's choice.
func (c *Client) Challenge(ctx context.Context, ask api.Ask) (*api.Challenge, error) {
	a := areaOf(&ask)
	challenge, from, err := c.asks.call(ctx, wish{area: a}, &ask)
	if err == nil && c.asks.hedger != nil { // Otherwise there is no choice to make.
		c.issued.put(challenge.Token, wish{a, from})
	}
	return challenge, err
}

// Submit hands in reports and returns the challenge's one verdict. It repeats the submission
// until it gets the verdict or a refusal, ctx ends, or a challenge's whole life has passed.
func (c *Client) Submit(ctx context.Context, submission api.Submission) (*api.Verdict, error) {
	return repeat(ctx, api.ChallengeLife, func(ctx context.Context) (*api.Verdict, error) { return c.SubmitOnce(ctx, submission) })
}

// SubmitOnce is one round of Submit: it tries each coordinator at most once.
func (c *Client) SubmitOnce(ctx context.Context, submission api.Submission) (*api.Verdict, error) {
	verdict, _, err := c.submissions.call(ctx, c.issued.take(submission.Token), &submission)
	return verdict, err
}

// Prepare names the verifiers that a check would likely use, so that a browser can connect to them ahead.
func (c *Client) Prepare(ctx context.Context, request api.PreparationRequest) (*api.Preparation, error) {
	preparation, _, err := c.preparations.call(ctx, wish{area: area(hashOf(request.Region))}, &request)
	return preparation, err
}

// Check makes a whole check. It gives each challenge to measure, and submits what that returns, which needs no Token.
// With no hint it asks for a second look while the first verdict is being saved. If too few verifiers reported, it
// checks once more, so that the prover can take another route. If either fails, the first verdict stands.
func (c *Client) Check(ctx context.Context, ask api.Ask, measure func(context.Context, *api.Challenge) (api.Submission, error)) (*api.Verdict, error) {
	verdict, err := c.checkOnce(ctx, ask, measure)
	if err == nil && verdict.Reason == api.ReasonTooFewVerifiers && ask.After == nil {
		if again, err := c.checkOnce(ctx, ask, measure); err == nil {
			return again, nil
		}
	}
	return verdict, err
}

func (c *Client) checkOnce(ctx context.Context, ask api.Ask, measure func(context.Context, *api.Challenge) (api.Submission, error)) (*api.Verdict, error) {
	look := func(ctx context.Context, ask api.Ask) (submission api.Submission, err error) {
		challenge, err := c.Challenge(ctx, ask)
		if err != nil {
			return submission, err
		}
		submission, err = measure(ctx, challenge)
		submission.Token = challenge.Token
		return submission, err
	}
	first, err := look(ctx, ask)
	if err != nil {
		return nil, err
	}
	if ask.Hint != nil || ask.Device != nil || ask.After != nil {
		return c.Submit(ctx, first)
	}
	var (
		verdict *api.Verdict
		saving  sync.WaitGroup
	)
	again, needless := context.WithCancel(ctx)
	defer needless()
	saving.Go(func() {
		if verdict, err = c.Submit(ctx, first); err == nil && verdict.Outcome != api.Inconclusive {
			needless()
		}
	})
	ask.Prepared, ask.After = nil, &api.FirstLook{Token: first.Token, Reports: first.Reports}
	var second *api.Verdict
	if submission, err := look(again, ask); err == nil {
		second, _ = c.Submit(again, submission)
	}
	if saving.Wait(); second != nil && (err != nil || verdict.Outcome == api.Inconclusive) {
		return second, nil
	}
	return verdict, err
}
