package modeltest

import (
	"math/rand/v2"
)

// An agent keeps the times of the one in release 0.5.1, which stays in the field. It pauses for as long as that can.
type agent struct {
	random *rand.Rand
	// toldMs is the interval that it last had with a challenge, and slotted says that this was a slot's.
	toldMs  int64
	slotted bool
	// It asks at askMs. Until then it asks at pollMs whether its interval has changed, unless it is pausing after a failure.
	askMs, pollMs, pauseMs int64
	// moments are those of the slots that it has asked in, by enrolment and start. That of one which it has had is 0.
	moments map[[2]int64]int64
}

const (
	longestSleepMs = 50_000
	slotOpenMs     = 25_000
)

// ask returns the check that the agent begins at a time, if any.
func (a *agent) ask(nowMs int64, terms Terms, down bool) (c Check, asked bool) {
	if nowMs < a.askMs {
		if a.pauseMs != 0 || a.slotted || nowMs < a.pollMs {
			return c, false
		}
		if a.pollMs = nowMs + longestSleepMs; down || terms.Removed || terms.IntervalMs == a.toldMs {
			return c, false
		}
	}
	switch {
	case down || terms.Removed:
		a.pause(nowMs, down)
		return c, false
	case terms.Data != 0:
		return a.askForSlot(nowMs, terms)
	}
	a.toldMs, a.slotted, a.pauseMs = terms.IntervalMs, false, 0
	a.askMs = nowMs + terms.IntervalMs*(8+a.random.Int64N(3))/10
	a.pollMs = nowMs + longestSleepMs
	return Check{Asked: terms}, true
}

func (a *agent) pause(nowMs int64, down bool) {
	var mostMs int64
	switch {
	case a.toldMs == 0 && down:
		mostMs = 5000
	case a.toldMs == 0:
		mostMs = firstAskMs
	case a.slotted:
		mostMs = pollMs(a.toldMs)
	case down:
		mostMs = min(a.toldMs*3/4, 240_000)
	default:
		mostMs = min(a.toldMs*3/4, longestSleepMs)
	}
	a.pauseMs = min(max(2*a.pauseMs, 500), mostMs)
	a.askMs = nowMs + a.pauseMs/secondMs*secondMs
}

func pollMs(intervalMs int64) int64 { return min(max(intervalMs/2, 5000)/10, 10_000) }

func (a *agent) askForSlot(nowMs int64, terms Terms) (c Check, asked bool) {
	startMs := terms.slotStart(nowMs)
	slot := [2]int64{int64(terms.Enrolment), startMs}
	momentMs, known := a.moments[slot]
	if !known {
		momentMs = startMs + a.random.Int64N(max(terms.SlotMs/2, terms.SlotMs-checkLifeMs))
		a.moments[slot] = momentMs
	}
	a.slotted = true
	a.askMs = min(startMs+terms.SlotMs, nowMs+longestSleepMs)
	switch {
	case nowMs < momentMs:
		a.askMs = nowMs + pollMs(terms.IntervalMs)/secondMs*secondMs
		return c, false
	case nowMs >= momentMs+slotOpenMs:
		return c, false
	}
	a.toldMs, a.pauseMs, a.moments[slot] = terms.IntervalMs, 0, 0
	return Check{Asked: terms, MomentMs: momentMs}, true
}
