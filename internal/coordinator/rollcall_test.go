package coordinator

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/decision"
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

func TestACoordinatorOnWhichMostClocksLoseLeavesTheVerdictToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		submission := r.measure()
		for _, v := range r.roster.verifiers {
			v.health = api.DiscardClockJumped
		}
		r.requireUnavailable(submission)
		require.Zero(t, r.ledger.proposals.Load())
	})
}

func TestALossThatMayBeTheCoordinatorsGainSpendsNoChallenge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		submission, anchor := r.measure(), r.roster.verifiers["den-1"]
		anchor.health, anchor.disputed = api.DiscardClockJumped, true
		r.requireUnavailable(submission)
		require.Zero(t, r.ledger.proposals.Load())
		anchor.disputed = false
		require.Equal(t, api.Inconclusive, r.submit(submission).Outcome)
	})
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

func TestAVerdictWaitsForALateReportThatMayBeEvidenceAgainstItsSubject(t *testing.T) {
	const late = 5
	usual := netip.MustParseAddr("192.0.2.1")
	for name, c := range map[string]struct {
		edit func(*challenge.Terms)
		seen netip.Addr
	}{
		"a server":         {func(terms *challenge.Terms) { terms.Context = api.ServerContext }, usual},
		"a second address": {func(terms *challenge.Terms) { terms.Expect = []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")} }, usual.Next()},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			submission := r.withAllPicked(r.measure(), c.edit)
			terms, err := challenge.Open(submission.Token, r.Keys.SealKey)
			require.NoError(t, err)
			report := r.colorado.Report(late, recordtest.Denver)
			report.Addr = c.seen
			submission.Reports[late] = r.colorado.Sign(late, &terms, report)
			r.Roster = heldRolls{r.roster, func(roll roster.Roll) {
				roll.Tell(roster.Attendance{Late: []string{report.Verifier}})
				time.AfterFunc(time.Second, func() { roll.Tell(roster.Attendance{}) })
			}}
			verdict := r.submit(submission)
			assert.Equal(t, api.Confirmed, verdict.Outcome, name)
			assert.Empty(t, reasonOf(verdict, report.Verifier), name)
		})
	}
}

func TestAWiderCircleMayNotClearADoubtThatOnlyAGateWouldFind(t *testing.T) {
	casper := api.Point(recordtest.Casper)
	for name, state := range map[string]func(*api.Finding){
		"travel": func(f *api.Finding) {
			f.Travel = decision.TravelOf(&api.Origin{Within: &api.Circle{Centre: casper}}, f, 0)
		},
		"device": func(f *api.Finding) {
			f.Device = &api.StatedDevice{DevicePosition: api.DevicePosition{Position: casper, AccuracyKm: 1}, KmInside: 50}
		},
	} {
		within := func(km float64) *api.Finding {
			f := &api.Finding{Outcome: api.Confirmed, Within: &api.Circle{Centre: api.Point(recordtest.Denver), RadiusKm: km}}
			state(f)
			return f
		}
		assert.True(t, differOnlyInFigures(within(10), within(20)), name)
		assert.False(t, differOnlyInFigures(within(10), within(400)), name)
	}
}

// withAllPicked returns a submission like that one, for a challenge that names every verifier.
func (r *rig) withAllPicked(like *api.Submission, edits ...func(*challenge.Terms)) *api.Submission {
	issued, err := challenge.Open(like.Token, r.Keys.SealKey)
	require.NoError(r.t, err)
	rec := r.colorado.Check(recordtest.Denver, func(terms *challenge.Terms) {
		issued.Picks, issued.Spares = terms.Picks, 0
		*terms = issued.Terms
		for _, edit := range edits {
			edit(terms)
		}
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
				assert.Contains(t, roll.Callees, roster.Callee{Name: "den-1", Verifier: r.roster.Verifier("den-1"), AskBegan: true})
				roll.Tell(roster.Attendance{Exchanges: []roster.Exchange{{Verifier: "den-1", Began: began}}})
			}}
			assert.Equal(t, want, reasonOf(r.submit(submission), "den-1"))
		})
	}
}

func TestAServerIsNotBlamedForARestingVerifierThatHasFrozen(t *testing.T) {
	for frozen, want := range map[bool]api.Discard{true: api.DiscardDown, false: api.DiscardMissing} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			submission := r.withAllPicked(r.measure(), func(terms *challenge.Terms) { terms.Context = api.ServerContext })
			submission.Reports = submission.Reports[1:]
			absent := r.colorado.Verifiers[0].Verifier
			r.roster.verifiers[absent].resting = true
			r.roster.onRollCall = func(names []string) ([]string, error) {
				return slices.DeleteFunc(names, func(name string) bool { return !frozen || name != absent }), nil
			}
			assert.Equal(t, want, reasonOf(r.submit(submission), absent))
		})
	}
}
