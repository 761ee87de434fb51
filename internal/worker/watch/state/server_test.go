package state

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/agent"
)

const minuteMs = 60_000

var (
	denver = Terms{Enrolment: "stamp", Key: "key", Region: "US-CO", Position: api.Point{Lat: 39.74, Lon: -104.99}, IntervalMs: minuteMs}
	pueblo = api.Point{Lat: 38.25, Lon: -104.61}
)

// script plays events to a server, with no outages.
type script struct{ *Server }

func newScript() script { return script{New(denver, 1e12)} }

func (s script) wait(ms int64) { s.Pass(s.AtMs+ms, func(Stretch) {}) }

func (s script) check(outcome api.Outcome, found Findings) {
	s.Take(&Verdict{Outcome: outcome, Asked: Asked{Enrolment: s.Terms.Enrolment, Region: s.Terms.Region, Border: s.Border.Hash}, Findings: found}, &Outages{})
}

func (s script) setInterval(ms int64) {
	next := s.Terms
	next.IntervalMs = ms
	s.Edit(next, &Outages{}, &Outages{})
}

func (s script) standing() Standing { return s.Standing(s.AtMs, &Outages{}) }

// trip has a reading at the nearest verifier, and a sound one at a verifier 150 km away.
func (s script) trip(anchorExcessKm int, lone bool) Findings {
	anchor, other := Reading{AtMs: s.AtMs, ExcessKm: anchorExcessKm}, Reading{AtMs: s.AtMs, NearKm: 150, ExcessKm: 100}
	if BySpeed(anchor, other) < 0 {
		return Findings{Best: anchor, Second: other, Anchor: anchor, LoneAnchor: lone}
	}
	return Findings{Best: other, Second: anchor, Anchor: anchor, LoneAnchor: lone}
}

func TestTheRulesAllowForWhatTheAgentDoes(t *testing.T) {
	assert.GreaterOrEqual(t, LearnsMs*time.Millisecond, agent.LongestSleep+10*time.Second)
	assert.GreaterOrEqual(t, time.Duration(ReturnsMs)*time.Millisecond, agent.LongestPause+api.ChallengeLife)
}

func TestStoppingTheAgentEndsNoProof(t *testing.T) {
	for want, c := range map[Standing]struct {
		outcome api.Outcome
		found   Findings
	}{
		{State: api.StateOutside}:                  {api.Rejected, Findings{}},
		{api.StateUnconfirmed, api.CauseNotAtSite}: {api.Inconclusive, Findings{Elsewhere: true}},
		{api.StateUnconfirmed, api.CauseTwoPlaces}: {api.Inconclusive, Findings{Split: true}},
	} {
		s := newScript()
		s.check(c.outcome, c.found)
		for range ProofLasts / Patience {
			s.wait(100 * minuteMs)
			require.Equal(t, want, s.standing())
			s.check(api.Inconclusive, Findings{})
		}
		assert.Equal(t, want, s.standing(), "a check stands for two intervals at most")
		s.wait(minuteMs)
		s.check(api.Inconclusive, Findings{})
		assert.Equal(t, want.State == api.StateOutside, s.standing().Flagged())
	}
}

func TestOnlyAConfirmationEndsOutside(t *testing.T) {
	for _, region := range []string{denver.Region, "another, for a while"} {
		s := newScript()
		promise := func(region string) {
			terms := s.Terms
			terms.Region = region
			terms.Enrolment += "+"
			s.Edit(terms, &Outages{}, &Outages{})
			s.Redraw(Border{Hash: Hash{region[0]}})
		}
		promise(denver.Region)
		s.check(api.Rejected, Findings{})
		promise(region)
		for range 10 * ProofLasts {
			s.wait(minuteMs)
			s.check(api.Inconclusive, Findings{})
		}
		promise(denver.Region)
		require.Equal(t, api.StateOutside, s.standing().State, region)
		s.check(api.Confirmed, Findings{})
		require.Equal(t, Standing{State: api.StateConfirmed}, s.standing())
	}
}

func TestAServerThatIsSlowerAtItsOnlyAnchorIsFlaggedAfterTenRounds(t *testing.T) {
	for lone, want := range map[bool]api.Cause{true: api.CauseSlower, false: api.CauseFitsSite} {
		s := newScript()
		s.check(api.Confirmed, s.trip(5, lone))
		s.wait(minuteMs)
		s.check(api.Confirmed, s.trip(70, lone)) // which is slow by chance
		for range ProofLasts {
			require.False(t, s.standing().Flagged())
			s.wait(minuteMs)
			s.check(api.Inconclusive, s.trip(160, lone))
		}
		assert.Equal(t, want, s.standing().Cause, "with two anchors, a liar may have made the first reading too quick")
	}
}

func TestANewServersAgentHasTimeToTryAgain(t *testing.T) {
	terms := denver
	terms.IntervalMs = 5000
	s := script{New(terms, 1e12)}
	s.wait(FirstAskMs + 5000)
	assert.Equal(t, api.CauseNew, s.standing().Cause)
	s.wait(1)
	assert.Equal(t, api.CauseNeverChecked, s.standing().Cause)
}

func TestAServerWithNoAgentStaysSilentThroughAnOutage(t *testing.T) {
	terms := denver
	terms.Key = ""
	s := New(terms, 1e12)
	outage := Outage{FromMs: s.AtMs + 1000, ToMs: s.AtMs + 10*minuteMs}
	x := NewOutageIndex(OutageRecord{All: []Outage{outage}}).For(terms.Region, "")
	var seen []Standing
	for ms := range int64(20 * 60) {
		seen = append(seen, s.Standing(s.AtMs+1000*ms, x))
	}
	assert.Equal(t, []Standing{{api.StateSilent, api.CauseNew}, {api.StateSilent, api.CauseNoKey}}, slices.Compact(seen))
}

func TestEachShorterIntervalGivesTheAgentTimeToLearnOfIt(t *testing.T) {
	const hourMs = 60 * minuteMs
	for name, before := range map[string][]int64{
		"at once": {}, "in two steps": {hourMs}, "after it was put back": {12 * hourMs, 24 * hourMs}, "after several longer": {25 * hourMs, 26 * hourMs, 27 * hourMs},
	} {
		s := newScript()
		s.setInterval(24 * hourMs)
		s.check(api.Confirmed, Findings{})
		for _, intervalMs := range before {
			s.setInterval(intervalMs)
			s.wait(41_000)
		}
		s.wait(minuteMs)
		s.setInterval(5000)
		s.wait(LearnsMs + 5000)
		assert.False(t, s.standing().Flagged(), name)
		s.wait(1)
		assert.Equal(t, api.CauseStopped, s.standing().Cause, name)
	}
}

func TestChangingTheIntervalToAndFroHidesNoStoppedAgent(t *testing.T) {
	s := newScript()
	s.check(api.Confirmed, Findings{})
	for range 6 {
		s.setInterval(1440 * minuteMs)
		s.wait(10)
		s.setInterval(5000)
		s.wait(50_000)
	}
	assert.Equal(t, api.CauseStopped, s.standing().Cause)
}

// stir applies one event, which depends only on the seed and the server's time and terms.
func stir(s *Server, x *Outages, seed uint64) {
	rng := rand.New(rand.NewPCG(seed, 0))
	next := s.Terms
	switch n := rng.IntN(12); {
	case s.RemovedMs != 0 || n == 0:
		next.Enrolment += "+"
		next.Position = []api.Point{denver.Position, pueblo}[rng.IntN(2)]
		s.Edit(next, x, x)
	case n == 1:
		next.IntervalMs = []int64{5000, minuteMs, 10 * minuteMs}[rng.IntN(3)]
		s.Edit(next, x, x)
	case n == 2:
		next.Data = string(rune('a' + rng.IntN(20)))
		s.Edit(next, x, x)
	case n == 3:
		s.Redraw(Border{Hash: Hash{byte(1 + rng.IntN(9))}})
	case n == 4 && rng.IntN(4) == 0:
		s.Remove(s.AtMs, x)
	default:
		v := &Verdict{
			Outcome:  []api.Outcome{api.Confirmed, api.Inconclusive, api.Inconclusive, api.Rejected}[rng.IntN(4)],
			Asked:    Asked{Enrolment: next.Enrolment, Region: next.Region, Border: s.Border.Hash},
			Findings: script{s}.trip(rng.IntN(900), true),
			Slot:     &Answers{MomentMs: s.AtMs, Slow: map[string]uint8{"a": uint8(rng.IntN(4))}, Anchors: Witnesses{"a"}},
		}
		v.Elsewhere, v.Split, v.Mismatch = rng.IntN(9) == 0, rng.IntN(30) == 0, rng.IntN(9) == 0
		s.Take(v, x)
	}
}

func TestTheInvariantsHoldWhateverHappens(t *testing.T) {
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 1))
		var record OutageRecord
		for fromMs := int64(1e12); len(record.All) < 100; fromMs += rng.Int64N(10 * minuteMs) {
			record.All = append(record.All, Outage{FromMs: fromMs, ToMs: fromMs + rng.Int64N(3*minuteMs)})
		}
		x := NewOutageIndex(record).For(denver.Region, "")
		s, unexcused := New(denver, 1e12), New(denver, 1e12)
		for range 300 {
			stored, err := json.Marshal(s)
			require.NoError(t, err)
			require.Less(t, len(stored), 4000)
			loaded, copied := &Server{Terms: s.Terms, Border: s.Border}, s.Copy()
			require.NoError(t, json.Unmarshal(stored, loaded))

			event, toMs := rng.Uint64(), s.AtMs+rng.Int64N(3*minuteMs)
			stir(s, x, event)
			unchanged, err := json.Marshal(copied)
			require.NoError(t, err)
			require.Equal(t, string(stored), string(unchanged), "an event has changed a copy")
			stir(loaded, x, event)

			atOnce, inSteps := map[Standing]int64{}, map[Standing]int64{}
			s.Pass(toMs, func(each Stretch) { atOnce[each.Standing] += each.ToMs - each.FromMs })
			for loaded.AtMs < toMs {
				loaded.Pass(min(toMs, loaded.AtMs+1+rng.Int64N(9000)), func(each Stretch) {
					inSteps[each.Standing] += each.ToMs - each.FromMs
				})
			}
			require.Equal(t, atOnce, inSteps)
			stir(unexcused, &Outages{}, event)
			withoutOutages := map[Standing]int64{}
			unexcused.Pass(toMs, func(each Stretch) { withoutOutages[each.Standing] += each.ToMs - each.FromMs })
			require.Equal(t, atOnce, withoutOutages, "no outage changes what was measured")
			require.Equal(t, s, loaded, "what is stored is all that counts")
		}
	}
}

func TestChecksThatEditsOvertakeAreNoSilenceButHideNothing(t *testing.T) {
	for want, edit := range map[api.Cause]func(script, byte){
		api.CauseTooFar: func(s script, i byte) { s.Redraw(Border{Hash: Hash{i + 1}, Undated: Hash{i + 1}}) },
		api.CauseNeverChecked: func(s script, _ byte) {
			next := s.Terms
			next.Enrolment += "+"
			s.Edit(next, &Outages{}, &Outages{})
		},
	} {
		for _, excessKm := range []int{0, 900} {
			s := newScript()
			for i := range byte(10) {
				s.wait(minuteMs)
				require.False(t, s.standing().State == api.StateSilent && s.standing().Flagged() && i <= mostLate)
				asked := Asked{Enrolment: s.Terms.Enrolment, Border: s.Border.Hash}
				edit(s, i)
				slow := Reading{AtMs: s.AtMs, ExcessKm: excessKm}
				s.Take(&Verdict{Outcome: api.Confirmed, Asked: asked, Findings: Findings{Best: slow, Anchor: slow}}, &Outages{})
			}
			if want == api.CauseTooFar && excessKm == 0 {
				assert.Equal(t, api.CauseNew, s.standing().Cause)
			} else {
				assert.Equal(t, want, s.standing().Cause)
			}
		}
	}
}

func TestAServerIsNotFlaggedBecauseItsOnlyAnchorIsDown(t *testing.T) {
	for _, usualKm := range []int{250, 900} { // The second is more than a verifier that stands in is allowed for its detour.
		s := newScript()
		far := func() Reading { return Reading{AtMs: s.AtMs, NearKm: 400, ExcessKm: usualKm} }
		near := Reading{AtMs: s.AtMs, NearKm: 5, ExcessKm: 10}
		s.check(api.Confirmed, Findings{Best: near, Second: far(), Anchor: near, NearestKm: 5, LoneAnchor: true})
		for range 2 * ProofLasts {
			s.wait(minuteMs)
			s.check(api.Inconclusive, Findings{Best: far(), Second: far(), Anchor: far(), NearestKm: 400})
			require.False(t, s.standing().Flagged(), "it is as quick as ever at the verifiers that are up")
		}
	}
}

func TestOutsideFollowsFromTheRejectionsAndTheBorderInForce(t *testing.T) {
	const wrong, right, alsoWrong, forThePurpose = 1, 2, 3, 4
	s, readable := newScript(), true
	outsideUnder := func(border byte) bool {
		s.Redraw(Border{Hash: Hash{border}})
		s.Rejudge = func(p Proof) (outside, known bool) { return p.Border == Hash{wrong} && border == alsoWrong, readable }
		return s.standing().State == api.StateOutside
	}
	check := func(border byte, outcome api.Outcome) {
		outsideUnder(border)
		s.wait(minuteMs)
		s.check(outcome, Findings{})
	}
	check(wrong, api.Rejected)
	assert.Equal(t, []bool{true, false, true}, []bool{outsideUnder(wrong), outsideUnder(right), outsideUnder(alsoWrong)})
	readable = false
	assert.True(t, outsideUnder(right), "a verdict that is gone leaves the flag standing")
	readable = true
	check(forThePurpose, api.Rejected)
	check(right, api.Confirmed)
	assert.Equal(t, []bool{true, false, true}, []bool{outsideUnder(wrong), outsideUnder(right), outsideUnder(alsoWrong)})
	check(alsoWrong, api.Confirmed)
	assert.False(t, outsideUnder(wrong))
}
