package watch

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/wire"
)

// What can become of a verifier's report, in place of a number of slow answers.
const (
	leftOut = -1 - iota
	unfit
	noAnchor
)

// watched is a server with data whose slots a test plays.
type watched struct {
	tally
	server
	now    int64
	record outages
	counts slotCounts
}

func newWatched() *watched {
	w := &watched{server: server{Stamp: "stamp", Server: api.Server{Placement: denver}}, now: 1000}
	w.play(1, api.Confirmed, 0, 0, 0)
	w.counts = slotCounts{}
	return w
}

// outage lasts for a second, in the slot that is so many from now.
func (w *watched) outage(in int64) {
	fromMs := slotsOf(&w.server).start(w.now + in)
	w.record.all = append(w.record.all, outage{Area: everywhere, FromMs: fromMs, ToMs: fromMs + 1000, outageKind: fault})
}

// play has so many slots in which each verifier has those slow answers. The first is the best anchor.
func (w *watched) play(slots int, outcome api.Outcome, slow ...int) {
	for range slots {
		w.now++
		rec := &record.Record{Judgement: record.Judgement{Outcome: outcome}}
		rec.Challenge.Terms = challenge.Terms{Slot: true, Speed: api.LeastSpeed, IssuedMs: slotsOf(&w.server).start(w.now) + 2000}
		for i, n := range slow {
			report := wire.Report{
				Verifier: string(rune('a' + i)), Status: wire.Measured, Data: true, Addr: netip.IPv6Loopback(),
				RTT: time.Duration(i+1) * 100 * time.Microsecond, Limit: time.Millisecond, Slow: uint8(max(n, 0)),
			}
			if n == noAnchor {
				report.RTT = 900 * time.Microsecond
			}
			m := record.Measurement{Report: report.Append(nil)}
			switch n {
			case leftOut:
				m = record.Measurement{Discard: api.DiscardMissing}
			case unfit:
				m = record.Measurement{Health: api.DiscardDown, Discard: api.DiscardDown}
			}
			rec.Challenge.Picks, rec.Measurements = append(rec.Challenge.Picks, challenge.Pick{Verifier: report.Verifier}), append(rec.Measurements, m)
		}
		w.record.byRegion = map[string]downtime{}
		w.counts = w.counts.plus(w.add(&w.server, rec, w.record.in(denver.Region)))
	}
}

func TestWhatASlotCountsFor(t *testing.T) {
	for name, c := range map[string]struct {
		outcome api.Outcome
		slow    []int
		want    slotCounts
	}{
		"a burst or a liar at one witness":       {api.Confirmed, []int{12, 0, 0}, slotCounts{Counted: 1}},
		"one report lost":                        {api.Confirmed, []int{leftOut, 0, 0}, slotCounts{Counted: 1}},
		"a slow answer at both":                  {api.Confirmed, []int{1, 1, 1}, slotCounts{Counted: 1, Slow: 1}},
		"luck at another verifier":               {api.Confirmed, []int{1, 1, 0}, slotCounts{Counted: 1, Slow: 1}},
		"unlucky reports withheld":               {api.Confirmed, []int{leftOut, leftOut, 0}, slotCounts{Counted: 1, Slow: 1}},
		"an unlucky check spoiled":               {api.Inconclusive, []int{leftOut, leftOut, leftOut}, slotCounts{Counted: 1, Slow: 1}},
		"one slow answer at a lone witness":      {api.Confirmed, []int{unfit, 1, 1}, slotCounts{Counted: 1}},
		"two slow answers at a lone witness":     {api.Confirmed, []int{unfit, 2, 0}, slotCounts{Counted: 1, Slow: 1}},
		"both witnesses down":                    {api.Inconclusive, []int{unfit, unfit, 31}, slotCounts{}},
		"both witnesses down, and yet confirmed": {api.Confirmed, []int{unfit, unfit, 2}, slotCounts{Counted: 1, Slow: 1}},
	} {
		w := newWatched()
		w.play(1, c.outcome, c.slow...)
		assert.Equal(t, c.want, w.counts, name)
	}
}

func TestOnlyAnAnchorIsAWitness(t *testing.T) {
	w := newWatched()
	w.play(1, api.Confirmed, 0, noAnchor, noAnchor)
	assert.Equal(t, [2]string{"a"}, w.Witnesses)

	w.tally = tally{}
	w.play(30, api.Inconclusive, 31, 31, 31)
	assert.False(t, w.Flagged, "a server that was never confirmed is not flagged for being far from its verifiers")
}

func TestAFlagLastsUntilTheScoreIsBackAtNone(t *testing.T) {
	w := newWatched()
	w.play(17, api.Confirmed, 1, 1)
	assert.False(t, w.Flagged)
	w.play(100, api.Confirmed, 1, 1)
	w.play(flagPoints-1, api.Confirmed, 0, 0)
	assert.True(t, w.Flagged)
	w.play(1, api.Confirmed, 0, 0)
	assert.False(t, w.Flagged)
}

func TestAMissedSlotCountsUnlessTheServiceFailed(t *testing.T) {
	w := newWatched()
	for _, in := range []int64{2, 3, 7, 11} {
		w.outage(in)
	}
	w.now += 10
	w.play(1, api.Inconclusive, leftOut, leftOut)
	assert.Equal(t, slotCounts{Counted: 7, Missed: 7}, w.counts)

	w.now -= 3
	w.play(3, api.Confirmed, 0, 0)
	assert.Equal(t, 7, w.counts.Counted, "no slot is counted twice")

	w.now += 14
	w.play(1, api.Confirmed, 1, 1)
	assert.True(t, w.Flagged)
}

func TestASlotThatAnOutageTouchedCountsOnlyByAConfirmationsSlowAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		before, after bool
		outcome       api.Outcome
		slow          []int
	}{
		"clean":                 {true, true, api.Confirmed, []int{0, 0}},
		"slow":                  {false, true, api.Confirmed, []int{5, 5}},
		"slow, and unconfirmed": {false, false, api.Inconclusive, []int{5, 5}},
		"reports lost":          {false, false, api.Confirmed, []int{leftOut, leftOut, 0}},
	} {
		w := newWatched()
		if c.before {
			w.play(flagPoints/slowPoints, api.Confirmed, 5, 5)
		}
		counts := w.counts
		for range flagPoints {
			w.outage(1)
			w.play(1, c.outcome, c.slow...)
		}
		assert.Equal(t, c.after, w.Flagged, name)
		assert.Equal(t, counts, w.counts, name)
	}
}

func TestLuckySlotsInAnOutageClearNothingThatOtherSlotsAddedToAFullScore(t *testing.T) {
	w := newWatched()
	troubled := func(count, slow int) {
		for range count {
			w.outage(1)
			w.play(1, api.Confirmed, slow, slow)
		}
	}
	troubled(flagPoints/slowPoints, 5)
	w.play(flagPoints/slowPoints, api.Confirmed, 5, 5)
	troubled(2*flagPoints, 0)
	assert.True(t, w.Flagged)
	assert.Equal(t, flagPoints, w.Points)
}

func TestASlotCountsOnceAcrossASettingOfTheTime(t *testing.T) {
	w := newWatched()
	w.Epoch++
	w.now--
	w.play(1, api.Confirmed, 0, 0)
	assert.Zero(t, w.counts)
}

func TestNoSlotIsMissedAcrossANewIntervalOrASettingOfTheTime(t *testing.T) {
	setTime := func(w *watched, jump int64) {
		if times := slotsOf(&w.server); jump > 0 { // The next uptime entry is late by as much.
			w.record.all = append(w.record.all, outage{Area: everywhere, FromMs: times.start(w.now), ToMs: times.start(w.now+jump+1) - 1})
		}
		w.Epoch++
	}
	for _, change := range []func(*watched, int64){func(w *watched, _ int64) { w.IntervalSeconds *= 2 }, setTime} {
		for _, jump := range []int64{-500, 500} {
			w := newWatched()
			change(w, jump)
			w.now += jump
			w.play(1, api.Confirmed, 0, 0)
			assert.Equal(t, slotCounts{Counted: 1}, w.counts)
		}
	}

	w := newWatched()
	for _, jump := range []int64{-500, 499} { // Putting it right again is no outage.
		w.Epoch++
		w.now += jump
		w.play(1, api.Confirmed, 0, 0)
	}
	assert.Equal(t, slotCounts{Counted: 2}, w.counts)
}

func TestANewEpochForgivesNoMissedSlot(t *testing.T) {
	w := newWatched()
	w.now += flagPoints/slowPoints + 1
	w.Epoch++
	w.play(1, api.Confirmed, 0, 0)
	assert.True(t, w.Flagged)
	assert.Equal(t, 19, w.counts.Missed)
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
	return host{[]map[int]float64{{-1: 1}, {slowPoints: 1}}, [][]float64{{1 - begins, begins}, {1 - again, again}}}
}

// flagged returns the exact chance of a flag within so many slots, and in the last of them.
func (h host) flagged(slots int) (within, last float64) {
	chances := make([][flagPoints]float64, len(h.points))
	chances[0][0] = 1
	for range slots {
		after := make([][flagPoints]float64, len(h.points))
		last = 0
		for was := range chances {
			for mood, moves := range h.next[was] {
				for points, p := range h.points[mood] {
					for before, chance := range chances[was] {
						t := tally{Points: before}
						if t.score(points); t.Flagged {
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
		for _, slots := range []int{hour, day} {
			within, _ := moving(float64(unnoticedPercent(slots))/100, witnesses).flagged(slots)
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
