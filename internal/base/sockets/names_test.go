package sockets

import (
	"context"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var before, after = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")

// A nameServer has one address for every name.
type nameServer struct {
	mu      sync.Mutex
	has     netip.Addr
	takes   time.Duration
	failure error
	asked   int
}

func (s *nameServer) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *nameServer) resolve(ctx context.Context, _, _ string) ([]netip.Addr, error) {
	s.mu.Lock()
	s.asked++
	has, takes, failure := s.has, s.takes, s.failure
	s.mu.Unlock()
	select {
	case <-time.After(takes):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if failure != nil {
		return nil, failure
	}
	return []netip.Addr{has}, nil
}

func TestALookUpOutlivesItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &nameServer{has: before, takes: 5 * time.Second}
		names, began := NewNameCache(server.resolve), time.Now()
		lookUp := func() ([]netip.Addr, error) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			return names.LookUp(ctx, "l1.test")
		}
		for range 2 {
			_, err := lookUp()
			require.ErrorIs(t, err, ErrStillLooking)
		}
		found, err := lookUp()
		require.NoError(t, err)
		require.Equal(t, []netip.Addr{before}, found)
		require.Equal(t, server.takes, time.Since(began))

		server.change(func() { server.has = after })
		for range 3 {
			found, _ = lookUp()
			require.Equal(t, []netip.Addr{before}, found)
			require.Equal(t, server.takes+lookupPatience, time.Since(began))
		}
		time.Sleep(server.takes)
		found, _ = lookUp()
		require.Equal(t, []netip.Addr{after}, found)
		time.Sleep(server.takes)
	})
}

func TestANameThatHasMovedIsFollowedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &nameServer{takes: lookupPatience / 2}
		names := NewNameCache(server.resolve)
		for _, ip := range []netip.Addr{before, after} {
			server.change(func() { server.has = ip })
			found, err := names.LookUp(t.Context(), "l1.test")
			require.NoError(t, err)
			require.Equal(t, []netip.Addr{ip}, found)
		}
	})
}

func TestOnlyAMissingNameIsTriedLessAndLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const every = 50 * time.Millisecond
		server := &nameServer{has: before, failure: &net.DNSError{IsNotFound: true}}
		names := NewNameCache(server.resolve)
		askedIn := func(d time.Duration) int {
			server.change(func() { server.asked = 0 })
			for range d / every {
				_, _ = names.LookUp(t.Context(), "l2.test")
				time.Sleep(every)
			}
			return server.asked
		}
		require.InDelta(t, 10, askedIn(10*every), 1)
		askedIn(time.Minute)
		require.InDelta(t, 10, askedIn(10*longestNamePause), 1)
		server.change(func() { server.failure = nil })
		askedIn(longestNamePause)
		require.InDelta(t, 10, askedIn(10*every), 1)
	})
}

func TestTheNameThatWasLookedUpLongestAgoIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		names := NewNameCache((&nameServer{has: before, takes: time.Millisecond}).resolve)
		for i := range mostNames + 1 {
			_, err := names.LookUp(t.Context(), strconv.Itoa(i))
			require.NoError(t, err)
		}
		require.Len(t, names.names, mostNames)
		require.NotContains(t, names.names, "0")
	})
}

func TestACommandCanWaitOutASilentNameServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &nameServer{has: before, takes: 10 * time.Second}
		names, began := NewNameCache(server.resolve), time.Now()
		names.Await(t.Context(), []string{"l1.test:7400", "l2.test:7400", "192.0.2.3:7400"})
		require.Equal(t, 10*time.Second, time.Since(began))
		require.Equal(t, 2, server.asked)
		found, err := names.LookUp(t.Context(), "l2.test")
		require.NoError(t, err)
		require.Equal(t, []netip.Addr{before}, found)
		require.Equal(t, 10*time.Second+lookupPatience, time.Since(began))

		server.change(func() { server.takes = time.Minute })
		began = time.Now()
		names.Await(t.Context(), []string{"l3.test:7400"})
		require.Equal(t, longestAwait, time.Since(began))
		time.Sleep(time.Minute) // for the look-ups to end
	})
}
