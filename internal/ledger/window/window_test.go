package window

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/credit"
)

const request = 8 << 10

// play sends a request each millisecond, as far as the window allows, and returns how many were left waiting.
func play(w *Window, from time.Time, span, roundTrip time.Duration) (waiting int) {
	var out []time.Time
	for now := from; now.Sub(from) < span; now = now.Add(time.Millisecond) {
		for ; len(out) > 0 && now.Sub(out[0]) >= roundTrip; out = out[1:] {
			w.Answer(out[0], now, request, request)
		}
		for waiting++; waiting > 0 && w.Room() > 0; waiting-- {
			w.Take(request)
			out = append(out, now)
		}
	}
	w.open = 0
	return waiting
}

func TestALongerRouteHoldsSavesBackForOnlyAFewRoundTrips(t *testing.T) {
	var w Window
	start := time.Now()
	require.Zero(t, play(&w, start, time.Second, 3*time.Millisecond))
	require.Zero(t, play(&w, start.Add(time.Second), 2*time.Second, 200*time.Millisecond))
}

func TestAPauseDoesNotOpenTheWindow(t *testing.T) {
	var w Window
	start := time.Now()
	play(&w, start, time.Second, 3*time.Millisecond)
	before, paused, resumed := w.Room(), start.Add(time.Second), start.Add(1700*time.Millisecond)
	for range before / request {
		w.Take(request)
		w.Answer(paused, resumed, request, request)
	}
	require.LessOrEqual(t, w.Room(), 2*before)
}

func TestABacklogDoesNotMoveIntoAFullLink(t *testing.T) {
	var w Window
	start := time.Now()
	play(&w, start, time.Second, 3*time.Millisecond)
	const each = 16 * time.Millisecond // The link has fallen to a sixteenth of the load.
	var out []time.Time
	for now := start.Add(time.Second); now.Sub(start) < time.Minute; now = now.Add(each) {
		for ; w.Room() > 0; out = append(out, now) {
			w.Take(request)
		}
		if now.Sub(start) > 20*time.Second {
			require.Less(t, time.Duration(len(out))*each, 1500*time.Millisecond, "the queue on the link is less than a caller waits")
		}
		w.Answer(out[0], now.Add(each), request, request)
		out = out[1:]
	}
}

func TestOneRiseOfOthersQueueHalvesTheWindowOnce(t *testing.T) {
	var w Window
	now := time.Now()
	play(&w, now, time.Second, 3*time.Millisecond)
	now = now.Add(time.Second)
	var rooms []int
	for _, roundTrip := range []int{100, 300, 900, 870, 840, 810} {
		sent, room := now, w.Room()
		now = now.Add(time.Duration(roundTrip) * time.Millisecond)
		w.Take(room)
		w.Answer(sent, now, room, room)
		rooms = append(rooms, w.Room())
	}
	require.GreaterOrEqual(t, rooms[5], rooms[2], rooms)
}

func TestTheWindowDoesNotLeap(t *testing.T) {
	var w Window
	start := time.Now()
	play(&w, start, time.Second, 3*time.Millisecond)
	before := w.Room()
	w.Take(request)
	w.Answer(start.Add(time.Second), start.Add(1300*time.Millisecond), request, request)
	w.Take(request)
	w.Answer(start.Add(1300*time.Millisecond), start.Add(1600*time.Millisecond), request, request)
	require.LessOrEqual(t, w.Room(), before+(2*growth+1)*request)
}

func TestAWindowThatIsToldOfAnOverflowStartsSmall(t *testing.T) {
	var w Window
	play(&w, time.Now(), 3*time.Second, 200*time.Millisecond)
	require.Greater(t, w.Room(), 10*(least+extra))
	w.Shrink()
	require.Equal(t, least+extra, w.Room())
}

func TestRepeatsOpenTheWindowAsFarAsSavesHad(t *testing.T) {
	var w Window
	now := time.Now()
	play(&w, now, 3*time.Second, 200*time.Millisecond)
	before, most := w.Room(), 0
	w.Take(before)
	w.Drop(before)
	now = now.Add(3 * time.Second)
	for range 20 {
		sent, room := now, w.Room()
		now = now.Add(200 * time.Millisecond)
		for ; room > 0; room -= request {
			w.Take(request)
			w.Answer(sent, now, request, 0)
		}
		most = max(most, w.Room())
	}
	require.Greater(t, most, before/3)
	require.LessOrEqual(t, most, before)
}

// share plays clients with endless backlogs on one link with an endless buffer. Each has first seen the route idle. It reports each answer.
func share(clients int, rate float64, route func(at time.Duration) time.Duration, span time.Duration, answered func(at, took time.Duration)) {
	type flight struct {
		w         *Window
		sent, due time.Duration
	}
	var out []flight
	var freeAt time.Duration
	start, windows := time.Now(), make([]Window, clients)
	for i := range windows {
		for _, sent := range []time.Time{start.Add(-2 * slack), start.Add(-route(0))} {
			windows[i].Take(save)
			windows[i].Answer(sent, sent.Add(route(0)), save, save)
		}
	}
	for now := time.Duration(0); now < span; now += time.Millisecond {
		for ; len(out) > 0 && out[0].due <= now; out = out[1:] {
			out[0].w.Answer(start.Add(out[0].sent), start.Add(now), save, save)
			answered(now, now-out[0].sent)
		}
		for i := range windows {
			for w := &windows[i]; w.Room() > 0; w.Take(save) {
				freeAt = max(freeAt, now) + time.Duration(save/rate*float64(time.Second))
				out = append(out, flight{w, now, freeAt + route(now)})
			}
		}
	}
}

const save = 1 << 10

func TestManyClientsKeepTheirBacklogsOffAThinLink(t *testing.T) {
	for _, rate := range []float64{300e3, 500e3, 5e6, 50e6} {
		const clients, settled, span = 21, 10 * time.Second, time.Minute
		var bytes float64
		var longest time.Duration
		share(clients, rate, func(time.Duration) time.Duration { return 3 * time.Millisecond }, span, func(at, took time.Duration) {
			if at > settled {
				bytes, longest = bytes+save, max(longest, took)
			}
		})
		assert.Less(t, longest, 650*time.Millisecond, rate)
		assert.Greater(t, bytes, 0.98*rate*(span-settled).Seconds(), rate)
	}
}

func TestACeilingEndsOnARouteThatHasGrown(t *testing.T) {
	for _, grown := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond, 600 * time.Millisecond} {
		const rate, from, span = 5e6, 14 * time.Second, 20 * time.Second
		var bytes float64
		share(1, rate, func(at time.Duration) time.Duration {
			switch {
			case at < time.Second:
				return 3 * time.Millisecond
			case at < 2*time.Second:
				return 900 * time.Millisecond
			}
			return grown
		}, span, func(at, _ time.Duration) {
			if at > from {
				bytes += save
			}
		})
		assert.Greater(t, bytes, 0.85*rate*(span-from).Seconds(), grown)
	}
}

// roomAfter returns the window after rounds of such round trips, in each of which it is full and hears that grant.
func roomAfter(g credit.Grant, backlog time.Duration, roundTripsMs ...int) int {
	var w Window
	now := time.Now()
	play(&w, now, time.Second, 3*time.Millisecond)
	now = now.Add(time.Second)
	for _, roundTrip := range roundTripsMs {
		w.Heed(g, backlog)
		sent, room := now, w.Room()
		now = now.Add(time.Duration(roundTrip) * time.Millisecond)
		w.Take(room)
		w.Answer(sent, now, room, room)
	}
	return w.Room()
}

func TestThereIsNoCeilingWhileTheLeaderSetsNoLimit(t *testing.T) {
	assert.Less(t, roomAfter(credit.Grant{Wait: time.Second, Budget: 100}, 0, 900, 1200, 1500), least)
	assert.Greater(t, roomAfter(credit.Grant{Wait: time.Second}, 0, 900, 1200, 1500), least)
}

func TestARouteThatWandersUnderALimitDoesNotLowerTheCeilingAgainAndAgain(t *testing.T) {
	limited := credit.Grant{Wait: time.Second, Budget: 100}
	assert.GreaterOrEqual(t, roomAfter(limited, 0, slices.Repeat([]int{440, 370}, 8)...), roomAfter(limited, 0, 440))
}

func TestAWindowWhoseBacklogIsBehindTheOthersOpens(t *testing.T) {
	fits, rounds := credit.Grant{Wait: 100 * time.Millisecond}, []int{100, 130, 100, 130}
	assert.Greater(t, roomAfter(fits, 600*time.Millisecond, rounds...), 3*roomAfter(fits, 0, rounds...)/2)
}
