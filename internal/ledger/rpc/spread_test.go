package rpc

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

func TestOnlyAConnectionThatIsHeldBackIsSpread(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		before, after, least time.Duration
		percent              uint64 // of what it delivered before
		unsent, alone, held  bool
	}{
		"a longer route":          {ms, 120 * ms, ms, 30, true, true, true},
		"a full link":             {ms, 120 * ms, ms, 110, true, true, false},
		"a longer route, at rest": {ms, 120 * ms, ms, 30, false, true, false},
		"a slow reader":           {ms, 5 * ms, ms, 30, true, true, false},
		"a far zone":              {62 * ms, 70 * ms, 62 * ms, 30, true, true, false},
		"a full buffer":           {300 * ms, 300 * ms, 290 * ms, 100, true, true, true},
		"spread for that route":   {300 * ms, 300 * ms, 290 * ms, 100, true, false, false},
	} {
		var w watcher
		p, held := path{roundTrip: c.before, least: c.least}, false
		for range 40 {
			p.delivered += 100_000
			require.False(t, w.heldBack(p, c.alone), name)
		}
		p.roundTrip, p.unsent = c.after, c.unsent
		for range 40 {
			p.delivered += 1000 * c.percent
			held = w.heldBack(p, c.alone) || held
		}
		require.Equal(t, c.held, held, name)
	}
}

func TestAppendsKeepTheirOrderWhileALinkSpreadsAndGathers(t *testing.T) {
	authority := identitytest.New(t)
	listener, err := authority.Issue(identity.Ledger, "far").Listen("127.0.0.1:0", identity.Ledger)
	require.NoError(t, err)
	defer listener.Close()
	var arrivals Arrivals
	var received atomic.Uint64
	var disordered atomic.Bool
	var lastBy sync.Map // by connection, the number of its last append
	serve := func(raw net.Conn) {
		conn := NewConn(raw, 0, new(version.Known))
		inlet := arrivals.Connect(func(payload []byte) error {
			if number, _ := DecodeNumber(payload); number != received.Add(1) {
				disordered.Store(true)
			}
			return nil
		})
		defer inlet.Close()
		go func() {
			for conn.Write(Frame{Kind: KindAnnouncement, Payload: Announcement{}.Encode()}) == nil {
				time.Sleep(AnnouncementEvery)
			}
		}()
		for f, err := conn.Read(); err == nil; f, err = conn.Read() {
			if f.Kind == KindAppend {
				lastBy.Store(conn, uint32(f.ID))
				_ = inlet.Take(time.Now(), f)
			}
		}
	}
	go func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			go serve(raw)
		}
	}()

	var told atomic.Pointer[path]
	told.Store(&path{})
	link := newLink(authority.Issue(identity.Ledger, "near"), listener.Addr().String(), func(string, *Announcement) {},
		func(net.Conn) path { return *told.Load() })
	defer link.Close()
	require.Eventually(t, func() bool { return link.Err() == nil }, time.Minute, time.Millisecond)
	var sent uint64
	sendUntilCarriedBy := func(conns int) {
		require.Eventually(t, func() bool {
			if received.Load() < sent {
				return false
			}
			var carriers int
			for _, last := range lastBy.Range {
				if uint64(last.(uint32))+100 >= sent {
					carriers++
				}
			}
			for range 100 {
				sent++
				link.Send(KindAppend, EncodeNumber(sent))
			}
			return carriers == conns
		}, time.Minute, time.Millisecond)
	}
	sendUntilCarriedBy(1)
	told.Store(&path{roundTrip: time.Second, least: time.Second, unsent: true})
	sendUntilCarriedBy(spreadOver)
	told.Store(&path{})
	sendUntilCarriedBy(1)
	require.False(t, disordered.Load())
}

func TestASessionThatHasLostAnAppendIsEnded(t *testing.T) {
	inlet, began := new(Arrivals).Connect(func([]byte) error { return nil }), time.Now()
	take := func(after time.Duration, place uint64) error {
		return inlet.Take(began.Add(after), Frame{Kind: KindAppend, ID: place, Payload: []byte{1}})
	}
	require.NoError(t, take(0, 0))
	require.NoError(t, take(time.Hour, 2), "a quiet time is no gap")
	require.NoError(t, take(time.Hour+writeTimeout, 3))
	require.Error(t, take(time.Hour+2*writeTimeout, 4))
}

func TestTheKernelTellsOfAConnectionsPath(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked")
	}
	authority := identitytest.New(t)
	listener, err := authority.Issue(identity.Ledger, "far").Listen("127.0.0.1:0", identity.Ledger)
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if raw, err := listener.Accept(); err == nil {
			_, _ = identity.PeerOf(raw) // and it reads no more
			<-t.Context().Done()
			_ = HangUp(raw)
		}
	}()
	link := &Link{id: authority.Issue(identity.Ledger, "near"), addr: listener.Addr().String()}
	conn, err := link.dial(t.Context())
	require.NoError(t, err)
	require.Positive(t, pathOf(conn.conn).roundTrip)
	conn.Queue(Frame{Payload: make([]byte, maxPayload)})
	require.Eventually(t, func() bool { return pathOf(conn.conn).unsent }, time.Minute, time.Millisecond)
}

func TestAConnectionWhoseBufferIsTheLimitIsSpread(t *testing.T) {
	const ms = time.Millisecond
	held := func(roundTrip, least, cramped time.Duration) (held bool) {
		var w watcher
		p := path{roundTrip: roundTrip, least: least}
		for range 10 {
			p.cramped += cramped
			held = w.heldBack(p, true) || held
		}
		return held
	}
	require.True(t, held(24*ms, 19*ms, 40*ms))
	require.False(t, held(24*ms, 19*ms, 5*ms), "now and then")
	require.False(t, held(200*ms, 19*ms, 40*ms), "its bytes are in a queue")
}

func TestASocketHoldsMoreUnsentOnlyWhileItDeliversMuch(t *testing.T) {
	w := watcher{last: path{delivered: 1 << 30}}
	after := func(bytes uint64) int { return w.unsentAfter(path{delivered: 1<<30 + bytes}) }
	require.Equal(t, leastUnsent, after(60_000))
	require.Equal(t, 512<<10, after(4_000_000))
	require.Equal(t, mostUnsent, after(1<<30))
}

func TestALinkCountsItsBacklog(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	conn := NewConn(near, 0, new(version.Known))
	link := &Link{session: &session{conn: conn}}
	link.Send(KindPeer, make([]byte, 10))
	for range 3 {
		link.Send(KindAppend, make([]byte, leastUnsent))
	}
	require.Equal(t, 3*leastUnsent, link.Backlog())
	conn.dequeue(nil)
	require.Equal(t, 2*leastUnsent, link.Backlog())
	conn.withdraw()
	require.Zero(t, link.Backlog())
}
