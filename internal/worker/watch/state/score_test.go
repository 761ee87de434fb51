package state

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
	"regioncheck/internal/protocol/dataproof"
)

// What can become of a verifier's report, in place of a number of slow answers.
const (
	leftOut = math.MaxUint8
	unfit   = -1
)

// watched is a server with data whose slots a test plays.
type watched struct {
	*Server
	now    int64
	record OutageRecord
	// slot is the last that was answered.
	slot *AnsweredSlot
}

func newUnconfirmed() *watched {
	terms := denver
	terms.Data = "data"
	return &watched{Server: New(terms, 1), now: 1000}
}

func newWatched() *watched {
	w := newUnconfirmed()
	w.play(1, api.Confirmed, 0, 0, 0)
	return w
}

func (w *watched) outages() *Outages {
	return NewOutageIndex(w.record).For(w.Terms.Region, w.Terms.Enrolment)
}

// outage lasts for a second, in the slot that is so many from now.
func (w *watched) outage(in int64) {
	fromMs := w.Terms.Slots().Start(w.now + in)
	w.record.All = append(w.record.All, Outage{FromMs: fromMs, ToMs: fromMs + 1000})
}

// play has so many slots in which each verifier has those slow answers. The first two that report are the best anchors.
func (w *watched) play(slots int, outcome api.Outcome, slow ...int) {
	for range slots {
		w.now++
		answers := &Answers{MomentMs: w.Terms.Slots().Start(w.now) + 3000, Slow: map[string]uint8{}}
		var anchors []string
		for i, n := range slow {
			name := string(rune('a' + i))
			if n != unfit {
				answers.Slow[name] = uint8(n)
			}
			if n != unfit && n != leftOut && outcome == api.Confirmed {
				anchors = append(anchors, name)
			}
		}
		copy(answers.Anchors[:], anchors)
		w.Wait(answers.MomentMs)
		v := &Verdict{Outcome: outcome, Asked: Asked{Enrolment: w.Terms.Enrolment, Data: w.Terms.Data}, Slot: answers}
		w.slot = w.Take(v, w.outages()).Slot
	}
}

// moveTo enrols it at a position.
func (w *watched) moveTo(position api.Point) {
	next := w.Terms
	next.Enrolment += "+"
	next.Position = position
	w.Edit(next, w.outages(), w.outages())
	w.now = next.Slots().At(w.AtMs)
}

func (w *watched) standing() Standing { return w.Standing(w.AtMs, w.outages()) }

func TestWhatASlotCountsFor(t *testing.T) {
	for name, c := range map[string]struct {
		outcome api.Outcome
		slow    []int
		clean   bool
		points  int
	}{
		"a burst or a liar at one witness":       {api.Confirmed, []int{12, 0, 0}, true, 0},
		"one report lost":                        {api.Confirmed, []int{leftOut, 0, 0}, true, 0},
		"a slow answer at both":                  {api.Confirmed, []int{1, 1, 1}, false, SlowPoints},
		"luck at another verifier":               {api.Confirmed, []int{1, 1, 0}, false, SlowPoints},
		"unlucky reports withheld":               {api.Confirmed, []int{leftOut, leftOut, 0}, false, SlowPoints},
		"an unlucky check spoiled":               {api.Inconclusive, []int{leftOut, leftOut, leftOut}, false, SlowPoints},
		"one slow answer at a lone witness":      {api.Confirmed, []int{unfit, 1, 1}, false, 0},
		"luck at the next, with a witness down":  {api.Confirmed, []int{unfit, 2, 0}, false, SlowPoints},
		"luck at a third":                        {api.Confirmed, []int{unfit, 2, 2, 0}, false, SlowPoints},
		"both witnesses down":                    {api.Inconclusive, []int{unfit, unfit, 31}, false, 0},
		"both witnesses down, and yet confirmed": {api.Confirmed, []int{unfit, unfit, 2}, false, SlowPoints},
		"a liar among those that rejected it":    {api.Rejected, []int{0, 31}, false, 0},
	} {
		w := newWatched()
		w.play(1, c.outcome, c.slow...)
		assert.Equal(t, c.clean, w.slot.Clean, name)
		assert.Equal(t, c.points, w.Score.Points, name)
	}
}

func TestOnlyTheFirstVerdictOfASlotThatNoEditHasCutCounts(t *testing.T) {
	w := newWatched()
	w.now--
	w.play(1, api.Confirmed, 0, 0)
	assert.Nil(t, w.slot)

	w.Terms.EditedMs = w.Terms.Slots().Start(w.now+1) + 1
	w.play(1, api.Confirmed, 0, 0)
	assert.Nil(t, w.slot)
	w.play(1, api.Confirmed, 0, 0)
	assert.NotNil(t, w.slot)
}

func TestAFlagLastsUntilTheScoreIsBackAtNone(t *testing.T) {
	w := newWatched()
	w.play(17, api.Confirmed, 1, 1)
	assert.False(t, w.Score.Flagged)
	w.play(100, api.Confirmed, 1, 1)
	w.play(FlagPoints-1, api.Confirmed, 0, 0)
	assert.True(t, w.Score.Flagged)
	w.play(1, api.Confirmed, 0, 0)
	assert.False(t, w.Score.Flagged)
}

func TestAMissedSlotCountsUnlessTheServiceFailed(t *testing.T) {
	w := newWatched()
	for _, in := range []int64{2, 3, 7, 11} {
		w.outage(in)
	}
	w.now += 10
	w.play(1, api.Inconclusive, leftOut, leftOut)
	assert.Equal(t, 7*SlowPoints, w.Score.Points)

	w.now -= 3
	w.play(3, api.Confirmed, 0, 0)
	assert.Equal(t, 7*SlowPoints, w.Score.Points, "no slot is counted twice")

	w.now += 14
	w.play(1, api.Confirmed, 1, 1)
	assert.True(t, w.Score.Flagged)
}

func TestAnOutageNeitherRaisesNorClearsTheAlertAndMakesNoSlotClean(t *testing.T) {
	for _, flagged := range []bool{false, true} {
		w, slow := newWatched(), 5
		if flagged {
			w.play(FlagPoints/SlowPoints, api.Confirmed, slow, slow)
			slow = 0
		}
		for range FlagPoints {
			w.outage(1)
			w.play(1, api.Confirmed, slow, slow)
			assert.Equal(t, slow == 0, w.slot.Clean)
		}
		assert.Equal(t, flagged, w.Score.Flagged)
	}
}

func TestAServerThatWasNeverConfirmedIsNotFlaggedForBeingFarFromItsVerifiers(t *testing.T) {
	w := newWatched()
	w.Score = Score{}
	w.play(30, api.Inconclusive, 31, 31, 31)
	assert.False(t, w.Score.Flagged)
}

func TestTheWitnessesOfAFormerSiteDoNotScoreAServer(t *testing.T) {
	w := newWatched()
	w.moveTo(pueblo)
	w.play(FlagPoints, api.Inconclusive, 31, 31)
	w.now += FlagPoints
	w.play(1, api.Inconclusive, 31, 31)
	assert.False(t, w.standing().Flagged())
	assert.Zero(t, w.Score.Points)

	w.moveTo(denver.Position)
	w.play(FlagPoints/SlowPoints, api.Inconclusive, 31, 31)
	assert.Equal(t, api.CauseSlowAnswers, w.standing().Cause, "they do again once it is back")
}

func TestAMoveClearsNoScore(t *testing.T) {
	w := newWatched()
	w.play(FlagPoints/SlowPoints, api.Confirmed, 5, 5)
	w.moveTo(pueblo)
	w.play(4, api.Inconclusive, 0, 0)
	assert.Equal(t, api.CauseFlaggedBeforeEdit, w.standing().Cause)
	w.play(1, api.Confirmed, 0, 0)
	assert.Equal(t, api.CauseSlowAnswers, w.standing().Cause)
}

// host gives the chance of each number of points in a slot, in each of its moods, and of the mood in the next slot.
type host struct {
	points []map[int]float64
	next   [][]float64
}

// steady is a host whose answers are each slow with one chance, at so many witnesses.
func steady(slow float64, witnesses int) host {
	n := float64(dataproof.Near.Probes)
	none, one := math.Pow(1-slow, n), n*slow*math.Pow(1-slow, n-1)
	some, more := math.Pow(1-none, float64(witnesses)), math.Pow(1-none-one, float64(witnesses))
	points := map[int]float64{}
	for fewest, chance := range []float64{1 - some, some - more, more} {
		points[pointsFor(slices.Repeat([]uint8{uint8(fewest)}, witnesses))] += chance
	}
	return host{[]map[int]float64{points}, [][]float64{{1}}}
}

// moving is a host that has moved a share of the data, of which as much can be guessed as a commitment allows.
func moving(share float64, witnesses int) host {
	share *= 1 - dataproof.MaxGuessable
	return steady(1-math.Pow(1-share, float64(dataproof.Near.Blocks)), witnesses)
}

// bursty is a host with a share of slow slots, after each of which the next is slow with the chance again.
func bursty(share, again float64) host {
	begins := share * (1 - again) / (1 - share)
	return host{[]map[int]float64{{-1: 1}, {SlowPoints: 1}}, [][]float64{{1 - begins, begins}, {1 - again, again}}}
}

// flagged returns the exact chance of a flag within so many slots, and in the last of them.
func (h host) flagged(slots int) (within, last float64) {
	chances := make([][FlagPoints]float64, len(h.points))
	chances[0][0] = 1
	for range slots {
		after := make([][FlagPoints]float64, len(h.points))
		last = 0
		for was := range chances {
			for mood, moves := range h.next[was] {
				for points, p := range h.points[mood] {
					for before, chance := range chances[was] {
						t := Score{Points: before}
						if t.add(points); t.Flagged {
							last += chance * moves * p
						} else {
							after[mood][t.Points] += chance * moves * p
						}
					}
				}
			}
		}
		chances, within = after, within+last
	}
	return within, last
}

// With -v this prints the tables of docs/data.md.
func TestTheChancesOfAFlag(t *testing.T) {
	const hour, day = 24, 576 // slots, at the default interval
	for _, witnesses := range []int{2, 1} {
		for _, share := range []float64{0.1, 0.05, 0.02, 0.01, 0.005} {
			inAnHour, _ := moving(share, witnesses).flagged(hour)
			inADay, _ := moving(share, witnesses).flagged(day)
			t.Logf("%d witnesses, %g%% moved: flagged in an hour %.4g, in a day %.4g", witnesses, 100*share, inAnHour, inADay)
		}
		for slots, share := range map[int]float64{hour: 0.05, day: 0.01} {
			within, _ := moving(share, witnesses).flagged(slots)
			assert.Greater(t, within, 0.99)
		}
	}
	for name, honest := range map[string]host{
		"1% slow, two witnesses":            steady(0.01, 2),
		"1% slow, one witness":              steady(0.01, 1),
		"13% of slots slow":                 bursty(0.13, 0.13),
		"the worst disk measured":           bursty(0.0985, 0.139),
		"2% of slots, and 1 in 3 after one": bursty(0.02, 1.0/3),
		"5% of slots, and 1 in 4 after one": bursty(0.05, 0.25),
	} {
		_, each := honest.flagged(day)
		t.Logf("%s: %.2g false alarms a year in 9,000 servers", name, each*day*365*9000)
		assert.Less(t, each*day*365*9000, 1.0, name)
	}
}

// holdInto confirms the next slot with no slow answer, but only once so many more have begun.
func (w *watched) holdInto(later int64) {
	w.now++
	slots := w.Terms.Slots()
	answers := &Answers{MomentMs: slots.Start(w.now) + 3000, Slow: map[string]uint8{"a": 0, "b": 0}, Anchors: Witnesses{"a", "b"}}
	w.Wait(slots.Start(w.now + later))
	w.Take(&Verdict{Outcome: api.Confirmed, Asked: Asked{Enrolment: w.Terms.Enrolment, Data: w.Terms.Data}, Slot: answers}, w.outages())
}

func TestAHostThatAlwaysSubmitsLateCannotSkipItsUnluckySlots(t *testing.T) {
	w := newUnconfirmed()
	for range 10 {
		w.holdInto(1)
		w.now += 3
	}
	assert.True(t, w.Score.Flagged)
}

func TestALateFirstConfirmationNamesNoWitnessesForSlotsThatHaveBegun(t *testing.T) {
	w := newUnconfirmed()
	w.holdInto(2)
	for _, clean := range []bool{false, false, true} {
		w.play(1, api.Confirmed, 0, 0)
		assert.Equal(t, clean, w.slot != nil && w.slot.Clean)
	}
}
