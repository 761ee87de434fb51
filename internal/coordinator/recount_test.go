package coordinator

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
)

// A silentLedger keeps the proposals that it is sent, and answers none.
type silentLedger struct {
	*fakeLedger
	sent chan []ledger.Proposal
}

func (l silentLedger) SubmitAwaited(proposals []ledger.Proposal, _ func(int) time.Time, ended func([]int, []ledger.Result)) {
	done := together(ended)
	l.sent <- proposals
	go done([]ledger.Result{{Err: ledger.UnansweredError{Err: context.DeadlineExceeded}}})
}

func TestASaveThatWasGivenUpIsCountedIfItMadeTheVerdict(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*ledger.Saved)
		counted float64
	}{
		"it was committed late":     {func(*ledger.Saved) {}, 1},
		"it was lost":               {func(s *ledger.Saved) { s.ID[0]++ }, 0},
		"a rival was the first":     {func(s *ledger.Saved) { s.Body = []byte("rival") }, 0},
		"its tag arrived very late": {func(s *ledger.Saved) { s.TimeMs += 2000 }, 1},
		"another tag was the first": {func(s *ledger.Saved) { s.Body[len(s.Body)-1]++ }, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRigOn(t, catalogtest.New())
			silent := silentLedger{r.ledger, make(chan []ledger.Proposal, 1)}
			registry := prometheus.NewRegistry()
			r.Ledger, r.metrics = silent, newMetrics(registry, r.admission)
			_, err := r.Submit(t.Context(), r.measure())
			require.ErrorIs(t, err, context.DeadlineExceeded)
			p := (<-silent.sent)[0]
			saved := ledger.Saved{ID: p.ID, TimeMs: silent.Now().Ms, Body: slices.Clone(p.Body)}
			c.change(&saved)
			time.Sleep(5 * recountEvery)
			r.ledger.saved.Store(saved.ID, saved)
			time.Sleep(api.ChallengeLife)
			require.InDelta(t, c.counted, counts(t, registry, "regioncheck_verdicts_total")["CONFIRMED//US-CO/northline/"], 0, name)
		})
	}
}
