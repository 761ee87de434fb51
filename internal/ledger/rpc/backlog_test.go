package rpc

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
)

// carrierOf returns a connection that takes from the backlog, and its other end. That takes nothing until it is read.
func carrierOf(t *testing.T, b *backlog) (near, far *Conn) {
	t.Helper()
	nearEnd, farEnd := net.Pipe()
	t.Cleanup(func() { _ = farEnd.Close() })
	near = NewConn(nearEnd, 0, new(version.Known))
	near.carry(b)
	go near.Drain(t.Context())
	return near, NewConn(farEnd, 0, new(version.Known))
}

func addEntries(b *backlog, count, bytes int) {
	for range count {
		b.add(Frame{Kind: KindAppend, Payload: make([]byte, bytes)})
	}
}

func TestAHeartbeatOvertakesABacklogOfEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBacklog()
		addEntries(b, 100, leastUnsent)
		near, far := carrierOf(t, b)
		synctest.Wait()
		near.Queue(Frame{Kind: KindPeer})
		for _, kind := range []Kind{KindAppend, KindPeer} {
			f, err := far.Read()
			require.NoError(t, err)
			require.Equal(t, kind, f.Kind)
		}
	})
}

func TestAStalledLaneHoldsUpOnlyWhatItHasTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBacklog()
		carrierOf(t, b)
		_, far := carrierOf(t, b)
		addEntries(b, 100, leastUnsent)
		for range 99 {
			_, err := far.Read()
			require.NoError(t, err)
		}
	})
}

func TestOnlyAsManyLanesWorkAsAreNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBacklog()
		first, firstEnd := carrierOf(t, b)
		synctest.Wait()
		_, secondEnd := carrierOf(t, b)
		goesTo := func(end *Conn) {
			synctest.Wait()
			addEntries(b, 1, 100)
			_, err := end.Read()
			require.NoError(t, err)
		}
		goesTo(firstEnd)
		goesTo(firstEnd)
		first.carry(nil)
		goesTo(secondEnd)
	})
}

func TestAQueueStandsOnlyIfEveryFrameHasWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBacklog()
		looksLike := func(carried int, stood bool, why string) {
			gotCarried, gotStood := b.look(1)
			require.Equal(t, carried, gotCarried, why)
			require.Equal(t, stood, gotStood, why)
		}
		looksLike(0, false, "idle")
		addEntries(b, 3, leastUnsent)
		b.take(new(Conn), nil)
		time.Sleep(watchEvery)
		looksLike(leastUnsent, false, "a burst")
		b.take(new(Conn), nil)
		looksLike(leastUnsent, true, "what is left of it")
		looksLike(0, true, "a stall")
		b.take(new(Conn), nil)
		looksLike(leastUnsent, false, "drained")
	})
}

func TestASocketHoldsMoreUnsentOnlyWhileItCarriesMuch(t *testing.T) {
	b := newBacklog()
	after := func(bytes, conns int) int {
		b.carried = bytes
		b.look(conns)
		return b.share
	}
	require.Equal(t, leastUnsent, after(60_000, 1))
	require.Equal(t, 64<<10, after(4_000_000, laneCount))
	require.Equal(t, 512<<10, after(4_000_000, 1))
	require.Equal(t, mostUnsent, after(1<<30, 1))
	require.Equal(t, mostUnsent/2, after(0, 1), "a pause")
}

func TestALinkCountsItsBacklog(t *testing.T) {
	link := &Link{session: &session{conn: new(Conn), backlog: newBacklog()}}
	link.Send(KindPeer, make([]byte, 10))
	for range 3 {
		link.Send(KindAppend, make([]byte, leastUnsent))
	}
	require.Equal(t, 3*leastUnsent, link.Backlog())
	link.session.backlog.take(new(Conn), nil)
	require.Equal(t, 2*leastUnsent, link.Backlog())
}
