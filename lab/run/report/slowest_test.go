package report

import (
	"math"
	"testing"

	"regioncheck/lab/check/history"
)

func TestTheSlowestChecksShowWhatTheyWaitedFor(t *testing.T) {
	tally := splitTally{}
	for i := range 1000 {
		ask := 2.0
		if i%100 == 0 {
			ask = 500
		}
		c := history.Check{IssuedMs: ask, FlightMs: 10, Answers: []history.Answer{{SentMs: ask + 11, GotMs: ask + 31}}}
		tally.add(&c, &c.Answers[0])
	}
	splits := tally.splits()
	for i, ask := range []Ms{2, 2, 500} {
		s := splits[i]
		for _, off := range []Ms{s.Ask - ask, s.Flight - 10, s.InLab - 1, s.Submit - 20, s.Wait - ask - 31} {
			if math.Abs(float64(off)) > 1e-6 {
				t.Errorf("got %+v, want an ask of %v", s, ask)
			}
		}
	}
}
