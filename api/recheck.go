package api

import (
	"errors"
	"fmt"
	"time"
)

// TravelKmh is the fastest that a subject is taken to travel: an airliner with the wind behind it.
const TravelKmh = 1200

// MaxLifeSeconds is the longest that any verdict is fresh.
const MaxLifeSeconds = 86_400

// Recheck is a region's rule for how long a verdict is fresh. It only ever shortens the tenant's setting.
type Recheck struct {
	// SpeedKmh, if set, ends a verdict's life when the subject could have reached the border or a zone at that speed.
	SpeedKmh float64 `json:"speed_kmh,omitzero"`
	// MaxSeconds, if set, is the longest life.
	MaxSeconds int `json:"max_seconds,omitzero"`
}

// Check returns what is wrong with the rule, if anything is.
func (r Recheck) Check() error {
	switch {
	case r == Recheck{}:
		return errors.New("a rule needs speed_kmh, max_seconds or both")
	case !(r.SpeedKmh >= 0 && r.SpeedKmh <= TravelKmh):
		return fmt.Errorf("speed_kmh must be from 0 to %d", TravelKmh)
	case r.MaxSeconds < 0 || r.MaxSeconds > MaxLifeSeconds:
		return fmt.Errorf("max_seconds must be from 0 to %d", MaxLifeSeconds)
	}
	return nil
}

// Trigger says why a check was made. It is the tenant's word, and changes nothing else in a verdict.
type Trigger string

// The triggers.
const (
	TriggerSignIn Trigger = "sign_in"
	// TriggerAction is something that the subject wants to do, such as a wager.
	TriggerAction        Trigger = "action"
	TriggerTimer         Trigger = "timer"
	TriggerAddressChange Trigger = "address_change"
	// TriggerMovement means that the device says that it has moved.
	TriggerMovement Trigger = "movement"
	// TriggerRetry follows a check that failed.
	TriggerRetry Trigger = "retry"
)

// Origin is where an earlier verdict put its subject.
type Origin struct {
	Challenge string `json:"challenge"`
	// IssuedAt is that verdict's "iat", and Within its own.
	IssuedAt int64   `json:"iat"`
	Within   *Circle `json:"within,omitzero"`
	// TimedIn, if set, is the challenge of a still earlier verdict that timing had placed more closely. Within is then that
	// one's, grown at TravelKmh until IssuedAt. It needs DatedRule. Since DiscsRule it may instead be a later CONFIRMED that
	// was refused for its travel. IssuedAt and Within are then that one's, and Device has grown until then.
	TimedIn string `json:"timed_in,omitzero"`
	// Device is its device's position and accuracy, unless that was stale or contradicted.
	Device *Circle `json:"device,omitzero"`
	// DeviceAgeSeconds is that device's AgeSeconds, under DatedRule.
	DeviceAgeSeconds int64 `json:"device_age_seconds,omitzero"`
}

// Travel compares a verdict with the one that its ask gave as Previous.
type Travel struct {
	// From is that verdict or one before it, so that neither trying again nor many small steps clear a doubt. Since ItemisedRule
	// it is the one from which the journey takes the greatest speed.
	From Origin `json:"from"`
	// Others are the rest of those that were compared. Each rules out some place that no other does. They need ItemisedRule.
	Others []Origin `json:"others,omitempty"`
	// Km is the least distance from From, and Seconds the most time that can have passed.
	Km      float64 `json:"km"`
	Seconds int64   `json:"seconds"`
	// Impossible says that it takes more than TravelKmh.
	Impossible bool `json:"impossible"`
	// ClearsAt is from when, in Unix seconds, a check that found the same places would not be Impossible. It needs DiscsRule.
	ClearsAt int64 `json:"clears_at,omitzero"`
}

// MaxOrigins is the most that a Travel has, with its From.
const MaxOrigins = 12

// Origins returns From and Others.
func (t *Travel) Origins() []Origin { return append([]Origin{t.From}, t.Others...) }

// NeverFresh is the "exp" of a verdict that a reader would wrongly take if it knew nothing of zones, of travel, or of
// a device's flags and age. Such a reader finds it stale. A gate that knows them goes by LifeSeconds.
const NeverFresh = 1

// FreshUntil is when the verdict stops being fresh.
func (c *Claims) FreshUntil() time.Time {
	if c.LifeSeconds != nil {
		return time.Unix(c.IssuedAt+*c.LifeSeconds, 0)
	}
	return time.Unix(c.Expires, 0)
}
