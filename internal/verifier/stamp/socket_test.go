package stamp_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/verifier/stamp"
	"regioncheck/internal/verifier/stamp/stamptest"
)

const (
	ms = time.Millisecond
	// slack is the few microseconds that the simulated calls take.
	slack = 20 * time.Microsecond
)

// echo is a socket whose every datagram comes back after exactly rtt.
type echo struct {
	*stamptest.Kernel
	socket *stamp.Socket
	left   map[string]time.Duration
	trips  map[string]time.Duration
}

func newEcho(rtt time.Duration) *echo {
	k := stamptest.New()
	k.Sent = func(d stamp.Datagram) { k.Deliver(d, rtt) }
	return &echo{k, stamp.NewSocket(k, k.Clock), map[string]time.Duration{}, map[string]time.Duration{}}
}

func (e *echo) send(names ...string) {
	var out []stamp.Datagram
	for _, name := range names {
		out = append(out, stamp.Datagram{Data: []byte(name + "."), Timed: true})
	}
	e.socket.Write(out)
	for i, name := range names {
		e.left[name] = out[i].At
	}
}

// collect returns every round trip, reading each echo after it has lain so long.
func (e *echo) collect(queued time.Duration) map[string]time.Duration {
	for len(e.trips) < len(e.left) && e.Await(time.Hour) {
		e.Pass(queued)
		for _, d := range e.socket.Read() {
			name := string(d.Data[:len(d.Data)-1])
			e.trips[name] = d.At - e.left[name]
		}
	}
	return e.trips
}

func assertTrip(t *testing.T, want, got time.Duration, about ...any) {
	t.Helper()
	assert.GreaterOrEqual(t, got, want, about...)
	assert.Less(t, got, want+slack, about...)
}

func TestQueuesAreNotInTheRoundTrip(t *testing.T) {
	e := newEcho(20 * ms)
	e.SendTime = ms
	var names []string
	for i := range 3 * stamp.BatchSize {
		names = append(names, fmt.Sprint("#", i))
	}
	e.send(names...)
	trips := e.collect(40 * ms)
	for _, name := range names {
		assertTrip(t, 20*ms, trips[name], name)
	}
}

// A loop that is far behind reads the clock thousands of times while a packet waits.
func TestAStampIsStillGoodAfterManyReadings(t *testing.T) {
	e := newEcho(ms)
	e.send("a")
	for e.Now < 400*ms {
		e.socket.Now()
	}
	assertTrip(t, ms, e.collect(0)["a"])
}

func TestALostSendStampIsNotReplacedByTheNext(t *testing.T) {
	for name, send := range map[string]func(*echo){
		"two writes": func(e *echo) { e.send("first"); e.Pass(50 * ms); e.send("second") },
		"one write": func(e *echo) {
			sent := e.Sent
			e.Sent = func(d stamp.Datagram) { sent(d); e.Pass(50 * ms) }
			e.send("first", "second")
		},
	} {
		e := newEcho(60 * ms)
		e.Stamped = func(own stamp.Datagram) []stamp.Datagram {
			if own.Data[len(own.Data)-2] == 't' {
				return nil
			}
			return []stamp.Datagram{own}
		}
		send(e)
		trips := e.collect(0)
		assertTrip(t, 60*ms, trips["first"], name)
		assertTrip(t, 60*ms, trips["second"], name)
	}
}

func TestWrongSendStampsNeverShortenATrip(t *testing.T) {
	var held []stamp.Datagram
	for name, stamped := range map[string]func(stamp.Datagram) []stamp.Datagram{
		"lost": func(stamp.Datagram) []stamp.Datagram { return nil },
		"one packet late": func(own stamp.Datagram) (earlier []stamp.Datagram) {
			earlier, held = held, []stamp.Datagram{own}
			return earlier
		},
		"another packet's first": func(own stamp.Datagram) []stamp.Datagram {
			return []stamp.Datagram{{Data: []byte("other"), At: own.At + ms/2}, own}
		},
		"stamped again further down": func(own stamp.Datagram) []stamp.Datagram {
			return []stamp.Datagram{own, {Data: own.Data, At: own.At + ms/2}}
		},
		"from the future": func(own stamp.Datagram) []stamp.Datagram {
			return []stamp.Datagram{{Data: own.Data, At: own.At + 10*ms}}
		},
	} {
		e := newEcho(20 * ms)
		e.SendTime, e.Stamped = ms, stamped
		e.send("a", "b", "c")
		e.send("d", "e")
		trips := e.collect(0)
		require.Len(t, trips, 5)
		for packet, trip := range trips {
			assert.GreaterOrEqual(t, trip, 20*ms, "%s: %s", name, packet)
		}
	}
}

// Each fault strikes in turn between every two steps of a round trip, with and
// without stamps. One of the cases is a 15 ms stall between the send and the
// next look at the clock.
func TestNoFaultAtAnyInstantShortensATrip(t *testing.T) {
	faults := map[string]func(*echo){
		"stall of 15 ms": func(e *echo) { e.Pass(15 * ms) },
		"stall of 2 s":   func(e *echo) { e.Pass(2 * time.Second) },
		"slew up":        func(e *echo) { e.Slew = 0.1 },
		"slew down":      func(e *echo) { e.Slew = -0.1 },
	}
	for _, step := range []time.Duration{30 * time.Microsecond, 3 * ms, time.Hour} {
		faults[fmt.Sprint("step on ", step)] = func(e *echo) { e.Step(step) }
		faults[fmt.Sprint("step back ", step)] = func(e *echo) { e.Step(-step) }
	}
	for name, fault := range faults {
		for stamps := range 4 {
			for instant, struck := 0, true; struck; instant++ {
				e := newEcho(20 * ms)
				e.SendTime, e.NoReceiveStamps = 4*ms, stamps&1 != 0
				if stamps&2 != 0 {
					e.Stamped = func(stamp.Datagram) []stamp.Datagram { return nil }
				}
				steps := 0
				e.Between = func() {
					if steps++; steps == instant+1 {
						fault(e)
					}
				}
				e.send("a")
				e.Pass(10 * ms)
				e.Between() // in flight
				require.GreaterOrEqual(t, e.collect(5 * ms)["a"], 20*ms, "%s at instant %d, stamps %b", name, instant, stamps)
				struck = steps > instant
			}
		}
	}
}

func TestASlewedWallClockIsCorrected(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		rtt := time.Duration(random.Int64N(int64(100 * ms)))
		e := newEcho(rtt)
		e.Slew, e.SendTime = 0.2*random.Float64()-0.1, time.Duration(random.Int64N(int64(ms)))
		e.send("a")
		queued := time.Duration(random.Int64N(int64(10 * ms)))
		trip := e.collect(queued)["a"]
		require.GreaterOrEqual(t, trip, rtt, "slew %v", e.Slew)
		require.Less(t, trip, rtt+(rtt+queued+2*ms)/9, "slew %v", e.Slew)
	}
}

func TestStepsAreJumpsAndSlewIsNot(t *testing.T) {
	for _, c := range []struct {
		slew   float64
		step   time.Duration
		jumped bool
	}{{0, 0, false}, {0.1, 0, false}, {-0.1, 0, false}, {0, 5 * ms, true}, {0, -5 * ms, true}} {
		k := stamptest.New()
		k.Slew = c.slew
		before := k.Clock()
		k.Pass(25 * ms)
		k.Step(c.step)
		assert.Equal(t, c.jumped, k.Clock().JumpedSince(before), "%+v", c)
	}
}
