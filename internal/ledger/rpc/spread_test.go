package rpc

import (
	"encoding/binary"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

// moves shows a watcher the same sight for a while, follows its moves, and returns those.
func (w *watcher) moves(during time.Duration, s sight) (moves []move) {
	for range during / watchEvery {
		if m := w.next(s); m != stay {
			moves, s.spread = append(moves, m), m == spreadAnew
		}
	}
	return moves
}

// perLook turns MB a second into bytes between two looks.
func perLook(megabytes float64) int { return int(megabytes * 1e6 * watchEvery.Seconds()) }

func TestAWideLinkIsSpreadAndAThinOneIsNot(t *testing.T) {
	const ms = time.Millisecond
	steady, grown := path{roundTrip: 20 * ms, least: 19 * ms}, path{roundTrip: 120 * ms, least: ms}
	for name, c := range map[string]struct {
		before float64
		after  sight
		moves  []move
	}{
		"only just too slow":       {5, sight{carried: perLook(76), stood: true, path: steady}, []move{spreadAnew}},
		"slow from the start":      {0, sight{carried: perLook(50), stood: true, path: steady}, []move{spreadAnew}},
		"no queue":                 {5, sight{carried: perLook(14), path: steady}, []move{spreadAnew}},
		"wide, and has its lanes":  {77, sight{carried: perLook(40), stood: true, path: steady, spread: true}, nil},
		"wide, with heavy loss":    {77, sight{carried: perLook(40), stood: true, path: grown, spread: true, overflowed: true}, nil},
		"thin and full":            {1, sight{carried: perLook(1.1), stood: true, path: grown}, nil},
		"a slow reader":            {3, sight{carried: perLook(0.3), stood: true, path: steady}, nil},
		"a longer route":           {3, sight{carried: perLook(0.3), stood: true, path: grown}, []move{spreadAnew}},
		"a longer route for lanes": {77, sight{carried: perLook(12), stood: true, path: grown, spread: true}, []move{spreadAnew}},
		"a longer route, at rest":  {3, sight{carried: perLook(0.3), path: grown}, nil},
		"just become thin":         {3, sight{carried: perLook(0.3), stood: true, path: grown, overflowed: true}, nil},
		"just become thin, spread": {77, sight{carried: perLook(1), stood: true, path: grown, spread: true, overflowed: true}, []move{gather}},
	} {
		var w watcher
		require.Empty(t, w.moves(2*time.Second, sight{carried: perLook(c.before), path: steady, spread: c.after.spread}), name)
		require.Equal(t, c.moves, w.moves(2*time.Second, c.after), name)
	}
}

func TestABurstOpensNoLanes(t *testing.T) {
	var w watcher
	require.Empty(t, w.moves(time.Second, sight{carried: perLook(4)}))
	require.Empty(t, w.moves(watchEvery, sight{carried: perLook(40)}))
}

func TestALinkThatWasTakenForThinGetsItsLanesBack(t *testing.T) {
	var w watcher
	full := sight{carried: perLook(60), stood: true, overflowed: true}
	paused := sight{stood: true, overflowed: true, spread: true}
	require.Equal(t, []move{spreadAnew}, w.moves(dialTimeout, full))
	require.Empty(t, w.moves(thinAfter/2, paused))
	require.Equal(t, []move{gather}, w.moves(thinAfter, paused))
	require.Equal(t, []move{spreadAnew}, w.moves(time.Second, full))
}

func TestLanesStayUntilOneConnectionIsEnough(t *testing.T) {
	for name, c := range map[string]struct {
		megabytes float64
		roundTrip time.Duration
		moves     []move
	}{
		"a heavy load inside a zone":   {77, time.Millisecond, nil},
		"a light load on a long route": {3, 200 * time.Millisecond, nil},
		"a light load":                 {1, 19 * time.Millisecond, []move{gather}},
	} {
		var w watcher
		s := sight{carried: perLook(c.megabytes), spread: true, path: path{roundTrip: c.roundTrip, least: c.roundTrip}}
		require.Empty(t, w.moves(lanesLinger/2, s), name)
		require.Equal(t, c.moves, w.moves(lanesLinger, s), name)
	}
}

// A farEnd is a replica that expects appends that are numbered from 1.
type farEnd struct {
	arrivals   Arrivals
	received   atomic.Uint64
	disordered atomic.Bool
	conns      atomic.Int32
}

func (e *farEnd) serve(raw net.Conn) {
	e.conns.Add(1)
	defer e.conns.Add(-1)
	defer func() { _ = HangUp(raw) }()
	if _, err := identity.PeerOf(raw); err != nil {
		return
	}
	conn := NewConn(raw, 0, new(version.Known))
	inlet := e.arrivals.Connect(func(payload []byte) error {
		if binary.BigEndian.Uint64(payload) != e.received.Add(1) {
			e.disordered.Store(true)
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
		if f.Kind == KindAppend && inlet.Take(time.Now(), f) != nil {
			return
		}
	}
}

func TestALinkCarriesMoreThanOneConnectionCanAndKeepsTheOrder(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		const farHost = "127.0.0.2"
		simtest.Current().Shape(func(_, _ netip.Addr) simtest.Link {
			return simtest.Link{Delay: 10 * time.Millisecond, StreamRate: 12e6}
		})
		authority := identitytest.New(t)
		listener, err := authority.Issue(identity.Ledger, "far").Listen(farHost+":0", identity.Ledger)
		require.NoError(t, err)
		defer listener.Close()
		far := new(farEnd)
		go func() {
			for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
				go far.serve(raw)
			}
		}()
		near := authority.Issue(identity.Ledger, "near")
		near.SourceIP = netip.MustParseAddr("127.0.0.1")
		link := NewLink(near, listener.Addr().String(), func(string, *Announcement) {})
		defer link.Close()
		time.Sleep(time.Second)
		require.NoError(t, link.Err())

		var sent uint64
		send := func(during, every time.Duration, bytes int) {
			for range during / every {
				sent++
				entry := make([]byte, bytes)
				binary.BigEndian.PutUint64(entry, sent)
				link.Send(KindAppend, entry)
				time.Sleep(every)
			}
		}
		send(2*time.Second, 4*time.Millisecond, 96_000) // twice what one carries
		require.Less(t, sent-far.received.Load(), uint64(2*laneCount), "the queue has drained")
		require.EqualValues(t, 1+laneCount, far.conns.Load())

		send(lanesLinger+2*spreadPause, time.Second, 1000)
		require.EqualValues(t, 1, far.conns.Load(), "a light load")
		require.Equal(t, sent, far.received.Load())
		require.False(t, far.disordered.Load())
	})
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
