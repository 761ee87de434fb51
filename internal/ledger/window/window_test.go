package window

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
