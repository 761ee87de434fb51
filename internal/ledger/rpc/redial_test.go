package rpc

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

// A failingNetwork counts its dials.
type failingNetwork struct {
	sockets.Network
	nameIsBack atomic.Bool
	dials      atomic.Int64
}

func (n *failingNetwork) Dial(context.Context, netip.Addr, string, string) (net.Conn, error) {
	if n.dials.Add(1); n.nameIsBack.Load() {
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	}
	return nil, &net.OpError{Op: "dial", Err: &net.DNSError{IsNotFound: true}}
}

func TestOnlyAMissingNameIsTriedLessAndLessOften(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		network := new(failingNetwork)
		sockets.Default = network
		link := NewLink(identitytest.New(t).Issue(identity.Ledger, "l1"), "l2.test:7400", func(string, *Announcement) {})
		defer link.Close()
		dialsIn := func(d time.Duration) int64 {
			before := network.dials.Load()
			time.Sleep(d)
			return network.dials.Load() - before
		}
		require.InDelta(t, 10, dialsIn(10*redialPause), 1)
		time.Sleep(time.Minute)
		require.InDelta(t, 10, dialsIn(10*longestNamePause), 1)
		network.nameIsBack.Store(true)
		time.Sleep(longestNamePause)
		require.InDelta(t, 10, dialsIn(10*redialPause), 1)
	})
}
