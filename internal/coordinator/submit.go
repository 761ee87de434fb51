package coordinator

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/gather"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
)

const (
	// ledgerWait outlasts the election of a new leader.
	ledgerWait = 1500 * time.Millisecond
	// maxWaiting bounds the memory of submissions that wait for the ledger.
	maxWaiting = 50_000
	// submitPace is the most that a submission sent alone waits for others to be checked with.
	submitPace = 2 * time.Millisecond
)

type answer = gather.Result[*api.Verdict]

// pending is a submission on its way to the ledger.
type pending struct {
	record.Case
	withEvidence bool
	answer       *answer
}

// Submit returns the challenge's one verdict: the one already saved, or else the one that these
// reports earn, once a majority of replicas has it.
func (c *Coordinator) Submit(ctx context.Context, submission *api.Submission) (*api.Verdict, error) {
	saved, err := c.submissions.Do(ctx, submission)
	if c.fetchedShape(ctx, err) {
		return c.submissions.Do(ctx, submission)
	}
	return saved, err
}

// submitAll answers each submission as if it came alone. Together their signatures are cheaper to check.
func (c *Coordinator) submitAll(submissions []*api.Submission) []answer {
	ctx, cancel := context.WithTimeout(context.Background(), ledgerWait)
	defer cancel()
	began, answers := time.Now(), make([]answer, len(submissions))
	full := c.waiting.Add(int64(len(submissions))) > maxWaiting
	defer c.waiting.Add(-int64(len(submissions)))

	var lookups sync.WaitGroup
	ready := make([]pending, 0, len(submissions))
	for i, submission := range submissions {
		terms, err := c.open(submission.Token, full)
		if err != nil {
			answers[i].Err = err
		} else if hearing, err := c.prepare(ctx, terms, submission.Reports); err != nil {
			lookups.Go(func() { answers[i].Value, answers[i].Err = c.savedOr(ctx, &terms, submission.WithEvidence, err) })
		} else {
			ready = append(ready, pending{hearing, submission.WithEvidence, &answers[i]})
		}
	}
	c.judgeAndSave(ready)
	lookups.Wait()
	for _, a := range answers {
		if _, again := errors.AsType[*shapeNeededError](a.Err); !again {
			c.metrics.countSubmission(time.Since(began), a.Err)
		}
	}
	return answers
}

func (c *Coordinator) open(token string, full bool) (challenge.Challenge, error) {
	if full {
		return challenge.Challenge{}, web.Unavailable("too many verdicts are waiting to be saved")
	}
	if err := web.NeedFresh(c.Catalog); err != nil { // The keys may be out of date.
		return challenge.Challenge{}, err
	}
	terms, err := challenge.Open(token, c.Keys.SealKey)
	if err != nil {
		return terms, api.Refuse(api.CodeBadToken, "%v", err)
	}
	if !c.repeats.allow(terms.ID, time.Now()) {
		return terms, api.RetryLater(api.CodeSubjectLimit, time.Second, "this challenge is submitted too often")
	}
	return terms, nil
}

// savedOr returns the challenge's saved verdict, or with none the obstacle to judging it now.
func (c *Coordinator) savedOr(ctx context.Context, terms *challenge.Challenge, withEvidence bool, obstacle error) (*api.Verdict, error) {
	saved, found, err := c.Ledger.Find(ctx, terms.ID)
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, obstacle
	}
	return verdict.Of(saved, nil, c.Keys, withEvidence)
}

func (c *Coordinator) judgeAndSave(batch []pending) {
	if len(batch) == 0 {
		return
	}
	cases, proposals := make([]record.Case, len(batch)), make([]ledger.Proposal, len(batch))
	for i, p := range batch {
		cases[i] = p.Case
	}
	c.processor.turns.take(func() { record.Decide(cases...) })
	for i, p := range batch {
		terms := &p.Record.Challenge
		proposals[i] = ledger.Proposal{
			ID: terms.ID, Tenant: terms.Tenant, Subject: terms.Subject,
			Epoch: terms.Epoch, ExpiresMs: terms.ExpiresMs(), Body: p.Record.Encode(),
		}
	}
	// The wait for a turn is not the ledger's, and must not waste the judging.
	ctx, cancel := context.WithTimeout(context.Background(), ledgerWait)
	defer cancel()
	for i, result := range c.Ledger.SaveAll(ctx, proposals) {
		batch[i].answer.Value, batch[i].answer.Err = c.conclude(batch[i], proposals[i].Body, result)
	}
}

// conclude signs what the ledger holds, whoever proposed it.
func (c *Coordinator) conclude(p pending, proposed []byte, result ledger.Result) (*api.Verdict, error) {
	if errors.Is(result.Err, ledger.ErrExpired) {
		return nil, api.Refuse(api.CodeExpired,
			"the challenge has no verdict, and is over %v old or from before the ledger last set its time: ask for a new one", api.ChallengeLife)
	}
	if result.Err != nil {
		return nil, result.Err
	}
	if result.Saved.First {
		c.metrics.countVerdict(p.Record)
		c.doubt(p.Record)
	}
	if !bytes.Equal(result.Saved.Body, proposed) {
		p.Record = nil
	}
	return verdict.Of(result.Saved, p.Record, c.Keys, p.withEvidence)
}
