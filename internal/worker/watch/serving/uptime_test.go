package serving

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/worker/watch/excuse"
)

func TestTimeInWhichNoCoordinatorIsAnsweredAtItsAddressIsAnOutage(t *testing.T) {
	r := newRig(t, 5)
	r.one.unanswered = errUnforeseen
	r.pass(time.Minute)
	require.Empty(t, r.all(), "agents can use the other")

	fromMs := r.nowMs()
	r.two.unanswered = errUnforeseen
	r.pass(time.Minute)
	toMs := r.nowMs()
	r.one.unanswered = nil
	r.pass(time.Minute)
	down := r.excuses(excuse.Down, "")
	require.Len(t, down, 1)
	assert.InDelta(t, fromMs-500, down[0].FromMs, 500)
	assert.InDelta(t, toMs+500, down[0].ToMs, 500)
}

func TestAnOutageThatCanCostASlotIsRecorded(t *testing.T) {
	for phase := range 10 {
		r := newRig(t, 300)
		r.pass(time.Duration(phase) * time.Second)
		r.one.unready = errUnforeseen
		r.pass(time.Minute)
		r.one.unready = nil
		r.pass(time.Second)
		require.Empty(t, r.all(), "the other has served")

		r.one.unready, r.two.unready = errUnforeseen, errUnforeseen
		r.pass(11 * time.Second)
		downMs := r.nowMs()
		r.one.unready, r.two.unready = nil, nil
		r.pass(time.Second)
		assert.True(t, covers(r.all(), downMs))
	}
}

func TestALossOfUDPIsRecordedByWhicheverCoordinatorSawIt(t *testing.T) {
	r := newRig(t, 300)
	r.pass(slowestBeat)
	cutMs := r.nowMs() - 2000
	r.two.cutOff = 3 * time.Second
	r.pass(time.Second)
	r.two.cutOff = 0
	r.pass(3 * slowestBeat)
	assert.True(t, covers(r.excuses(excuse.Down, ""), cutMs))
	assert.False(t, covers(r.excuses(excuse.Down, ""), r.nowMs()))
}

func TestOneTenantsOutagesDoNotPushOutAnothers(t *testing.T) {
	r := newRig(t, 60)
	r.update(func(tx *catalog.Tx) {
		for i := range keptOutages + 10 {
			area := map[int]string{0: everywhere, 1: scoped(cobalt, region)}
			if _, few := area[i]; !few {
				area[i] = scoped("other", region)
			}
			pastOutages.Put(tx, fmt.Sprintf("%015d/%s", i, area[i]), outage{Area: area[i], FromMs: int64(10 * i), ToMs: int64(10*i + 1)})
		}
	})
	r.update(forgetOutages)
	assert.Len(t, r.all(), 2)
	assert.Len(t, Excuses(r.one.Catalog.Snapshot(), "other", 0).All, keptOutages-1)
}

// Release 0.4.0 noted no terms, and may have served the border for long.
func TestATenantsBorderFromBeforeTermsWereNotedCanHaveAnOutage(t *testing.T) {
	r := newRig(t, 60)
	r.draw(cobalt, 1)
	r.one.uncovered, r.two.uncovered = true, true
	r.pass(time.Minute)
	require.Empty(t, r.all())
	r.update(func(tx *catalog.Tx) {
		notedTerms.Delete(tx, uptimeID)
		notedAreas.Delete(tx, scoped(cobalt, region))
	})
	r.pass(time.Minute)
	assert.True(t, covers(r.excuses(excuse.Down, ""), r.nowMs()))
}

func TestBeforeVersion2ALeapThatIsUndoneExcusesNoLaterTime(t *testing.T) {
	const dayMs = 86_400_000
	r := newRigAt(t, version.V1, 60)
	for _, stepMs := range []int64{dayMs, -dayMs} {
		r.epoch++
		r.dateMs += stepMs
		r.pass(time.Minute)
	}
	assert.False(t, covers(r.all(), r.nowMs()))
	r.one.unanswered, r.two.unanswered = errUnforeseen, errUnforeseen
	r.pass(time.Minute)
	assert.True(t, covers(r.all(), r.nowMs()), "outages are recorded again")
}

// An agent keeps to a coordinator that answers, and takes a refusal for full verifiers to no other.
func TestACoordinatorThatFailsItsProbeStillRecordsItsRefusals(t *testing.T) {
	for _, v := range []version.Cluster{version.Floor, version.Newest} {
		r := newRigAt(t, v, 60)
		r.two.unanswered = errUnforeseen
		r.two.refusal = errFull
		r.dateMs += slowestBeat.Milliseconds() // It probes only if it is the first to find an uptime entry due.
		require.NoError(t, r.two.Tick(t.Context()))
		require.Error(t, r.two.unreachable)
		r.endSlot()
		whose := r.web.Stamp
		for range 3 {
			r.untilMoment()
			refusedMs := r.nowMs()
			for _, s := range []*Server{r.web, r.db} {
				_, err := r.two.ask(s)
				require.Error(t, err)
			}
			r.pass(slowestBeat)
			assert.True(t, covers(r.excuses(excuse.Refusing, whose), refusedMs))
			assert.True(t, covers(r.excuses(excuse.Down, r.db.Stamp), refusedMs))
			r.endSlot()
		}
		assert.Equal(t, v == version.V1, len(r.excuses(excuse.LostSlots, "")) > 0)
		assert.Empty(t, r.excuses(excuse.Down, ""))
		assert.False(t, covers(r.excuses(excuse.Refusing, whose), r.nowMs()), "it has an end")
	}
}

func TestRecordingARefusalIsNoUptime(t *testing.T) {
	r := newRig(t, 60)
	r.one.unanswered, r.two.unanswered = errUnforeseen, errUnforeseen
	r.two.refusal = errFull
	fromMs := r.nowMs()
	for range 12 {
		_, err := r.two.ask(r.web)
		require.Error(t, err)
		r.pass(slowestBeat / 2)
	}
	down := r.excuses(excuse.Down, "")
	require.Len(t, down, 1)
	assert.True(t, covers(down, fromMs) && covers(down, r.nowMs()))
}

func TestRefusalsAreRecordedAfterAProbeThatHangsForTheWholeTick(t *testing.T) {
	r := newRig(t, 60)
	r.two.unanswered = context.DeadlineExceeded
	r.two.refusal = errFull
	r.pass(slowestBeat)
	r.dateMs += slowestBeat.Milliseconds() // An uptime entry is due, and so a probe.
	refusedMs := r.nowMs()
	_, err := r.two.ask(r.web)
	require.Error(t, err)
	tick, end := context.WithCancel(t.Context())
	r.two.probing = end
	require.Error(t, r.two.Tick(tick))
	r.two.probing = func() { t.Error("the next tick was spent on a probe too") }
	r.pass(TickEvery)
	assert.True(t, covers(r.excuses(excuse.Refusing, r.web.Stamp), refusedMs))
}
