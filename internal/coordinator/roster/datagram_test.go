package roster

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/wire"
)

// A udpRig is a rig whose verifiers take datagrams.
type udpRig struct {
	*rig
	calls map[*fake][]wire.RollPacket // that each has been sent
}

func newUDPRig(t *testing.T) *udpRig {
	t.Helper()
	r := &udpRig{newRig(t, 5), map[*fake][]wire.RollPacket{}}
	r.cfg.Identity = new(identity.Identity)
	r.cfg.Identity.Version.Hear(version.Newest)
	r.setSender(func(out []datagram) {
		for _, d := range out {
			call, _ := wire.ParseRollPacket(d.packet(), wire.KindRollCall)
			f := r.fleet[d.to.Port()]
			r.calls[f] = append(r.calls[f], call)
		}
	})
	for i, f := range r.fleet {
		f.SetRoute(netip.AddrPortFrom(netip.IPv6Loopback(), uint16(i)))
	}
	return r
}

// call begins a roll call, and returns its latest news, which is nil until there is any.
func (r *udpRig) call(callees ...Callee) (news func() *Attendance) {
	r.clock++
	var latest *Attendance
	r.Call(Roll{Challenge: wire.ChallengeID{1}, Callees: callees, Tell: func(a Attendance) { latest = &a }})
	return func() *Attendance { return latest }
}

func (r *udpRig) lastCall(f *fake) wire.RollPacket { return r.calls[f][len(r.calls[f])-1] }

func (r *udpRig) reply(passKey wire.PassKey, call wire.RollPacket) {
	call.Kind = wire.KindPresent
	r.hearDatagrams([][]byte{new(passKey.RollKey()).Append(nil, call)})
}

func (r *udpRig) answerLast(f *fake) { r.reply(f.status.PassKey, r.lastCall(f)) }

// sweepFor passes time in which nothing is heard.
func (r *udpRig) sweepFor(d time.Duration) {
	for range d / sweepEvery {
		r.clock += sweepEvery
		timers := r.timers
		r.timers = nil
		for _, fire := range timers {
			fire()
		}
	}
}

var (
	v0      = Callee{Name: "v0"}
	allFive = []Callee{v0, {Name: "v1"}, {Name: "v2"}, {Name: "v3"}, {Name: "v4"}}
)

func TestADatagramIsASignOfLifeOnlyIfItAnswersALaterCall(t *testing.T) {
	r := newUDPRig(t)
	f := r.fleet[0]
	first, second := r.call(v0), r.call(v0)
	require.Len(t, r.calls[f], 2, "no call is held back")
	require.Empty(t, f.stream.outbox)
	r.reply(f.status.PassKey, r.calls[f][0])
	require.Equal(t, &Attendance{}, first())
	require.Nil(t, second(), "an earlier call")

	r.reply(wire.PassKey{99}, r.lastCall(f))
	require.Nil(t, second(), "another run")
	future := r.lastCall(f)
	future.Round++
	r.reply(f.status.PassKey, future)
	require.Nil(t, second(), "a call that was never made")
	other := newUDPRig(t)
	other.call(v0)
	other.call(v0)
	r.reply(f.status.PassKey, other.lastCall(other.fleet[0]))
	require.Nil(t, second(), "another coordinator's call")

	r.answerLast(f)
	require.Equal(t, &Attendance{}, second())
}

func TestAStallThatADatagramTellsOfOutlastsAnOlderBeat(t *testing.T) {
	r := newUDPRig(t)
	f := r.fleet[0]
	lease, older := r.lease(f), r.nextBeat(f)
	r.call(v0)
	answer := r.lastCall(f)
	answer.StalledUntil = lease.Clock + 1
	r.reply(f.status.PassKey, answer)
	require.NoError(t, r.hear(f.Member, f.stream, older))
	require.Equal(t, api.DiscardPaused, f.since(lease))
	require.Equal(t, api.DiscardPaused, f.FaultOfExchange(lease.Run, lease.Clock-1, lease.Clock))
	require.Empty(t, f.FaultOfExchange(lease.Run, lease.Clock, lease.Clock+1))
}

func TestOnlyItsOwnAnswerSaysWhenAnExchangeBegan(t *testing.T) {
	r := newUDPRig(t)
	f := r.fleet[0]
	news := r.call(Callee{Name: "v0", AskBegan: true})
	answer := r.lastCall(f)
	answer.Challenge, answer.Began = wire.ChallengeID{2}, time.Hour
	r.reply(f.status.PassKey, answer)
	require.Nil(t, news())
	r.sweepFor(sweepEvery)
	answer = r.lastCall(f)
	answer.Began = time.Second
	r.reply(f.status.PassKey, answer)
	require.Equal(t, time.Second, news().Began("v0"))
}

func TestALostCallIsRepeatedAndThenGoesOnTheStream(t *testing.T) {
	r := newUDPRig(t)
	f := r.fleet[0]
	news := r.call(v0)
	r.sweepFor(sweepEvery)
	require.Len(t, r.calls[f], 2)
	require.Empty(t, f.stream.outbox)
	r.sweepFor(2 * sweepEvery)
	r.beat(f)
	require.Equal(t, &Attendance{}, news())

	r.call(v0)
	require.True(t, f.readCalls(), "while UDP is blocked, the stream is used at once")
	r.answerLast(f)
	r.sweepFor(sweepEvery)
	r.call(v0)
	require.False(t, f.readCalls(), "UDP works again")
}

func TestAVerifierIsLateOnlyWellAfterItsAnswerWasDue(t *testing.T) {
	for lag, patience := range map[time.Duration]time.Duration{0: lateAfter, lateAfter: 2 * lateAfter, time.Second / 2: farLimit + lateAfter} {
		r := newUDPRig(t)
		for range 3 {
			r.fleet[0].trips.add(lag, r.clock)
		}
		news := r.call(allFive...)
		for _, f := range r.fleet[1:] {
			r.answerLast(f)
		}
		r.sweepFor(patience - 1)
		require.Nil(t, news())
		r.sweepFor(sweepEvery)
		require.Equal(t, &Attendance{Late: []string{"v0"}}, news())
		r.answerLast(r.fleet[0])
		require.Equal(t, &Attendance{}, news())
	}
}

func TestADatagramHidesNoCutBehindTheCoordinatorsStall(t *testing.T) {
	r := newUDPRig(t)
	f := r.fleet[0]
	lease, buffered := r.lease(f), r.nextBeat(f)
	r.clock += 10 * time.Second // The verifier is cut off meanwhile, and TCP has yet to notice the healing.
	require.NoError(t, r.hear(f.Member, f.stream, buffered))
	r.watch()
	news := r.call(v0)
	r.answerLast(f)
	require.NotNil(t, news())
	require.Equal(t, api.DiscardDown, f.since(lease))
}

func TestAReplayedAnswerSaysNothingOfTheRoute(t *testing.T) {
	r := newUDPRig(t)
	f := r.fleet[0]
	r.call(v0)
	old := r.lastCall(f)
	r.answerLast(f)
	r.call(v0)
	for range 5 {
		r.sweepFor(sweepEvery)
		r.reply(f.status.PassKey, old)
	}
	require.Zero(t, f.Lag())
	require.True(t, f.readCalls(), "the stream is used")
}

func TestWhileAnswersAreReadInTurnsACallIsRepeatedOnlyAfterOne(t *testing.T) {
	r := newUDPRig(t)
	f := r.fleet[0]
	r.sweepInTurn(true)
	r.call(v0)
	r.sweepFor(2 * sweepEvery)
	require.Len(t, r.calls[f], 1, "its answer may be waiting in the socket")
	r.sweepInTurn(true)
	require.Len(t, r.calls[f], 2)
	r.sweepInTurn(false)
	r.sweepFor(sweepEvery)
	require.Len(t, r.calls[f], 3, "the timer has taken over")
}
