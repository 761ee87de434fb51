//go:build !linux

package stamp

import (
	"errors"
	"net/netip"
	"time"
)

var errNotLinux = errors.New("a verifier needs Linux, for its packet timestamps")

// SystemClock returns nil, since Listen always fails here.
func SystemClock() Clock { return nil }

// CPUTime returns 0.
func CPUTime() time.Duration { return 0 }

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

// Port is a UDP address, and works only on Linux.
type Port struct {
	Addr  netip.AddrPort
	First Device
}

// Listen fails.
func Listen(string) (*Port, error) { return nil, errNotLinux }

// Another fails.
func (*Port) Another() (Device, error) { return nil, errNotLinux }

// Deal fails.
func (*Port) Deal(_, _ int) error { return errNotLinux }
