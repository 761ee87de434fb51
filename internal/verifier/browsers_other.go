//go:build !linux

package verifier

import (
	"context"
	"errors"
	"net/netip"
)

// browsers is never made here, since a verifier needs Linux.
type browsers struct{}

func listenForBrowsers(*Verifier) (*browsers, error) { return nil, errors.ErrUnsupported }
func (*browsers) addr() (none netip.AddrPort)        { return none }
func (*browsers) serve(context.Context) error        { return errors.ErrUnsupported }
