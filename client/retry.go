package client

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
)

// lostPause is the mean wait before a call that no coordinator answered is repeated.
const lostPause = 200 * time.Millisecond

// Retry repeats a call until it gets an answer or a refusal, ctx ends, or patience has passed.
func Retry[T any](ctx context.Context, patience time.Duration, call func(context.Context) (T, error)) (T, error) {
	ctx, giveUp := Once(ctx), time.Now().Add(patience)
	for {
		answer, err := call(ctx)
		pause, again := RetryPause(err)
		if !again || time.Now().After(giveUp) {
			return answer, err
		}
		if ended := sleep.For(ctx, pause); ended != nil {
			return answer, errors.Join(err, ended)
		}
	}
}

// RetryPause says whether a call that returned err is worth repeating, and after how long.
func RetryPause(err error) (time.Duration, bool) {
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		return problem.RetryAfter(), problem.Temporary()
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return lostPause/2 + rand.N(lostPause), err != nil && !untrusted
}
