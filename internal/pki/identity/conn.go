package identity

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/confine"
	"regioncheck/internal/base/fair"
	"regioncheck/internal/base/sockets"
)

const (
	handshakeTimeout = 10 * time.Second
	// mostStrangers bounds the memory of a listener's handshakes.
	mostStrangers = 4096

	// recheckEvery is how long a connection can outlast its peer's right to it.
	recheckEvery = time.Second
)

// A Peer is the node at the other end of a connection.
type Peer struct {
	Name        string
	Role        Role
	Fingerprint string

	authority *x509.Certificate // that vouched for it
	ends      time.Time         // when its certificate expires
	// shown is when it showed that. It is set until a date that the node has heard proves that it came in time.
	shown time.Time
}

func peerFrom(cert *x509.Certificate) (Peer, error) {
	if len(cert.Subject.OrganizationalUnit) != 1 {
		return Peer{}, errors.New("the certificate states no role")
	}
	role, err := ParseRole(cert.Subject.OrganizationalUnit[0])
	return Peer{Name: cert.Subject.CommonName, Role: role, Fingerprint: Fingerprint(cert)}, err
}

// PeerOf returns who is at the other end of a connection from Listen or Dial.
// It completes the handshake, so call it outside the accept loop.
func PeerOf(conn net.Conn) (Peer, error) {
	secured, ok := conn.(*tls.Conn)
	if !ok {
		return Peer{}, errors.New("the connection is not TLS")
	}
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	defer cancel()
	if err := secured.HandshakeContext(ctx); err != nil {
		return Peer{}, err
	}
	// Anybody can show a node's certificate. Only the end of the handshake shows that the peer has its key.
	if accepted, ok := secured.NetConn().(*watchedConn); ok && accepted.place != nil {
		accepted.place.Release()
	}
	state := secured.ConnectionState()
	return PeerOfState(&state)
}

// PeerOfState is PeerOf for an HTTP request's TLS field.
func PeerOfState(state *tls.ConnectionState) (Peer, error) {
	if state == nil || len(state.VerifiedChains) == 0 {
		return Peer{}, errors.New("the peer showed no certificate of this cluster")
	}
	chain := state.VerifiedChains[0]
	peer, err := peerFrom(chain[0])
	peer.authority = chain[len(chain)-1]
	peer.ends = chain[0].NotAfter
	return peer, err
}

// Listen accepts mutual TLS connections from nodes with an allowed role. Each
// is a *tls.Conn whose handshake runs on first use.
//
// Until PeerOf has ended its handshake, a connection is a stranger's. Those may have an eighth of the process's files,
// which is enough for all verifiers at once. Beyond that, the address with the most loses its oldest.
func (id *Identity) Listen(addr string, allow ...Role) (net.Listener, error) {
	inner, err := sockets.Default.Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	return &listener{Listener: inner, id: id, allow: allow, strangers: fair.NewPool(min(mostStrangers, confine.Room().Files/8))}, nil
}

type listener struct {
	net.Listener
	id        *Identity
	allow     []Role
	strangers *fair.Pool
}

func (l *listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	place := l.strangers.Hold(fair.Source(raw.RemoteAddr().String()), func() { _ = raw.Close() })
	if !place.Grow(1) {
		_ = raw.Close() // Its handshake fails.
	}
	conn := &watchedConn{Conn: raw, id: l.id, place: place}
	return tls.Server(conn, l.id.mutualTLS(l.allow, conn.watch)), nil
}

// Dial connects over mutual TLS to a node that has the wanted role.
func (id *Identity) Dial(ctx context.Context, addr string, want Role) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := id.Connect(ctx, addr, want)
	if err != nil {
		return nil, err
	}
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = conn.NetConn().Close()
		return nil, fmt.Errorf("handshake with %s at %s: %w", want, addr, err)
	}
	return conn, nil
}

// Connect is Dial without the handshake, which PeerOf completes.
func (id *Identity) Connect(ctx context.Context, addr string, want Role) (*tls.Conn, error) {
	raw, err := sockets.Default.Dial(ctx, id.SourceIP, "tcp", addr)
	if err != nil {
		return nil, err
	}
	conn := &watchedConn{Conn: raw, id: id}
	config := id.mutualTLS([]Role{want}, conn.watch)
	config.ServerName = want.serverName()
	config.ClientSessionCache = ticketsAt{config.ClientSessionCache, addr}
	return tls.Client(conn, config), nil
}

// PublicTLS configures a server for clients from outside the cluster, which
// show no certificate. It follows the node's certificate as it is renewed.
func (id *Identity) PublicTLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return id.current.Load().pair(), nil
		},
	}
}

// AlsoForNodes lets other nodes Dial a public server: they get mutual TLS,
// and PeerOfState names them. Everyone else gets public and is not asked for
// a certificate, which would make a browser show a dialog. Such connections
// are not closed on revocation, so the server needs CheckingPeers.
func (id *Identity) AlsoForNodes(public *tls.Config) *tls.Config {
	config := public.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.ServerName != id.Role.serverName() {
			return nil, nil //nolint:nilnil // tells crypto/tls to keep the public configuration
		}
		return id.mutualTLS([]Role{Verifier, Coordinator, Ledger}, func(Peer) {}), nil
	}
	return config
}

// CallsAsNode reports whether a client of a coordinator's public server says that it is a node. Anyone can.
func CallsAsNode(hello *tls.ClientHelloInfo) bool {
	return hello.ServerName == Coordinator.serverName()
}

// CheckingPeers makes a stranger of a node that would no longer be admitted, and closes its connection after the answer.
func (id *Identity) CheckingPeers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS != nil && len(r.TLS.VerifiedChains) > 0 {
			if peer, err := PeerOfState(r.TLS); err != nil || !id.stillAdmits(peer) {
				w.Header().Set("Connection", "close")
				r = r.WithContext(r.Context())
				r.TLS = nil
			}
		}
		next.ServeHTTP(w, r)
	})
}

// stillAdmits refuses a peer whose certificate has since expired, or that only an old date or a slow clock let in.
// If such a certificate was revoked, no list says so any more.
func (id *Identity) stillAdmits(peer Peer) bool {
	if id.surelyPast(peer.ends) || !peer.shown.IsZero() && id.now().Add(-time.Since(peer.shown)).After(peer.ends) {
		return false
	}
	return !id.isRevoked(peer.Fingerprint) && slices.ContainsFunc(id.Trusted(), peer.authority.Equal)
}

// mutualTLS configures either end of one connection. It calls admitted with a
// peer whose certificate is acceptable.
func (id *Identity) mutualTLS(allow []Role, admitted func(Peer)) *tls.Config {
	c := id.current.Load()
	config := &tls.Config{
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{*c.pair()},
		RootCAs:            c.roots,
		ClientCAs:          c.roots,
		ClientAuth:         tls.RequireAndVerifyClientCert,
		ClientSessionCache: c.sessions.tickets,
		Time:               id.now,
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, err := PeerOfState(&state)
			switch {
			case err != nil:
				return err
			case !slices.Contains(allow, peer.Role):
				return fmt.Errorf("%s %s has the wrong role for this connection", peer.Role, peer.Name)
			case id.isRevoked(peer.Fingerprint):
				return fmt.Errorf("the certificate of %s %s is revoked", peer.Role, peer.Name)
			}
			peer.shown = time.Now()
			admitted(peer)
			return nil
		},
	}
	config.SetSessionTicketKeys([][32]byte{c.sessions.ticketKey})
	return config
}

// A watchedConn closes itself once its peer would no longer be admitted.
// Connections between nodes last for months, so checking at the handshake
// alone would make revocation meaningless.
type watchedConn struct {
	net.Conn
	id     *Identity
	closed atomic.Bool
	// place is among a listener's strangers. One that was dialled has none.
	place *fair.Holding

	gathering gathering
}

// processStart puts all connections' checks at the same instants, so an idle node wakes once.
var processStart = time.Now()

func (c *watchedConn) watch(peer Peer) {
	time.AfterFunc(recheckEvery-time.Since(processStart)%recheckEvery, func() {
		switch dated := c.id.date.Load().fresh(); {
		case c.closed.Load():
		case !c.id.stillAdmits(peer):
			_ = c.Close()
		default:
			if dated {
				peer.shown = time.Time{}
			}
			c.watch(peer)
		}
	})
}

// NetConn returns the socket.
func (c *watchedConn) NetConn() net.Conn { return c.Conn }

func (c *watchedConn) Close() error {
	c.closed.Store(true)
	if c.place != nil {
		c.place.Release()
	}
	return c.Conn.Close()
}
