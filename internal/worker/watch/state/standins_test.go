package state

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
)

// playWithoutWitnesses has INCONCLUSIVE slots at the verifiers "x" and "y".
func (w *watched) playWithoutWitnesses(slots int, x, y uint8, marginal ...string) {
	for range slots {
		w.now++
		answers := &Answers{
			MomentMs: w.Terms.slots().Start(w.now) + 3000, Slow: map[string]uint8{"x": x, "y": y, "lucky": 0}, Nearest: Witnesses{"x", "y"}, Marginal: marginal,
		}
		w.Wait(answers.MomentMs)
		v := &Verdict{Outcome: api.Inconclusive, Asked: Asked{Enrolment: w.Terms.Enrolment, Data: w.Terms.Data}, Slot: answers}
		w.counts = w.counts.Plus(w.Take(v, w.excuses()).Slots)
	}
}

func TestTheNearestVerifiersStandInForWitnessesThatAreNotPicked(t *testing.T) {
	for name, c := range map[string]struct {
		x, y     uint8
		marginal []string
		flagged  bool
	}{
		"slow at both":                      {1, 1, nil, true},
		"both withheld":                     {AllSlow, AllSlow, nil, true},
		"slow at the only anchor":           {2, 0, []string{"y"}, true},
		"slow at one":                       {9, 0, nil, false},
		"neither can anchor":                {31, 31, []string{"x", "y"}, false},
		"one cannot anchor and one is lost": {31, AllSlow, []string{"x"}, false},
	} {
		w := newWatched()
		w.playWithoutWitnesses(FlagPoints/SlowPoints, c.x, c.y, c.marginal...)
		assert.Equal(t, c.flagged, w.standing().Cause == api.CauseSlowAnswers, name)
	}
}

func TestStandInsClearOnlyWhatTheyHaveScored(t *testing.T) {
	w := newWatched()
	w.play(2, api.Confirmed, 1, 1)
	w.playWithoutWitnesses(3, 1, 1)
	w.playWithoutWitnesses(FlagPoints, 0, 0)
	assert.Equal(t, 2*SlowPoints, w.Score.Points)
	assert.Equal(t, 2, w.counts.Counted)
}
