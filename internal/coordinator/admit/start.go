package admit

import "time"

const (
	// startsFor is how long a coordinator counts as having just started.
	startsFor = 4 * time.Second
	// Meanwhile it may have firstWindow saves open, or as many as the ledger is known to make in windowFor if that is more.
	firstWindow, windowFor = 400, time.Second
	// firstAnswers is how long a new connection has to show that, before the window holds.
	firstAnswers = 400 * ms
)

// A slowStart bounds the open saves of a coordinator that has just started, as TCP's does.
//
// Such a coordinator knows neither the ledger's round trip nor its capacity, so it cannot tell a queue from a long route
// until it has admitted seconds of a rush. The window needs neither: on any route that is shorter than windowFor, it grows
// with each round trip until it no longer binds. Clients take a refusal to another coordinator.
type slowStart struct {
	until time.Duration
	from  time.Duration // when the window begins to hold, or 0 before the first save
	open  int           // at the last reading
}

// note takes a reading's open saves.
func (s *slowStart) note(now time.Duration, open int) {
	s.open = open
	if s.from == 0 && open > 0 {
		s.from = now + firstAnswers
	}
}

// full reports whether to refuse, given how many saves a second the ledger is known to make.
func (s *slowStart) full(now time.Duration, proven float64) bool {
	return s.from <= now && now < s.until && float64(s.open) > max(firstWindow, proven*windowFor.Seconds())
}
