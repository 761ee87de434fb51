package identity_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

// greeter serves each admitted peer its own name, and then holds the connection open.
func greeter(t *testing.T, id *identity.Identity, allow ...identity.Role) string {
	t.Helper()
	listener, err := id.Listen("127.0.0.1:0", allow...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				if peer, err := identity.PeerOf(conn); err == nil {
					_, _ = io.WriteString(conn, peer.Name)
					_, _ = io.Copy(io.Discard, conn)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

// greet reads the greeting too, since in TLS 1.3 a client learns of its refusal only then.
func greet(t *testing.T, id *identity.Identity, addr string, want identity.Role) (net.Conn, error) {
	t.Helper()
	conn, err := id.Dial(t.Context(), addr, want)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	name := make([]byte, len(id.Name))
	if _, err = io.ReadFull(conn, name); err == nil {
		require.Equal(t, id.Name, string(name))
	}
	return conn, err
}

func TestRolesAndAuthoritiesAreCheckedAtBothEnds(t *testing.T) {
	cluster := identitytest.New(t)
	coordinator := cluster.Issue(identity.Coordinator, "c1")
	addr := greeter(t, cluster.Issue(identity.Ledger, "l1"), identity.Coordinator)

	_, err := greet(t, coordinator, addr, identity.Ledger)
	require.NoError(t, err)
	_, err = greet(t, cluster.Issue(identity.Verifier, "v1"), addr, identity.Ledger)
	require.Error(t, err, "the listener takes no verifier")
	_, err = greet(t, coordinator, addr, identity.Coordinator)
	require.Error(t, err, "a replica cannot pass for a coordinator")

	stranger := identitytest.New(t).Issue(identity.Coordinator, "c1")
	require.NoError(t, stranger.Trust(t.TempDir(), coordinator.Trusted()))
	_, err = greet(t, stranger, addr, identity.Ledger)
	require.Error(t, err, "another cluster's certificate")
}

func TestASessionIsResumedAtEachAddressUntilTheCredentialsChange(t *testing.T) {
	cluster := identitytest.New(t)
	client := cluster.Issue(identity.Verifier, "v1")
	first := greeter(t, cluster.Issue(identity.Coordinator, "c1"), identity.Verifier)
	second := greeter(t, cluster.Issue(identity.Coordinator, "c2"), identity.Verifier)
	resumes := func(addr string) bool {
		conn, err := greet(t, client, addr, identity.Coordinator)
		require.NoError(t, err)
		return conn.(*tls.Conn).ConnectionState().DidResume
	}
	require.False(t, resumes(first))
	require.False(t, resumes(second))
	require.True(t, resumes(first))
	require.True(t, resumes(second))
	require.NoError(t, client.Trust(t.TempDir(), client.Trusted()))
	require.False(t, resumes(first))
}

func TestOpenConnectionsEndWithTheRightToThem(t *testing.T) {
	for name, withdraw := range map[string]func(t *testing.T, server, client *identity.Identity){
		"revoked": func(_ *testing.T, server, client *identity.Identity) {
			server.SetRevoked(func(fingerprint string) bool { return fingerprint == identity.Fingerprint(client.Certificate()) })
		},
		"authority dropped": func(t *testing.T, server, _ *identity.Identity) {
			t.Helper()
			require.NoError(t, server.Trust(t.TempDir(), identitytest.New(t).Issue(identity.Ledger, "other").Trusted()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := identitytest.New(t)
			server, client := cluster.Issue(identity.Coordinator, "c1"), cluster.Issue(identity.Verifier, "v1")
			addr := greeter(t, server, identity.Verifier)
			conn, err := greet(t, client, addr, identity.Coordinator)
			require.NoError(t, err)

			withdraw(t, server, client)
			_, err = conn.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF)
			_, err = greet(t, client, addr, identity.Coordinator)
			require.Error(t, err)
		})
	}
}

func TestRenewalIsSavedAndOnlyForTheSameNode(t *testing.T) {
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	id, err := authority.NewIdentity(identity.Verifier, "v1", nil)
	require.NoError(t, err)
	dir := t.TempDir()
	require.NoError(t, id.Save(dir))

	key, err := identity.NewKey()
	require.NoError(t, err)
	issue := func(role identity.Role, name string) *x509.Certificate {
		cert, err := authority.Issue(role, name, nil, &key.PublicKey)
		require.NoError(t, err)
		return cert
	}
	require.Error(t, id.Renew(dir, issue(identity.Verifier, "v2"), key))
	require.Error(t, id.Renew(dir, issue(identity.Coordinator, "v1"), key))
	require.Error(t, id.Renew(dir, id.Certificate(), key), "the key is not the certificate's")

	renewed := issue(identity.Verifier, "v1")
	require.NoError(t, id.Renew(dir, renewed, key))
	loaded, err := identity.Load(dir)
	require.NoError(t, err)
	require.True(t, loaded.Certificate().Equal(renewed))
}
