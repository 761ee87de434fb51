package herd

// This file is the backends' side of a submission. It follows package client, whose own code needs a coordinator's API to call.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/ledger"
)

// These are as in package client.
const (
	watchEvery                      = 20 * time.Millisecond
	leastHedgeDelay, mostHedgeDelay = 100 * time.Millisecond, 300 * time.Millisecond
	hedgeBurst, answersPerHedge     = 50, 20
	slowAfter                       = 3
)

// A hedgeRule replaces the client's own rule, if Share is above 0. That share of the saves that are After late go to a second coordinator.
type hedgeRule struct {
	Share float64 `json:"share"`
	After float64 `json:"after_s"`
}

// A hedger decides which late submissions also go to a second coordinator. The zero value has a full budget.
type hedger struct {
	usual time.Duration // a moving mean
	debt  int           // answers
	// overtaken counts the hedges that have won since the last answer in good time. At slowAfter, hedges need no budget.
	overtaken int
}

func (h *hedger) delay() time.Duration { return min(max(3*h.usual, leastHedgeDelay), mostHedgeDelay) }

func (h *hedger) answered(took time.Duration) {
	if took < max(h.delay(), 2*h.usual) {
		h.overtaken = 0
	}
	h.usual += (took - h.usual) / 32
	h.debt = max(h.debt-1, 0)
}

// allows reports whether a submission that has waited so long is hedged now, and charges for it.
func (h *hedger) allows(waited time.Duration) bool {
	switch {
	case waited < h.delay():
		return false
	case h.overtaken >= slowAfter:
		return true
	case h.debt+answersPerHedge > hedgeBurst*answersPerHedge:
		return false
	}
	h.debt += answersPerHedge
	return true
}

// A call is some checks that went to one coordinator together.
type call struct {
	to     *coordinator
	sentAt time.Duration
	// open have had no verdict when last seen, and unhedged are those of them that may still be hedged.
	open, unhedged []*check
}

func settled(k *check) bool { return k.answer.Load() != 0 }

// other returns another coordinator that backends would turn to at a time, or c if this host plays none.
func (c *coordinator) other(at time.Duration) *coordinator {
	switch {
	case c.heir != nil && c.shunned(c.Zone, at):
		return c.heir
	case len(c.siblings) > 0:
		return c.siblings[rand.N(len(c.siblings))]
	}
	return c
}

// call submits checks, and keeps them in view until they have verdicts.
func (c *coordinator) call(to *coordinator, checks []*check) {
	if len(checks) > 0 {
		c.calls = append(c.calls, &call{to: to, sentAt: time.Since(c.start), open: slices.Clone(checks), unhedged: slices.Clone(checks)})
		c.submit(to, checks, false)
	}
}

// watchCalls hedges the calls that are late, and repeats those that a coordinator would have told to retry. If the zone
// has just fallen silent, it repeats them all.
func (c *coordinator) watchCalls(silent bool) {
	now, calls := time.Since(c.start), c.calls
	c.calls = nil
	for _, k := range calls {
		k.open = slices.DeleteFunc(k.open, settled)
		switch {
		case len(k.open) == 0:
		case silent || now-k.sentAt >= ledger.CallerWait:
			c.call(k.to.other(now), c.stillAlive(k.open, now))
		default:
			c.submit(k.to.other(now), c.toHedge(k, now), true)
			c.calls = append(c.calls, k)
		}
	}
}

// stillAlive counts and returns the checks that are worth repeating.
func (c *coordinator) stillAlive(checks []*check, now time.Duration) []*check {
	alive := slices.DeleteFunc(checks, func(k *check) bool { return now-k.asked > api.ChallengeLife })
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tally.at(now).Repeated += len(alive)
	c.tally.at(now).Expired += len(checks) - len(alive)
	return alive
}

// toHedge takes from a call the checks that are to be hedged now.
func (c *coordinator) toHedge(of *call, now time.Duration) (late []*check) {
	waited, rule := now-of.sentAt, c.plan.Hedges
	c.mu.Lock()
	defer c.mu.Unlock()
	for ; len(of.unhedged) > 0; of.unhedged = of.unhedged[1:] {
		switch k := of.unhedged[0]; {
		case settled(k):
		case rule.Share > 0 && waited.Seconds() < rule.After, rule.Share == 0 && !c.hedger.allows(waited):
			return late
		case rule.Share == 0 || rand.Float64() < rule.Share:
			late = append(late, k)
			c.tally.at(now).Hedged++
		}
	}
	return late
}

// submit has a coordinator save some of c's checks, as a real one does. An answer after the caller has left reaches nobody.
func (c *coordinator) submit(to *coordinator, checks []*check, hedge bool) {
	if len(checks) == 0 {
		return
	}
	began, proposals := time.Now(), make([]ledger.Proposal, len(checks))
	for i, k := range checks {
		proposals[i] = k.Proposal
		to.admission.Submitted(k.Tenant, began.Sub(c.start)-k.asked)
	}
	leaves := began.Add(ledger.CallerWait)
	c.saving.Add(len(checks))
	to.client.SubmitAwaited(proposals, func(int) time.Time { return leaves }, func(indexes []int, results []ledger.Result) {
		defer c.saving.Add(-len(indexes))
		now := time.Now()
		at := now.Sub(c.start)
		for _, i := range indexes {
			if k, r := checks[i], &results[i]; !r.Saved.First && (r.Err == nil || r.Sent.IsZero()) {
				to.admission.Resubmitted(k.Tenant, at-k.asked)
			}
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, i := range indexes {
			r := &results[i]
			if r.Err != nil {
				c.tally.Problems[fmt.Sprint("failed: ", r.Err)]++
				continue
			}
			c.tally.at(at).answered(r.Sent.Sub(began), now.Sub(r.Sent))
			if now.After(leaves) || !c.answers.take(checks[i], &r.Saved) {
				continue
			}
			c.tally.saved(checks[i], at)
			if hedge {
				c.hedger.overtaken++
			} else {
				c.hedger.answered(now.Sub(began))
			}
		}
	})
}
