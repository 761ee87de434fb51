package identity_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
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

const files, share = 256, 32

// shortOfFiles returns a coordinator, and the address of a replica that believes that it has few files.
func shortOfFiles(t *testing.T) (*identity.Identity, string) {
	t.Helper()
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	cluster := identitytest.New(t)
	coordinator, replica := cluster.Issue(identity.Coordinator, "c1"), cluster.Issue(identity.Ledger, "l1")
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: limit.Max}))
	addr := greeter(t, replica, identity.Coordinator)
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	return coordinator, addr
}

func TestStrangersHoldOnlyAShareOfTheFilesAndKeepNoNodeOut(t *testing.T) {
	coordinator, addr := shortOfFiles(t)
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

// A keyless connection sends none of a client's encrypted records after the first, which has its certificate.
type keyless struct{ net.Conn }

func (c keyless) Write(records []byte) (int, error) {
	const header, encrypted = 5, 23
	end := 0
	for last := false; !last && end < len(records); {
		last = records[end] == encrypted
		end += header + int(binary.BigEndian.Uint16(records[end+3:]))
	}
	_, err := c.Conn.Write(records[:end])
	return len(records), err
}

func TestACertificateWithoutItsKeyIsStillAStrangers(t *testing.T) {
	coordinator, addr := shortOfFiles(t)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	shown := &tls.Certificate{Certificate: [][]byte{coordinator.Certificate().Raw}, PrivateKey: key}
	config := &tls.Config{
		InsecureSkipVerify:   true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return shown, nil },
	}
	var strangers []net.Conn
	for i := range 2 * share {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", addr)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		require.NoError(t, tls.Client(keyless{conn}, config).HandshakeContext(t.Context()))
		if strangers = append(strangers, conn); i >= share {
			oldest := strangers[i-share]
			require.NoError(t, oldest.SetDeadline(time.Now().Add(8*time.Second))) // A handshake may take 10.
			_, err = oldest.Read(make([]byte, 1))
			require.Error(t, err)
			require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		}
	}
}
