package client

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

// poolAt returns coordinators a, b, c and so on, at those round trips in ms.
func poolAt(trips ...float64) *pool {
	p := newPool([]string{"a", "b", "c", "d"}[:len(trips)], false)
	for i, ms := range trips {
		p.members[i].noteTrip(time.Duration(ms*float64(time.Millisecond)), noon)
	}
	return p
}

// shares returns how many of 3,000 calls each coordinator gets.
func shares(p *pool, now time.Time) map[string]float64 {
	got := map[string]float64{}
	for range 3000 {
		c := p.take(wish{}, nil, false, nil, now)
		c.open--
		got[c.url]++
	}
	return got
}

func TestCallsAreSpreadEvenlyOverTheNearest(t *testing.T) {
	p := poolAt(0.2, 0.5, 4.5, 1.2)
	p.members[0].open = 4 // as when it has the longer way to the ledger's leader
	assert.InDeltaMapValues(t, map[string]float64{"a": 1000, "b": 1000, "d": 1000}, shares(p, noon), 200)
	p.members[0].open = 40
	assert.InDeltaMapValues(t, map[string]float64{"b": 1500, "d": 1500}, shares(p, noon), 200)
}

// playQueues has 1,000 asks a second served by coordinators that can each take so many. It returns the nearest one's share
// of the last ten seconds' asks, and the longest wait of any of those.
func playQueues(p *pool, from time.Time, capacity int) (share float64, longest time.Duration) {
	const asks, counted = 20_000, 10_000
	freeAt := map[*coordinator]time.Time{}
	for i := range asks {
		now := from.Add(time.Duration(i) * time.Millisecond)
		c := p.take(wish{}, nil, false, nil, now)
		c.open--
		waited := max(freeAt[c].Sub(now), 0)
		freeAt[c] = now.Add(waited + time.Second/time.Duration(capacity))
		c.backlog.note(waited, now)
		if i >= asks-counted {
			longest = max(longest, waited)
			if c == p.members[0] {
				share++
			}
		}
	}
	return share / counted, longest
}

func TestAFullZoneSpillsOverBeforeItShedsAndThenGetsItsCallsBack(t *testing.T) {
	p := poolAt(0.2, 4.5, 5, 300)
	share, longest := playQueues(p, noon, 600)
	assert.InDelta(t, 0.53, share, 0.1, "it keeps nearly all that it can take")
	assert.Less(t, longest, 80*time.Millisecond)
	assert.NotContains(t, shares(p, noon), "d", "which is farther than any queue is long")

	share, _ = playQueues(p, noon.Add(time.Minute), 1200)
	assert.InDelta(t, 1, share, 0)
}

func TestOneStallIsNoBacklog(t *testing.T) {
	var b backlog
	stalled, resumed := noon.Add(120*time.Millisecond), noon.Add(400*time.Millisecond)
	for sent := noon; sent.Before(noon.Add(time.Second)); sent = sent.Add(time.Millisecond) {
		answered := sent
		if sent.After(stalled) && sent.Before(resumed) {
			answered = resumed
		}
		b.note(answered.Sub(sent), answered)
		assert.Zero(t, b.wait)
	}
}

func TestACoordinatorThatShedsSharesItsWorkWithFartherOnes(t *testing.T) {
	p := poolAt(1, 20, 62)
	p.members[0].fullUntil = noon.Add(fullFor)
	assert.InDeltaMapValues(t, map[string]float64{"a": 1500, "b": 1500}, shares(p, noon), 200)
	assert.Equal(t, map[string]float64{"a": 3000}, shares(p, noon.Add(fullFor)))

	p.members[1].fullUntil, p.members[2].fullUntil = noon.Add(fullFor), noon.Add(fullFor)
	assert.Nil(t, p.take(wish{}, p.members[:1], true, nil, noon), "when all are full, a refusal must stay cheap")
}

func TestASilentCoordinatorIsLeftUntilItAnswersAgain(t *testing.T) {
	for name, c := range map[string]struct {
		answering []bool
		left      bool
	}{
		"it is cut off":           {[]bool{false, true}, true},
		"it waits for the ledger": {[]bool{true, true}, false},
		"the client is cut off":   {[]bool{false, false}, false},
	} {
		p, now := poolAt(1, 20), noon
		call, end := context.WithCancelCause(t.Context())
		p.take(wish{}, nil, false, nil, now).owe(&end, now)
		pass := func(d time.Duration) {
			for until := now.Add(d); now.Before(until); now = now.Add(watchEvery) {
				for _, pinged := range p.watch(now) {
					if c.answering[pinged.url[0]-'a'] {
						pinged.pinging = false
						pinged.hear(true, now)
					}
				}
			}
		}
		pass(200 * time.Millisecond)
		assert.Equal(t, c.left, call.Err() != nil, name)
		if c.left {
			pass(time.Minute)
			assert.Equal(t, map[string]float64{"b": 3000}, shares(p, now))
			c.answering[0], p.members[0].pinging = true, false
			pass(time.Second)
			assert.Equal(t, map[string]float64{"a": 3000}, shares(p, now))
		}
	}
}

func TestAQuietCoordinatorCostsFewPingsUnlessWitnessesAreHardToFind(t *testing.T) {
	play := func(answers func(url string) bool) (pings int, leftAfter time.Duration) {
		p := newPool(strings.Split("abcdefghijkl", ""), false)
		for _, c := range p.members {
			c.pingedAt = noon
			for range firstTrips {
				c.noteTrip(time.Millisecond, noon)
			}
		}
		call, end := context.WithCancelCause(t.Context())
		p.members[0].owe(&end, noon)
		for ; leftAfter < pingEvery && call.Err() == nil; leftAfter += watchEvery {
			for _, pinged := range p.watch(noon.Add(leftAfter)) {
				pings++
				if answers(pinged.url) {
					pinged.pinging = false
					pinged.hear(true, noon.Add(leftAfter))
				}
			}
		}
		return pings, leftAfter
	}
	pings, leftAfter := play(func(string) bool { return true })
	assert.LessOrEqual(t, pings, 36, "in a second in which the ledger is slow")
	assert.Equal(t, pingEvery, leftAfter, "it is not left")

	_, leftAfter = play(func(url string) bool { return url == "l" })
	assert.LessOrEqual(t, leftAfter, 220*time.Millisecond, "all but one are cut off")
}
