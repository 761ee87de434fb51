package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/challenge"
	"regioncheck/internal/ledger"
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

type laggingLedger struct {
	Ledger
	timeMs int64
}

func (l *laggingLedger) Head(context.Context, string) (ledger.Head, error) {
	return ledger.Head{TimeMs: l.timeMs}, nil
}

func TestAnOutlivedChallengeWaitsForTheLedgerToExpireIt(t *testing.T) {
	var terms challenge.Challenge
	lagging := &laggingLedger{timeMs: terms.ExpiresMs()}
	c := &Coordinator{Config: Config{Ledger: lagging}}
	var problem *api.Problem
	require.ErrorAs(t, c.refuseOutlived(t.Context(), &terms), &problem)
	assert.Equal(t, api.CodeUnavailable, problem.Code)

	lagging.timeMs++
	require.ErrorAs(t, c.refuseOutlived(t.Context(), &terms), &problem)
	assert.Equal(t, api.CodeExpired, problem.Code)
}
