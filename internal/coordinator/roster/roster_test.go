package roster

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
)

const today = 1_800_000_000 * time.Second

var quiet = slog.New(slog.DiscardHandler)

// A rig drives a roster by hand, on a clock of its own.
type rig struct {
	*Roster
	t      *testing.T
	clock  time.Duration
	fleet  []*fake
	timers []func() // for the next tick
}

// A fake is a verifier's end of a stream.
type fake struct {
	*Member
	status beat.Status
	born   time.Duration // on the rig's clock
	stream *stream
	round  uint64
	voided time.Duration // the latest Call.VoidUntil
	silent bool
	wrong  time.Duration // its wall clock's error
}

// newRig returns a roster that has heard n expected verifiers for a second.
func newRig(t *testing.T, n int) *rig {
	t.Helper()
	r := coldRig(t, n)
	r.run(time.Second)
	require.True(t, r.Ready())
	return r
}

func coldRig(t *testing.T, n int) *rig {
	t.Helper()
	r := &rig{Roster: New(Config{Log: quiet}), t: t, clock: time.Minute}
	r.now = func() time.Duration { return r.clock }
	r.raw = r.now
	r.after = func(_ time.Duration, f func()) { r.timers = append(r.timers, f) }
	var names []string
	for i := range n {
		f := &fake{Member: r.Member(fmt.Sprint("v", i))}
		r.start(f)
		r.fleet, names = append(r.fleet, f), append(names, f.Name())
	}
	r.Expect(names)
	return r
}

func (r *rig) start(f *fake) {
	run := f.status.Run + 1
	f.status = beat.Status{Run: run, PassKey: wire.PassKey{byte(run)}, Key: sig.PublicKey{7}, Busy: 0.5}
	f.born, f.stream, f.round, f.silent = r.clock, r.newStream(r.t.Context()), 0, false
}

func (r *rig) kill(f *fake) {
	f.silent = true
	r.detach(f.Member, f.stream)
}

// beat sends a beat, and answers the call that it brings if that has a new round, as a verifier does.
func (r *rig) beat(f *fake) {
	for again := true; again; again = f.readCalls() {
		require.NoError(r.t, r.hear(f.Member, f.stream, r.nextBeat(f)))
	}
}

func (f *fake) readCalls() (newRound bool) {
	last := f.round
	for len(f.stream.outbox) > 0 {
		call := (<-f.stream.outbox).(beat.Call)
		f.round = call.Round
		f.voided = max(f.voided, call.VoidUntil)
	}
	return f.round != last
}

func (r *rig) nextBeat(f *fake) beat.Beat {
	f.readCalls()
	f.status.Clock = r.clock - f.born
	return beat.Beat{Status: f.status, Wall: today + r.clock + f.wrong, Round: f.round}
}

func (r *rig) run(d time.Duration) {
	for range d / tick {
		r.clock += tick
		timers := r.timers
		r.timers = nil
		for _, fire := range timers {
			fire()
		}
		for _, f := range r.fleet {
			if !f.silent && r.clock%beat.Interval == 0 {
				r.beat(f)
			}
		}
		r.watch()
	}
}

func (r *rig) lease(f *fake) Lease {
	r.t.Helper()
	lease, ok := f.Lease()
	require.True(r.t, ok, "%s can be picked", f.Name())
	return lease
}

func (f *fake) since(l Lease) api.Discard { return f.Fault(l.Run, l.Clock) }

func (f *fake) pickable() bool {
	_, up := f.Load(f.status.Key)
	return up
}

func TestAFaultVoidsEarlierPassesForGood(t *testing.T) {
	for name, c := range map[string]struct {
		fail, heal func(*rig, *fake)
		noticedIn  time.Duration
		afterwards api.Discard
	}{
		"kill": {(*rig).kill, (*rig).start, 0, api.DiscardRestarted},
		"cut": {
			func(_ *rig, f *fake) { f.silent = true },
			func(r *rig, f *fake) { f.silent, f.stream = false, r.newStream(r.t.Context()) },
			beat.Interval + silenceLimit + tick, api.DiscardDown,
		},
		"pause": {
			func(_ *rig, f *fake) { f.silent = true },
			func(r *rig, f *fake) { f.silent, f.status.StalledUntil = false, r.clock-f.born },
			beat.Interval + silenceLimit + tick, api.DiscardPaused,
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 5)
			f, other := r.fleet[0], r.fleet[1]
			before, others := r.lease(f), r.lease(other)
			require.Empty(t, f.since(before))

			c.fail(r, f)
			r.run(c.noticedIn)
			for range 3 * time.Second / tick {
				require.Equal(t, api.DiscardDown, f.since(before))
				require.False(t, f.pickable())
				require.True(t, r.Ready(), "one verifier's fault holds up no verdict")
				r.run(tick)
			}

			c.heal(r, f)
			r.run(beat.Interval)
			require.Empty(t, f.since(r.lease(f)), "it serves again from its first beat")
			r.run(30 * time.Second)
			require.Equal(t, c.afterwards, f.since(before))
			require.Empty(t, other.since(others))
		})
	}
}

func TestAnIdleVerifierIsAllowedItsLongerInterval(t *testing.T) {
	r := newRig(t, 5)
	f := r.fleet[0]
	f.status.Busy, f.silent = 0, true
	r.beat(f)
	r.run(beat.IdleInterval + silenceLimit)
	require.True(t, f.pickable())
	r.run(tick)
	require.False(t, f.pickable())
}

func TestAPauseTooShortToMissIsToldByTheVerifier(t *testing.T) {
	r := newRig(t, 5)
	f := r.fleet[0]
	f.silent = true
	r.run(200 * time.Millisecond)
	during := r.lease(f)
	f.silent, f.status.StalledUntil = false, r.clock-f.born
	r.run(beat.Interval)
	require.Equal(t, api.DiscardPaused, f.since(during))
	require.Empty(t, f.since(r.lease(f)))
}

func TestAPassFromABeatThatOnlyAnotherCoordinatorHeardIsVoidToo(t *testing.T) {
	r := newRig(t, 5)
	f := r.fleet[0]
	elsewhere := r.lease(f)
	elsewhere.Clock += 2 * beat.Interval
	f.silent = true
	r.run(time.Second)
	f.silent = false
	r.run(time.Second)
	require.Equal(t, api.DiscardDown, f.since(elsewhere))
}

func TestANewCoordinatorBlamesNobodyUntilItHasListened(t *testing.T) {
	r := coldRig(t, 5)
	require.False(t, r.Ready())
	r.run(3 * beat.Interval)
	require.True(t, r.Ready(), "all have answered")

	r = coldRig(t, 5)
	r.fleet[0].silent = true
	r.run(gracePeriodQuiet)
	require.False(t, r.Ready())
	r.run(3 * beat.Interval)
	require.True(t, r.Ready(), "a dead verifier does not hold it up for long")
	require.Equal(t, api.DiscardDown, r.fleet[0].Fault(1, 0))
}

func TestACoordinatorsOwnStallIsBlamedOnNobody(t *testing.T) {
	r := newRig(t, 5)
	f := r.fleet[0]
	before := r.lease(f)
	r.clock += 5 * time.Second
	require.False(t, r.Ready(), "even before its next tick")

	r.watch()
	for _, f := range r.fleet { // beats that lay in a buffer
		require.NoError(t, r.hear(f.Member, f.stream, beat.Beat{Status: f.status, Round: f.round}))
	}
	r.watch()
	require.False(t, r.Ready())

	r.run(beat.Interval)
	require.True(t, r.Ready())
	require.Empty(t, f.since(before))
}

func TestAGracePeriodDoesNotVouchForTheSilent(t *testing.T) {
	r := newRig(t, 5)
	silent, heard := r.lease(r.fleet[0]), r.lease(r.fleet[4])
	for _, f := range r.fleet[:3] {
		f.silent = true
	}
	r.run(beat.Interval + silenceLimit + tick)
	require.False(t, r.Ready())
	require.Equal(t, api.DiscardDown, r.fleet[0].since(silent))
	require.Empty(t, r.fleet[4].since(heard))
}

func TestLosingMostVerifiersCostsOneGracePeriod(t *testing.T) {
	r := newRig(t, 5)
	before := r.lease(r.fleet[0])
	for _, f := range r.fleet[:3] {
		f.silent = true
	}
	r.run(2 * time.Second)
	for range 5 * time.Second / tick {
		require.True(t, r.Ready())
		require.Equal(t, api.DiscardDown, r.fleet[0].since(before))
		require.True(t, r.fleet[4].pickable())
		r.run(tick)
	}
}

func TestTheLastWordsOfAnEarlierRunAreIgnored(t *testing.T) {
	r := newRig(t, 1)
	f := r.fleet[0]
	old, unheard := *f, r.newStream(t.Context())
	r.start(f)
	r.beat(f)
	for _, s := range []*stream{old.stream, unheard} {
		require.ErrorIs(t, r.hear(f.Member, s, beat.Beat{Status: old.status}), errReplaced)
		r.detach(f.Member, s)
	}
	require.Equal(t, f.status.Run, r.lease(f).Run)
}

func TestOneVerifiersStreamsAreBounded(t *testing.T) {
	r := newRig(t, 1)
	f := r.fleet[0]
	first, before := f.stream, r.lease(f)
	for range 3 * maxStreams {
		f.stream = r.newStream(t.Context())
		r.beat(f)
	}
	require.Len(t, f.streams, maxStreams)
	require.Error(t, first.ctx.Err())
	r.detach(f.Member, first)
	require.Empty(t, f.since(before))
}

func TestWhoCanBePicked(t *testing.T) {
	r := newRig(t, 1)
	f := r.fleet[0]
	before := r.lease(f)
	_, up := f.Load(sig.PublicKey{8})
	require.False(t, up, "not with a key other than the listed one")
	_, up = r.Member("never heard").Lease()
	require.False(t, up)

	f.status.Stopping = true
	r.beat(f)
	require.False(t, f.pickable())
	require.Empty(t, f.since(before), "what a stopping verifier began still counts")
}

func TestAPassEndsOnTheVerifiersOwnClock(t *testing.T) {
	r := newRig(t, 1)
	f := r.fleet[0]
	r.run(2 * tick)
	hello := wire.Packet{Challenge: wire.ChallengeID{1}, SubjectKey: sig.PublicKey{2}}
	hello.Pass = r.lease(f).Pass(hello.Challenge, hello.SubjectKey, true, 6*time.Millisecond, 30*time.Second)
	pass, ok := wire.NewPassIssuer(f.status.PassKey).Open(&hello, f.status.Run)
	require.True(t, ok)
	require.True(t, pass.Priority)
	require.Equal(t, 6*time.Millisecond, pass.Needed)
	require.Equal(t, r.clock-f.born+30*time.Second, pass.Deadline)
}

func TestAThousandVerifiersAreTrackedOneByOne(t *testing.T) {
	r := newRig(t, 1000)
	for i, f := range r.fleet {
		f.silent = i%10 == 0
	}
	r.run(beat.Interval + silenceLimit + tick)
	require.True(t, r.Ready())
	for _, f := range r.fleet {
		require.Equal(t, !f.silent, f.pickable(), f.Name())
	}
}

func TestAVerifierThatRunsTwiceIsNamed(t *testing.T) {
	r := newRig(t, 2)
	f := r.fleet[0]
	r.kill(f)
	r.start(f)
	r.run(5 * time.Second)
	require.Empty(t, r.Twins(), "a restart is no twin")
	other := r.nextBeat(f)
	other.Run++
	for range 30 {
		for _, b := range []beat.Beat{other, r.nextBeat(f)} {
			f.stream = r.newStream(t.Context())
			require.NoError(t, r.hear(f.Member, f.stream, b))
		}
		r.run(beat.Interval)
	}
	require.Equal(t, []string{f.Name()}, r.Twins())
}
