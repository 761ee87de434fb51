package coordinator

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/roster"
)

func TestAReportCountsOnlyIfItsVerifierAnswersAfterTheSubmission(t *testing.T) {
	for name, c := range map[string]struct {
		silent []string
		told   api.Discard
		want   api.Discard
	}{
		"it answers":          {},
		"it is silent":        {silent: []string{"den-1"}, want: api.DiscardDown},
		"it tells of a pause": {told: api.DiscardPaused, want: api.DiscardPaused},
	} {
		for _, refusedFirst := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t)
				submission := r.measure()
				if refusedFirst {
					r.roster.onRollCall = func([]string) ([]string, error) { return []string{"den-1"}, roster.ErrGracePeriod }
					r.requireUnavailable(submission)
					require.Zero(t, r.ledger.proposals.Load())
				}
				r.roster.onRollCall = func(names []string) ([]string, error) {
					assert.Contains(t, names, "den-1")
					time.Sleep(100 * time.Millisecond)
					r.roster.verifiers["den-1"].health = c.told
					return c.silent, nil
				}
				verdict := r.submit(submission)
				assert.Equal(t, c.want == "", verdict.Outcome == api.Confirmed, name)
				for _, m := range verdict.Evidence.Measurements {
					if m.Verifier == "den-1" {
						assert.Equal(t, c.want, m.Reason, name)
					}
				}
			})
		}
	}
}

func TestASlowRollCallUsesUpOnlyItsOwnSubmissionsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		slow, prompt := r.measure(), r.measure()
		r.ledger.delay = ledgerWait / 2
		// Both are ready to be judged before the queue looks again, so they share a batch.
		var ends []roster.Roll
		r.Roster = heldRolls{r.roster, func(roll roster.Roll) {
			if ends = append(ends, roll); len(ends) == 2 {
				ends[0].Tell(roster.Attendance{})
				ends[1].Tell(roster.Attendance{})
			}
		}}
		var callers sync.WaitGroup
		defer callers.Wait()
		callers.Go(func() {
			_, err := r.Submit(t.Context(), slow)
			assert.ErrorIs(t, err, context.DeadlineExceeded)
		})
		time.Sleep(ledgerWait * 3 / 4)
		assert.Equal(t, api.Confirmed, r.submit(prompt).Outcome)
	})
}

type heldRolls struct {
	Roster
	hold func(roll roster.Roll)
}

func (h heldRolls) Call(rolls ...roster.Roll) {
	for _, roll := range rolls {
		h.hold(roll)
	}
}
