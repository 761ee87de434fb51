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
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record/recordtest"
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

func TestAVerdictDoesWithoutALateVerifierOnlyIfItIsStillConfirmed(t *testing.T) {
	const delay = 500 * time.Millisecond
	for _, needed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			submission, late := r.measure(), "cpr-2"
			if needed {
				late = "den-1"
			}
			submission = r.withAllPicked(submission)
			r.Roster = heldRolls{r.roster, func(roll roster.Roll) {
				roll.Tell(roster.Attendance{Late: []string{late}})
				time.AfterFunc(delay, func() {
					assert.Equal(t, needed, r.ledger.proposals.Load() == 0)
					roll.Tell(roster.Attendance{})
				})
			}}
			began := time.Now()
			verdict := r.submit(submission)
			assert.Equal(t, api.Confirmed, verdict.Outcome)
			assert.Equal(t, needed, time.Since(began) >= delay)
			assert.Equal(t, needed, reasonOf(verdict, late) != api.DiscardLate)
			time.Sleep(delay)
		})
	}
}

// withAllPicked returns a submission like that one, for a challenge that names every verifier.
func (r *rig) withAllPicked(like *api.Submission) *api.Submission {
	issued, err := challenge.Open(like.Token, r.Keys.SealKey)
	require.NoError(r.t, err)
	rec := r.colorado.Check(recordtest.Denver, func(terms *challenge.Terms) {
		issued.Picks, issued.Spares = terms.Picks, 0
		*terms = issued.Terms
	}).Record
	submission := &api.Submission{Token: rec.Challenge.Seal(r.Keys.Seal()), WithEvidence: true}
	for _, w := range rec.Measurements {
		submission.Reports = append(submission.Reports, w.Report)
	}
	return submission
}

func reasonOf(verdict *api.Verdict, verifier string) api.Discard {
	for _, m := range verdict.Evidence.Measurements {
		if m.Verifier == verifier {
			return m.Reason
		}
	}
	return api.DiscardNotCalled
}

func TestAStallVoidsAReportUnlessItsExchangeIsKnownToBeLater(t *testing.T) {
	for began, want := range map[time.Duration]api.Discard{0: api.DiscardPaused, time.Hour: ""} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			submission := r.measure()
			r.roster.verifiers["den-1"].health = api.DiscardPaused
			r.Roster = heldRolls{r.roster, func(roll roster.Roll) {
				assert.Contains(t, roll.Callees, roster.Callee{Name: "den-1", AskBegan: true})
				roll.Tell(roster.Attendance{Exchanges: []roster.Exchange{{Verifier: "den-1", Began: began}}})
			}}
			assert.Equal(t, want, reasonOf(r.submit(submission), "den-1"))
		})
	}
}
