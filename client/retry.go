package client

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
)

const (
	// lostPause is the mean wait before a call that no coordinator answered is repeated.
	lostPause = 200 * time.Millisecond
	// A client may make retryBurst retries at once, and one more for every successesPerRetry calls that succeed.
	// The burst covers the calls that a busy stream has open when its coordinator fails.
	retryBurst, successesPerRetry = 1000, 10
)

// A retryBudget limits how often a call that one coordinator found unavailable goes straight on to another. When the
// ledger is the cause, each such retry only multiplies the load. The zero value is full.
type retryBudget struct {
	mu   sync.Mutex
	debt int // successes
}

func (b *retryBudget) earn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.debt = max(b.debt-1, 0)
}

func (b *retryBudget) spend() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.debt+successesPerRetry > retryBurst*successesPerRetry {
		return false
	}
	b.debt += successesPerRetry
	return true
}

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
