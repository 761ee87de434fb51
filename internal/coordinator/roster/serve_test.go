package roster

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
)

const (
	patience = 20 * time.Second
	poll     = 5 * time.Millisecond
)

// serve starts a roster on loopback, and returns its address.
func serve(tb testing.TB, cfg Config) (*Roster, string) {
	tb.Helper()
	l, err := cfg.Identity.Listen("127.0.0.1:0", identity.Verifier, identity.Coordinator, identity.Ledger)
	require.NoError(tb, err)
	cfg.Log = quiet
	r := New(cfg)
	var serving sync.WaitGroup
	serving.Go(func() { assert.NoError(tb, r.Serve(l)) })
	tb.Cleanup(func() {
		l.Close()
		serving.Wait()
		assert.False(tb, r.Ready())
	})
	return r, l.Addr().String()
}

// beating is a verifier that only beats, and answers an order with the peer's name.
func beating(ctx context.Context, id *identity.Identity, run uint64, coordinators ...string) {
	born := time.Now()
	beat.Send(ctx, beat.Config{
		Identity: id, Coordinators: coordinators, Log: quiet,
		Status: func() beat.Status { return beat.Status{Run: run, Clock: time.Since(born)} },
		Probe:  func(_ context.Context, o beat.Order) []byte { return []byte(o.Peer) },
	})
}

func isUp(m *Member) bool {
	_, up := m.Status()
	return up
}

func TestAVerifierIsFollowedOverTLS(t *testing.T) {
	authority := identitytest.New(t)
	first, firstAddr := serve(t, Config{Identity: authority.Issue(identity.Coordinator, "c1")})
	second, secondAddr := serve(t, Config{Identity: authority.Issue(identity.Coordinator, "c2")})
	first.SetCoordinators([]string{firstAddr, secondAddr})
	id, m := authority.Issue(identity.Verifier, "den-1"), second.Member("den-1")

	ctx, kill := context.WithCancel(t.Context())
	go beating(ctx, id, 1, firstAddr)
	require.Eventually(t, func() bool { return isUp(m) && second.Ready() }, patience, poll)
	report, err := m.Order(t.Context(), beat.Order{Challenge: wire.ChallengeID{1}, Peer: "slc-1"})
	require.NoError(t, err)
	require.Equal(t, "slc-1", string(report))

	kill()
	require.Eventually(t, func() bool { return !isUp(m) }, patience, poll)
	_, err = m.Order(t.Context(), beat.Order{})
	require.ErrorIs(t, err, ErrUnreachable)

	go beating(t.Context(), id, 2, firstAddr)
	require.Eventually(t, func() bool { return m.Fault(1, 0) == api.DiscardRestarted }, patience, poll)
}

func TestOnlyAVerifiersBeatsAreHeard(t *testing.T) {
	authority := identitytest.New(t)
	r, addr := serve(t, Config{Identity: authority.Issue(identity.Coordinator, "c1")})
	for role, message := range map[identity.Role]beat.Message{
		identity.Ledger:   beat.Beat{Status: beat.Status{Run: 1}},
		identity.Verifier: beat.Call{},
	} {
		conn, err := authority.Issue(role, "den-1").Dial(t.Context(), addr, identity.Coordinator)
		require.NoError(t, err)
		_ = beat.Write(conn, message) // it may be closed already
		reply, _ := io.ReadAll(conn)
		require.Empty(t, reply)
		require.False(t, isUp(r.Member("den-1")))
		conn.Close()
	}
}
