package roster

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
	"regioncheck/internal/protocol/beat"
)

const ms = time.Millisecond

// A world is a rig whose idle verifiers have clocks of their own, and whose beats take time to arrive.
type world struct {
	*rig
	random   *rand.Rand
	machines []*machine
	// jitter is the most that any beat is delayed beyond its path.
	jitter time.Duration
	// slew and fast are the shares by which the coordinator's monotonic clock, and both its clocks, gain.
	slew, fast float64
	stalled    bool
	// exact times the answers to the roster's own calls by their arrival, and not by the next tick.
	exact bool
	// queue delays every beat. With calling, each beat also answers a call, as under load. Without, only the roster's own calls are answered.
	queue    time.Duration
	calling  bool
	time     time.Duration // the truth
	rawClock time.Duration
}

type machine struct {
	*fake
	slow     float64 // the share of the time that its clock loses
	path     time.Duration
	queue    time.Duration // on the way to the coordinator
	outward  time.Duration // a queue on the way from it, which only a world that is calling has
	paused   bool
	own, due time.Duration // on its clock
	sent     []sentBeat
}

type sentBeat struct {
	clock, arrives, trip time.Duration
	round                uint64
}

func newWorld(t *testing.T, n int, jitter time.Duration) *world {
	t.Helper()
	w := &world{rig: coldRig(t, n), random: rand.New(rand.NewPCG(1, uint64(n))), jitter: jitter}
	w.raw = func() time.Duration { return w.rawClock }
	for _, f := range w.fleet {
		f.status.Busy = 0
		w.machines = append(w.machines, &machine{fake: f, path: w.upTo(100 * ms), due: w.upTo(beat.IdleInterval)})
	}
	return w
}

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.random.Float64() * float64(d))
}

func scaled(d time.Duration, gain float64) time.Duration {
	return time.Duration(float64(d) * (1 + gain))
}

func (w *world) step() {
	w.time += tick
	w.clock += scaled(tick, w.fast+w.slew)
	for _, m := range w.machines {
		m.own += scaled(tick, -m.slow)
		if !m.paused && m.own >= m.due {
			m.due = m.own + beat.IdleInterval
			w.send(m)
		}
		if !m.paused && !w.calling && m.readCalls() {
			w.send(m)
		}
		for ; len(m.sent) > 0 && m.sent[0].arrives <= w.time && !w.stalled; m.sent = m.sent[1:] {
			w.deliver(m, m.sent[0])
		}
	}
	if !w.stalled {
		w.watch()
	}
}

func (w *world) send(m *machine) {
	delay := m.path + m.queue + w.queue + w.upTo(w.jitter)
	sent := sentBeat{clock: m.own, arrives: w.time + delay, trip: m.path + delay, round: m.round}
	if w.calling {
		sent.trip += m.outward + w.upTo(w.jitter)
	}
	m.sent = append(m.sent, sent)
}

// deliver has a beat heard as it arrives, unless it has lain in a queue.
func (w *world) deliver(m *machine, sent sentBeat) {
	w.rawClock = scaled(max(sent.arrives, w.time-tick), w.fast)
	m.born = w.clock - sent.clock
	if w.calling {
		m.stream.round, m.round = w.clock-sent.trip, uint64(w.clock-sent.trip)
		w.beat(m.fake)
		return
	}
	if w.exact {
		defer func(clock time.Duration) { w.clock = clock }(w.clock)
		w.clock -= w.time - sent.arrives
	}
	m.status.Clock = sent.clock
	require.NoError(w.t, w.hear(m.Member, m.stream, beat.Beat{Status: m.status, Wall: today + w.clock, Round: sent.round}))
}

// until runs the world until done, and returns how long that took. It gives up after limit.
func (w *world) until(limit time.Duration, done func() bool) time.Duration {
	began := w.time
	for w.time-began < limit && !done() {
		w.step()
	}
	return w.time - began
}

func (m *machine) setAside() bool { return m.view.Load().slow }

// blameNobody runs the world, and fails if a verifier with a good clock is set aside.
func (w *world) blameNobody(d time.Duration) {
	w.t.Helper()
	w.until(d, func() bool {
		for _, m := range w.machines {
			if m.slow == 0 && m.setAside() {
				w.t.Fatalf("%s was set aside at %v", m.Name(), w.time)
			}
		}
		return false
	})
}

func TestASlowClockIsFoundAndCountsForNothing(t *testing.T) {
	for _, c := range []struct {
		slow           float64
		jitter, within time.Duration
	}{
		{0.003, 2 * ms, 30 * time.Second},
		{0.003, 30 * ms, 60 * time.Second},
		{0.02, 2 * ms, 8 * time.Second},
		{0.1, 2 * ms, 2 * time.Second},
		{0.3, 30 * ms, 3 * time.Second},
	} {
		for _, healthyFor := range []time.Duration{0, time.Minute} {
			w := newWorld(t, 7, c.jitter)
			w.blameNobody(healthyFor)
			m := w.machines[0]
			m.slow = c.slow
			w.until(time.Second, m.pickable)
			before := w.lease(m.fake)
			took := w.until(c.within, func() bool { return !m.pickable() })
			require.Less(t, took, c.within, "%+v", c)
			require.Equal(t, api.DiscardClockJumped, m.since(before))
			require.Equal(t, 2*time.Minute, w.until(2*time.Minute, m.pickable), "%+v stays aside", c)

			elsewhere := Lease{Run: m.status.Run, Clock: m.status.Clock}
			m.slow = 0
			require.Less(t, w.until(30*time.Second, m.pickable), 30*time.Second, "a fixed clock serves again")
			require.Equal(t, api.DiscardClockJumped, m.since(elsewhere), "but not for what it measured before")
			require.Empty(t, m.since(w.lease(m.fake)))
			w.blameNobody(time.Second)
		}
	}
}

func TestARestartDoesNotClearASlowClock(t *testing.T) {
	w := newWorld(t, 7, 2*ms)
	m := w.machines[0]
	m.slow = 0.01
	w.blameNobody(30 * time.Second)
	for range 10 {
		w.kill(m.fake)
		w.start(m.fake)
		m.own, m.due, m.sent, m.status.Busy = 0, 0, nil, 0
		require.Equal(t, 7*time.Second, w.until(7*time.Second, m.pickable))
	}
}

func TestASlowClockIsFoundWhateverTheCoordinatorsDoes(t *testing.T) {
	for _, c := range [][2]float64{{0.08, 0}, {-0.08, 0}, {0, 0.01}, {0, -0.01}} {
		w := newWorld(t, 7, 2*ms)
		w.slew, w.fast, w.machines[0].slow = c[0], c[1], 0.003
		w.blameNobody(35 * time.Second)
		require.False(t, w.machines[0].pickable(), c)
	}
}

func TestGoodClocksAreNotBlamed(t *testing.T) {
	for name, upset := range map[string]func(w *world, m *machine, on bool){
		"jitter":              func(*world, *machine, bool) {},
		"a longer route":      func(_ *world, m *machine, on bool) { m.path += when(on, 80*ms) },
		"a queue on one path": func(_ *world, m *machine, on bool) { m.path = when(on, 350*ms) },
		"a pause":             func(_ *world, m *machine, on bool) { m.paused = on },
		"a pause that stops the clock": func(_ *world, m *machine, on bool) {
			m.own, m.due = m.own-when(on, 2*time.Second), m.due-when(on, 2*time.Second)
		},
		"a coordinator's stall":    func(w *world, _ *machine, on bool) { w.stalled = on },
		"a coordinator's overload": func(w *world, _ *machine, on bool) { w.jitter = 50*ms + when(on, 250*ms) },
		"a coordinator's slew":     func(w *world, _ *machine, on bool) { w.slew = when(on, 0.08) },
		"a fast coordinator":       func(w *world, _ *machine, _ bool) { w.fast = 0.01 },
	} {
		t.Run(name, func(t *testing.T) {
			for _, n := range []int{4, 400} {
				w := newWorld(t, n, 50*ms)
				for range 4 {
					upset(w, w.machines[0], true)
					w.blameNobody(3 * time.Second)
					upset(w, w.machines[0], false)
					w.blameNobody(30 * time.Second)
				}
			}
		})
	}
}

func when[T any](on bool, value T) (otherwise T) {
	if on {
		return value
	}
	return otherwise
}

func TestNoiseDoesNotClearASlowClock(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, 7, 2*ms)
		w.random = rand.New(rand.NewPCG(seed, 1))
		m := w.machines[0]
		m.slow = 0.003
		w.until(time.Minute, m.setAside)
		w.jitter = 300 * ms
		cleared := func() bool { return !m.setAside() }
		require.Equal(t, 30*time.Minute, w.until(30*time.Minute, cleared), seed)
		m.slow = 0
		require.Less(t, w.until(5*time.Minute, cleared), 5*time.Minute, "a fixed clock returns, however noisy its path")
	}
}

func (w *world) inDoubt() bool { return w.ClockDoubt(0) != nil }

func TestMostClocksThatRunSlowPutEveryRoundTripInDoubt(t *testing.T) {
	for _, c := range []struct {
		slow, fast     float64
		jitter, within time.Duration
	}{
		{0.003, 0, 2 * ms, 30 * time.Second},
		{0.003, 0, 30 * ms, 60 * time.Second},
		{0.02, 0, 2 * ms, 8 * time.Second},
		{0.1, 0, 2 * ms, 2 * time.Second},
		{0, 0.01, 2 * ms, 30 * time.Second},
	} {
		for _, called := range []bool{false, true} {
			w := newWorld(t, 7, c.jitter)
			w.fast, w.calling = c.fast, called
			for _, m := range w.machines[:5] {
				m.slow = c.slow
			}
			require.Less(t, w.until(c.within, w.inDoubt), c.within, "%+v", c)
			trusted := func() bool { return !w.inDoubt() }
			require.Equal(t, 5*time.Minute, w.until(5*time.Minute, trusted), "%+v stays in doubt", c)
			if c.fast != 0 {
				continue // The world cannot change that rate without a step.
			}
			for _, m := range w.machines {
				m.slow = 0
			}
			require.Less(t, w.until(time.Minute, trusted), time.Minute, "%+v returns by itself", c)
			w.blameNobody(time.Second)
			require.ErrorIs(t, w.ClockDoubt(2*time.Second), ErrClocks, "but not for what was measured before")
			require.NoError(t, w.ClockDoubt(time.Second/2))
		}
	}
}

func TestDelayPutsNoClocksInDoubt(t *testing.T) {
	for name, upset := range map[string]func(w *world, since time.Duration){
		"jitter":             func(w *world, _ time.Duration) { w.jitter = 300 * ms },
		"a slow coordinator": func(w *world, _ time.Duration) { w.slew = -0.08 },
		"a queue that grows quickly": func(w *world, since time.Duration) {
			w.calling, w.queue = true, since%(3*time.Second)/9
		},
		"a queue that grows slowly": func(w *world, since time.Duration) {
			w.calling, w.queue = true, since%time.Minute/200
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, n := range []int{4, 40} {
				w := newWorld(t, n, 10*ms)
				require.Equal(t, 20*time.Minute, w.until(20*time.Minute, func() bool {
					upset(w, w.time)
					return w.inDoubt()
				}), n)
			}
		})
	}
}

// A coordinator may have no submissions to make roll calls for, and one that is in doubt has none.
func TestDelayPutsNoClocksInDoubtWithoutRollCalls(t *testing.T) {
	for name, queue := range map[string]func(w *world) time.Duration{
		"a queue that grows quickly": func(w *world) time.Duration { return w.time % (3 * time.Second) / 9 },
		"a queue that grows slowly":  func(w *world) time.Duration { return w.time % time.Minute / 200 },
		"a busy coordinator, which hears all beats late alike": func(w *world) time.Duration {
			if w.time%beat.IdleInterval != 0 {
				return w.queue
			}
			return w.upTo(300 * ms)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, n := range []int{5, 40} {
				w := newWorld(t, n, 10*ms)
				require.Equal(t, 10*time.Minute, w.until(10*time.Minute, func() bool {
					w.queue = queue(w)
					return w.inDoubt()
				}), n)
			}
		})
	}
}

func TestARestartDoesNotEndACoordinatorsOwnDoubt(t *testing.T) {
	authority := identitytest.New(t)
	c1, c2 := authority.Issue(identity.Coordinator, "c1"), authority.Issue(identity.Coordinator, "c2")
	old := learntRig(t, c1)
	old.adoptDoubt()
	old.run(time.Second)
	require.NoError(t, old.successor(c2, old.notes()...).ClockDoubt(0), "the other's own clock may be fast")
	r := old.successor(c1, old.notes()...)
	require.ErrorIs(t, r.ClockDoubt(0), ErrClocks)
	r.run(20 * time.Second)
	require.NoError(t, r.ClockDoubt(0), "it has seen the clocks agree")
}

func TestAQueueThatGrowsOnSomeRoutesBlamesNoClock(t *testing.T) {
	for name, perSecond := range map[string][]time.Duration{
		"two routes":   {2 * ms, 2 * ms},
		"a quick rise": {20 * ms},
		"all routes":   {2 * ms, 4 * ms, 6 * ms, 8 * ms, 10 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			for _, calling := range []bool{false, true} {
				w := newWorld(t, 5, 2*ms)
				w.calling, w.exact = calling, true
				w.blameNobody(time.Minute)
				for i := range 600 {
					for n, rise := range perSecond {
						w.machines[n].queue += when(i < 300, rise/10)
					}
					w.blameNobody(100 * ms)
					require.False(t, w.inDoubt(), "at %v", w.time)
				}
			}
		})
	}
}

func TestASlowClockIsFoundAsSoonThoughItsRouteChanges(t *testing.T) {
	for _, calling := range []bool{false, true} { // With calls, the route is longer in both directions.
		for _, farther := range []time.Duration{0, 150 * ms} { // On a short route a bracket soon proves the loss.
			w := newWorld(t, 7, 2*ms)
			w.calling = calling
			m := w.machines[0]
			m.path += farther
			w.blameNobody(time.Minute)
			m.slow = 0.003
			w.blameNobody(12 * time.Second)
			m.path += 200 * ms
			require.Less(t, w.until(18*time.Second, m.setAside), 18*time.Second, "calling %v, %v farther", calling, farther)
		}
	}
}

func TestASlowClockIsFoundAsSoonBehindAGrowingQueue(t *testing.T) {
	for _, c := range []struct {
		slow, queue float64
		within      time.Duration
	}{
		{0.003, 0.004, 30 * time.Second},
		{0.003, 0.01, 30 * time.Second},
		{0.02, 0.03, 8 * time.Second},
		{0.1, 0.15, 3 * time.Second},
	} {
		for _, calling := range []bool{false, true} {
			for _, count := range []int{2, 7} {
				w := newWorld(t, 7, 2*ms)
				w.calling, w.exact = calling, true
				for _, m := range w.machines {
					m.path += 50 * ms // On a short route a bracket would soon prove the loss.
				}
				w.blameNobody(time.Minute)
				slow := w.machines[:count]
				took := w.until(c.within, func() bool {
					for _, m := range slow {
						m.slow = c.slow
						m.queue += scaled(tick, c.queue) - tick
					}
					return w.inDoubt() || slow[0].setAside() && slow[1].setAside()
				})
				require.Less(t, took, c.within, "%+v, %d clocks, calling %v", c, count, calling)
			}
		}
	}
}

// Nothing could tell these two apart while the queue grows.
func TestASlowClockWhoseCallsQueueLooksLikeAGoodOneWhoseBeatsDo(t *testing.T) {
	const rise = tick * 3 / 1000
	w := newWorld(t, 7, 0)
	w.calling = true
	good, slow := w.machines[0], w.machines[1]
	good.path, slow.path = 50*ms, 50*ms
	w.blameNobody(time.Minute)
	slow.slow = 0.003
	for range 2 * time.Minute / tick {
		good.queue, slow.outward = good.queue+rise, slow.outward+rise
		w.step()
		require.Equal(t, good.setAside(), slow.setAside())
	}
	for i := range good.gauges {
		require.InDelta(t, good.gauges[i].previous.lag, slow.gauges[i].previous.lag, float64(3*ms))
		require.InDelta(t, good.gauges[i].lastTrip, slow.gauges[i].lastTrip, float64(3*ms))
	}
	require.Less(t, w.until(30*time.Second, slow.setAside), 30*time.Second, "once the queue has stopped growing")
}
