package coordinator

// A check passes through these stages, each of which a turn does for a whole batch:
//
//	answerAsks       issues its challenge (issue.go)
//	openSubmissions  unseals the token, and calls the roll of its verifiers
//	judgeAll         judges it while the calls are out
//	saveSettled      sends it to the ledger, once its verifiers have answered (rollcall.go)
//	signVerdicts     signs what the ledger has kept
//
// No stage waits. A caller that must, as for a shape or an earlier verdict, does so on a goroutine of its own (repeats.go).
// A check with intricate shapes goes through the same stages outside the turns, as a batch of one (intricate.go).

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/stages"
	"regioncheck/internal/coordinator/queue"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
)

// ledgerWait is how long a caller waits for its verdict.
const ledgerWait = ledger.CallerWait

// opening and judging are the work of a submission's first two stages, in asks.
const opening, judging = 1, 3

// If manyCarried reports carry answers, judging costs judgingCarried. So few such checks make a batch, which then takes about
// a period. One with fewer is better off among the ordinary, whose batches are larger.
const manyCarried, judgingCarried, carriedBatch = 3, 12, 8

// lines are where checks wait for their next stage.
type lines struct {
	asks, preparations, submissions *queue.Line[web.Call]
	opened, carried, called         *queue.Line[*pending]
	saved                           *queue.Line[*submitting]
}

// addLines sets the order of a turn. What others wait for comes first. Judging is last, since it has the roll call's
// round trip to hide in.
func (c *Coordinator) addLines() {
	c.called = queue.NewLine(c.queue, 1, c.saveSettled)
	c.submissions = queue.NewLine(c.queue, opening, c.openSubmissions)
	c.asks = queue.NewLine(c.queue, 1, c.answerAsks)
	c.preparations = queue.NewLine(c.queue, 1, c.answerPreparations)
	c.saved = queue.NewLine(c.queue, 1, c.signVerdicts)
	c.saved.Prompt = true
	c.opened = queue.NewLine(c.queue, judging, c.judgeAll)
	c.opened.Unhurried = true
	c.carried = queue.NewLine(c.queue, judgingCarried, c.judgeAll)
	c.carried.Batch = carriedBatch
}

// A submitting is a submission whose caller waits for its challenge's one verdict: the one already saved, or else the one
// that these reports earn, once a majority of replicas has it.
type submitting struct {
	web.Call
	api.Submission
	terms challenge.Challenge
	// catalogRev is what the keys had reached before the token was opened. The catalog is never behind them.
	catalogRev uint64
	save       *pending
	clock      *ledgerClock
	// taken is set by whichever comes first, the end of its save or of its batch's time.
	taken atomic.Bool
}

// pending is a submission on its way to the ledger. It outlives its callers.
type pending struct {
	gathered
	catalogRev uint64
	roll       roll
	proposed   []byte
	retryHint  *api.Point
	staged     time.Time // when its latest stage ended
	// first is the submission that the stages answer. It is nil if all of its callers wait on their own goroutines.
	first *submitting
	// calledAt is when its latest caller arrived.
	calledAt atomic.Pointer[time.Time]
	// abandoned says that a caller was told to come back for it.
	abandoned atomic.Bool
	// done closes once result is set.
	result ledger.Result
	done   chan struct{}
}

// openSubmissions begins the save of each submission that is its challenge's first, with a roll call of its verifiers.
func (c *Coordinator) openSubmissions(calls []web.Call) {
	began, nowMs := c.metrics.stages.Done(stages.Queue, calls[0].Arrived, len(calls)), c.Ledger.Now().Ms
	all, clock := make([]submitting, len(calls)), new(ledgerClock)
	begun := make([]*pending, 0, len(calls))
	for i, call := range calls {
		s := &all[i]
		s.Call = call
		s.Guard(func() {
			if c.route(s, nowMs, clock) {
				begun = append(begun, s.save)
			}
		})
	}
	web.Flush(calls)
	c.metrics.stages.Done(stages.Open, began, len(begun))
	c.callRolls(begun...)
}

// callRolls calls the verifiers of saves that have just begun, and passes those on to be judged.
func (c *Coordinator) callRolls(batch ...*pending) {
	rolls, now := make([]roster.Roll, len(batch)), time.Now()
	for i, p := range batch {
		p.staged, rolls[i] = now, rollOf(p)
	}
	c.Roster.Call(rolls...)
	for _, p := range batch {
		if p.Record.Format() == record.CarriedFormat && p.Record.Unchecked() >= manyCarried {
			p.goTo(c.carried, c.judgeAll)
		} else {
			p.goTo(c.opened, c.judgeAll)
		}
	}
}

// goTo puts p in a stage's line, unless it would hold up a turn.
func (p *pending) goTo(line *queue.Line[*pending], stage func([]*pending)) {
	switch {
	case p.shapes.intricate():
		go stage([]*pending{p})
	case p.first != nil:
		line.AddFor(p.first.Caller, p)
	default:
		line.Add(p)
	}
}

// judgeAll judges a batch as if all its verifiers will answer.
func (c *Coordinator) judgeAll(batch []*pending) {
	switch err := c.judge(batch...); {
	case err == nil:
		for _, p := range batch {
			p.staged = c.metrics.stages.Done(stages.Judge, p.staged, 1)
		}
		c.saveSettled(batch)
	case len(batch) == 1:
		c.fail(batch[0], err)
	default: // Judged one by one, only the submission that was the cause fails.
		for one := range slices.Chunk(batch, 1) {
			c.judgeAll(one)
		}
	}
}

// saveSettled sends to the ledger those that their roll calls have settled. The rest return to it when there is news.
func (c *Coordinator) saveSettled(batch []*pending) {
	var saves []*pending
	var firsts []*submitting
	for _, p := range batch {
		switch settled, err := c.settle(p, func() { p.goTo(c.called, c.saveSettled) }); {
		case err != nil:
			c.fail(p, err)
		case settled:
			c.metrics.stages.Done(stages.Call, p.staged, 1)
			if saves = append(saves, p); p.first != nil {
				firsts = append(firsts, p.first)
			}
		}
	}
	switch {
	case len(firsts) > 0:
		c.save(saves, c.signInTime(firsts))
	case len(saves) > 0:
		c.save(saves, func([]*submitting) {})
	}
}

// signInTime returns what to call as the submissions are saved. If that takes too long, each waits on its own goroutine.
func (c *Coordinator) signInTime(firsts []*submitting) (saved func([]*submitting)) {
	sent := time.Now()
	oldest := slices.MinFunc(firsts, func(a, b *submitting) int { return a.Arrived.Compare(b.Arrived) })
	late := time.AfterFunc(time.Until(oldest.Arrived.Add(ledgerWait)), func() {
		for _, s := range firsts { // One may have spent its time on a slow roll call, so each waits out its own.
			if !s.taken.Swap(true) {
				go c.answerApart(s, c.await)
			}
		}
	})
	var count atomic.Int64
	return func(part []*submitting) {
		if c.metrics.stages.Done(stages.Save, sent, len(part)); count.Add(int64(len(part))) == int64(len(firsts)) {
			late.Stop()
		}
		if part = slices.DeleteFunc(part, func(s *submitting) bool { return s.taken.Swap(true) }); len(part) > 0 {
			c.saved.Add(part...)
		}
	}
}

// fail ends a save that will not reach the ledger.
func (c *Coordinator) fail(p *pending, err error) {
	if c.submitted.end(p, ledger.Result{Err: err}); p.first != nil {
		c.saved.Add(p.first)
	}
}

// route reports whether a submission is for its batch to judge. If not, it sees to its answer. Only a challenge's first
// save is charged to the token's tenant, by its ask. All else is charged to the address, or any bettor could have the
// tenant refused.
func (c *Coordinator) route(s *submitting, nowMs int64, clock *ledgerClock) bool {
	if err := web.NeedFresh(c.Catalog); err != nil { // The keys may be out of date.
		c.answer(s, nil, err)
		return false
	}
	if err := c.stepAside(); err != nil {
		c.answer(s, nil, err)
		return false
	}
	s.catalogRev, s.clock = c.Keys.CatalogRev.Load(), clock
	switch err := c.open(s); {
	case err == nil && c.isFirst(s, nowMs):
		if c.beginAtOnce(s) {
			return true
		}
		go c.answerApart(s, c.beginApart)
	case !c.admission.Repeat(s.Address):
		c.answer(s, nil, errRepeats)
	case err != nil:
		c.answer(s, nil, err)
	default:
		go c.answerApart(s, c.repeat)
	}
	return false
}

// open decodes a submission and unseals its token.
func (c *Coordinator) open(s *submitting) (err error) {
	if err := s.Decode(&s.Submission); err != nil {
		return err
	}
	if s.terms, err = challenge.Open(s.Token, c.Keys.SealKey); err != nil {
		return api.Refuse(api.CodeBadToken, "%v", err)
	}
	return nil
}

// isFirst reports whether the challenge is live, and new to this coordinator. If a save of it is waiting, it joins that.
func (c *Coordinator) isFirst(s *submitting, nowMs int64) bool {
	var answered bool
	s.save, answered = c.submitted.find(s.terms.ID)
	return s.save == nil && !answered && nowMs <= s.terms.ExpiresMs()
}

// beginAtOnce gives the submission a new save, if that takes no wait and little time.
func (c *Coordinator) beginAtOnce(s *submitting) bool {
	p, err := c.newPending(noWait, s)
	if err != nil || p.shapes.intricate() {
		return false
	}
	p.first = s
	s.save = c.submitted.begin(p)
	return s.save == p
}

func (c *Coordinator) newPending(ctx context.Context, s *submitting) (*pending, error) {
	if err := c.refuseEndedLease(&s.terms); err != nil {
		return nil, err
	}
	if err := c.refuseErasedOrigin(&s.terms.Terms); err != nil {
		return nil, err
	}
	g, err := c.caseOf(ctx, s.terms, s.Reports)
	p := &pending{gathered: g, catalogRev: s.catalogRev, done: make(chan struct{})}
	p.calledAt.Store(&s.Arrived)
	return p, err
}

// judge decides a batch. Together, signatures are cheaper to check. It fails on a panic, if a record is unfit to save, or
// if an intricate check gets no turn of its tenant's.
func (c *Coordinator) judge(batch ...*pending) error {
	var unfit error
	decide := func() {
		cases := make([]record.Case, len(batch))
		for i, p := range batch {
			cases[i] = p.Case
		}
		record.Decide(cases...)
		for _, p := range batch {
			p.proposed, p.retryHint = p.Record.Encode(), c.retryHint(p.Case)
			unfit = cmp.Or(unfit, record.CheckFitToSave(p.proposed))
		}
	}
	var err error
	if p := batch[0]; p.shapes.intricate() {
		err = inTurn(context.Background(), c.turns, longTurnWait, accountOf(&p.Record.Challenge.Terms), timeJudging(p.shapes, decide))
	} else {
		err = web.Contain(decide)
	}
	if err == nil && unfit != nil { // Retry-later would have the caller take it to every coordinator.
		return api.Refuse(api.CodeBadToken, "this check was not saved, since its record could not be signed or read back (%v): ask for a new challenge", unfit)
	}
	return err
}

// save sends a judged batch to the ledger, and calls then with the first submissions of each part that has its results. It does not block.
func (c *Coordinator) save(batch []*pending, then func([]*submitting)) {
	proposals, nowMs := make([]ledger.Proposal, len(batch)), c.Ledger.Now().Ms
	for i, p := range batch {
		terms := &p.Record.Challenge
		proposals[i] = ledger.Proposal{
			ID: terms.ID, Tenant: terms.Tenant, Subject: terms.Subject, Epoch: terms.Epoch, ExpiresMs: terms.ExpiresMs(), Body: p.proposed,
			CatalogRev: p.catalogRev,
		}
		c.admission.Submitted(accountOf(&terms.Terms), time.Duration(nowMs-terms.IssuedMs)*time.Millisecond)
	}
	awaited := func(i int) time.Time { return batch[i].calledAt.Load().Add(ledgerWait) }
	c.Ledger.SubmitAwaited(proposals, awaited, func(indexes []int, results []ledger.Result) {
		firsts := make([]*submitting, 0, len(indexes))
		for _, i := range indexes {
			p := batch[i]
			if results[i].Saved.First {
				c.doubt(p.Record)
			} else if terms := &p.Record.Challenge; results[i].Err == nil || neverSent(results[i].Err) {
				c.admission.Resubmitted(accountOf(&terms.Terms), time.Duration(c.Ledger.Now().Ms-terms.IssuedMs)*time.Millisecond)
			}
			c.submitted.end(p, results[i])
			if c.count(p); p.first != nil {
				firsts = append(firsts, p.first)
			}
		}
		then(firsts)
	})
}

// neverSent reports whether a save was given up in a backlog. Its challenge is then still out.
func neverSent(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) && !errors.As(err, new(ledger.UnansweredError))
}

// signVerdicts answers submissions whose saves have ended.
func (c *Coordinator) signVerdicts(batch []*submitting) {
	began := time.Now()
	for _, s := range batch {
		if errors.Is(s.save.result.Err, ledger.ErrExpired) {
			go c.answerApart(s, c.await)
			continue
		}
		s.Guard(func() {
			signed, err := c.sign(s)
			c.answer(s, signed, err)
		})
	}
	flush(batch)
	c.metrics.stages.Done(stages.Sign, began, len(batch))
}

// sign signs what the ledger holds, whoever proposed it.
func (c *Coordinator) sign(s *submitting) (*api.Verdict, error) {
	switch p := s.save; {
	case errors.Is(p.result.Err, ledger.ErrStale):
		return nil, web.Unavailable(ledger.ErrStale.Error() + ": submit it again")
	case p.result.Err != nil:
		return nil, p.result.Err
	case !bytes.Equal(p.result.Saved.Body, p.proposed):
		return verdict.Of(p.result.Saved, nil, c.Keys, s.WithEvidence)
	}
	signed, err := verdict.Of(s.save.result.Saved, s.save.Record, c.Keys, s.WithEvidence)
	if err == nil {
		signed.RetryHint = s.save.retryHint
	}
	return signed, err
}

func (c *Coordinator) answer(s *submitting, signed *api.Verdict, err error) {
	c.metrics.countSubmission(time.Since(s.Arrived), err)
	if errors.Is(err, errRepeats) {
		s.RefuseLate(err, repeatPause+rand.N(repeatPause)) // It is spread, or the caller's requests would come in waves.
	} else {
		s.Answer(signed, err)
	}
}

func flush(batch []*submitting) {
	for _, s := range batch {
		s.Flush()
	}
}
