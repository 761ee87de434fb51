package identity_test

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

func TestStrangersHoldOnlyAShareOfTheFilesAndKeepNoNodeOut(t *testing.T) {
	const files, share = 256, 32
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	cluster := identitytest.New(t)
	coordinator, replica := cluster.Issue(identity.Coordinator, "c1"), cluster.Issue(identity.Ledger, "l1")
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: limit.Max}))
	addr := greeter(t, replica, identity.Coordinator)
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))

	early, err := greet(t, coordinator, addr, identity.Ledger)
	require.NoError(t, err)
	var strangers []net.Conn
	for i := range 3 * share {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", addr)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		if strangers = append(strangers, conn); i >= share {
			oldest := strangers[i-share]
			require.NoError(t, oldest.SetDeadline(time.Now().Add(8*time.Second))) // A handshake may take 10.
			_, err = oldest.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF)
		}
	}
	_, err = greet(t, coordinator, addr, identity.Ledger)
	require.NoError(t, err)
	require.NoError(t, early.SetDeadline(time.Now().Add(50*time.Millisecond)))
	_, err = early.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "a node's connection is no stranger's")
}
