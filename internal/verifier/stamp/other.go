//go:build !linux

package stamp

import (
	"errors"
	"net/netip"
)

var errNotLinux = errors.New("a verifier needs Linux, for its packet timestamps")

// SystemClock returns nil, since Listen always fails here.
func SystemClock() Clock { return nil }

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
