package coordinator

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/gather"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/stages"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/wire"
)

const (
	// ledgerWait is how long a caller waits for its verdict. It outlasts the election of a new leader.
	ledgerWait = 1500 * time.Millisecond
	// repeatPause slows a caller whose address has used its share. Even reading its requests takes time.
	repeatPause = time.Second
)

type answer = gather.Result[*api.Verdict]

var errRepeats = api.RetryLater(api.CodeSubjectLimit, repeatPause, "this address sends too many bad, expired or repeated submissions")

// A submitting is one submission of a request.
type submitting struct {
	*api.Submission
	*answer
	terms challenge.Challenge
	// catalogRev is what the keys had reached before the token was opened. The catalog is never behind them.
	catalogRev uint64
	// Until it has an answer, it waits for a save, or else for a look-up. If that finds nothing, obstacle is its answer.
	save     *pending
	obstacle error
}

// submitAll answers each submission, as if it came alone, with its challenge's one verdict: the one already saved, or
// else the one that these reports earn, once a majority of replicas has it.
func (c *Coordinator) submitAll(caller context.Context, address string, submissions []*api.Submission) []answer {
	began, answers, all := time.Now(), make([]answer, len(submissions)), make([]submitting, len(submissions))
	ctx, cancel := context.WithTimeout(caller, ledgerWait)
	defer cancel()
	var firsts []*pending
	nowMs := c.Ledger.Now().Ms
	for i := range all {
		s := &all[i]
		s.Submission, s.answer = submissions[i], &answers[i]
		if first := c.open(ctx, address, nowMs, s); first != nil {
			firsts = append(firsts, first)
		}
	}
	opened := c.metrics.stages.Done(stages.Open, began, len(firsts))
	for _, p := range firsts {
		p.opened = opened
		c.admission.Submitted(time.Duration(nowMs-p.Record.Challenge.IssuedMs) * time.Millisecond)
	}
	c.start(firsts...)
	c.finish(ctx, all)
	for _, a := range answers {
		c.metrics.countSubmission(time.Since(began), a.Err)
	}
	if len(firsts) == 0 && slices.ContainsFunc(answers, func(a answer) bool { return errors.Is(a.Err, errRepeats) }) {
		_ = sleep.For(caller, repeatPause+rand.N(repeatPause)) // spread, or its requests would come in waves
	}
	return answers
}

// open decides what a submission waits for. It returns a save that the caller must start. Only that is charged to the
// token's tenant, by its ask. All else is charged to the address, or any bettor could have the tenant refused.
func (c *Coordinator) open(ctx context.Context, address string, nowMs int64, s *submitting) (first *pending) {
	if s.Err = web.NeedFresh(c.Catalog); s.Err != nil { // The keys may be out of date.
		return nil
	}
	var err error
	var answered bool
	s.catalogRev = c.Keys.CatalogRev.Load()
	if s.terms, err = challenge.Open(s.Token, c.Keys.SealKey); err != nil {
		s.Err = api.Refuse(api.CodeBadToken, "%v", err)
	} else if s.save, answered = c.submitted.find(s.terms.ID); s.save == nil && !answered && nowMs <= s.terms.ExpiresMs() {
		if first = c.begin(ctx, s); first != nil {
			return first
		}
	}
	if !c.admission.Repeat(address) {
		s.save, s.Err = nil, errRepeats
	}
	return nil
}

// begin gives the submission a save or an obstacle. It returns the save if it is new.
func (c *Coordinator) begin(ctx context.Context, s *submitting) (first *pending) {
	p := &pending{opened: time.Now(), catalogRev: s.catalogRev, done: make(chan struct{})}
	if p.Case, s.obstacle = c.prepare(ctx, s.terms, s.Reports); s.obstacle != nil {
		return nil
	}
	switch s.save = c.submitted.begin(p); s.save {
	case p:
		return p
	case nil:
		s.obstacle = web.Unavailable("too many verdicts are waiting to be saved")
	}
	return nil
}

// finish answers the submissions that have no answer yet.
func (c *Coordinator) finish(ctx context.Context, all []submitting) {
	var lookups sync.WaitGroup
	defer lookups.Wait()
	var clock ledgerClock
	saved := make([]*submitting, 0, len(all))
	for i := range all {
		if s := &all[i]; s.save != nil && s.await(ctx) {
			saved = append(saved, s)
		} else if s.Err == nil {
			lookups.Go(func() { c.lookUpVerdict(ctx, s, &clock) })
		}
	}
	defer c.metrics.stages.Done(stages.Sign, time.Now(), len(saved))
	c.queue.Spread(len(saved), func(from, to int) {
		for _, s := range saved[from:to] {
			c.conclude(s)
		}
	})
}

// await reports whether the save ended with a verdict. If not, it sets the answer or the obstacle.
func (s *submitting) await(ctx context.Context) bool {
	select {
	case <-s.save.done:
	case <-ctx.Done():
		s.save.abandoned.Store(errors.Is(ctx.Err(), context.DeadlineExceeded))
		s.Err = ctx.Err()
		return false
	}
	if s.Err = s.save.result.Err; errors.Is(s.Err, ledger.ErrExpired) { // Its verdict may be packed.
		s.Err, s.obstacle = nil, expired()
	} else if errors.Is(s.Err, ledger.ErrStale) {
		s.Err = web.Unavailable(ledger.ErrStale.Error() + ": submit it again")
	}
	return s.save.result.Err == nil
}

// conclude signs what the ledger holds, whoever proposed it.
func (c *Coordinator) conclude(s *submitting) {
	p := s.save
	if !bytes.Equal(p.result.Saved.Body, p.proposed) {
		s.Value, s.Err = verdict.Of(p.result.Saved, nil, c.Keys, s.WithEvidence)
	} else if s.Value, s.Err = verdict.Of(p.result.Saved, p.Record, c.Keys, s.WithEvidence); s.Err == nil {
		s.Value.RetryHint = p.retryHint
	}
}

// A ledgerClock reads the ledger's time once for a whole request. Any tenant's head has it.
type ledgerClock struct {
	once sync.Once
	head ledger.Head
	err  error
}

// lookUpVerdict answers with the challenge's saved verdict, or with none the obstacle to judging it now.
func (c *Coordinator) lookUpVerdict(ctx context.Context, s *submitting, clock *ledgerClock) {
	if s.Err = c.lookups.Acquire(ctx, 1); s.Err != nil {
		return
	}
	// Only the ledger's own time can tell that a challenge has expired, since another coordinator's save may be on its
	// way. It is read first: a challenge that had expired by then, and has no verdict after, never will.
	if s.obstacle == nil {
		clock.once.Do(func() { clock.head, clock.err = c.Ledger.Head(ctx, s.terms.Tenant) })
		if s.obstacle = clock.err; clock.err == nil && clock.head.TimeMs > s.terms.ExpiresMs() {
			s.obstacle = expired()
		}
	}
	saved, found, err := c.find(ctx, s.terms.ID)
	c.lookups.Release(1)
	switch {
	case err != nil:
		s.Err = err
	case found:
		s.Value, s.Err = verdict.Of(saved, nil, c.Keys, s.WithEvidence)
	case s.obstacle != nil:
		s.Err = s.obstacle
	default:
		if first := c.begin(ctx, s); first != nil {
			c.start(first)
		}
		c.finish(ctx, []submitting{*s})
	}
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

func expired() error {
	return api.Refuse(api.CodeExpired,
		"the challenge has no verdict, and is over %v old or from before the ledger last set its time: ask for a new one", api.ChallengeLife)
}
