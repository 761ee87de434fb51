package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
	"regioncheck/internal/protocol/beat"
)

func (r *rig) silenceAll(silent bool) {
	for _, f := range r.fleet {
		f.silent = silent
	}
}

// cutOff loses every beat for 10 s, in which the roster must not be believed.
func (r *rig) cutOff() {
	r.silenceAll(true)
	r.run(beat.Interval + silenceLimit)
	for range 10 * time.Second / tick {
		require.False(r.t, r.Ready())
		r.run(tick)
	}
}

// afterGap lets two coordinators go through something each, and returns what the first then holds against a pass from before.
func afterGap(t *testing.T, own, others func(*rig)) api.Discard {
	t.Helper()
	authority := identitytest.New(t)
	r, other := learntRig(t, authority.Issue(identity.Coordinator, "c1")), learntRig(t, authority.Issue(identity.Coordinator, "c2"))
	l, err := other.cfg.Identity.Listen("127.0.0.1:0", identity.Coordinator)
	require.NoError(t, err)
	defer l.Close()
	r.SetCoordinators([]string{l.Addr().String()})
	r.run(2 * time.Second) // so the pass is later than the other's first finding
	before := r.lease(r.fleet[0])
	others(other)
	own(r)
	r.silenceAll(false)
	r.run(beat.Interval)

	conn, err := l.Accept()
	require.NoError(t, err)
	other.serveConn(t.Context(), conn)
	require.Eventually(t, func() bool { r.watch(); return r.Ready() }, patience, poll)
	require.Empty(t, r.fleet[0].since(r.lease(r.fleet[0])))
	return r.fleet[0].since(before)
}

func TestACutFromAllVerifiersIsTheirsUnlessAnotherCoordinatorHeardThem(t *testing.T) {
	for name, c := range map[string]struct {
		other func(*rig)
		want  api.Discard
	}{
		"the other listened":          {func(other *rig) { other.run(11 * time.Second) }, ""},
		"the other is cut off too":    {(*rig).cutOff, api.DiscardDown},
		"the other gave it up before": {func(other *rig) { other.fleet[0].silent = true; other.run(11 * time.Second) }, api.DiscardDown},
		"the other started too late":  {func(other *rig) { other.clock = time.Second; other.readyUntil.Store(int64(time.Hour)) }, api.DiscardDown},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, c.want, afterGap(t, (*rig).cutOff, c.other))
		})
	}
}

func TestAStallHidesNoCutThatAnotherCoordinatorRanThrough(t *testing.T) {
	stall := func(r *rig) { r.clock += 10 * time.Second }
	for name, c := range map[string]struct {
		other func(*rig)
		want  api.Discard
	}{
		"the other listened":         {func(other *rig) { other.run(11 * time.Second) }, ""},
		"the other stalled too":      {stall, ""},
		"the other is still cut off": {(*rig).cutOff, api.DiscardDown},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, c.want, afterGap(t, stall, c.other))
		})
	}
}

func TestAShortStallHidesNoLongCut(t *testing.T) {
	r := newRig(t, 5)
	before := r.lease(r.fleet[0])
	r.cutOff()
	r.clock += 4 * beat.Interval
	r.silenceAll(false)
	r.run(2 * beat.Interval)
	require.True(t, r.Ready())
	require.Equal(t, api.DiscardDown, r.fleet[0].since(before))
}

func TestASoleCoordinatorTellsLostBeatsFromLateOnes(t *testing.T) {
	for _, c := range []struct {
		silence time.Duration
		lost    bool
		want    api.Discard
	}{
		{time.Second, false, ""},
		{time.Second, true, api.DiscardDown},
		{1500 * time.Millisecond, false, api.DiscardDown},
		{10 * time.Second, false, api.DiscardDown},
		{10 * time.Second, true, api.DiscardDown},
	} {
		r := newRig(t, 5)
		before := r.lease(r.fleet[0])
		r.silenceAll(true)
		r.run(c.silence)
		require.False(t, r.Ready())
		for _, f := range r.fleet {
			for late := f.status; !c.lost && late.Clock < r.clock-f.born; late.Clock += beat.Interval {
				require.NoError(t, r.hear(f.Member, f.stream, beat.Beat{Status: late, Round: f.round}))
			}
		}
		r.silenceAll(false)
		r.run(beat.Interval)
		require.True(t, r.Ready())
		require.Equal(t, c.want, r.fleet[0].since(before), c)
		require.Empty(t, r.fleet[0].since(r.lease(r.fleet[0])))
	}
}

// afterStart starts a coordinator once another has gone through something, lets it go through something itself, and
// returns what it then holds against the other's pass from before.
func afterStart(t *testing.T, own, others func(*rig)) api.Discard {
	t.Helper()
	authority := identitytest.New(t)
	other := learntRig(t, authority.Issue(identity.Coordinator, "c2"))
	l, err := other.cfg.Identity.Listen("127.0.0.1:0", identity.Coordinator)
	require.NoError(t, err)
	defer l.Close()
	before := other.lease(other.fleet[0])
	others(other)

	r := other.next(authority.Issue(identity.Coordinator, "c1"))
	r.SetCoordinators([]string{l.Addr().String()})
	r.book.RequireWitness()
	own(r)
	r.silenceAll(false)
	r.run(3 * beat.Interval)
	require.False(t, r.Ready(), "it has yet to hear from the other")

	conn, err := l.Accept()
	require.NoError(t, err)
	other.serveConn(t.Context(), conn)
	require.Eventually(t, func() bool { r.watch(); return r.Ready() }, patience, poll)
	require.Empty(t, r.fleet[0].since(r.lease(r.fleet[0])))
	return r.fleet[0].since(before)
}

func TestAStartHidesNoCutThatAnotherCoordinatorRanThrough(t *testing.T) {
	nothing, listen := func(*rig) {}, func(r *rig) { r.run(11 * time.Second) }
	stall := func(r *rig) { r.clock += 10 * time.Second }
	restartCutOff := func(r *rig) {
		r.silenceAll(true)
		next := r.next(r.cfg.Identity)
		next.cfg.OneWillDo = func() bool { return true }
		next.become(r.cfg.Identity, &marks{})
		next.book.RequireWitness()
		next.book.HeardNotes()
		next.cutOff()
		next.Learn(r.t.Context(), nil)
		*r = *next
	}
	for name, c := range map[string]struct {
		own, other func(*rig)
		want       api.Discard
	}{
		"the other listened":                 {nothing, listen, ""},
		"the other stalled":                  {nothing, stall, ""},
		"the other is still cut off":         {nothing, (*rig).cutOff, api.DiscardDown},
		"the other started in the cut":       {nothing, restartCutOff, api.DiscardDown},
		"it starts cut off, the other heard": {(*rig).cutOff, listen, ""},
		"it starts cut off, nobody heard":    {(*rig).cutOff, stall, api.DiscardDown},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, c.want, afterStart(t, c.own, c.other))
		})
	}
}

func TestACoordinatorThatStartsCutOffFromAFleetThatHasServedIsNotReady(t *testing.T) {
	r := coldRig(t, 5)
	r.book.RequireWitness()
	r.cutOff()
	require.True(t, r.hasListened, "it can serve reads")
	r.clock += time.Second
	r.cutOff()

	r.fleet[0].silent = false
	r.run(gracePeriodQuiet)
	require.False(t, r.Ready(), "the others may be a moment behind")
	r.run(3 * beat.Interval)
	require.True(t, r.Ready())

	r = coldRig(t, 5)
	r.silenceAll(true)
	r.run(2 * gracePeriodQuiet)
	require.True(t, r.Ready(), "a new cluster's verifiers may have yet to be started")
}

func TestAVerifiersOwnWordOfACutVoidsEarlierPasses(t *testing.T) {
	id := identitytest.New(t).Issue(identity.Coordinator, "c1")
	old := learntRig(t, id)
	cut, well := old.lease(old.fleet[0]), old.lease(old.fleet[1])
	old.clock += 7 * time.Second // Nobody hears any verifier in this time.
	r := old.successor(id, old.notes()...)
	f := r.fleet[0]
	told := r.nextBeat(f)
	told.CutUntil = cut.Clock + 5*time.Second
	require.NoError(t, r.hear(f.Member, f.stream, told))
	require.Equal(t, api.DiscardDown, f.since(cut))
	require.Empty(t, f.since(r.lease(f)))
	require.Empty(t, r.fleet[1].since(well))
}
