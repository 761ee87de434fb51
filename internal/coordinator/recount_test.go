package coordinator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/ledger"
)

// A silentLedger keeps the proposals that it is sent, and answers none.
type silentLedger struct {
	*fakeLedger
	sent chan []ledger.Proposal
}

func (l silentLedger) Submit(proposals []ledger.Proposal, done func([]ledger.Result)) {
	l.sent <- proposals
	nowMs := l.Now().Ms
	go done([]ledger.Result{{Err: ledger.UnansweredError{Err: context.DeadlineExceeded, FromMs: nowMs, ToMs: nowMs + 1000}}})
}

func TestASaveThatWasGivenUpIsCountedIfItMadeTheVerdict(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*ledger.Saved)
		counted float64
	}{
		"it was committed late":        {func(*ledger.Saved) {}, 1},
		"it was lost":                  {func(s *ledger.Saved) { s.ID[0]++ }, 0},
		"a later repeat was the first": {func(s *ledger.Saved) { s.TimeMs += 2000 }, 0},
		"it was a repeat":              {func(s *ledger.Saved) { s.TimeMs -= 2000 }, 0},
		"a rival was the first":        {func(s *ledger.Saved) { s.Body = []byte("rival") }, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			silent := silentLedger{r.ledger, make(chan []ledger.Proposal, 1)}
			registry := prometheus.NewRegistry()
			r.Ledger, r.metrics = silent, newMetrics(registry, r.admission)
			_, err := r.Submit(t.Context(), r.measure())
			require.ErrorIs(t, err, context.DeadlineExceeded)
			p := (<-silent.sent)[0]
			saved := ledger.Saved{ID: p.ID, TimeMs: silent.Now().Ms, Body: p.Body}
			c.change(&saved)
			time.Sleep(5 * recountEvery)
			r.ledger.saved.Store(saved.ID, saved)
			time.Sleep(api.ChallengeLife)
			families, err := registry.Gather()
			require.NoError(t, err)
			var counted float64
			for _, family := range families {
				if family.GetName() == "regioncheck_verdicts_total" {
					counted = family.GetMetric()[0].GetCounter().GetValue()
				}
			}
			require.InDelta(t, c.counted, counted, 0, name)
		})
	}
}
