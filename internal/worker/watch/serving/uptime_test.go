package serving

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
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
	down := r.all()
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
	assert.True(t, covers(r.all(), cutMs))
	assert.False(t, covers(r.all(), r.nowMs()))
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
	assert.Len(t, Outages(r.one.Catalog.Snapshot(), "other", 0).All, keptOutages-1)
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
	assert.True(t, covers(r.all(), r.nowMs()))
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

func TestTheRecordOfRefusalsIsDeletedOnceTheUpgradeIsFinished(t *testing.T) {
	r := newRigAt(t, version.V3, 60)
	left := func() (count int) {
		r.pass(2 * time.Second)
		for _, kind := range leftovers {
			count += kind.Count(r.one.Catalog.Snapshot(), "")
		}
		return count
	}
	r.update(func(tx *catalog.Tx) {
		for i := range 2 * leftoversAtOnce {
			leftovers[i%len(leftovers)].Put(tx, fmt.Sprint(i), struct{}{})
		}
	})
	require.Equal(t, 2*leftoversAtOnce, left())
	r.store.Finish()
	assert.Zero(t, left())
}
