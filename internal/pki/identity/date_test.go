package identity

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newReplica(t *testing.T) *Identity {
	t.Helper()
	authority, err := NewAuthority()
	require.NoError(t, err)
	id, err := authority.NewIdentity(Ledger, "l1", nil)
	require.NoError(t, err)
	return id
}

// meetItself makes a handshake with id at both ends.
func meetItself(id *Identity) error {
	near, far := net.Pipe()
	defer near.Close()
	defer far.Close()
	_ = near.SetDeadline(time.Now().Add(time.Second)) // A refusal may cross a write.
	config := id.mutualTLS([]Role{Ledger}, func(Peer) {})
	config.ServerName = Ledger.serverName()
	served := make(chan error, 1)
	go func() { served <- tls.Server(far, config).Handshake() }()
	err := tls.Client(near, config).Handshake()
	_, _ = io.Copy(io.Discard, near)
	_ = near.Close()
	return cmp.Or(err, <-served)
}

func TestANodeWhoseClockIsYearsBehindStillMeetsItsPeers(t *testing.T) {
	id := newReplica(t)
	synctest.Test(t, func(t *testing.T) { // Its clock starts in 2000.
		require.NoError(t, meetItself(id))
	})
}

func TestCertificatesExpireByTheClustersDateAndNotByOneClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id := newReplica(t)
		lastHeard := time.Now().Add(CertificateLife / 4)
		time.Sleep(2 * CertificateLife)
		require.ErrorContains(t, meetItself(id), "expired")

		id.KnowDate(lastHeard)
		require.NoError(t, meetItself(id))
		time.Sleep(CertificateLife)
		require.ErrorContains(t, meetItself(id), "expired", "time passes for a node that hears nothing")

		id.KnowDate(time.Time{})
		require.NoError(t, meetItself(id), "the date of issue stands in")
		id.KnowDate(time.Now())
		require.ErrorContains(t, meetItself(id), "expired")
	})
}

func TestANodeWhoseClockIsMonthsBehindAcceptsANewerCertificate(t *testing.T) {
	var id *Identity
	var newer time.Time
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(CertificateLife * 9 / 10)
		id = newReplica(t)
		time.Sleep(CertificateLife / 2)
		newer = newReplica(t).Certificate().NotBefore
	})
	synctest.Test(t, func(t *testing.T) { require.False(t, id.now().Before(newer)) })
}

func TestAnExpiredCertificateThatAnOldDateLetInIsCutOffByTheNewDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id := newReplica(t)
		time.Sleep(CertificateLife - time.Minute)
		inTime := acceptItself(t, id)
		time.Sleep(2 * time.Minute)
		id.KnowDate(id.Issued())
		late := acceptItself(t, id)
		time.Sleep(3 * recheckEvery)
		require.False(t, late.closed.Load(), "this node's clock may be the one that is wrong")

		id.KnowDate(time.Now())
		time.Sleep(3 * recheckEvery)
		require.True(t, late.closed.Load())
		require.False(t, inTime.closed.Load())
	})
}

// acceptItself returns the server's end of a connection with id at both ends.
func acceptItself(t *testing.T, id *Identity) *watchedConn {
	t.Helper()
	near, far := net.Pipe()
	conn := &watchedConn{Conn: far, id: id}
	t.Cleanup(func() { _ = conn.Close() })
	config := id.mutualTLS([]Role{Ledger}, func(Peer) {})
	config.ServerName = Ledger.serverName()
	dialed := make(chan error, 1)
	go func() {
		dialed <- tls.Client(near, config).Handshake()
		_, _ = io.Copy(io.Discard, near) // the ticket
	}()
	require.NoError(t, tls.Server(conn, id.mutualTLS([]Role{Ledger}, conn.watch)).Handshake())
	require.NoError(t, <-dialed)
	return conn
}

func TestANodeWhoseClockIsBehindJudgesExpiryByTheDateThatItHears(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id := newReplica(t)
		time.Sleep(time.Hour)
		early := acceptItself(t, id)
		id.HearDate(time.Now().Add(2 * CertificateLife))
		time.Sleep(3 * recheckEvery)
		require.True(t, early.closed.Load())
		require.ErrorContains(t, meetItself(id), "expired")
	})
}

func TestAWrongDateThatANodeHearsCutsNoConnectionAndLapses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id := newReplica(t)
		conn := acceptItself(t, id)
		id.HearDate(time.Now())
		time.Sleep(3 * recheckEvery)
		id.HearDate(time.Now().Add(2 * CertificateLife))
		time.Sleep(heardFor)
		require.False(t, conn.closed.Load())
		require.NoError(t, meetItself(id))
	})
}

func TestAnOpenConnectionEndsWithItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id := newReplica(t)
		isNode := func() (known bool) {
			r := &http.Request{TLS: &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{id.Certificate(), id.Trusted()[0]}}}}
			id.CheckingPeers(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { known = r.TLS != nil })).ServeHTTP(httptest.NewRecorder(), r)
			return known
		}
		time.Sleep(CertificateLife - time.Minute)
		conn := acceptItself(t, id)
		id.HearDate(time.Now())
		time.Sleep(30 * time.Second)
		require.False(t, conn.closed.Load())
		require.True(t, isNode())

		id.HearDate(time.Now())
		time.Sleep(40 * time.Second)
		assert.True(t, conn.closed.Load())
		assert.False(t, isNode())
	})
}
