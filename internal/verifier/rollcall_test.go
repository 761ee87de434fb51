package verifier

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

// rollCall sends the packet under a key, and returns the answer if there is one.
func (r *rig) rollCall(key wire.RollKey, call wire.RollPacket) (answer wire.RollPacket, answered bool) {
	coordinator, toClients := netip.MustParseAddrPort("192.0.2.9:5000"), r.Sent
	defer func() { r.Sent = toClients }()
	var reply []byte
	r.Sent = func(d stamp.Datagram) { reply = bytes.Clone(d.Data) }
	r.Deliver(stamp.Datagram{Path: stamp.Path{Remote: coordinator}, Data: key.Append(nil, call)}, 0)
	r.run(5 * ms)
	if reply == nil {
		return answer, false
	}
	require.True(r.tb, key.Made(reply), "it is as long as the call, and has the run's tag")
	answer, _ = wire.ParseRollPacket(reply, wire.KindPresent)
	return answer, true
}

func TestOnlyACallUnderThisRunsKeyIsAnswered(t *testing.T) {
	r := newRig(t)
	key, call := r.account.passKey.RollKey(), wire.RollPacket{Kind: wire.KindRollCall, Caller: 7, Round: 9}
	answer, _ := r.rollCall(key, call)
	require.Equal(t, wire.RollPacket{Kind: wire.KindPresent, Caller: 7, Round: 9}, answer)
	_, answered := r.rollCall(key, answer)
	require.False(t, answered, "an answer is no call")
	_, answered = r.rollCall(newRig(t).account.passKey.RollKey(), call)
	require.False(t, answered)
}

func TestAnAnswerTellsOfStallsAndOfWhenTheExchangeBegan(t *testing.T) {
	r := newRig(t)
	first, second := r.client(ms), r.client(ms)
	ask := func(c *client) wire.RollPacket {
		answer, _ := r.rollCall(r.account.rollKey, wire.RollPacket{Kind: wire.KindRollCall, Challenge: c.pass.Challenge})
		return answer
	}
	first.greet()
	r.Pass(time.Second)
	require.Zero(t, ask(second).Began)
	second.greet()
	require.Less(t, ask(first).Began, ask(first).StalledUntil)
	require.Greater(t, ask(second).Began, ask(second).StalledUntil)

	r.engine.checkTick = func(s *beat.Status) { s.StalledUntil = time.Hour }
	require.Equal(t, time.Hour, ask(second).StalledUntil, "a coarse clock")
}

func TestATimedAnswerHasTheClockFromAfterItsCall(t *testing.T) {
	r := newRig(t)
	r.Pass(time.Second)
	before := r.Clock().After
	answer, _ := r.rollCall(r.account.rollKey, wire.RollPacket{Kind: wire.KindRollCall, Timed: true})
	require.True(t, answer.Timed)
	require.GreaterOrEqual(t, answer.Clock, before)
	require.LessOrEqual(t, answer.Clock, r.Clock().After)
}

func TestALossThatOneCoordinatorSawIsToldToAllOfItsCell(t *testing.T) {
	r := newRig(t)
	other := r.engine.join("other", r.account.signer)
	r.Pass(time.Second)
	seen := r.engine.status(r.account).Clock + 1
	r.run(10 * ms)
	r.engine.status(r.account)
	r.engine.void(r.account, seen)

	answer, _ := r.rollCall(r.account.rollKey, wire.RollPacket{Kind: wire.KindRollCall})
	require.Equal(t, seen, answer.StalledUntil)
	require.Equal(t, seen, r.engine.status(r.account).StalledUntil)
	require.Less(t, r.engine.status(other).StalledUntil, seen)

	r.engine.void(r.account, time.Hour)
	status := r.engine.status(r.account)
	require.LessOrEqual(t, status.StalledUntil, status.Clock, "no call voids the future")
}
