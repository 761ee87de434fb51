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

// A budget limits how often a call goes to a second coordinator. When the ledger is the cause of the trouble, that only
// multiplies the load. The zero value is full.
type budget struct {
	mu   sync.Mutex
	debt int // successes
}

func (b *budget) earn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.debt = max(b.debt-1, 0)
}

// spend reports whether one more may go, if burst may at once and each costs so many successes.
func (b *budget) spend(burst, cost int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.debt+cost > burst*cost {
		return false
	}
	b.debt += cost
	return true
}

// Retry repeats a call until it gets an answer or a refusal, ctx ends, or patience has passed.
func Retry[T any](ctx context.Context, patience time.Duration, call func(context.Context) (T, error)) (T, error) {
	return repeat(Once(ctx), patience, call)
}

// repeat is Retry for a call that needs no Idempotency-Key.
func repeat[T any](ctx context.Context, patience time.Duration, call func(context.Context) (T, error)) (T, error) {
	giveUp := time.Now().Add(patience)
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
	if err == nil {
		return 0, false
	}
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		return problem.RetryAfter(), problem.Temporary()
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return lostPause/2 + rand.N(lostPause), !untrusted
}
