package rpc

import (
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

// A replica that is told a wrong date keeps its connections, but takes the certificate on a new one for expired.
func TestALinkOutlivesLanesThatAreRefused(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		simtest.Current().Shape(func(_, _ netip.Addr) simtest.Link { return simtest.Link{Delay: 10 * time.Millisecond} })
		authority := identitytest.New(t)
		near, replica := authority.Issue(identity.Ledger, "near"), authority.Issue(identity.Ledger, "far")
		listener, err := replica.Listen("127.0.0.2:0", identity.Ledger)
		require.NoError(t, err)
		defer listener.Close()
		far := new(farEnd)
		go func() {
			for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
				go far.serve(raw)
			}
		}()
		near.SourceIP = netip.MustParseAddr("127.0.0.1")
		link := NewLink(near, listener.Addr().String(), func(string, *Announcement) {})
		defer link.Close()
		replica.HearDate(time.Now())
		time.Sleep(3 * time.Second)
		replica.HearDate(time.Now().Add(2 * identity.CertificateLife))
		time.Sleep(3 * time.Second)
		require.NoError(t, link.Err(), "the date alone ends no connection")

		const entries = 250
		for n := range uint64(entries) { // at 24 MB a second
			link.Send(KindAppend, binary.BigEndian.AppendUint64(make([]byte, 0, 96_000), n+1)[:96_000])
			time.Sleep(4 * time.Millisecond)
		}
		time.Sleep(time.Second)
		require.NoError(t, link.Err())
		require.EqualValues(t, entries, far.received.Load())
		require.EqualValues(t, 1, far.conns.Load(), "every lane was refused")
	})
}
