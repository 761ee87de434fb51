package roster

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/beat"
)

// newRestingRig returns a fleet of 200, and those of it that have just begun a rest.
func newRestingRig(t *testing.T) (r *rig, rest []*fake) {
	t.Helper()
	r = newRig(t, 200)
	for _, f := range r.fleet {
		if r.allowsRest(f) {
			f.status.Busy, f.status.Resting, f.silent = 0, true, true
			r.beat(f)
			rest = append(rest, f)
		}
	}
	require.Len(t, rest, 200-sentinels)
	return r, rest
}

func (r *rig) allowsRest(f *fake) bool {
	r.callOn(f.stream, f.stream.round)
	return (<-f.stream.outbox).(beat.Call).MayRest
}

func TestARestingVerifierIsGivenUpOnceItsBeatIsOverdue(t *testing.T) {
	r, rest := newRestingRig(t)
	lost := rest[0]
	require.True(t, lost.Unused())
	lease := r.lease(lost)
	require.False(t, lost.Unused())
	r.run(beat.RestInterval)
	require.Empty(t, lost.since(lease))
	for _, f := range rest[1:] {
		r.beat(f)
	}
	r.run(silenceLimit + tick)
	require.True(t, r.Ready())
	require.Equal(t, api.DiscardDown, lost.since(lease))
}

func TestACoordinatorThatIsCutOffFromARestingFleetBlamesNobody(t *testing.T) {
	r, _ := newRestingRig(t)
	for _, f := range r.fleet {
		f.silent = true
	}
	r.run(beat.Interval + silenceLimit + tick)
	require.False(t, r.Ready())
	require.False(t, slices.ContainsFunc(r.fleet, func(f *fake) bool { return !f.pickable() }))
}

func TestALostSentinelIsReplaced(t *testing.T) {
	r, rest := newRestingRig(t)
	r.kill(r.fleet[slices.IndexFunc(r.fleet, func(f *fake) bool { return f.sentinel })])
	r.run(time.Second)
	awake := 0
	for _, f := range rest {
		if r.beat(f); !r.allowsRest(f) {
			awake++
		}
	}
	require.Equal(t, 1, awake)
}

func TestAShortStallCallsNoVerifierThatIsAtRest(t *testing.T) {
	r, rest := newRestingRig(t)
	r.clock += 3 * beat.Interval
	r.watch()
	require.False(t, r.Ready())
	r.run(beat.Interval)
	require.True(t, r.Ready())
	require.False(t, slices.ContainsFunc(rest, (*fake).readCalls))
}

func TestARouteTestIsNoUseOfAVerifier(t *testing.T) {
	r, rest := newRestingRig(t)
	tested := rest[0]
	lease, _ := tested.LeaseForTest()
	require.True(t, tested.Stayed(lease))
	require.True(t, tested.Unused())
	r.kill(tested)
	require.False(t, tested.Stayed(lease))
}
