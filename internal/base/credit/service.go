package credit

import "time"

const (
	// A rate of service is a mean of so many steps.
	rateSteps = 4
	// A link that drops packets answers in bursts, so for twice lumpySteps after that no rate counts above the mean of so many.
	lumpySteps = 16
	// A new high is so many times the last. A window is opening if the rate has come to openedBy times its low.
	higherBy, openedBy = 1.1, 2
)

// service follows the rate at which a resource completes work.
type service struct {
	steps [lumpySteps]float64 // the latest first
	rate  float64
	lumpy int // steps to come
	// Since it was last watched afresh the rate has been down to low, and then up to high, which was sinceHigh ago.
	low, high float64
	sinceHigh time.Duration
}

// note takes the rate since the last note, so many steps ago. If many were missed, it may have served nothing in them.
func (s *service) note(rate float64, elapsed time.Duration, steps int, overflowing bool) {
	for range min(max(steps, 1), lumpySteps) {
		copy(s.steps[1:], s.steps[:])
		s.steps[0] = rate
	}
	if s.lumpy = max(s.lumpy-max(steps, 1), 0); overflowing {
		s.lumpy = 2 * lumpySteps
	}
	if s.rate = s.mean(rateSteps); s.lumpy > 0 {
		s.rate = min(s.rate, s.mean(lumpySteps))
	}
	switch s.sinceHigh += elapsed; {
	case steps >= rateSteps:
		s.low, s.high, s.sinceHigh = 0, s.rate, 0
	case s.rate < s.low:
		s.low, s.high = s.rate, s.rate
	case s.rate > higherBy*s.high:
		s.high, s.sinceHigh = s.rate, 0
	}
}

func (s *service) mean(steps int) (mean float64) {
	for _, rate := range s.steps[:steps] {
		mean += rate / float64(steps)
	}
	return mean
}

func (s *service) watchAfresh() { s.low, s.high, s.sinceHigh = s.rate, s.rate, 0 }

// settled reports whether the rate is all that the resource will give to a queue. It is not while a window opens,
// as after a pause or on a longer route. That brings a new high within the given time.
func (s *service) settled(within time.Duration) bool {
	return s.high < openedBy*s.low || s.sinceHigh > within
}

// timeFor is how long some work takes at a rate.
func timeFor(work, rate float64) time.Duration {
	return time.Duration(min(work/max(rate, 1), time.Minute.Seconds()) * float64(time.Second))
}
