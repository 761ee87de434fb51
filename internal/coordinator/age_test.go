package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/wire"
)

func TestMostVerifiersDecideThatAChallengeIsOutlived(t *testing.T) {
	const young, old, restarted = api.ChallengeLife, api.ChallengeLife + 2*time.Second, 0
	for _, c := range []struct {
		ages []time.Duration
		want bool
	}{
		{[]time.Duration{young, young, young, young}, false},
		{[]time.Duration{time.Hour, young, young, young}, false},
		{[]time.Duration{old, old, old, young}, true},
		{[]time.Duration{old, old, young, young}, true},
		{[]time.Duration{old, restarted, restarted, restarted}, true},
		{[]time.Duration{restarted, restarted, restarted, restarted}, true},
		{[]time.Duration{young, restarted, restarted, restarted}, false},
	} {
		var picks []challenge.Pick
		for _, age := range c.ages {
			picks = append(picks, challenge.Pick{Clock: age})
		}
		got := outlived(picks, func(p challenge.Pick) (time.Duration, bool) { return p.Clock, p.Clock != restarted })
		assert.Equal(t, c.want, got, c.ages)
	}
}

// A laggingLedger has no verdicts, and notes how it is read.
type laggingLedger struct {
	Ledger
	timeMs int64
	reads  []string
}

func (l *laggingLedger) Head(context.Context, string) (ledger.Head, error) {
	l.reads = append(l.reads, "time")
	return ledger.Head{TimeMs: l.timeMs}, nil
}

func (l *laggingLedger) Find(context.Context, wire.ChallengeID) (ledger.Saved, bool, error) {
	l.reads = append(l.reads, "verdict")
	return ledger.Saved{}, false, nil
}

func TestAnOutlivedChallengeWaitsForTheLedgerToExpireIt(t *testing.T) {
	var terms challenge.Challenge
	for timeMs, want := range map[int64]api.Code{terms.ExpiresMs(): api.CodeUnavailable, terms.ExpiresMs() + 1: api.CodeExpired} {
		lagging := &laggingLedger{timeMs: timeMs}
		c := &Coordinator{Config: Config{Ledger: lagging}}
		_, err := c.savedOr(t.Context(), &terms, false, errOutlived)
		var problem *api.Problem
		require.ErrorAs(t, err, &problem)
		assert.Equal(t, want, problem.Code)
		assert.Equal(t, []string{"time", "verdict"}, lagging.reads, "the other order misses a verdict that is saved between them")
	}
}
