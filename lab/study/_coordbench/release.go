package main

import (
	"context"

	"regioncheck/api"
)

func isSpare(t *api.Target) bool { return t.Spare }

// lookAgain does as client.Check does. Its result gives the second challenge, if there is one.
func lookAgain(ctx context.Context, c caller, ask api.Ask, first api.Submission) func(*api.Verdict) *api.Challenge {
	if ask.Hint != nil {
		return afterVerdict(ctx, c, ask)
	}
	answer := make(chan *api.Challenge, 1)
	go func() {
		ask.After = &api.FirstLook{Token: first.Token, Reports: first.Reports}
		again, _ := c.Challenge(ctx, ask)
		answer <- again
	}()
	return func(*api.Verdict) *api.Challenge { return <-answer }
}

func afterVerdict(ctx context.Context, c caller, ask api.Ask) func(*api.Verdict) *api.Challenge {
	return func(v *api.Verdict) (again *api.Challenge) {
		if ask.Hint = v.RetryHint; ask.Hint != nil {
			again, _ = c.Challenge(ctx, ask)
		}
		return again
	}
}
