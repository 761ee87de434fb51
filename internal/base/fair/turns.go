package fair

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"regioncheck/internal/base/sleep"
)

// Limits say how much of the processor Turns give out.
type Limits struct {
	// Each is how many turns one owner has at once, and All how many there are.
	Each, All int
	// Cores is how many an owner may keep busy in the long run. It can save up Burst of CPU time. With 0, nothing is charged.
	Cores float64
	Burst time.Duration
}

// Turns let owners do costly work, and charge each for the CPU time that it takes. An owner waits
// behind its own work, and behind at most Each turns of any other. It is safe for concurrent use.
type Turns struct {
	limits   Limits
	all      *semaphore.Weighted
	accounts sync.Map // owner to *account
}

type account struct {
	turns *semaphore.Weighted

	mu        sync.Mutex
	paidUntil time.Time // when its allowance will have covered all that it has used
}

// NewTurns returns turns for a bounded set of owners.
func NewTurns(limits Limits) *Turns {
	return &Turns{limits: limits, all: semaphore.NewWeighted(int64(limits.All))}
}

// Take waits for a turn. If time is charged, the same goroutine must call end, and only its own counts.
func (t *Turns) Take(ctx context.Context, owner string) (end func(), err error) {
	a := t.account(owner)
	if err := a.turns.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if t.limits.Cores > 0 {
		err = sleep.Until(ctx, a.charge(0).Add(-t.timeToEarn(t.limits.Burst)))
	}
	if err == nil {
		err = t.all.Acquire(ctx, 1)
	}
	if err != nil {
		a.turns.Release(1)
		return nil, err
	}
	release := func() {
		t.all.Release(1)
		a.turns.Release(1)
	}
	if t.limits.Cores == 0 {
		return release, nil
	}
	runtime.LockOSThread()
	began := threadTime()
	return func() {
		a.charge(t.timeToEarn(threadTime() - began))
		runtime.UnlockOSThread()
		release()
	}, nil
}

// CPUTime does some of the work of a turn that is charged, and returns the CPU time that it took.
func CPUTime(work func()) time.Duration {
	before := threadTime()
	work()
	return threadTime() - before
}

// Charge charges an owner for CPU time that was spent outside its turns.
func (t *Turns) Charge(owner string, cpu time.Duration) { t.account(owner).charge(t.timeToEarn(cpu)) }

func (t *Turns) account(owner string) *account {
	known, _ := t.accounts.LoadOrStore(owner, &account{turns: semaphore.NewWeighted(int64(t.limits.Each))})
	return known.(*account)
}

func (t *Turns) timeToEarn(cpu time.Duration) time.Duration {
	return time.Duration(float64(cpu) / t.limits.Cores)
}

func (a *account) charge(d time.Duration) (paidUntil time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if now := time.Now(); a.paidUntil.Before(now) {
		a.paidUntil = now
	}
	a.paidUntil = a.paidUntil.Add(d)
	return a.paidUntil
}
