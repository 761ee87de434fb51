package outlier

import (
	"slices"
	"time"

	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/beat"
)

// LookEvery is how often Look is to be called.
const LookEvery = 100 * time.Millisecond

const (
	// A route may be detour times as long as straight fibre, and take lagSlack more.
	detour   = 3
	lagSlack = 30 * time.Millisecond
	// One that did not lag is looked at again after clearedFor, or once its lag has grown by lagNoise.
	clearedFor, lagNoise = time.Second, 3 * time.Millisecond
)

// A Verifier is one of the fleet, as a coordinator sees it now.
type Verifier struct {
	Score  *Score
	At     geo.Vec
	Status beat.Status
	Up     bool
	// Lag is how long it has lately taken to answer calls, or 0 if that is unknown.
	Lag time.Duration
}

// Look brings the fleet's scores up to date, and tells changed of each verifier that has become a suspect, or with no lapse, has
// ceased to be one. Speed is the cluster's, in km/ms.
//
// A lapse that most share is more likely the coordinator's own, or common to all. So a suspect's penalty must also be above the median.
func Look(now time.Time, fleet []Verifier, speed float64, changed func(i int, lapse Lapse)) {
	penalties := make([]time.Duration, 0, len(fleet))
	for _, v := range fleet {
		v.Score.see(now, sighting{v.Status, v.Up}, v.lagsAt(now, fleet, speed))
		if v.Up {
			penalties = append(penalties, v.Score.penaltyAt(now))
		}
	}
	slices.Sort(penalties)
	for i, v := range fleet {
		suspect := v.Up && v.Score.penaltyAt(now) > penalties[(len(penalties)-1)/2]
		switch was := v.Score.suspect.Swap(suspect); {
		case suspect && !was:
			changed(i, v.Score.lapse)
		case was && !suspect:
			changed(i, "")
		}
	}
}

// lagsAt is lags, and spares most of its searches. A large fleet has hundreds that are far away, and their lags seldom change.
func (v *Verifier) lagsAt(now time.Time, fleet []Verifier, speed float64) bool {
	if s := v.Score; v.Lag > s.clearedLag+lagNoise || now.Sub(s.clearedAt) >= clearedFor {
		if v.lags(fleet, speed) {
			return true
		}
		s.clearedLag, s.clearedAt = v.Lag, now
	}
	return false
}

// lags reports whether a call would reach v sooner by way of another verifier. So one that is merely far away does not lag.
func (v *Verifier) lags(fleet []Verifier, speed float64) bool {
	return v.Lag > lagSlack && slices.ContainsFunc(fleet, func(via Verifier) bool {
		spare := v.Lag - via.Lag - lagSlack
		if !via.Up || via.Lag == 0 || spare <= 0 {
			return false
		}
		within := spare.Seconds() * 1000 * speed / (2 * detour * geo.EarthRadiusKm)
		return v.At.Gap2(via.At) < within*within
	})
}
