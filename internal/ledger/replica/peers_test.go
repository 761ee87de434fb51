package replica

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

func TestAPeerOfAnotherProtocolIsNotTakenForGone(t *testing.T) {
	authority := identitytest.New(t)
	listener, err := authority.Issue(identity.Ledger, "old").Listen("127.0.0.1:0", identity.Ledger)
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			header := [16]byte{3}
			_, _ = conn.Write(header[:])
			_, _ = io.Copy(io.Discard, conn)
			_ = conn.Close()
		}
	}()
	p := peers{identity: authority.Issue(identity.Ledger, "new"), hear: func(string, *rpc.Announcement) {}}
	p.follow(entry.Membership{Replicas: []entry.Replica{{Name: "old", Addr: listener.Addr().String()}, {Name: "gone", Addr: "127.0.0.1:0"}}})
	defer p.close()

	require.Eventually(t, func() bool { return p.mismatch([]string{"gone", "old"}) != nil }, time.Minute, time.Millisecond)
	assert.NoError(t, p.mismatch([]string{"gone", "unknown"}))
}
