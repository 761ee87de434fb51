package coordinator

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"regioncheck/api"
	"regioncheck/internal/base/cpu"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/wire"
)

const (
	// maxLookups bounds the repeats that stand at the ledger ahead of a save.
	maxLookups = 64
	// maxOwedLookups bounds those that finish a check. Behind a backlog every check needs one, so they must keep up with the saves.
	maxOwedLookups = 1024
	// repeatPause slows a caller whose address has used its share. Even reading its requests takes time.
	repeatPause = time.Second
)

// repeatRate is how many submissions a second one address may make that are not a challenge's first. It stops growing
// with the cores, since each is a read at the ledger's leader.
func repeatRate() int { return 500 * min(cpu.Cores(), 4) }

var errRepeats = api.RetryLater(api.CodeSubjectLimit, repeatPause, "this address sends too many bad, expired or repeated submissions")

// answerApart answers a submission that a turn cannot, because it has to wait for something.
func (c *Coordinator) answerApart(s *submitting, wait func(context.Context, *submitting) (*api.Verdict, error)) {
	ctx, cancel := context.WithDeadline(s.Context, s.Arrived.Add(ledgerWait))
	defer cancel()
	s.Guard(func() {
		signed, err := wait(ctx, s)
		c.answer(s, signed, err)
	})
	s.Flush()
}

// beginApart answers a first submission that could not begin at once. If it still cannot, it counts as a repeat.
func (c *Coordinator) beginApart(ctx context.Context, s *submitting) (*api.Verdict, error) {
	first, obstacle := c.begin(ctx, s)
	switch {
	case !first && !c.admission.Repeat(s.Address):
		return nil, errRepeats
	case obstacle != nil:
		return c.lookUpVerdict(ctx, s, obstacle)
	case !first:
		return c.awaitOthers(ctx, s)
	}
	return c.await(ctx, s)
}

// repeat answers a submission whose challenge has been submitted before, or seems to have expired.
func (c *Coordinator) repeat(ctx context.Context, s *submitting) (*api.Verdict, error) {
	if s.save == nil {
		if signed, err := c.lookUpVerdict(ctx, s, nil); signed != nil || err != nil {
			return signed, err
		}
		if first, err := c.begin(ctx, s); err != nil {
			return nil, err
		} else if first {
			return c.await(ctx, s)
		}
	}
	return c.awaitOthers(ctx, s)
}

// begin gives the submission a save, and reports whether that is a new one.
func (c *Coordinator) begin(ctx context.Context, s *submitting) (first bool, err error) {
	p, err := c.newPending(ctx, s)
	if err != nil {
		return false, err
	}
	switch s.save = c.submitted.begin(p); s.save {
	case p:
		c.callRolls(p)
	case nil:
		return false, web.Unavailable("too many verdicts are waiting to be saved")
	}
	return s.save == p, nil
}

// await answers with the result of the submission's save.
func (c *Coordinator) await(ctx context.Context, s *submitting) (*api.Verdict, error) {
	if s.Arrived.After(*s.save.calledAt.Load()) {
		s.save.calledAt.Store(&s.Arrived)
	}
	select {
	case <-s.save.done:
	case <-ctx.Done():
		s.save.abandoned.Store(errors.Is(ctx.Err(), context.DeadlineExceeded))
		return nil, ctx.Err()
	}
	if errors.Is(s.save.result.Err, ledger.ErrExpired) { // Its verdict may be packed.
		return c.lookUpVerdict(ctx, s, expired())
	}
	return c.sign(s)
}

// A ledgerClock reads the ledger's time once for a whole batch. Any tenant's head has it.
type ledgerClock struct {
	once sync.Once
	head ledger.Head
	err  error
}

// takeTurn waits for a turn at the look-ups, for a third of the caller's time. In a long line each turn would otherwise go to
// the caller that is about to give up, and the ledger would send replies that nobody gets.
func takeTurn(ctx context.Context, lookups *semaphore.Weighted) error {
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithTimeout(ctx, time.Until(deadline)/3)
	defer cancel()
	return lookups.Acquire(ctx, 1)
}

// lookUpVerdict returns the challenge's saved verdict. With none it returns the obstacle to judging it now, or nothing if there is none.
func (c *Coordinator) lookUpVerdict(ctx context.Context, s *submitting, obstacle error) (*api.Verdict, error) {
	turns := c.lookups
	if c.submitted.owes(s.terms.ID) {
		turns = c.owedLookups
	}
	if err := takeTurn(ctx, turns); err != nil {
		return nil, err
	}
	// Only the ledger's own time can tell that a challenge has expired, since another coordinator's save may be on its
	// way. It is read first: a challenge that had expired by then, and has no verdict after, never will.
	// An owed verdict does without, since the time waits for a write of the marks, and a slow disk would fail every try.
	// If none is found after all, the ledger judges the expiry when it is saved again.
	if clock := s.clock; obstacle == nil && !c.submitted.owes(s.terms.ID) {
		clock.once.Do(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ledgerWait) // Other callers share the answer.
			defer cancel()
			clock.head, clock.err = c.Ledger.Head(ctx, s.terms.Tenant)
		})
		if obstacle = clock.err; clock.err == nil && clock.head.TimeMs > s.terms.ExpiresMs() {
			obstacle = expired()
		}
	}
	saved, found, err := c.find(ctx, s.terms.ID)
	if err == nil && !found && obstacle != nil && s.terms.Epoch != c.Ledger.Now().Epoch { // A recovery ends the epoch.
		obstacle = cmp.Or(c.refuseSetAside(ctx, s), obstacle)
	}
	turns.Release(1)
	switch {
	case err != nil:
		return nil, err
	case found:
		return verdict.Of(saved, nil, c.Keys, s.WithEvidence)
	}
	return nil, obstacle
}

// find looks up a verdict. One that is owed finishes a check, and so does not wait with the reads.
func (c *Coordinator) find(ctx context.Context, id wire.ChallengeID) (ledger.Saved, bool, error) {
	if !c.submitted.owes(id) {
		return c.Ledger.Find(ctx, id)
	}
	saved, found, err := c.Ledger.FindOwed(ctx, id)
	if err == nil {
		c.submitted.deliver(id)
	}
	return saved, found, err
}

// refuseSetAside returns nil if no recovery has set aside a verdict of the challenge.
func (c *Coordinator) refuseSetAside(ctx context.Context, s *submitting) error {
	if aside, err := c.Catalog.IsSetAside(ctx, s.terms.Tenant, s.terms.Subject, s.terms.ID); !aside {
		return err
	}
	return api.Refuse(api.CodeSetAside,
		"a recovery of the ledger has set aside a verdict of this challenge, which may have been returned: it is not signed again, so ask for a new challenge")
}

func expired() error {
	return api.Refuse(api.CodeExpired,
		"the log has no verdict of the challenge, which is over %v old or from before the ledger last set its time: ask for a new one", api.ChallengeLife)
}
