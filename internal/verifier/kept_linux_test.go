package verifier

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp/filtertest"
)

// returning is a browser that can use its connection again.
type returning struct {
	*site
	conn *websocket.Conn
	// kept says that the last report came with a notice.
	kept  bool
	hello wire.Packet
}

func (s *site) returning() *returning {
	r := &returning{site: s}
	require.Eventually(s.t, func() bool { r.conn, _ = s.dialWith("", wire.KeptSubprotocol); return r.conn != nil }, 20*time.Second, ms)
	return r
}

func (r *returning) say(b []byte) []byte {
	require.NoError(r.t, r.conn.Write(r.t.Context(), websocket.MessageBinary, b))
	_, b, err := r.conn.Read(r.t.Context())
	require.NoError(r.t, err)
	if r.kept = wire.Kind(b[1]) == wire.KindKeep; r.kept {
		assert.Equal(r.t, r.hello.Challenge[:], b[2:wire.HeaderSize])
		assert.InDelta(r.t, r.engine.keptLife.Seconds(), binary.BigEndian.Uint16(b[wire.HeaderSize:]), 60)
		_, b, err = r.conn.Read(r.t.Context())
		require.NoError(r.t, err)
	}
	return b
}

// check makes an exchange, and reports whether the connection is kept.
func (r *returning) check() bool {
	r.hello = issue(r.Status(), subject.Public())
	require.NotNil(r.t, converse(r.t, r.hello, 0, r.say))
	return r.kept
}

func (r *returning) closed() bool {
	_, _, err := r.conn.Read(r.t.Context())
	return err != nil
}

func TestAKeptConnectionCarriesAnyNumberOfExchangesAndHoldsNoStack(t *testing.T) {
	s := startSite(t)
	for reused, r := 0, s.returning(); reused < 100; reused++ { // beyond the bytes and the messages that one exchange may have
		require.True(t, r.check())
	}
	assert.EqualValues(t, 99, s.engine.connections.Reused.Load())
	stacks := make([]byte, 1<<20)
	assert.Eventually(t, func() bool {
		return s.engine.connections.Kept.Load() == 1 && !bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("websocket.(*conn).serve"))
	}, 5*time.Second, 10*ms)
}

func TestEveryProbeOnAConnectionThatWasIdleCanHaveAStamp(t *testing.T) {
	filtertest.Need(t)
	t.Parallel()
	r := startSite(t).returning()
	clocked := func() uint64 {
		r.engine.mu.Lock()
		defer r.engine.mu.Unlock()
		return r.engine.counts.stamps.websocket.clocked
	}
	require.True(t, r.check())
	assert.Eventually(t, func() bool {
		time.Sleep(300 * ms) // after which the prover's kernel acknowledges a probe before its answer
		before := clocked()
		return r.check() && clocked() == before
	}, 10*time.Second, ms)
}

func TestAFullRoomKeepsThoseThatItHas(t *testing.T) {
	t.Parallel()
	s := startSite(t, func(e *engine) { e.mostKept = 1 })
	first, second := s.returning(), s.returning()
	require.True(t, first.check())
	require.False(t, second.check())
	assert.True(t, second.closed())
	require.True(t, first.check())

	require.NoError(t, first.conn.CloseNow())
	require.Eventually(t, func() bool { return s.returning().check() }, 20*time.Second, ms, "one that has gone makes room")
}

func TestOnlyAFreshPassRenewsAKeptConnection(t *testing.T) {
	t.Parallel()
	r := startSite(t).returning()
	require.True(t, r.check())
	r.say(r.hello.Append(nil))
	require.False(t, r.kept)
	assert.True(t, r.closed())
}

func TestAKeptConnectionIsShedAsANewOneIsButStaysOpen(t *testing.T) {
	t.Parallel()
	r := startSite(t).returning()
	require.True(t, r.check())
	shedAfter := func(wait time.Duration) {
		r.engine.mu.Lock()
		defer r.engine.mu.Unlock()
		r.engine.longestQueue = wait
	}
	shedAfter(0)
	r.hello = issue(r.Status(), subject.Public())
	reply, err := wire.ParsePacket(r.say(r.hello.Append(nil)))
	require.NoError(t, err)
	assert.Equal(t, []any{wire.KindRefusal, wire.Busy, true}, []any{reply.Kind, reply.Refusal, r.kept})

	shedAfter(time.Hour)
	assert.True(t, r.check())
}

func TestAKeptConnectionExpires(t *testing.T) {
	t.Parallel()
	r := startSite(t, func(e *engine) { e.keptLife = 50 * ms }).returning()
	require.True(t, r.check())
	assert.True(t, r.closed())
}

func TestOnlyAClientThatCanResumeGetsTheOlderTLS(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	handshake := func(config *tls.Config) tls.ConnectionState {
		var conn *tls.Conn
		require.Eventually(t, func() bool { conn, _ = tls.Dial("tcp", s.WebSocketAddr().String(), config); return conn != nil }, 20*time.Second, ms)
		defer conn.Close()
		return conn.ConnectionState()
	}
	config := s.client.Transport.(*http.Transport).TLSClientConfig.Clone()
	assert.EqualValues(t, tls.VersionTLS13, handshake(config).Version)

	config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	first, second := handshake(config), handshake(config)
	assert.Equal(t, []any{uint16(tls.VersionTLS12), false, true}, []any{first.Version, first.DidResume, second.DidResume})

	config.MinVersion = tls.VersionTLS13
	assert.EqualValues(t, tls.VersionTLS13, handshake(config).Version)
}

func TestTheRoomToKeepFollowsTheMemory(t *testing.T) {
	assert.Equal(t, []int{1024, 1024, 45875}, []int{RoomToKeep(0), RoomToKeep(256 << 20), RoomToKeep(2 << 30)})
}
