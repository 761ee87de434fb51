package client

import (
	"slices"
	"time"
)

const (
	// A call is hedged after a round trip and three times what such calls usually take, within these bounds.
	leastHedgeDelay, mostHedgeDelay = 100 * time.Millisecond, 300 * time.Millisecond
	// A client may hedge hedgeBurst calls of a kind at once, and one more for every answersPerHedge that succeed.
	hedgeBurst, answersPerHedge = 50, 20
	// A coordinator is slow once hedges have overtaken it so many times in a row.
	slowAfter = 3
	// It then gets one call as a trial, at gaps that double within these bounds.
	leastTrialGap, mostTrialGap = 500 * time.Millisecond, 2 * time.Second
	// pauseMargin outlasts the repeat of a call that was told to retry later.
	pauseMargin = time.Second
)

// A hedger decides which calls of one kind also go to a second coordinator, and which coordinators are slow at that kind.
// Asks and submissions have one each, since a slow disk or a slow route to the ledger holds up only submissions.
//
// A call that is late shows nothing about its coordinator, since the ledger may be slow for all. So the first hedges come out of
// a small budget. Only a coordinator that they overtake is slow. It gets no calls but trials, and its open calls are hedged
// outside the budget, which moves load and adds none. One answer in good time makes it well again.
//
// It has no I/O, no clock and no lock: failover drives it.
type hedger struct {
	usual       time.Duration // a moving mean
	budget      budget
	pausedUntil time.Time
	unhedged    []*flight // and some that have ended
	suspects    map[*coordinator]suspect
	// owedSince has when each coordinator got the first call that was sent after its last success.
	owedSince map[*coordinator]time.Time
}

// A flight is an attempt that may be hedged.
type flight struct {
	to     *coordinator
	sentAt time.Time
	hedge  func(*flight)
	ended  bool
}

// A suspect is a coordinator that has been overtaken since it last answered in good time.
type suspect struct {
	overtaken int
	trialAt   time.Time
	trialGap  time.Duration
}

func newHedger() *hedger {
	return &hedger{suspects: map[*coordinator]suspect{}, owedSince: map[*coordinator]time.Time{}}
}

func (h *hedger) slow(c *coordinator) bool { return h.suspects[c].overtaken >= slowAfter }

// avoids reports whether a coordinator is slow, and not due for a trial.
func (h *hedger) avoids(c *coordinator, now time.Time) bool {
	return h.slow(c) && now.Before(h.suspects[c].trialAt)
}

// stalled reports whether a coordinator has had calls for a while, and finished none. It may still answer all else, as does
// one whose zone is cut off from the ledger.
func (h *hedger) stalled(c *coordinator, now time.Time) bool {
	since, owes := h.owedSince[c]
	return owes && now.Sub(since) >= c.rtt()+leastHedgeDelay/2
}

// delay is very long for a coordinator whose round trip is not known.
func (h *hedger) delay(c *coordinator) time.Duration {
	return c.rtt() + min(max(3*h.usual, leastHedgeDelay), mostHedgeDelay)
}

func (h *hedger) sent(f *flight) {
	h.unhedged = append(h.unhedged, f)
	if _, owes := h.owedSince[f.to]; !owes {
		h.owedSince[f.to] = f.sentAt
	}
	if s := h.suspects[f.to]; h.slow(f.to) {
		s.trialGap = min(2*s.trialGap, mostTrialGap)
		s.trialAt = f.sentAt.Add(s.trialGap)
		h.suspects[f.to] = s
	}
}

func (h *hedger) ended(f *flight, succeeded bool, now time.Time) {
	f.ended = true
	if !succeeded {
		return
	}
	delete(h.owedSince, f.to)
	took := now.Sub(f.sentAt)
	if took < max(h.delay(f.to), 2*h.usual) {
		delete(h.suspects, f.to)
	}
	h.usual += (took - h.usual) / 32
	h.budget.earn()
}

func (h *hedger) overtaken(c *coordinator, now time.Time) {
	s := h.suspects[c]
	s.overtaken++
	if s.overtaken == slowAfter {
		s.trialGap = leastTrialGap
		s.trialAt = now.Add(s.trialGap)
	}
	h.suspects[c] = s
}

// pause stops all hedging, for a cluster that has said to retry at that time.
func (h *hedger) pause(retryAt time.Time) {
	if until := retryAt.Add(pauseMargin); until.After(h.pausedUntil) {
		h.pausedUntil = until
	}
}

// due returns the flights to hedge now.
func (h *hedger) due(now time.Time) (late []*flight) {
	h.unhedged = slices.DeleteFunc(h.unhedged, func(f *flight) bool { return f.ended })
	if now.Before(h.pausedUntil) {
		return nil
	}
	h.unhedged = slices.DeleteFunc(h.unhedged, func(f *flight) bool {
		waited := now.Sub(f.sentAt)
		isLate := waited >= leastHedgeDelay && waited >= h.delay(f.to) && (h.slow(f.to) || h.budget.spend(hedgeBurst, answersPerHedge))
		if isLate {
			late = append(late, f)
		}
		return isLate
	})
	return late
}
