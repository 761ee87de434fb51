package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/witness"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
	"regioncheck/internal/protocol/beat"
)

type outcome struct {
	ended  bool
	silent []string
	err    error
}

func (r *rig) rollCall(names ...string) *outcome {
	r.clock++ // later than any call so far
	o := new(outcome)
	r.RollCall(names, func(silent []string, err error) {
		require.False(r.t, o.ended)
		*o = outcome{true, silent, err}
	})
	r.clock += beat.Interval - 1
	return o
}

func TestARollCallEndsWhenAllHaveAnswered(t *testing.T) {
	r := newRig(t, 5)
	roll := r.rollCall("v0", "v1")
	require.Empty(t, r.fleet[2].stream.outbox, "nobody else is called")
	r.beat(r.fleet[0])
	require.False(t, roll.ended)
	r.beat(r.fleet[1])
	require.Equal(t, outcome{ended: true}, *roll)
	require.Equal(t, outcome{ended: true}, *r.rollCall())
}

func TestRollCallsShareTheirCalls(t *testing.T) {
	r := newRig(t, 1)
	f := r.fleet[0]
	first := r.rollCall("v0")
	later := []*outcome{r.rollCall("v0"), r.rollCall("v0")}
	require.Len(t, f.stream.outbox, 1)
	r.beat(f)
	require.True(t, first.ended)
	require.False(t, later[0].ended, "that call is older")
	r.timers[0]()
	r.beat(f)
	require.True(t, later[0].ended && later[1].ended)
}

func TestABeatThatLayInABufferIsNoSignOfLife(t *testing.T) {
	for name, stall := range map[string]time.Duration{"frozen just now": 0, "frozen behind a stall": 8 * time.Second} {
		r := newRig(t, 5)
		f := r.fleet[0]
		before, last := r.lease(f), r.nextBeat(f)
		f.silent = true
		r.clock += stall
		require.NoError(t, r.hear(f.Member, f.stream, last))
		roll := r.rollCall("v0", "v1")
		require.NoError(t, r.hear(f.Member, f.stream, last))
		r.run(answerLimit)
		require.Equal(t, []string{"v0"}, roll.silent, name)
		require.Equal(t, stall > 0, roll.err != nil, name)

		r.run(time.Second)
		require.True(t, r.Ready())
		require.NoError(t, r.hear(f.Member, f.stream, last))
		require.False(t, f.pickable(), "an old beat does not bring it back")
		require.Equal(t, api.DiscardDown, f.since(before))
	}
}

func TestAVerifierThatBeatsAndDoesNotAnswerIsGivenUp(t *testing.T) {
	r := newRig(t, 5)
	f := r.fleet[0]
	f.silent = true
	roll := r.rollCall("v0")
	for range 2 * answerLimit / beat.Interval {
		f.status.Clock += beat.Interval
		require.NoError(t, r.hear(f.Member, f.stream, beat.Beat{Status: f.status, Round: f.round}))
		r.run(beat.Interval)
	}
	require.Equal(t, outcome{true, []string{"v0"}, nil}, *roll)
	require.False(t, f.pickable())
	r.beat(f)
	require.True(t, f.pickable())
}

func TestARollCallDoesNotWaitForTheDead(t *testing.T) {
	r := newRig(t, 5)
	waiting := r.rollCall("v0")
	r.kill(r.fleet[0])
	for _, roll := range []*outcome{waiting, r.rollCall("v0")} {
		require.Equal(t, outcome{true, []string{"v0"}, nil}, *roll)
	}
}

func TestACutThatOnlyAnotherCoordinatorSawCounts(t *testing.T) {
	authority := identitytest.New(t)
	r, other := learntRig(t, authority.Issue(identity.Coordinator, "c1")), learntRig(t, authority.Issue(identity.Coordinator, "c2"))
	other.fleet[2].silent = true // a cut that is only the other's, while this one is listening
	other.run(time.Second)
	r.run(5 * time.Second)
	heard := r.lease(r.fleet[2])
	require.NoError(t, r.book.Read(&r.fleet[0].stream.carrier, other.notes()[witness.TopicFindings]))
	require.Empty(t, r.fleet[2].since(heard))

	other.run(4 * time.Second)
	cut, good := r.lease(r.fleet[0]), r.lease(r.fleet[1])
	other.fleet[0].silent = true
	other.run(3 * time.Second)
	l, err := other.cfg.Identity.Listen("127.0.0.1:0", identity.Coordinator)
	require.NoError(t, err)
	defer l.Close()
	r.SetCoordinators([]string{l.Addr().String()})

	r.clock += 5 * time.Second
	r.run(3 * beat.Interval)
	require.False(t, r.Ready(), "until the other has been asked")
	require.Equal(t, api.DiscardDown, r.fleet[0].since(cut))
	conn, err := l.Accept()
	require.NoError(t, err)
	other.serveConn(t.Context(), conn)
	require.Eventually(t, func() bool { r.watch(); return r.Ready() }, patience, poll)
	require.Equal(t, api.DiscardDown, r.fleet[0].since(cut))
	require.Empty(t, r.fleet[1].since(good))
	require.Empty(t, r.fleet[0].since(r.lease(r.fleet[0])))
}

func TestWhatWasIssuedElsewhereDuringACutStaysVoid(t *testing.T) {
	r := newRig(t, 5)
	f := r.fleet[0]
	f.silent = true
	r.run(3 * time.Second)
	elsewhere := Lease{Run: f.status.Run, Clock: r.clock - f.born}
	r.run(3 * time.Second)
	f.silent = false
	r.run(time.Second)
	require.Equal(t, api.DiscardDown, f.since(elsewhere))
}

func TestACutOutlastsTwoRestarts(t *testing.T) {
	id := identitytest.New(t).Issue(identity.Coordinator, "c1")
	first := learntRig(t, id)
	before := first.lease(first.fleet[0])
	first.fleet[0].silent = true
	first.run(time.Second)
	second := first.successor(id, first.notes()...)
	second.run(time.Second)
	second.fleet[0].silent = false
	third := second.successor(id, second.notes()...)
	require.True(t, third.fleet[0].pickable())
	require.Equal(t, api.DiscardDown, third.fleet[0].since(before))
}

func TestAStreamLeftOverFromACutDoesNotHideAKill(t *testing.T) {
	r := newRig(t, 5)
	f := r.fleet[0]
	f.stream = r.newStream(t.Context())
	r.run(time.Second)
	r.kill(f)
	roll := r.rollCall("v0")
	r.run(answerLimit)
	require.Equal(t, outcome{true, []string{"v0"}, nil}, *roll)
}
