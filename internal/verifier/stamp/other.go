//go:build !linux

package stamp

import (
	"errors"
	"time"
)

var errNotLinux = errors.New("a verifier needs Linux, for its packet timestamps")

// SystemClock returns nil, since Listen always fails here.
func SystemClock() Clock { return nil }

// Alarm is a timer, and works only on Linux.
type Alarm struct{}

// NewAlarm fails.
func NewAlarm() (*Alarm, error) { return nil, errNotLinux }

// Set does nothing.
func (*Alarm) Set(time.Duration) {}

// Run returns at once.
func (*Alarm) Run(func()) {}

// Close fails.
func (*Alarm) Close() error { return errNotLinux }

// Listen fails.
func Listen(_ string, _, _ int, _ Host) (*Port, error) { return nil, errNotLinux }

// RefusesStreamFilters returns true.
func RefusesStreamFilters() bool { return true }

// InspectHost fails.
func InspectHost() (string, error) { return "", errNotLinux }

// Doubt fails.
func (Host) Doubt() error { return errNotLinux }
