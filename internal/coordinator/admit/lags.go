package admit

import "time"

const (
	// A mean is of about lagChecks checks, in which none counts for more than longestLag.
	lagChecks, longestLag = 200, 3 * time.Second
	// Checks that come back within quickLag can steer a queue by themselves, if they are over quickShare of all.
	quickLag, quickShare = time.Second, 0.3
)

// lags follows the time from an ask to its submission.
type lags struct {
	all, quick time.Duration
	share      float64 // of the quick
}

func (l *lags) note(lag time.Duration) {
	lag = min(max(lag, 0), longestLag)
	l.all += (lag - l.all) / lagChecks
	if l.share -= l.share / lagChecks; lag < quickLag {
		l.quick += (lag - l.quick) / lagChecks
		l.share += 1.0 / lagChecks
	}
}

// felt is how long a change of a budget takes to reach the resource.
func (l *lags) felt() time.Duration {
	if l.share > quickShare {
		return l.quick
	}
	return l.all
}
